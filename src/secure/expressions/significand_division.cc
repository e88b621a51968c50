#include "secure/expressions/significand_division.h"

#include "mpc/circuits/integer_circuits.h"
#include "mpc/planning/quotient.h"
#include "secure/expressions/exact_arithmetic.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {
namespace {

// Below, b is the divisor scaled to [1, 2], and "a width of n" means n fraction bits.
constexpr int kIndexWidth = 9;
constexpr int kIndexGuardWidth = 3;
constexpr int kSeedWidth = 11;
constexpr int kErrorWidth = 32;
constexpr int kReciprocalWidth = 31;
// The top bits of a remainder, in units of the least divisor, from which a step estimates its digit.
constexpr int kRemainderWidth = 28;
constexpr int kFirstDigitWidth = 28;
constexpr int kLastDigitWidth = 24;
constexpr int kLastDigitGuardWidth = 2;

class Divider {
 public:
  Divider(const RowOperations& rows, const SecretValue& divisor, size_t precision)
      : rows_(rows),
        builder_(rows.GetBuilder()),
        fraction_width_(static_cast<int>(precision) - 1),
        divisor_(rows.GetArithmetic(divisor)),
        reciprocal_(divisor.constant
                        ? builder_.AddConstant(ShareKind::kArithmetic, rows.GetShape(),
                                               {GetPowerOfTwo(fraction_width_ + kReciprocalWidth) /
                                                divisor.bounds.range.minimum})
                        : ComputeReciprocal()) {}

  // Returns the quotient and its remainder. The quotient is the nearest integer, or one less. `dividend` is 1
  // to 2 times the divisor.
  std::pair<ValueId, ValueId> Divide(ValueId dividend) const {
    std::vector<std::pair<BigInt, ValueId>> digits;
    ValueId remainder = dividend;
    int remaining_width = fraction_width_;
    for (const int width :
         {kFirstDigitWidth, fraction_width_ - kFirstDigitWidth - kLastDigitWidth, kLastDigitWidth}) {
      if (width == 0) continue;
      remaining_width -= width;
      const ValueId digit = EstimateDigit(remainder, digits.empty(), width, remaining_width == 0);
      remainder = builder_.AddLinear({{GetPowerOfTwo(width), remainder}, {-1, Multiply(digit, divisor_)}});
      digits.emplace_back(GetPowerOfTwo(remaining_width), digit);
    }
    return {builder_.AddLinear(digits), remainder};
  }

 private:
  ValueId Multiply(ValueId left, ValueId right) const { return builder_.AddProducts({{left, right}}); }

  // value / 2^bit_count, with an error of at most 1.
  ValueId Truncate(ValueId value, const Range& range, int bit_count) const {
    return builder_.AddLinear({{1, AddApproximateQuotient(builder_, value, range, -bit_count)}}, 1);
  }

  static Range MakeSymmetricRange(int factor, int exponent) {
    return {-factor * GetPowerOfTwo(exponent), factor * GetPowerOfTwo(exponent)};
  }

  // 1 / b - 1 / 2 at the center of the interval `index`, with kSeedWidth.
  static BigInt GetSeedEntry(int index) {
    const BigInt center =
        (((1 << kIndexWidth) + index) << (kIndexGuardWidth + 1)) + (1 << kIndexGuardWidth) - 1;
    const BigInt seed = DivideRounded(GetPowerOfTwo(kSeedWidth + kIndexWidth + kIndexGuardWidth + 1), center,
                                      Rounding::kHalfAwayFromZero);
    return seed - GetPowerOfTwo(kSeedWidth - 1);
  }

  // The entry for the top bits of the sum of two addends. It lacks the carry from the lower bits, which
  // widens each interval by an eighth.
  static Word LookUpSeed(CircuitBuilder& builder, const Word& addends) {
    constexpr size_t kTopWidth = 1 + kIndexWidth + kIndexGuardWidth;
    const Word top = AddWords(builder, SliceWord(addends, addends.size() / 2 - kTopWidth, kTopWidth),
                              SliceWord(addends, addends.size() - kTopWidth, kTopWidth));
    std::vector<LookupEntry> entries(1U << kIndexWidth);
    for (int index = 0; index < std::ssize(entries); ++index) entries[index] = {index, GetSeedEntry(index)};
    const Word entry =
        LookUpWord(builder, SliceWord(top, kIndexGuardWidth, kIndexWidth), entries, kSeedWidth - 1);
    // For b = 2 the other index bits are 0, and the entry is 0.
    return XorWords(builder, entry,
                    MaskWord(builder, top.back(), MakeConstantWord(GetSeedEntry(0), entry.size())));
  }

