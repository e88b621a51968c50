#include "mpc/circuits/division_circuits.h"

#include <algorithm>
#include <bit>

#include "common/error.h"
#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/lookup_circuit.h"
#include "mpc/circuits/shift_circuits.h"

namespace tercet {
namespace {

// The most bits of accuracy that the table of reciprocals supplies.
constexpr size_t kMaxSeedAccuracy = 9;

// What to add to a dividend so that rounding down gives `rounding`.
BigInt GetRoundingOffset(const BigInt& divisor, Rounding rounding, bool is_negative) {
  Check(divisor > 0 && rounding != Rounding::kHalfToEven, "unsupported divisor or rounding of a division");
  if (rounding == Rounding::kHalfAwayFromZero) {
    return (divisor - (is_negative ? 1 : 0)) / 2;
  }
  const bool rounds_up = rounding == Rounding::kCeiling || (rounding == Rounding::kTowardZero && is_negative);
  return rounds_up ? BigInt(divisor - 1) : 0;
}

struct WeightedBit {
  Wire bit = kFalseWire;
  BigInt weight;
};

std::vector<WeightedBit> ListWeightedBits(const Word& word) {
  std::vector<WeightedBit> terms;
  terms.reserve(word.size());
  for (size_t bit = 0; bit < word.size(); ++bit) {
    terms.push_back({word[bit], GetPowerOfTwo(bit)});
  }
  return terms;
}

// The sum of `terms` over `divisor`. Each weight is divided and rounded up in fixed point, with so many
// fraction bits that the total error stays below 1 / divisor and cannot reach the next integer.
FlooredWord DivideWeightedBits(CircuitBuilder& builder, const std::vector<WeightedBit>& terms,
                               const BigInt& divisor, size_t quotient_width) {
  const size_t error_width = std::bit_width(terms.size());
  const size_t divisor_width = GetBitLength(divisor - 1);
  const size_t fraction_width = error_width + divisor_width;
  BitHeap heap(builder, fraction_width + quotient_width);
  for (const WeightedBit& term : terms) {
    heap.AddBit(term.bit, DivideRounded(term.weight << fraction_width, divisor, Rounding::kCeiling));
  }
  const Word sum = heap.ComputeSum();
  return {SliceWord(sum, fraction_width, quotient_width),
          builder.OrAll(SliceWord(sum, error_width, divisor_width))};
}

// A number that is congruent to `weight` modulo `divisor`, is about as small, and is cheap in a BitHeap.
BigInt ChooseResidue(const BigInt& weight, const BigInt& divisor) {
  constexpr int kMaxMultiple = 4;
  const BigInt residue = weight % divisor;
  BigInt best = residue;
  for (int multiple = -kMaxMultiple; multiple < kMaxMultiple; ++multiple) {
    const BigInt candidate = residue + multiple * divisor;
    if (CountNonzeroDigits(candidate) < CountNonzeroDigits(best)) {
      best = candidate;
    }
  }
  return best;
}

// The quotient of DivideWeightedBits, in gates proportional to the widths of quotient times divisor. A short
// word congruent to the dividend yields the remainder, after whose subtraction the division is exact.
Word DivideThroughRemainder(CircuitBuilder& builder, const std::vector<WeightedBit>& terms,
                            const BigInt& divisor, size_t quotient_width) {
  Range range;
  for (const WeightedBit& term : terms) {
    const BigInt residue = ChooseResidue(term.weight, divisor);
    range = range + UniteRanges({0, 0}, {residue, residue});
  }
  const BigInt offset = DivideRounded(-range.minimum, divisor, Rounding::kCeiling) * divisor;
  BitHeap residues(builder, GetBitLength(range.maximum + offset));
  residues.AddConstant(offset);
  const size_t shift = mpz_scan1(divisor.get_mpz_t(), 0);
  BitHeap multiple(builder, shift + quotient_width);
  for (const WeightedBit& term : terms) {
    residues.AddBit(term.bit, ChooseResidue(term.weight, divisor));
    multiple.AddBit(term.bit, term.weight);
  }
  const Word congruent = residues.ComputeSum();
  const size_t excess_width = GetBitLength((range.maximum + offset) / divisor);
  multiple.AddWord(congruent, -1);
  multiple.AddWord(DivideWeightedBits(builder, ListWeightedBits(congruent), divisor, excess_width).value,
                   divisor);
  return SliceWord(std::move(multiple).DivideExactly(divisor >> shift), shift, quotient_width);
}

// The top `bit_width` bits of `word`, padded with zeros at the bottom.
Word AlignTop(const Word& word, size_t bit_width) {
  return ReverseWord(ResizeWord(ReverseWord(word), bit_width));
}

// A reciprocal r, with accuracy + 2 fraction bits, of the fraction d = `divisor` in [1/2, 1), such that
// 0 < 1 - d * r < 2^-accuracy.
Word LookUpReciprocal(CircuitBuilder& builder, const Word& divisor, size_t accuracy) {
  const size_t index_width = accuracy + 1;
  const size_t entry_count = size_t{1} << index_width;
  std::vector<LookupEntry> entries;
  entries.reserve(entry_count);
  for (size_t index = 0; index < entry_count; ++index) {
    entries.push_back({index, GetPowerOfTwo(2 * index_width + 2) / (entry_count + index + 1)});
  }
  return LookUpWord(builder, ResizeWord(AlignTop(divisor, index_width + 1), index_width), entries,
                    index_width + 2);
}

// The quotient of DivideNormalized, or one less: n/d = n r (1 + e)(1 + e^2)(1 + e^4)... with e = 1 - d r.
// Every step rounds down, so that all words stay unsigned.
Word EstimateQuotient(CircuitBuilder& builder, const Word& dividend, const Word& divisor,
                      size_t fraction_width) {
  size_t iteration_count = 0;
  size_t accuracy = fraction_width + 3;
  for (; accuracy > kMaxSeedAccuracy; ++iteration_count) {
    accuracy = (accuracy + 1) / 2;
  }
  // Each iteration's truncated products lose fewer than 4 * working_width units in the last place.
  const size_t guard_width = std::bit_width(6 * (iteration_count + 1) * (fraction_width + 16));
  const size_t working_width = fraction_width + guard_width;

  const Word reciprocal = LookUpReciprocal(builder, divisor, accuracy);
  const size_t product_width = divisor.size() + reciprocal.size() - 1;
  Word quotient =
      AlignTop(MultiplyWords(builder, dividend, reciprocal, product_width + 1), working_width + 1);
  BitHeap error_heap(builder, product_width - accuracy);
  error_heap.AddProduct(divisor, reciprocal);
  error_heap.AddConstant(-1);
  Word error = AlignTop(InvertWord(error_heap.ComputeSum()), working_width - accuracy);

  for (size_t iteration = 0; iteration < iteration_count; ++iteration) {
    BitHeap quotient_heap(builder, working_width + 1);
    quotient_heap.AddWord(quotient);
    quotient_heap.AddProduct(quotient, error, working_width);
    quotient = quotient_heap.ComputeSum();
    accuracy = std::min(2 * accuracy, working_width);
    BitHeap square_heap(builder, working_width - accuracy);
    square_heap.AddProduct(error, error, working_width);
    error = square_heap.ComputeSum();
  }
  return SliceWord(quotient, guard_width, fraction_width + 1);
}

}  // namespace

BigInt DivideRounded(const BigInt& dividend, const BigInt& divisor, Rounding rounding) {
  BigInt quotient = dividend + GetRoundingOffset(divisor, rounding, dividend < 0);
  mpz_fdiv_q(quotient.get_mpz_t(), quotient.get_mpz_t(), divisor.get_mpz_t());
  return quotient;
}

Word DivideByConstant(CircuitBuilder& builder, const Word& dividend, bool is_signed, const BigInt& divisor,
                      Rounding rounding) {
  const Wire sign = is_signed ? dividend.back() : kFalseWire;
  const Word low_bits = ResizeWord(dividend, dividend.size() - (is_signed ? 1 : 0));
  const BigInt offset = GetRoundingOffset(divisor, rounding, false);
  const BigInt sign_weight =
      GetRoundingOffset(divisor, rounding, true) - offset - GetPowerOfTwo(low_bits.size());

  // A power of two that divides both the divisor and the offset is shifted out first.
  const size_t shift = mpz_scan1(BigInt(divisor | offset).get_mpz_t(), 0);
  const Wire shifted_carry =
      AddWithCarry(builder, SliceWord(low_bits, 0, shift), MakeConstantWord(sign_weight, shift)).back();
  std::vector<WeightedBit> terms = ListWeightedBits(SliceWord(low_bits, shift, low_bits.size()));
  terms.push_back({kTrueWire, offset >> shift});
  terms.push_back({sign, sign_weight >> shift});
  terms.push_back({builder.And(sign, shifted_carry), 1});

  const BigInt max_quotient = DivideRounded(GetPowerOfTwo(low_bits.size()) - 1, divisor, Rounding::kCeiling);
  const size_t quotient_width = GetBitLength(max_quotient) + (is_signed ? 1 : 0);
  const BigInt reduced_divisor = divisor >> shift;
  const bool is_quotient_long = quotient_width > 2 * GetBitLength(reduced_divisor);
  return builder.GetForm() == CircuitForm::kRipple && is_quotient_long &&
                 mpz_popcount(divisor.get_mpz_t()) > 1
             ? DivideThroughRemainder(builder, terms, reduced_divisor, quotient_width)
             : DivideWeightedBits(builder, terms, reduced_divisor, quotient_width).value;
}

Word ComputeRemainder(CircuitBuilder& builder, const Word& dividend, const Word& quotient, bool is_signed,
                      const BigInt& divisor, size_t bit_width) {
  BitHeap heap(builder, bit_width);
  heap.AddWord(dividend, 1, is_signed);
  heap.AddWord(quotient, -divisor, is_signed);
  return heap.ComputeSum();
}

FlooredWord DivideNormalized(CircuitBuilder& builder, const Word& dividend, const Word& divisor,
                             size_t fraction_width) {
  const Word scaled_dividend = ConcatenateWords({Word(fraction_width, kFalseWire), dividend});
  if (const auto constant = GetConstantValue(divisor); constant && *constant != 0) {
    const size_t shift = std::min<size_t>(mpz_scan1(constant->get_mpz_t(), 0), fraction_width);
    const Word shifted = SliceWord(scaled_dividend, shift, scaled_dividend.size() - shift);
    return DivideWeightedBits(builder, ListWeightedBits(shifted), *constant >> shift, fraction_width + 1);
  }
  const Word estimate = EstimateQuotient(builder, dividend, divisor, fraction_width);

  // (estimate + 1) * divisor - scaled_dividend - 1 lies in [-divisor, divisor), so its low bits suffice.
  // It is negative if the estimate is too small, and -1 or divisor - 1 if the division is exact.
  const size_t bit_width = divisor.size() + 1;
  BitHeap heap(builder, bit_width);
  heap.AddProduct(estimate, divisor);
  heap.AddWord(divisor);
  heap.AddWord(scaled_dividend, -1);
  heap.AddConstant(-1);
  const auto [first, second] = heap.Compress();
  const Word minus_one(bit_width, kTrueWire);
  const Wire is_exact =
      builder.Or(TestSumEqual(builder, first, second, minus_one),
                 TestSumEqual(builder, first, second, AddWords(builder, divisor, minus_one)));
  const Wire is_too_small = AddWords(builder, first, second).back();
  return {ResizeWord(IncrementWordIf(builder, is_too_small, estimate), estimate.size()),
          CircuitBuilder::Not(is_exact)};
}

Word DivideWords(CircuitBuilder& builder, const Word& dividend, const Word& divisor) {
  const size_t bit_width = std::max(dividend.size(), divisor.size());
  const Word shift = CountLeadingZeros(builder, divisor, divisor.size() - 1);
  const Word normalized = AlignTop(ShiftLeft(builder, divisor, shift), bit_width);
  const Word scaled =
      DivideNormalized(builder, ResizeWord(dividend, bit_width), normalized, bit_width - 1).value;
  // `scaled` is the quotient times 2^(divisor.size() - 1 - shift).
  const size_t fraction_width = divisor.size() - 1;
  const Word shifted = ShiftLeft(builder, ResizeWord(scaled, fraction_width + dividend.size()), shift);
  return SliceWord(shifted, fraction_width, dividend.size());
}

}  // namespace tercet
