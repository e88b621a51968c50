#include "mpc/protocols/products.h"

#include "mpc/protocols/reshare.h"

namespace tercet {

Shares ProductsKernel::Compute(ProtocolContext& /*context*/, const Operation& operation,
                               Operands operands) const {
  RingVector sum = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  for (size_t i = 0; i < operands.size(); i += 2) {
    const ArithmeticShares& left = operands[i].GetShares<RingVector>();
    const ArithmeticShares& right = operands[i + 1].GetShares<RingVector>();
    AddCrossProducts(sum, left.first, left.second, right.first, right.second);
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

ProtocolCost BitProductKernel::DeclareCost(const OperationInstance& instance) const {
  const MaskedTransfer transfer = GetOutsiderTransfer(instance.roles, instance.roles.ChoosePair());
  const uint64_t vector_size =
      GetPackedSize(instance.GetOperand(0).shape.row_count, instance.GetOperation().bit_width);
  ProtocolCost cost{.round_count = 1};
  cost.AddMessage(transfer.sender, transfer.receiver, 2 * vector_size);
  return cost;
}

// The outsider knows the bit b and the addend x; the pair knows the bit c and the addend y. Then
//   (b XOR c)(x + y) = b x + c y + c u + b v,  where u = (1 - 2b) x and v = (1 - 2c) y.
// The outsider shares u and b between the members of the pair, who know c and v.
Protocol<Shares> BitProductKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                            Operands operands) const {
  const BooleanShares& bit = operands[0].GetShares<BitPlanes>();
  const ArithmeticShares& value = operands[1].GetShares<RingVector>();
  const int party = context.GetParty();
  const int pair = context.GetRoles().ChoosePair();
  const MaskedTransfer transfer = GetOutsiderTransfer(context.GetRoles(), pair);
  const size_t row_count = bit.first.row_count;
  const size_t ring_width = operation.bit_width;
  const bool is_outsider = party == transfer.sender;
  BitPlanes own_bit = SelectComponent(bit, party, pair);
  RingVector own_addend = TruncateVector(SelectComponent(value, party, pair), ring_width);
  if (is_outsider) {
    AddVector(own_bit, bit.first);
    AddVector(own_addend, value.first);
  }
  RingVector bit_value = RingVector::MakeZeros(row_count, ring_width);
  AddPlaneBits(bit_value, own_bit.GetPlane(0));
  RingVector sum = RingVector::MakeZeros(operation.shape.row_count, ring_width);
  if (party != transfer.GetHelper()) AddRowProducts(sum, bit_value, own_addend);
  NegateRows(own_addend, own_bit.GetPlane(0));

  const std::array masks = {context.DrawStream(transfer.GetMaskPair()),
                            context.DrawStream(transfer.GetMaskPair())};
  if (is_outsider) {
    AddMask(own_addend, *masks[0]);
    AddMask(bit_value, *masks[1]);
    context.SendVector(transfer.receiver, own_addend);
    context.SendVector(transfer.receiver, bit_value);
  }
  co_await context.AwaitRound();
  for (size_t i = 0; i < masks.size() && !is_outsider; ++i) {
    RingVector share = party == transfer.receiver
                           ? context.ReceiveVector<RingVector>(transfer.sender, row_count, ring_width)
                           : RingVector::MakeZeros(row_count, ring_width);
    if (party == transfer.GetHelper()) SubtractMask(share, *masks[i]);
    AddRowProducts(sum, share, i == 0 ? bit_value : own_addend);
  }
  co_return ArithmeticShares{std::move(sum), {}};
}

}  // namespace tercet
