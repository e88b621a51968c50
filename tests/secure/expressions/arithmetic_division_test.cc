#include <gtest/gtest.h>

#include <random>

#include "secure/expressions/exact_arithmetic.h"
#include "tests/secure/support/expression_rows.h"

namespace tercet {
namespace {

// Enough rows for DivideValue to divide the addends instead of the bits.
constexpr size_t kRowCount = 8192;

// Ties, their neighbors and the range's ends, with some NULLs.
std::vector<SqlValue> DrawDividends(const Range& range, const BigInt& divisor) {
  std::mt19937_64 random(1);
  std::vector<SqlValue> values = {range.minimum, range.maximum};
  while (values.size() < kRowCount) {
    const BigInt uniform = range.minimum + (BigInt(random()) * random()) % (range.maximum - range.minimum);
    const BigInt center = random() % 8 == 0 ? BigInt(0) : BigInt(uniform / divisor * divisor);
    const BigInt value = center + divisor * (BigInt(random() % 3) - 1) / 2 + random() % 3 - 1;
    values.push_back(random() % 16 == 0 ? SqlValue() : std::clamp(value, range.minimum, range.maximum));
  }
  return values;
}

TEST(ArithmeticDivisionTest, MatchesCleartextInEveryRounding) {
  using enum Rounding;
  const BigInt bound = GetPowerOfTen(27);
  for (const Range& range : {Range{-bound, bound}, Range{7, bound}, Range{-bound, -3}}) {
    for (const BigInt& divisor : {BigInt(7), GetPowerOfTen(6)}) {
      for (const Rounding rounding : {kFloor, kCeiling, kTowardZero, kHalfAwayFromZero}) {
        SecretRows table(kRowCount);
        std::vector<SqlValue> values = DrawDividends(range, divisor);
        const SecretValue dividend =
            table.AddColumn(kHugeintType, {.range = range}, values, {ShareKind::kArithmetic, true});
        const SecretValue quotient =
            DivideValue(table.GetOperations(), dividend, divisor, rounding, kHugeintType);
        ASSERT_FALSE(quotient.bits.has_value());
        for (SqlValue& value : values) {
          if (!IsNull(value)) value = DivideRounded(std::get<BigInt>(value), divisor, rounding);
        }
        EXPECT_EQ(table.OpenColumn(quotient).values, values) << divisor << " " << static_cast<int>(rounding);
      }
    }
  }
}

}  // namespace
}  // namespace tercet
