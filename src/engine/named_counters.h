#pragma once

#include "diagnostics/named_counters.h"
