#include "base/shared_array.h"

#include <gmock/gmock.h>

namespace blockrelay {
namespace {

TEST(SharedArray, RangeSharesItsElementsUntilItGrows) {
  SharedArray<int> whole;
  for (const int value : {1, 2, 3, 4}) whole.push_back(value);
  SharedArray<int> range = whole.share_range(1, 2);
  const SharedArray<int> copy = range;
  range[0] = 7;
  EXPECT_THAT(range.share_prefix(), testing::ElementsAre(1, 7, 3));
  range.push_back(8);
  range[1] = 9;
  EXPECT_THAT(range, testing::ElementsAre(7, 9, 8));
  EXPECT_THAT(whole, testing::ElementsAre(1, 7, 3, 4));
  EXPECT_THAT(copy, testing::ElementsAre(2, 3));
}

TEST(SharedArray, RangeOutlivesTheReallocationOfItsArray) {
  SharedArray<int> whole;
  whole.push_back(1);
  const SharedArray<int> range = whole.share_range(0, 1);
  whole.resize(1'000);
  whole[0] = 2;
  EXPECT_THAT(range, testing::ElementsAre(1));
}

}  // namespace
}  // namespace blockrelay
