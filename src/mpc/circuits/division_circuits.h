// Exact division of integer words (journal/division_on_shares.md).
#pragma once

#include <cstddef>

#include "common/big_int.h"
#include "mpc/circuits/circuit_builder.h"

namespace tercet {

enum class Rounding { kFloor, kCeiling, kTowardZero, kHalfAwayFromZero, kHalfToEven };

// dividend / divisor in cleartext, for a positive `divisor` and any rounding but kHalfToEven.
BigInt DivideRounded(const BigInt& dividend, const BigInt& divisor, Rounding rounding);

// A result that was rounded down, and whether rounding changed it.
struct FlooredWord {
  Word value;
  Wire is_inexact = kFalseWire;
};

// DivideRounded as one sum of weighted bits. A w-bit dividend costs about w^2 / 6 gates and 2 log2(w) + 2
// levels. The ripple form of a long quotient needs only about 10 w gates for a divisor of 10^6. The quotient
// is signed if `is_signed`.
Word DivideByConstant(CircuitBuilder& builder, const Word& dividend, bool is_signed, const BigInt& divisor,
                      Rounding rounding);
// dividend - quotient * divisor modulo 2^bit_width. Both words are signed if `is_signed`.
Word ComputeRemainder(CircuitBuilder& builder, const Word& dividend, const Word& quotient, bool is_signed,
                      const BigInt& divisor, size_t bit_width);

// dividend * 2^fraction_width / divisor, in fraction_width + 1 bits. The words are unsigned and have one
// width, and the top bit of `divisor` is 1. Goldschmidt's iteration (MIT thesis, 1964) with an exact
// correction: depth O(log^2 w).
FlooredWord DivideNormalized(CircuitBuilder& builder, const Word& dividend, const Word& divisor,
                             size_t fraction_width);
// The floor of the quotient of unsigned words, as wide as `dividend`. Arbitrary if `divisor` is zero.
Word DivideWords(CircuitBuilder& builder, const Word& dividend, const Word& divisor);

}  // namespace tercet
