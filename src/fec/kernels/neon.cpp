#define BLOCKRELAY_REGISTER_BYTES 16
#define BLOCKRELAY_NEON
#include "fec/kernels/operations.h"

namespace blockrelay::fec {

constinit const Kernel kNeonKernel = kOperations;

}  // namespace blockrelay::fec
