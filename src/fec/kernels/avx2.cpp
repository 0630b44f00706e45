#define BLOCKRELAY_REGISTER_BYTES 32
#include "fec/kernels/operations.h"

namespace blockrelay::fec {

constinit const Kernel kAvx2Kernel = kOperations;

}  // namespace blockrelay::fec
