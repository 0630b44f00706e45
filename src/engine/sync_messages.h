#pragma once

#include "sync/sync_messages.h"
