#pragma once

#include "index/producer_set.h"
