#pragma once

#include "diagnostics/engine_observer.h"
