#include "mpc/protocols/products.h"

#include "mpc/protocols/bit_sharing.h"
#include "mpc/protocols/reshare.h"

namespace tercet {
namespace {

void AddMaskedPlanes(BitPlanes& sum, const BitPlanes& bit, const BitPlanes& value) {
  const size_t word_count = sum.GetPlaneWordCount();
  for (size_t plane = 0; plane < sum.bit_width; ++plane) {
    uint64_t* target = sum.GetPlane(plane);
    const uint64_t* source = value.GetPlane(plane);
    for (size_t word = 0; word < word_count; ++word) target[word] ^= bit.words[word] & source[word];
  }
}

}  // namespace

Shares ProductsKernel::Compute(ProtocolContext& /*context*/, const Operation& operation,
                               Operands operands) const {
  RingVector sum = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  for (size_t i = 0; i < operands.size(); i += 2) {
    const bool is_first_split = operands[i].definition->sharing.form == Sharing::Form::kSplit;
    const ArithmeticShares& left = operands[is_first_split ? i + 1 : i].GetShares<RingVector>();
    const Operand& right_operand = operands[is_first_split ? i : i + 1];
    const ArithmeticShares& right = right_operand.GetShares<RingVector>();
    if (operands[i].definition->sharing.IsPairwise() || operands[i + 1].definition->sharing.IsPairwise()) {
      AddRowProducts(sum, left.first, right.first);
      AddRowProducts(sum, left.second, right.second);
    } else if (right_operand.definition->sharing.IsReplicated()) {
      AddCrossProducts(sum, left.first, left.second, right.first, right.second);
    } else {
      AddRowProducts(sum, left.first, right.first);
      AddRowProducts(sum, left.second, right.first);
    }
  }
  return ArithmeticShares{std::move(sum), {}};
}

Shares ProductsKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                        Operands operands) const {
  RingVector sum = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  for (size_t i = 0; i < operands.size(); i += 2) {
    AddRowProducts(sum, operands[i].GetShares<RingVector>().first,
                   operands[i + 1].GetShares<RingVector>().first);
  }
  return ArithmeticShares{std::move(sum), {}};
}

Shares MaskPlanesKernel::Compute(ProtocolContext& /*context*/, const Operation& operation,
                                 Operands operands) const {
  const BooleanShares& bit = operands[0].GetShares<BitPlanes>();
  const BooleanShares& value = operands[1].GetShares<BitPlanes>();
  BitPlanes sum = BitPlanes::MakeZeros(operation.shape.row_count, operation.bit_width);
  AddMaskedPlanes(sum, bit.first, value.first);
  AddMaskedPlanes(sum, bit.first, value.second);
  AddMaskedPlanes(sum, bit.second, value.first);
  return BooleanShares{std::move(sum), {}};
}

Shares MaskPlanesKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                          Operands operands) const {
  BitPlanes product = BitPlanes::MakeZeros(operation.shape.row_count, operation.bit_width);
  AddMaskedPlanes(product, operands[0].GetShares<BitPlanes>().first,
                  operands[1].GetShares<BitPlanes>().first);
  return BooleanShares{std::move(product), {}};
}

ProtocolCost BitProductKernel::DeclareCost(const OperationInstance& instance) const {
  const MaskedTransfer transfer = GetOutsiderTransfer(
      instance.roles, instance.GetOperation().sharing.rotation.GetPair(instance.roles.partition));
  const size_t row_count = instance.GetOperand(0).shape.row_count;
  const size_t ring_width = instance.GetOperation().bit_width;
  ProtocolCost cost{.round_count = 1};
  cost.AddCost(DeclareBitSharing(transfer, row_count, ring_width));
  cost.AddMessage(transfer.sender, transfer.receiver, GetPackedSize(row_count, ring_width));
  return cost;
}

// The outsider knows the bit b and the addend x; the pair knows the bit c and the addend y. Then
//   (b XOR c)(x + y) = c (x + y) + (1 - 2c)(b x + b y).
// The outsider shares b x and b between the members of the pair, who already share x + y.
Protocol<Shares> BitProductKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                            Operands operands) const {
  const BooleanShares& bit = operands[0].GetShares<BitPlanes>();
  const ArithmeticShares& value = operands[1].GetShares<RingVector>();
  const int party = context.GetParty();
  const int pair = operation.sharing.rotation.GetPair(context.GetPartition());
  const MaskedTransfer transfer = GetOutsiderTransfer(context.GetRoles(), pair);
  const size_t row_count = bit.first.row_count;
  const size_t ring_width = operation.bit_width;
  const BitSharing bit_sharing(context, transfer, row_count, ring_width);
  const std::optional<RandomStream> mask = context.DrawStream(transfer.GetMaskPair());
  RingVector product_share = RingVector::MakeZeros(row_count, ring_width);
  if (party == transfer.GetHelper()) SubtractMask(product_share, mask.value());
  if (party == transfer.sender) {
    BitPlanes own_bit = bit.first;
    AddVector(own_bit, bit.second);
    bit_sharing.SendBits(own_bit.GetPlane(0));
    RingVector indicators = RingVector::MakeZeros(row_count, ring_width);
    AddPlaneBits(indicators, own_bit.GetPlane(0));
    AddRowProducts(product_share, indicators, value.first);
    AddRowProducts(product_share, indicators, value.second);
    AddMask(product_share, mask.value());
    context.SendVector(transfer.receiver, product_share);
  }
  co_await context.AwaitRound();

  RingVector sum = RingVector::MakeZeros(operation.shape.row_count, ring_width);
  if (party == transfer.sender) co_return ArithmeticShares{std::move(sum), {}};
  const RingVector bit_share = bit_sharing.ReceiveAddend();
  if (party == transfer.receiver)
    product_share = context.ReceiveVector<RingVector>(transfer.sender, row_count, ring_width);
  const uint64_t* pair_bits = SelectComponent(bit, party, pair).GetPlane(0);
  AddRowProducts(product_share, bit_share, SelectComponent(value, party, pair));
  NegateRows(product_share, pair_bits);
  AddVector(sum, product_share);
  RingVector pair_bit_values = RingVector::MakeZeros(row_count, ring_width);
  AddPlaneBits(pair_bit_values, pair_bits);
  AddRowProducts(sum, pair_bit_values, ExtractAddend(context, value, {}, operation.sharing, ring_width));
  co_return ArithmeticShares{std::move(sum), {}};
}

}  // namespace tercet
