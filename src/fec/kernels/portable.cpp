#define BLOCKRELAY_REGISTER_BYTES 16
#include "fec/kernels/operations.h"

namespace blockrelay::fec {

constinit const Kernel kPortableKernel = kOperations;

}  // namespace blockrelay::fec
