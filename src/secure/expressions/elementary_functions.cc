#include "secure/expressions/elementary_functions.h"

#include <fmt/format.h>

#include "mpc/circuits/float_arithmetic.h"
#include "mpc/circuits/float_conversion.h"
#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/double_arithmetic.h"
#include "secure/expressions/exact_arithmetic.h"
#include "secure/expressions/fixed_arithmetic.h"
#include "secure/expressions/small_powers.h"

namespace tercet {
namespace {

using Floats = std::vector<Float>;

// Fraction widths: of a significand, of polynomials, of logarithms in tables, and of constants before
// rounding.
constexpr int kStoredWidth = kDoublePrecision - 1;
constexpr int kWorkingWidth = 66;
constexpr int kTableWidth = 76;
constexpr int kConstantWidth = 160;
// Of the factors of an exponent, whose integer part takes up to 11 of these bits.
constexpr size_t kFactorPrecision = 76;
constexpr int kIndexWidth = 8;
constexpr int kEntryCount = 1 << kIndexWidth;
// 2^11 exceeds the binary logarithm of every binary64 number.
constexpr int kLogarithmIntegerWidth = 11;

// ln(numerator / denominator) * 2^kConstantWidth, by the series of 2 artanh.
BigInt GetScaledLogarithm(const BigInt& numerator, const BigInt& denominator = 1) {
  const BigInt difference = numerator - denominator;
  const BigInt sum = numerator + denominator;
  BigInt logarithm;
  BigInt power = (difference << (kConstantWidth + 1)) / sum;
  for (int degree = 1; power != 0; degree += 2) {
    logarithm += power / degree;
    power = power * difference * difference / (sum * sum);
  }
  return logarithm;
}

// get_entry(index), an unsigned number of `bit_width` bits, for the planes `index`. `name` identifies the
// table.
ValueId LookUpEntry(const RowOperations& rows, const std::string& name, ValueId index, size_t bit_width,
                    const std::function<BigInt(int)>& get_entry) {
  return ApplyCircuit(rows, "table of " + name, {{index}}, [&](CircuitBuilder& builder, auto words) {
    std::vector<LookupEntry> entries(size_t{1} << words[0].size());
    for (int key = 0; key < std::ssize(entries); ++key) entries[key] = {key, get_entry(key)};
    return LookUpWord(builder, words[0], entries, bit_width);
  });
}

// About 2 * kEntryCount / m for the significands m whose top fraction bits are `index`. Next to a power of
// two it is a power of two, so that a logarithm near 0 has no other term than the polynomial.
int GetReduction(int index) {
  if (index == 0) return 2 * kEntryCount;
  return (8 * kEntryCount * kEntryCount / (2 * (kEntryCount + index) + 1) + 1) / 2;
}

// Of the finite, nonzero |value|: (exponent * ln 2 - ln r + ln(1 + z)) / ln base, for z = significand * r
// - 1.
FixedValue ComputeFixedLogarithm(const RowOperations& rows, const DoubleTerm& value,
                                 std::optional<int> base) {
  constexpr int kTermCount = 8;
  const FixedArithmetic fixed(rows);
  const BigInt unit = base ? GetScaledLogarithm(*base) : GetPowerOfTwo(kConstantWidth);
  const auto get_logarithm = [&](int reduction) -> BigInt {
    return (GetScaledLogarithm(2 * kEntryCount, reduction) << kTableWidth) / unit;
  };
  const ValueId planes = ResizeOperand(rows, value.planes, kFloatHeaderWidth + kStoredWidth);
  const ValueId index = rows.SliceBits(planes, kFloatHeaderWidth + kStoredWidth - kIndexWidth, kIndexWidth);
  const FixedValue one = MakeFixedConstant(1);
  const FixedValue significand = fixed.Add(
      one, fixed.ConvertPlanes(rows.SliceBits(planes, kFloatHeaderWidth, kStoredWidth), kStoredWidth));
  const FixedValue reduction = fixed.ConvertPlanes(
      LookUpEntry(rows, "reductions", index, kIndexWidth + 2, GetReduction), kIndexWidth + 1);
  const FixedValue reduced =
      fixed.Narrow(fixed.Add(fixed.Multiply(significand, reduction), one, -1), 1 - kIndexWidth);

  std::vector<FixedValue> coefficients;
  for (int degree = 1; degree <= kTermCount; ++degree)
    coefficients.push_back(MakeFixedConstant(
        GetPowerOfTwo(kConstantWidth + kWorkingWidth) / (unit * (degree % 2 == 0 ? -degree : degree)),
        kWorkingWidth));
  const FixedValue fine =
      fixed.Multiply(reduced, fixed.EvaluatePolynomial(coefficients, reduced, -kIndexWidth));
  const FixedValue coarse = fixed.ConvertPlanes(
      LookUpEntry(rows, fmt::format("logarithms {}", base.value_or(0)), index, kTableWidth + 1,
                  [&](int key) { return get_logarithm(GetReduction(key)); }),
      kTableWidth);
  const FixedValue exponent = fixed.ConvertPlanes(
      rows.SliceBits(planes, kFloatHeaderWidth - kExponentWidth, kLogarithmIntegerWidth + 1), 0, true);
  return fixed.Add(
      fine, fixed.Add(coarse,
                      fixed.Multiply(exponent, MakeFixedConstant(get_logarithm(kEntryCount), kTableWidth))));
}

// The logarithm of the number with `header`, from the planes of ComputeFixedLogarithm.
Float FinishLogarithm(CircuitBuilder& builder, const Word& header, const Word& logarithm, int fraction_width,
                      size_t precision) {
  const Float value = ReadFloatHeader(header, {});
  Float result = ConvertToFloat(builder, logarithm, true, precision, fraction_width);
  result.is_infinite = builder.Xor(value.is_zero, value.is_infinite);
  result.is_nan = value.is_nan;
  result.is_zero = builder.And(result.is_zero, CircuitBuilder::Not(TestNonfinite(builder, result)));
  result.sign = builder.Select(result.is_infinite, value.is_zero, result.sign);
  return result;
}

// log2 |value| with kFactorPrecision.
SplitFloat ComputeExtendedLogarithm(const RowOperations& rows, const DoubleTerm& value) {
  const FixedValue logarithm = ComputeFixedLogarithm(rows, value, 2);
  const ValueId planes = ApplyCircuit(
      rows, "extended logarithm", {value.split.header, GetOperand(rows, logarithm.integer)},
      [&](CircuitBuilder& builder, auto words) {
        const Float result =
            FinishLogarithm(builder, words[0], words[1], logarithm.fraction_width, kFactorPrecision);
        return ConcatenateWords({WriteFloatHeader(result), result.significand});
      },
      CircuitForm::kCarrySkip);
  return {{rows.SliceBits(planes, 0, kFloatHeaderWidth)},
          FixedArithmetic(rows)
              .ConvertPlanes(rows.SliceBits(planes, kFloatHeaderWidth, kFactorPrecision), 0)
              .integer,
          kFactorPrecision};
}

// The positive `scaled` / 2^kConstantWidth with kFactorPrecision.
SplitFloat MakeExtendedConstant(const BigInt& scaled) {
  const size_t length = GetBitLength(scaled);
  const Word header =
      WriteFloatHeader({.exponent = MakeExponent(static_cast<int>(length) - 1 - kConstantWidth)});
  return {MakeConstantOperand(header), MakeInteger(scaled >> (length - kFactorPrecision)), kFactorPrecision};
}

// The header of 2^(left * right), and then the kWorkingWidth fraction bits of that product.
ValueId SplitExponent(const RowOperations& rows, const SplitFloat& left, const SplitFloat& right) {
  const SecretValue product = MultiplyValues(rows, left.significand, right.significand, kHugeintType);
  const size_t integer_width = product.bounds.range.GetBitWidth() - (left.precision + right.precision - 2);
  return ApplyCircuit(
      rows, fmt::format("split exponent {}", integer_width),
      {left.header, right.header, GetOperand(rows, product)},
      [&](CircuitBuilder& builder, auto words) {
        const Float first = ReadFloatHeader(words[0], {});
        const Float second = ReadFloatHeader(words[1], {});
        Float value = ClassifyProduct(builder, first, second);
        value.exponent = AddWords(builder, AddWords(builder, first.exponent, second.exponent),
                                  MakeExponent(static_cast<int>(integer_width) - 1));
        value.significand = words[2];
        value.max_exponent = (1 << (kExponentWidth - 1)) - 1;
        value.min_exponent = -value.max_exponent;
        const FixedPoint fixed =
            ConvertToFixedPoint(builder, NormalizeFloat(builder, value, integer_width - 1),
                                kLogarithmIntegerWidth, kWorkingWidth);
        const Word logarithm =
            NegateWordIf(builder, value.sign, ResizeWord(fixed.magnitude, kWorkingWidth + kExponentWidth));
        const Wire is_extreme = CircuitBuilder::Not(builder.Or(fixed.fits, value.is_nan));
        const Float power{.is_zero = builder.And(is_extreme, value.sign),
                          .is_infinite = builder.And(is_extreme, CircuitBuilder::Not(value.sign)),
                          .is_nan = value.is_nan,
                          .exponent = SliceWord(logarithm, kWorkingWidth, kExponentWidth)};
        return ConcatenateWords({WriteFloatHeader(power), ResizeWord(logarithm, kWorkingWidth)});
      },
      CircuitForm::kCarrySkip);
}

// 2^(left * right): a table for the top bits of the fraction, and a Taylor series for the others.
DoubleTerm ComputePowerOfTwo(const RowOperations& rows, const SplitFloat& left, const SplitFloat& right,
                             const DoubleBounds& bounds, const Condition& not_null) {
  constexpr int kTermCount = 7;
  constexpr int kLowWidth = kWorkingWidth - kIndexWidth;
  const FixedArithmetic fixed(rows);
  const ValueId planes = SplitExponent(rows, left, right);
  const FixedValue coarse = fixed.ConvertPlanes(
      LookUpEntry(rows, "powers", rows.SliceBits(planes, kFloatHeaderWidth + kLowWidth, kIndexWidth),
                  kWorkingWidth + 1,
                  [](int key) {
                    BigInt root;
                    mpz_root(root.get_mpz_t(), GetPowerOfTwo(key + kWorkingWidth * kEntryCount).get_mpz_t(),
                             kEntryCount);
                    return root;
                  }),
      kWorkingWidth);
  std::vector<FixedValue> coefficients;
  BigInt coefficient = GetPowerOfTwo(kWorkingWidth);
  for (int degree = 1; degree <= kTermCount; ++degree) {
    coefficients.push_back(MakeFixedConstant(coefficient, kWorkingWidth));
    coefficient = (coefficient * GetScaledLogarithm(2) >> kConstantWidth) / degree;
  }
  const FixedValue fine = fixed.EvaluatePolynomial(
      coefficients, fixed.ConvertPlanes(rows.SliceBits(planes, kFloatHeaderWidth, kLowWidth), kWorkingWidth),
      -kIndexWidth);
  // Both factors are at least 1, and neither exceeds its exact value.
  const FixedValue product = fixed.Multiply(coarse, fine);
  const BigInt one = GetPowerOfTwo(product.fraction_width);
  return RoundToDouble(rows,
                       {{rows.SliceBits(planes, 0, kFloatHeaderWidth)},
                        -(1 << kLogarithmIntegerWidth),
                        1 << kLogarithmIntegerWidth,
                        NarrowValue(rows, product.integer, {one, 2 * one - 1}),
                        product.fraction_width},
                       bounds, not_null);
}

// Whether `value` is an integer or infinite. `shift` lowers its exponent first.
Wire TestIntegral(CircuitBuilder& builder, const Float& value, int shift) {
  Word fraction_bits;
  for (size_t bit = 0; bit < value.significand.size(); ++bit) {
    const int distance = static_cast<int>(value.significand.size() - 1 - bit);
    fraction_bits.push_back(
        builder.And(value.significand[bit], TestExponentBelow(builder, value, distance + shift)));
  }
  return builder.OrAll(
      Word{value.is_zero, value.is_infinite, CircuitBuilder::Not(builder.OrAll(fraction_bits))});
}

// `values` are |base|^exponent, the base and the exponent.
Float ApplySpecialPowers(CircuitBuilder& builder, const Floats& values) {
  Float result = values[0];
  const Float& base = values[1];
  const Float& exponent = values[2];
  const Wire is_integral = TestIntegral(builder, exponent, 0);
  const Wire is_odd = TestOddInteger(builder, exponent);
  result.sign = builder.And(base.sign, is_odd);
  const Word invalid_terms = {TestNegative(builder, base), CircuitBuilder::Not(base.is_infinite),
                              CircuitBuilder::Not(is_integral)};
  result = InvalidateFloat(builder, builder.AndAll(invalid_terms), result);
  // x^0, 1^y and (-1)^infinity are 1, even for NaN.
  const Wire has_other_base =
      builder.OrAll(ConcatenateWords({ResizeWord(base.significand, kStoredWidth),
                                      base.exponent,
                                      {base.is_zero, TestNonfinite(builder, base),
                                       builder.And(base.sign, CircuitBuilder::Not(exponent.is_infinite))}}));
  return SelectFloat(builder, builder.And(has_other_base, CircuitBuilder::Not(exponent.is_zero)), result,
                     MakeConstantFloat(1));
}

// The square root of `radicand`, which lies in [1, 4), within 2^-58. `top_bits` are its kIndexWidth + 1
// leading bits.
FixedValue ApproximateRoot(const RowOperations& rows, const FixedValue& radicand, ValueId top_bits) {
  constexpr int kSeedWidth = 12;
  const FixedArithmetic fixed(rows);
  const auto halve = [](FixedValue value) {
    ++value.fraction_width;
    return value;
  };
  // Newton's iteration takes the reciprocal root from 8 correct bits to 16 and 31.
  FixedValue reciprocal = fixed.ConvertPlanes(
      LookUpEntry(rows, "reciprocal roots", top_bits, kSeedWidth,
                  [](int key) -> BigInt {
                    return sqrt(GetPowerOfTwo(2 * kSeedWidth + kIndexWidth) / (2 * key + 1));
                  }),
      kSeedWidth);
  for (const int width : {20, 36}) {
    const FixedValue error =
        fixed.Add(MakeFixedConstant(1), fixed.Multiply(radicand, fixed.Multiply(reciprocal, reciprocal)), -1);
    const FixedValue step =
        fixed.Multiply(reciprocal, fixed.Truncate(halve(fixed.Narrow(error, 1 - kIndexWidth)), width));
    reciprocal = fixed.Add(reciprocal, fixed.Truncate(step, width));
  }
  const FixedValue root = fixed.Truncate(fixed.Multiply(radicand, reciprocal), 32);
  const FixedValue residual = fixed.Narrow(fixed.Add(radicand, fixed.Multiply(root, root), -1), -26);
  return fixed.Add(root, halve(fixed.Multiply(reciprocal, residual)));
}

}  // namespace

Wire TestOddInteger(CircuitBuilder& builder, const Float& value) {
  const Wire is_integral = TestIntegral(builder, value, 0);
  return builder.And(is_integral, CircuitBuilder::Not(TestIntegral(builder, value, 1)));
}

DoubleTerm ComputeSquareRoot(const RowOperations& rows, const DoubleTerm& value) {
  // An odd exponent doubles the radicand.
  const ValueId planes =
      InspectDoubleTerms(rows, "radicand", {value}, [](CircuitBuilder& builder, const Floats& values) {
        Float root = values[0];
        const Word radicand =
            SelectWord(builder, root.exponent.front(), ConcatenateWords({{kFalseWire}, root.significand}),
                       root.significand);
        root.is_nan = builder.Or(root.is_nan, builder.And(root.sign, CircuitBuilder::Not(root.is_zero)));
        root.is_infinite = builder.And(root.is_infinite, CircuitBuilder::Not(root.sign));
        root.exponent = ResizeWord(SliceWord(root.exponent, 1, kExponentWidth - 1), kExponentWidth, true);
        return ConcatenateWords({WriteFloatHeader(root), radicand});
      });
  const FixedArithmetic fixed(rows);
  const FixedValue radicand =
      fixed.ConvertPlanes(rows.SliceBits(planes, kFloatHeaderWidth, kDoublePrecision + 1), kStoredWidth);
  const FixedValue lower = fixed.Truncate(
      ApproximateRoot(
          rows, radicand,
          rows.SliceBits(planes, kFloatHeaderWidth + kDoublePrecision - kIndexWidth, kIndexWidth + 1)),
      kStoredWidth);
  const FixedValue midpoint = fixed.Add(lower, MakeFixedConstant(1, kStoredWidth + 1));
  const FixedValue excess =
      fixed.Narrow(fixed.Add(fixed.Multiply(midpoint, midpoint), radicand, -1), 2 - kStoredWidth);
  const SecretValue rounded = CombineLinear(
      rows, {{1, lower.integer}, {1, rows.Compare(Function::kLess, excess.integer, MakeInteger(0))}},
      kHugeintType);
  return MakeSplitTerm(
      rows,
      {{rows.SliceBits(planes, 0, kFloatHeaderWidth)},
       NarrowValue(rows, rounded, {GetPowerOfTwo(kStoredWidth), GetPowerOfTwo(kDoublePrecision)})},
      ComputeDoubleBounds(Function::kSqrt, {value.bounds}), value.not_null);
}

DoubleTerm ComputeCubeRoot(const RowOperations& rows, const DoubleTerm& value) {
  const DoubleTerm magnitude =
      ComputePowerOfTwo(rows, ComputeExtendedLogarithm(rows, value),
                        MakeExtendedConstant(GetPowerOfTwo(kConstantWidth) / 3), {}, {});
  return CombineDoubleTerms(rows, "copy sign", {magnitude, value},
                            [](CircuitBuilder&, const Floats& values) {
                              Float root = values[0];
                              root.sign = values[1].sign;
                              return root;
                            },
                            {});
}

DoubleTerm ComputeLogarithm(const RowOperations& rows, const DoubleTerm& value, std::optional<int> base) {
  const FixedValue logarithm = ComputeFixedLogarithm(rows, value, base);
  return ApplyFloatCircuit(
      rows, "logarithm", {value.split.header, GetOperand(rows, logarithm.integer)},
      [&](CircuitBuilder& builder, auto words) {
        return FinishLogarithm(builder, words[0], words[1], logarithm.fraction_width, kDoublePrecision);
      },
      ComputeDoubleBounds(Function::kLn, {value.bounds}), value.not_null);
}

DoubleTerm ComputeExponential(const RowOperations& rows, const DoubleTerm& value) {
  return ComputePowerOfTwo(
      rows, value.split,
      MakeExtendedConstant(GetPowerOfTwo(size_t{2} * kConstantWidth) / GetScaledLogarithm(2)),
      ComputeDoubleBounds(Function::kExp, {value.bounds}), value.not_null);
}

DoubleTerm ComputePower(const RowOperations& rows, const DoubleTerm& base, const DoubleTerm& exponent) {
  if (exponent.constant == 2 && exponent.not_null.IsTrue()) return MultiplyDoubleTerms(rows, base, base);
  if ((exponent.constant == 3 || exponent.constant == 4) && exponent.not_null.IsTrue())
    return ComputeSmallPower(rows, base, exponent.constant == 3 ? 3 : 4);
  const DoubleTerm magnitude =
      ComputePowerOfTwo(rows, ComputeExtendedLogarithm(rows, base), exponent.split, {}, {});
  return CombineDoubleTerms(rows, "special powers", {magnitude, base, exponent}, ApplySpecialPowers, {});
}

}  // namespace tercet
