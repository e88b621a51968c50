#include "mpc/protocols/addend_division.h"

#include <bit>

namespace tercet {

Shares DivideAddend(const ProtocolContext& context, RingVector addend, const Operation& division) {
  const uint64_t divisor = std::get<operation::DivideAddends>(division.parameters).divisor;
  const size_t row_count = addend.row_count;
  const size_t limb_count = addend.GetLimbCount();
  RingVector quotients = RingVector::MakeZeros(row_count, std::max(addend.bit_width, division.bit_width));
  RingVector remainders = RingVector::MakeZeros(row_count, 64);
  RingVector top_bits = RingVector::MakeZeros(row_count, 1);
  for (size_t row = 0; row < row_count; ++row) {
    uint64_t* limbs = addend.GetRow(row);
    limbs[limb_count - 1] &= UINT64_MAX >> (64 * limb_count - addend.bit_width);
    top_bits.words[row] = GetBit(limbs, addend.bit_width - 1);
    remainders.words[row] =
        mpn_divrem_1(quotients.GetRow(row), 0, limbs, static_cast<mp_size_t>(limb_count), divisor);
  }
  if (division.kind == ShareKind::kArithmetic)
    return ArithmeticShares{TruncateVector(quotients, division.bit_width), {}};

  BitPlanes own = TransposeToPlanes(remainders, std::bit_width(divisor));
  AppendPlanes(own, TransposeToPlanes(top_bits, 1));
  BitPlanes other = BitPlanes::MakeZeros(row_count, own.bit_width);
  if (context.GetParty() == division.sharing.rotation.GetPair(context.GetPartition())) std::swap(own, other);
  AppendPlanes(own, other);
  return BooleanShares{std::move(own), {}};
}

}  // namespace tercet
