#include "secure/expressions/double_circuits.h"

#include <algorithm>
#include <cmath>
#include <string>

#include "mpc/circuits/float_arithmetic.h"
#include "mpc/circuits/integer_circuits.h"

namespace tercet {
namespace {

constexpr size_t kLimbWidth = 64;

// DuckDB converts the two 64-bit halves of a HUGEINT separately and adds them, which rounds twice. If the
// upper half is -1, it computes -(double(~lower) + 1) instead.
Float CastHugeintToDouble(CircuitBuilder& builder, const IntegerWord& value) {
  if (value.bits.size() <= (value.is_signed ? kDoublePrecision + 1 : kLimbWidth)) {
    return ConvertToFloat(builder, value.bits, value.is_signed, kDoublePrecision);
  }
  const Word wide = ResizeWord(value.bits, std::max(value.bits.size(), kLimbWidth + 1), value.is_signed);
  const Word upper = SliceWord(wide, kLimbWidth, wide.size() - kLimbWidth);
  const Wire is_complemented = value.is_signed ? builder.AndAll(upper) : kFalseWire;
  const Word lower = XorWords(builder, SliceWord(wide, 0, kLimbWidth), Word(kLimbWidth, is_complemented));

  const Word rounded_lower = RoundToPrecision(builder, lower, false, kDoublePrecision);
  const Word rounded_upper = MaskWord(builder, CircuitBuilder::Not(is_complemented),
                                      RoundToPrecision(builder, upper, value.is_signed, kDoublePrecision));
  const Word sum = ConcatenateWords(
      {ResizeWord(rounded_lower, kLimbWidth),
       ResizeWord(IncrementWordIf(builder, rounded_lower.back(), rounded_upper), rounded_upper.size())});
  return ConvertToFloat(builder, XorWords(builder, sum, Word(sum.size(), is_complemented)), value.is_signed,
                        kDoublePrecision);
}

Float CastIntegerToDouble(CircuitBuilder& builder, const IntegerWord& value, bool is_hugeint) {
  return is_hugeint ? CastHugeintToDouble(builder, value)
                    : ConvertToFloat(builder, value.bits, value.is_signed, kDoublePrecision);
}

// Whether |value| <= 2^53.
Wire TestExactlyRepresentable(CircuitBuilder& builder, const IntegerWord& value) {
  const size_t bit_width = std::max(value.bits.size(), kDoublePrecision + 1) + 1;
  const Word wide = ResizeWord(value.bits, bit_width, value.is_signed);
  const BigInt limit = GetPowerOfTwo(kDoublePrecision);
  const Wire is_above = TestLess(builder, MakeConstantWord(limit, bit_width), wide, true);
  return CircuitBuilder::Not(
      builder.Or(is_above, TestLess(builder, wide, MakeConstantWord(-limit, bit_width), true)));
}

// value / 10^scale if `value` is exactly representable; else integer part + fraction digits / 10^scale.
Float CastDecimalToDouble(CircuitBuilder& builder, const IntegerWord& value, int scale, bool is_hugeint) {
  const Float divisor = MakeConstantFloat(GetDoublePowerOfTen(scale));
  const size_t sign_width = value.is_signed ? 1 : 0;
  if (value.bits.size() <= kDoublePrecision + sign_width) {
    return DivideFloats(builder, CastIntegerToDouble(builder, value, false), divisor);
  }
  const Wire is_exact = TestExactlyRepresentable(builder, value);
  const BigInt power = GetPowerOfTen(scale);
  const Word quotient = DivideByConstant(builder, value.bits, value.is_signed, power, Rounding::kTowardZero);
  const Word remainder = ComputeRemainder(builder, value.bits, quotient, value.is_signed, power,
                                          GetBitLength(power) + sign_width);
  const size_t bit_width = std::max(remainder.size(), kDoublePrecision + 1 + sign_width);
  const Word digits = SelectWord(builder, is_exact, ResizeWord(value.bits, bit_width, value.is_signed),
                                 ResizeWord(remainder, bit_width, value.is_signed));

  Float whole = CastIntegerToDouble(
      builder, {MaskWord(builder, CircuitBuilder::Not(is_exact), quotient), value.is_signed}, is_hugeint);
  const bool may_round = GetBitLength(power) > kDoublePrecision;
  Float fraction = DivideFloats(
      builder, CastIntegerToDouble(builder, {digits, value.is_signed}, is_hugeint && may_round), divisor);
  // With one wire for both signs, the adder needs no gates for cancellation.
  whole.sign = fraction.sign = value.is_signed ? value.bits.back() : kFalseWire;
  return AddFloats(builder, whole, fraction);
}

}  // namespace

double GetDoublePowerOfTen(int exponent) { return std::stod("1e" + std::to_string(exponent)); }

bool IsStoredAsHugeint(const SqlType& type) {
  return type.kind == TypeKind::kDecimal ? type.precision > kMaxInt64Precision
                                         : type.name.ends_with("HUGEINT");
}

double CastConstantToDouble(const BigInt& value, const SqlType& type) {
  if (GetBitLength(value) <= kDoublePrecision) return value.get_d() / GetDoublePowerOfTen(type.scale);
  const auto cast_integer = [&](const BigInt& integer) {
    if (!IsStoredAsHugeint(type))
      return integer < 0 ? static_cast<double>(integer.get_si()) : static_cast<double>(integer.get_ui());
    const BigInt upper = integer >> kLimbWidth;
    const uint64_t lower = BigInt(integer - (upper << kLimbWidth)).get_ui();
    if (upper == -1) return -static_cast<double>(~lower) - 1;
    // Exact arithmetic on shares can exceed 128 bits.
    const double rounded_upper =
        GetBitLength(upper) <= kDoublePrecision ? upper.get_d() : std::stod(upper.get_str());
    return static_cast<double>(lower) + std::ldexp(rounded_upper, kLimbWidth);
  };
  const BigInt unit = GetPowerOfTen(type.scale);
  return cast_integer(value / unit) + cast_integer(value % unit) / GetDoublePowerOfTen(type.scale);
}

Float CastToDouble(CircuitBuilder& builder, const IntegerWord& value, const SqlType& type) {
  const bool is_hugeint = IsStoredAsHugeint(type);
  return type.scale == 0 ? CastIntegerToDouble(builder, value, is_hugeint)
                         : CastDecimalToDouble(builder, value, type.scale, is_hugeint);
}

CheckedWord CastFromDouble(CircuitBuilder& builder, const Float& value, const SqlType& type) {
  if (type.kind == TypeKind::kBoolean) {
    return {{CircuitBuilder::Not(value.is_zero)}, kTrueWire};
  }
  const Range range = GetTypeRange(type);
  if (type.kind == TypeKind::kDecimal) {
    const BigInt limit = std::min<BigInt>(BigInt(GetDoublePowerOfTen(type.precision)) - 1, range.maximum);
    return ConvertToInteger(builder, value, {-limit, limit}, Rounding::kHalfAwayFromZero);
  }
  CheckedWord result = ConvertToInteger(builder, value, range, Rounding::kHalfToEven);
  if (type.name == "UHUGEINT") return result;
  // For other types DuckDB compares with the minimum before rounding. HUGEINT's minimum is itself out of
  // range.
  const Range floor_range = {range.minimum + (type.name == "HUGEINT" ? 1 : 0), range.maximum};
  result.is_valid =
      builder.And(result.is_valid, ConvertToInteger(builder, value, floor_range, Rounding::kFloor).is_valid);
  return result;
}

size_t GetAveragePrecision(const SqlType& argument_type) {
  const bool is_narrow = argument_type.kind == TypeKind::kDecimal
                             ? argument_type.precision <= kMaxInt16Precision
                             : Range{INT16_MIN, INT16_MAX}.Contains(GetTypeRange(argument_type));
  return is_narrow ? kDoublePrecision : kExtendedPrecision;
}

}  // namespace tercet
