#pragma once

#include "index/held_log.h"
