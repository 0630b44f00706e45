#pragma once

#include "index/block_index.h"
