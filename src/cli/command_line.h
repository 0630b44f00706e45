// The whole blockrelay program as a function.
#pragma once

#include "runtime/extensions.h"

namespace blockrelay {

/// Runs the command in argv and returns the exit status. The command `run` applies extensions, and
/// handles SIGINT and SIGTERM; the caller may install handlers for other signals.
int run_command_line(int argc, char** argv, const NodeExtensions& extensions);

}  // namespace blockrelay
