#include "mpc/protocols/addend_division.h"

#include <span>

namespace tercet {

namespace {

// Sets `target` to the `source_count` limbs of `source`, times 2^exponent and rounded down.
void ShiftLimbs(std::span<uint64_t> target, const uint64_t* source, int64_t source_count, int exponent) {
  const int offset = -exponent & 63;
  const auto get_limb = [&](int64_t index) { return index >= 0 && index < source_count ? source[index] : 0; };
  int64_t index = -exponent >> 6;
  for (uint64_t& limb : target) {
    limb = get_limb(index) >> offset;
    ++index;
    if (offset != 0) limb |= get_limb(index) << (64 - offset);
  }
}

}  // namespace

Shares DivideAddendsKernel::Compute(ProtocolContext& context, const Operation& operation,
                                    Operands operands) const {
  const auto [ring_width, divisor, exponent] = std::get<Parameters>(operation.parameters);
  RingVector addend = TruncateVector(operands[0].GetShares<RingVector>().first, ring_width);
  const size_t row_count = addend.row_count;
  const size_t limb_count = addend.GetLimbCount();
  const bool is_arithmetic = operation.kind == ShareKind::kArithmetic;
  const size_t remainder_width = is_arithmetic ? 0 : operation.bit_width / 2 - 1;
  RingVector quotients =
      RingVector::MakeZeros(row_count, std::max(ring_width + std::max(exponent, 0), operation.bit_width));
  RingVector remainders = RingVector::MakeZeros(row_count, 64);
  BitPlanes top_bits = BitPlanes::MakeZeros(row_count, 1);
  for (size_t row = 0; row < row_count; ++row) {
    uint64_t* limbs = addend.GetRow(row);
    limbs[limb_count - 1] &= UINT64_MAX >> (64 * limb_count - ring_width);
    top_bits.words[row / 64] |= static_cast<uint64_t>(GetBit(limbs, ring_width - 1)) << (row % 64);
    if (!is_arithmetic && remainder_width == 0) continue;
    const std::span quotient(quotients.GetRow(row), quotients.GetLimbCount());
    ShiftLimbs(quotient, limbs, static_cast<int64_t>(limb_count), exponent);
    if (divisor != 1)
      remainders.words[row] =
          mpn_divrem_1(quotient.data(), 0, quotient.data(), std::ssize(quotient), divisor);
  }
  if (is_arithmetic) return ArithmeticShares{TruncateVector(quotients, operation.bit_width), {}};

  BitPlanes own = remainder_width > 0 ? TransposeToPlanes(remainders, remainder_width)
                                      : BitPlanes::MakeZeros(row_count, 0);
  AppendPlanes(own, top_bits);
  BitPlanes other = BitPlanes::MakeZeros(row_count, own.bit_width);
  if (context.GetParty() == operation.sharing.rotation.GetPair(context.GetPartition())) std::swap(own, other);
  AppendPlanes(own, other);
  return BooleanShares{std::move(own), {}};
}

Shares DivideAddendsKernel::ComputeCleartext(ProtocolContext& context, const Operation& operation,
                                             Operands operands) const {
  return Compute(context, operation, operands);
}

}  // namespace tercet
