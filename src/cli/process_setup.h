// What each program does first.
#pragma once

namespace blockrelay {

/// Reserves the standard descriptors, and keeps a static program from loading the host's libraries.
void prepare_process();

}  // namespace blockrelay
