#pragma once

#include "sync/cursor_table.h"
