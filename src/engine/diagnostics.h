#pragma once

#include "diagnostics/block_stages.h"
