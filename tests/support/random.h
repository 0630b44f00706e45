// Seeded test inputs.
#pragma once

#include <random>

#include "base/bytes.h"

namespace blockrelay {

using TestRandom = std::mt19937_64;

/// Returns the value of BLOCKRELAY_TEST_SEED if it is set, and otherwise 1 to default_seed_count.
std::vector<std::uint64_t> get_test_seeds(std::size_t default_seed_count);
/// Returns the instruction for reproducing a failure, for SCOPED_TRACE.
std::string describe_seed(std::uint64_t seed);

Bytes make_random_bytes(TestRandom& random, std::size_t byte_count);

}  // namespace blockrelay
