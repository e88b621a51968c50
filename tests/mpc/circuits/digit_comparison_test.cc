#include "mpc/circuits/digit_comparison.h"

#include <gtest/gtest.h>

#include <numeric>

#include "mpc/circuit_schedule.h"
#include "mpc/circuits/clear_evaluator.h"

namespace tercet {
namespace {

Circuit BuildEncodingComparator(size_t bit_width, size_t block_digit_count) {
  CircuitBuilder builder;
  const Word left = EncodeDigits(builder, builder.AddInput(bit_width));
  const Word right = EncodeDigits(builder, builder.AddInput(bit_width));
  EXPECT_EQ(left.size(), GetEncodedDigitsWidth(bit_width));
  return builder.Finish({CompareEncodedDigits(builder, left, right, block_digit_count)});
}

// Row i holds two words of `bit_width` bits.
void ExpectCorrectComparisons(const std::vector<BigInt>& rows, size_t bit_width, size_t block_digit_count) {
  const std::vector<BigInt> results =
      EvaluateCircuitOnRows(BuildEncodingComparator(bit_width, block_digit_count), rows);
  for (size_t row = 0; row < rows.size(); ++row) {
    const BigInt left = rows[row] % GetPowerOfTwo(bit_width);
    const BigInt right = rows[row] >> bit_width;
    ASSERT_EQ(results[row], left < right ? 1 : 0) << left << " < " << right;
  }
}

TEST(DigitComparisonTest, ComparesAllNarrowWords) {
  for (size_t bit_width = 1; bit_width <= 6; ++bit_width) {
    std::vector<BigInt> rows(size_t{1} << 2 * bit_width);
    std::iota(rows.begin(), rows.end(), 0);
    ExpectCorrectComparisons(rows, bit_width, 1);
  }
}

TEST(DigitComparisonTest, ComparesWideWordsWithCommonPrefixesOfEveryLength) {
  gmp_randclass random(gmp_randinit_default);
  for (const size_t bit_width : {16, 73, 130}) {
    std::vector<BigInt> rows;
    for (size_t row = 0; row < 8 * (bit_width + 1); ++row) {
      const BigInt left = random.get_z_bits(bit_width);
      const BigInt difference = random.get_z_bits(row / 8);
      rows.emplace_back(left + ((left ^ difference) << bit_width));
    }
    for (const size_t block_digit_count : {1, 2, 4, 16})
      ExpectCorrectComparisons(rows, bit_width, block_digit_count);
  }
}

size_t CountSentBits(const Circuit& circuit) { return CircuitSchedule(circuit).GetMessageBytes(8); }

TEST(DigitComparisonTest, SendsElevenBitsPerEncodedDigitAndTwoPerComparedDigit) {
  constexpr size_t kDigitCount = 18;
  CircuitBuilder encoder;
  EXPECT_EQ(CountSentBits(encoder.Finish(EncodeDigits(encoder, encoder.AddInput(4 * kDigitCount)))),
            11 * kDigitCount);
  CircuitBuilder comparator;
  const Word left = comparator.AddInput(GetEncodedDigitsWidth(4 * kDigitCount));
  const Word right = comparator.AddInput(left.size());
  EXPECT_EQ(CountSentBits(comparator.Finish({CompareEncodedDigits(comparator, left, right, 1)})),
            2 * kDigitCount - 1);
}

}  // namespace
}  // namespace tercet
