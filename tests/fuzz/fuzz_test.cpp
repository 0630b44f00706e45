#include <gtest/gtest.h>

#include "fuzz/fuzz_target.h"
#include "tests/support/random.h"

namespace blockrelay {
namespace {

/// Precondition: input is not empty.
void mutate_input(TestRandom& random, Bytes& input) {
  constexpr std::array<std::uint8_t, 5> kBoundaryBytes{0, 1, 0x7f, 0x80, 0xff};
  const std::size_t offset = random() % input.size();
  const auto begin = std::next(input.begin(), static_cast<std::ptrdiff_t>(offset));
  const auto end = std::next(
      begin, static_cast<std::ptrdiff_t>(std::min(1 + random() % 10, input.size() - offset)));
  const Bytes range(begin, end);
  switch (random() % 6) {
    case 0:
      input.resize(offset);
      break;
    case 1:
      input.erase(begin, end);
      break;
    case 2:
      input.insert(begin, range.begin(), range.end());
      break;
    case 3:
      std::fill(begin, end, kBoundaryBytes[random() % kBoundaryBytes.size()]);
      break;
    default:
      *begin ^= 1U << random() % 8;
  }
}

using FuzzProperty = testing::TestWithParam<FuzzTarget>;

TEST_P(FuzzProperty, AcceptsItsSeeds) {
  const std::vector<Bytes> inputs = GetParam().make_seeds();
  ASSERT_FALSE(inputs.empty());
  for (const Bytes& input : inputs) EXPECT_NO_THROW(GetParam().check_input(input));
}

TEST_P(FuzzProperty, HoldsForMutatedSeeds) {
  const std::vector<Bytes> inputs = GetParam().make_seeds();
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/3)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    std::size_t rejected_count = 0;
    for (std::size_t index = 0; index < GetParam().test_input_count; ++index) {
      Bytes input = inputs[index % inputs.size()];
      do {
        mutate_input(random, input);
      } while (!input.empty() && random() % 2 == 0);
      input.shrink_to_fit();  // Lets AddressSanitizer detect a read beyond the end.
      ASSERT_NO_THROW(rejected_count += !GetParam().run_input(input)) << "input=" << to_hex(input);
    }
    EXPECT_GT(rejected_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(, FuzzProperty, testing::ValuesIn(get_fuzz_targets()),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace blockrelay
