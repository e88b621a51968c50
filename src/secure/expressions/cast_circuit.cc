#include "secure/expressions/cast_circuit.h"

#include <fmt/format.h>

#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/shift_circuits.h"

namespace tercet {
namespace {

constexpr size_t kHalfWidth = 64;  // of a HUGEINT

// Works on the ones' complement of a negative input, which is its magnitude if ones continue forever below
// it. That saves a negation: rounding up then restores the exact value.
class CastCircuit {
 public:
  CastCircuit(CircuitBuilder& builder, const Word& input, const CastFormat& format)
      : builder_(builder),
        format_(format),
        point_(format.scale == 0 ? format.precision + 1 : format.GetFractionWidth()),
        input_(ConcatenateWords({Word(point_ - format.GetFractionWidth(), kFalseWire), input})),
        sign_(format.is_signed ? input.back() : kFalseWire) {
    input_ =
        ResizeWord(input_, std::max(input_.size() - (format.is_signed ? 1 : 0), point_), format.is_signed);
    magnitude_ = XorWords(builder, input_, Word(input_.size(), sign_));
    normalized_ = NormalizeWord(builder, magnitude_, magnitude_.size() - format.precision - 1);
    round_bit_ = normalized_.value[magnitude_.size() - format.precision - 1];
    is_odd_ = normalized_.value[magnitude_.size() - format.precision];
    is_dropped_ = MarkDroppedBits(magnitude_);
    for (size_t bit = 0; bit < magnitude_.size(); ++bit)
      distance_.push_back(builder.And(IsDropped(bit + 1), builder.Xor(magnitude_[bit], Not(round_bit_))));
  }

  TruncatedFloat Build() const {
    const int top_exponent = static_cast<int>(magnitude_.size() - point_) - 1;
    TruncatedFloat result{{.sign = sign_,
                           .is_zero = normalized_.is_zero,
                           .exponent = SubtractWords(builder_, MakeExponent(top_exponent), normalized_.shift),
                           .significand = SliceWord(normalized_.value, magnitude_.size() - format_.precision,
                                                    format_.precision)}};
    const Wire has_fraction = builder_.OrAll(SliceWord(input_, point_ - GetDigitWidth(), GetDigitWidth()));
    const Wire is_complemented = builder_.And(format_.is_hugeint ? sign_ : kFalseWire, Not(HasUpperHalf()));
    const Wire small_up = DecideRounding(TestFractionTie());
    const Wire large_up = DecideRounding(TestIntegerTie(has_fraction));
    const Wire complemented_up = DecideComplementedRounding(has_fraction);
    result.rounds_up = builder_.Select(IsDropped(point_),
                                       builder_.Select(is_complemented, complemented_up, large_up), small_up);
    const Wire rounds_down =
        builder_.AndAll(Word{is_complemented, IsDropped(point_), Not(IsDropped(point_ + 1)), is_odd_,
                             Not(round_bit_), has_fraction});
    result.value.significand.front() = builder_.Xor(is_odd_, rounds_down);
    return result;
  }

 private:
  static Wire Not(Wire wire) { return CircuitBuilder::Not(wire); }

  // Bit i holds if bit i of `word` lies below its `precision` leading bits.
  Word MarkDroppedBits(const Word& word) const {
    if (word.size() <= format_.precision) return {};
    return ReverseWord(ScanOr(builder_, ResizeWord(ReverseWord(word), word.size() - format_.precision)));
  }

  Wire IsDropped(size_t bit) const { return bit < is_dropped_.size() ? is_dropped_[bit] : kFalseWire; }
  Wire HasUpperHalf() const {
    return format_.is_hugeint ? IsDropped(point_ + kHalfWidth - format_.precision) : kFalseWire;
  }
  // A fraction other than 0 has a 1 in this many leading bits.
  size_t GetDigitWidth() const { return GetBitLength(GetPowerOfTen(format_.scale)); }
  Wire DecideRounding(Wire is_tie) const { return builder_.Select(is_tie, is_odd_, round_bit_); }

  // For a magnitude below 2^precision.
  Wire TestFractionTie() const {
    if (!format_.may_be_split || format_.scale == 0) return kFalseWire;
    if (format_.scale > kMaxSingleRoundingScale) return TestRoundedFractionTie();
    // A tie is a multiple of 2^-scale. Its round bit is 0 in the ones' complement.
    const size_t first_bit = point_ - format_.scale;
    return Not(builder_.OrAll(
        ConcatenateWords({SliceWord(distance_, first_bit, format_.scale),
                          SliceWord(input_, point_ - GetDigitWidth(), GetDigitWidth() - format_.scale),
                          {Not(IsDropped(first_bit)), builder_.Xor(round_bit_, Not(sign_))}})));
  }