  // 1 / b with kSeedWidth, within 1.375 * 2^-10 relative.
  ValueId ComputeSeed() const {
    const ValueId fraction =
        builder_.AddLinear({{1, divisor_}}, GetPowerOfTwo(fraction_width_ - kIndexWidth - kIndexGuardWidth) -
                                                GetPowerOfTwo(fraction_width_));
    const BigInt half = GetPowerOfTwo(kSeedWidth - 1);
    const SecretValue entry{
        .type = kHugeintType,
        .bounds = {.range = {0, half - 1}},
        .bits = ApplyCircuit(
            rows_, "reciprocal seed", {{builder_.AddAddends(fraction, fraction_width_ + 1)}},
            [](CircuitBuilder& builder, auto words) { return LookUpSeed(builder, words[0]); },
            CircuitForm::kCarrySkip)};
    return builder_.AddLinear({{1, rows_.GetArithmetic(ConvertNarrowValue(rows_, entry))}}, half);
  }

  // seed * (1 + e + e^2) = (1 - e^3) / b with kReciprocalWidth, for e = 1 - seed * b. In units of 2^-30, e^3
  // is below 2.6, and the truncations add 0.51 and 1.01: a relative error below 4.2.
  ValueId ComputeReciprocal() const {
    const ValueId seed = ComputeSeed();
    const int product_width = fraction_width_ + kSeedWidth;
    const ValueId error =
        Truncate(builder_.AddLinear({{-1, Multiply(seed, divisor_)}}, GetPowerOfTwo(product_width)),
                 MakeSymmetricRange(3, product_width - kSeedWidth), product_width - kErrorWidth);
    const ValueId series =
        Truncate(builder_.AddLinear({{GetPowerOfTwo(kErrorWidth), error}, {1, Multiply(error, error)}}),
                 MakeSymmetricRange(3, 2 * kErrorWidth - kSeedWidth), kErrorWidth);
    return Truncate(Multiply(seed, builder_.AddLinear({{1, series}}, GetPowerOfTwo(kErrorWidth))),
                    {0, GetPowerOfTwo(kSeedWidth + kErrorWidth + 1) - 1},
                    kSeedWidth + kErrorWidth - kReciprocalWidth);
  }

  // remainder * 2^width / divisor. The first remainder is at most twice the divisor, so its digit is within
  // 2.1 + 1.01 + 1, and every later remainder is within 4.2 divisors. The last digit is within 0.27 + 0.07
  // before its truncation, which subtracts less than 1.25. With 1/8 added, its error lies in (-1.5, 0.5).
  ValueId EstimateDigit(ValueId remainder, bool is_first, int width, bool is_last) const {
    const auto get_range = [&](int least_divisor_count, int exponent) {
      Range range = MakeSymmetricRange(least_divisor_count, exponent);
      if (is_first) range = {0, range.maximum / 2};
      return range;
    };
    constexpr int kProductWidth = kRemainderWidth + kReciprocalWidth;
    const ValueId top = Truncate(remainder, get_range(9, fraction_width_), fraction_width_ - kRemainderWidth);
    const ValueId product = Multiply(top, reciprocal_);
    const int dropped_width = kProductWidth - width;
    if (!is_last) return Truncate(product, get_range(5, kProductWidth), dropped_width);
    return AddQuotient(builder_, builder_.AddLinear({{1, product}}, GetPowerOfTwo(dropped_width - 3)),
                       get_range(5, kProductWidth), 1U << kLastDigitGuardWidth,
                       dropped_width - kLastDigitGuardWidth);
  }

  const RowOperations& rows_;
  ProgramBuilder& builder_;
  int fraction_width_;
  ValueId divisor_;
  ValueId reciprocal_;
};

}  // namespace

SignificandQuotient DivideSignificands(const RowOperations& rows, const SecretValue& dividend,
                                       const SecretValue& divisor, size_t precision) {
  ProgramBuilder& builder = rows.GetBuilder();
  const BigInt limit = GetPowerOfTwo(precision);
  const auto make_value = [](ValueId arithmetic, const Range& range) {
    return SecretValue{
        .type = kHugeintType, .bounds = {.is_nullable = false, .range = range}, .arithmetic = arithmetic};
  };
  const Condition is_doubled = rows.TestLessValues(dividend, divisor);
  const ValueId single = rows.GetArithmetic(dividend);
  const ValueId scaled =
      builder.AddLinear({{1, single}, {1, builder.AddMask(rows.GetBit(is_doubled), single)}});
  const auto [quotient, remainder] = Divider(rows, divisor, precision).Divide(scaled);

  const ValueId unit = rows.GetArithmetic(divisor);
  const SecretValue excess =
      make_value(builder.AddLinear({{2, remainder}, {-1, unit}}), {-2 * limit, 2 * limit - 1});
  const ValueId rounds_up = rows.GetBit(rows.Negate(rows.TestLessValues(excess, MakeInteger(0))));
  return {is_doubled,
          make_value(builder.AddLinear({{1, quotient}, {1, builder.AddArithmetic(rounds_up, false)}}),
                     {limit / 2, limit}),
          make_value(builder.AddLinear({{1, remainder}, {-1, builder.AddMask(rounds_up, unit)}}),
                     {-limit / 2, limit / 2})};
}

}  // namespace tercet
