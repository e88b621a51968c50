#include "catalog/size_bound.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace tercet {
namespace {

TEST(SizeBoundTest, CoversCountWithThreeSignificantBitsAndStaysForEqualCount) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    const auto kind = static_cast<SizeKind>(trial % 4);
    const uint64_t count = random() >> (2 + trial % 61);
    const uint64_t bound = ChooseSizeBound(kind, count, 0, {random(), random()});
    ASSERT_GE(bound, std::max(count, GetSizeBoundFloor(kind)));
    ASSERT_LE(bound, std::max(count / 3 * 4 + 8, 2 * GetSizeBoundFloor(kind)));
    ASSERT_LT(bound >> std::countr_zero(bound), 8U);
    ASSERT_EQ(ChooseSizeBound(kind, count / 2, bound, {random(), random()}), bound);
    if (bound == GetSizeBoundFloor(kind)) continue;
    ASSERT_EQ(ChooseSizeBound(kind, count, bound, {random(), random()}), bound);
  }
}

TEST(SizeBoundTest, RisesOnceExceeded) {
  EXPECT_GT(ChooseSizeBound(SizeKind::kRowCount, 131'073, 131'072, {}), 131'073U);
  EXPECT_EQ(ChooseSizeBound(SizeKind::kPairCount, INT64_MAX, 0, {}), UINT64_MAX);
}

}  // namespace
}  // namespace tercet