  // A fraction that is converted separately becomes a tie if it is within half its own last place of one.
  Wire TestRoundedFractionTie() const {
    const Word is_ignored = SliceWord(MarkDroppedBits(ResizeWord(magnitude_, point_)), 1, point_);
    Word obstacles;
    for (size_t bit = 0; bit < point_; ++bit)
      obstacles.push_back(builder_.And(distance_[bit], Not(is_ignored[bit])));
    const size_t first_bit = point_ - GetDigitWidth() - 2;
    const BigInt split_limit = ((GetPowerOfTwo(kDoublePrecision + 1) + 1) << (point_ - first_bit - 1)) /
                               GetPowerOfTen(format_.scale);
    obstacles.push_back(TestLess(builder_, SliceWord(magnitude_, first_bit, magnitude_.size() - first_bit),
                                 MakeConstantWord(split_limit, GetBitLength(split_limit))));
    return Not(builder_.OrAll(obstacles));
  }

  // From 2^precision on, only the integer part counts. With an upper half, the lower half is rounded first,
  // and becomes a tie if it is within half its own last place of one.
  Wire TestIntegerTie(Wire has_fraction) const {
    const Wire is_incremented = builder_.And(sign_, Not(has_fraction));
    const Wire is_one_farther = builder_.Xor(is_incremented, Not(round_bit_));
    const Word is_rounded =
        MaskWord(builder_, HasUpperHalf(), MarkDroppedBits(SliceWord(input_, point_, kHalfWidth)));
    const size_t rounded_width = is_rounded.size();
    const Wire is_near = Not(builder_.OrAll(SliceWord(distance_, point_ + rounded_width, distance_.size())));
    // If the tie is an odd multiple of that last place, the ends of the interval round away from it.
    const Wire is_open = builder_.And(rounded_width == 0 ? kFalseWire : is_rounded.back(),
                                      Not(IsDropped(point_ + rounded_width + 1)));
    const Word distance =
        AddWithCarry(builder_, SliceWord(distance_, point_, rounded_width), {is_open}, is_one_farther);
    const Word radius = XorWords(builder_, is_rounded, SliceWord(is_rounded, 1, rounded_width));
    return builder_.And(is_near, Not(TestLess(builder_, radius, distance)));
  }

  // DuckDB converts a HUGEINT -m without an upper half as -(double(m - 1) + 1). Below 2^54 that is the
  // multiple of 4 in (m - 3, m + 1]. Above, it is double(m - 1).
  Wire DecideComplementedRounding(Wire has_fraction) const {
    const Wire narrow_up = builder_.And(is_odd_, builder_.Or(round_bit_, Not(has_fraction)));
    const Wire is_far = builder_.OrAll(SliceWord(distance_, point_ + 1, distance_.size()));
    const Wire misses_tie = builder_.Xor(SliceWord(distance_, point_, 1).front(), has_fraction);
    const Wire near_up = builder_.Select(misses_tie, Not(has_fraction), is_odd_);
    const Wire wide_up = builder_.And(round_bit_, builder_.Or(is_far, near_up));
    return builder_.Select(IsDropped(point_ + 1), wide_up, narrow_up);
  }

  CircuitBuilder& builder_;
  CastFormat format_;
  size_t point_;  // the index of the bit of weight 1
  Word input_;    // without the sign
  Wire sign_;
  Word magnitude_;
  NormalizedWord normalized_;
  Wire round_bit_ = kFalseWire;
  Wire is_odd_ = kFalseWire;
  Word is_dropped_;
  Word distance_;  // from the nearest tie, less one unit of the lowest bit in use if the round bit is 0
};

}  // namespace

size_t CastFormat::GetFractionWidth() const {
  return scale == 0 ? 0 : precision + GetBitLength(GetPowerOfTen(scale));
}

std::string CastFormat::GetName() const {
  return fmt::format("cast to float {} {} {} {} {}", is_signed, scale, precision, is_hugeint, may_be_split);
}

TruncatedFloat BuildCastCircuit(CircuitBuilder& builder, const Word& input, const CastFormat& format) {
  return CastCircuit(builder, input, format).Build();
}

}  // namespace tercet
