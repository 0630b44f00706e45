#pragma once

#include "index/producer_budget.h"
