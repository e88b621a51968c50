#include "mpc/circuits/division_circuits.h"

#include <gtest/gtest.h>

#include "tests/mpc/support/circuit_testing.h"

namespace tercet {
namespace {

// Computed with GMP's own rounding modes.
BigInt DivideByReference(const BigInt& dividend, const BigInt& divisor, Rounding rounding) {
  BigInt quotient = dividend / divisor;
  if (rounding == Rounding::kFloor) {
    mpz_fdiv_q(quotient.get_mpz_t(), dividend.get_mpz_t(), divisor.get_mpz_t());
  } else if (rounding == Rounding::kCeiling) {
    mpz_cdiv_q(quotient.get_mpz_t(), dividend.get_mpz_t(), divisor.get_mpz_t());
  } else if (rounding == Rounding::kHalfAwayFromZero && 2 * abs(dividend % divisor) >= divisor) {
    quotient += sgn(dividend);
  }
  return quotient;
}

void ExpectDivisionByConstant(size_t bit_width, bool is_signed, const BigInt& divisor, Rounding rounding,
                              CircuitForm form) {
  const TestCircuit circuit(
      {bit_width},
      [&](auto& builder, auto& words) {
        return DivideByConstant(builder, words[0], is_signed, divisor, rounding);
      },
      form);
  const BigInt minimum = is_signed ? BigInt(-GetPowerOfTwo(bit_width - 1)) : BigInt(0);
  const Range range = {minimum, minimum + GetPowerOfTwo(bit_width) - 1};
  for (const BigInt& value : MakeTestIntegers(bit_width, is_signed, 20)) {
    const BigInt multiple = value / divisor * divisor;
    const BigInt tie = multiple + divisor / 2;
    for (const BigInt& dividend :
         std::vector<BigInt>{value, multiple - 1, multiple, multiple + 1, tie - 1, tie, tie + 1}) {
      if (range.Contains({dividend, dividend})) {
        const BigInt expected = DivideByReference(dividend, divisor, rounding);
        ASSERT_EQ(circuit.Evaluate({dividend}, is_signed), expected) << dividend << " / " << divisor;
        ASSERT_EQ(DivideRounded(dividend, divisor, rounding), expected);
      }
    }
  }
}

TEST(DivisionCircuitsTest, DividesByAConstantWithEveryRounding) {
  for (const size_t bit_width : {1, 6, 91}) {
    for (const int divisor : {1, 2, 7, 64, 1461, 1'000'000}) {
      for (const Rounding rounding :
           {Rounding::kFloor, Rounding::kCeiling, Rounding::kTowardZero, Rounding::kHalfAwayFromZero}) {
        for (const CircuitForm form : {CircuitForm::kRipple, CircuitForm::kShallow}) {
          ExpectDivisionByConstant(bit_width, false, divisor, rounding, form);
          ExpectDivisionByConstant(bit_width, true, divisor, rounding, form);
        }
      }
    }
  }
}

TEST(DivisionCircuitsTest, DividesByASecret) {
  for (const auto& [dividend_width, divisor_width] :
       std::vector<std::pair<size_t, size_t>>{{1, 1}, {4, 3}, {7, 12}, {16, 16}, {70, 31}, {128, 100}}) {
    const TestCircuit circuit({dividend_width, divisor_width}, [](auto& builder, auto& words) {
      return DivideWords(builder, words[0], words[1]);
    });
    for (const BigInt& dividend : MakeTestIntegers(dividend_width, false, 12)) {
      for (const BigInt& divisor : MakeTestIntegers(divisor_width, false, 12, 2)) {
        if (divisor != 0) {
          ASSERT_EQ(circuit.Evaluate({dividend, divisor}), dividend / divisor)
              << dividend << " / " << divisor;
        }
      }
    }
  }
}

TEST(DivisionCircuitsTest, DividesAllNormalizedWordsOfSixBits) {
  const TestCircuit circuit({6, 6}, [](auto& builder, auto& words) {
    FlooredWord quotient = DivideNormalized(builder, words[0], words[1], 15);
    quotient.value.insert(quotient.value.begin(), quotient.is_inexact);
    return quotient.value;
  });
  for (int dividend = 0; dividend < 64; ++dividend) {
    for (int divisor = 32; divisor < 64; ++divisor) {
      const int scaled = dividend << 15;
      ASSERT_EQ(circuit.Evaluate({dividend, divisor}),
                2 * (scaled / divisor) + (scaled % divisor != 0 ? 1 : 0));
    }
  }
}

}  // namespace
}  // namespace tercet
