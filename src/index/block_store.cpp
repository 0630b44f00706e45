#include "index/block_store.h"
