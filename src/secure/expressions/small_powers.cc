#include "secure/expressions/small_powers.h"

#include <fmt/format.h>

#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/double_arithmetic.h"
#include "secure/expressions/exact_arithmetic.h"

namespace tercet {
namespace {

// Beyond it, each power is zero or infinite, and its exponent may not fit kExponentWidth.
constexpr int kMaxBaseExponent = 512;

Word RaiseHeader(CircuitBuilder& builder, Float value, int exponent) {
  const Wire is_regular = CircuitBuilder::Not(builder.Xor(value.is_zero, TestNonfinite(builder, value)));
  const Wire is_tiny = TestExponentBelow(builder, value, -kMaxBaseExponent);
  const Wire is_huge = CircuitBuilder::Not(TestExponentBelow(builder, value, kMaxBaseExponent));
  value.is_zero = builder.Xor(value.is_zero, builder.And(is_regular, is_tiny));
  value.is_infinite = builder.Xor(value.is_infinite, builder.And(is_regular, is_huge));
  if (exponent == 4) value.sign = kFalseWire;
  const Word doubled = ResizeWord(ConcatenateWords({{kFalseWire}, value.exponent}), kExponentWidth);
  value.exponent = AddWords(builder, doubled, exponent == 4 ? doubled : value.exponent);
  return WriteFloatHeader(value);
}

}  // namespace

DoubleTerm ComputeSmallPower(const RowOperations& rows, const DoubleTerm& base, int exponent) {
  const ValueId header = ApplyCircuit(rows, fmt::format("power header {}", exponent), {base.split.header},
                                      [&](CircuitBuilder& builder, auto words) {
                                        return RaiseHeader(builder, ReadFloatHeader(words[0], {}), exponent);
                                      });
  const SecretValue& significand = base.split.significand;
  const SecretValue square = MultiplyValues(rows, significand, significand, kHugeintType);
  return RoundToDouble(rows,
                       {{header},
                        -exponent * kMaxBaseExponent,
                        exponent * kMaxBaseExponent,
                        MultiplyValues(rows, square, exponent == 4 ? square : significand, kHugeintType),
                        exponent * static_cast<int>(kFractionWidth)},
                       {}, base.not_null);
}

}  // namespace tercet
