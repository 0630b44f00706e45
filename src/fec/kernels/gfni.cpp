#define BLOCKRELAY_REGISTER_BYTES 64
#include "fec/kernels/operations.h"

namespace blockrelay::fec {

constinit const Kernel kGfniKernel = kOperations;

}  // namespace blockrelay::fec
