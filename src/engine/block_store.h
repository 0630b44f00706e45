#pragma once

#include "index/block_store.h"
