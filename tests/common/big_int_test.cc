#include "common/big_int.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(RangeTest, BitWidthIsMinimal) {
  EXPECT_EQ((Range{0, 0}).GetBitWidth(), 1);
  EXPECT_EQ((Range{0, 255}).GetBitWidth(), 8);
  EXPECT_EQ((Range{0, 256}).GetBitWidth(), 9);
  EXPECT_EQ((Range{-1, 0}).GetBitWidth(), 1);
  EXPECT_EQ((Range{-128, 127}).GetBitWidth(), 8);
  EXPECT_EQ((Range{-129, 0}).GetBitWidth(), 9);
  EXPECT_EQ((Range{-1, 128}).GetBitWidth(), 9);
  EXPECT_EQ((Range{-5, -5}).GetBitWidth(), 4);
}

TEST(RangeTest, ArithmeticCoversAllCombinations) {
  const Range left{-3, 5};
  const Range right{-7, 2};
  EXPECT_EQ(left + right, (Range{-10, 7}));
  EXPECT_EQ(left - right, (Range{-5, 12}));
  EXPECT_EQ(left * right, (Range{-35, 21}));
  EXPECT_EQ(UniteRanges(left, right), (Range{-7, 5}));
  EXPECT_EQ(ClampRange(left, right), (Range{-3, 2}));
  EXPECT_EQ(ClampRange({10, 20}, right), (Range{2, 2}));
}

}  // namespace
}  // namespace tercet
