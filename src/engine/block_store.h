// Forwards to the new location.
#pragma once

#include "index/block_store.h"
