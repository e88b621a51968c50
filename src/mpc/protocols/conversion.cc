#include "mpc/protocols/conversion.h"

#include "mpc/protocols/builtin_circuits.h"
#include "mpc/protocols/circuit_evaluation.h"
#include "mpc/protocols/reshare.h"

namespace tercet {
namespace {

// `sender` sends a masked value to `receiver`, and shares the mask with `helper`.
struct Transfer {
  int sender = 0;
  int receiver = 0;

  int GetHelper() const { return GetThirdParty(sender, receiver); }
  int GetMaskPair() const { return GetPairOf(sender, GetHelper()); }
};

Transfer GetOutsiderTransfer(Turn turn, int pair) {
  return {GetOutsider(pair), turn.ChooseReceiver(GetOutsider(pair))};
}

std::vector<Transfer> ListAddendTransfers(Turn turn, const Sharing& source) {
  if (source.IsReplicated()) return {GetOutsiderTransfer(turn, turn.ChoosePair())};
  const int pair = source.rotation.GetPair(turn.partition);
  return {{pair, GetPreviousParty(pair)}, {GetPreviousParty(pair), pair}};
}

BooleanShares MakeZeroShares(size_t row_count, size_t bit_width) {
  return {BitPlanes::MakeZeros(row_count, bit_width), BitPlanes::MakeZeros(row_count, bit_width)};
}

// A sharing of random planes that the transfer's sender and helper know.
BooleanShares DrawMaskShares(ProtocolContext& context, Transfer transfer, size_t row_count,
                             size_t bit_width) {
  BooleanShares shares = MakeZeroShares(row_count, bit_width);
  if (const std::optional<RandomStream> stream = context.DrawStream(transfer.GetMaskPair())) {
    XorKeystream(*stream,
                 GetBytes(SelectComponent(shares, context.GetParty(), transfer.GetMaskPair()).words));
  }
  return shares;
}

// The sender's addend: its two components of replicated shares, or its one addend of two-party shares.
BitPlanes GetSenderAddend(const ArithmeticShares& value, const Sharing& source, size_t bit_width) {
  if (!source.IsReplicated()) return TransposeToPlanes(value.first, bit_width);
  RingVector sum = TruncateVector(value.first, bit_width);
  AddVector(sum, value.second);
  return TransposeToPlanes(sum, bit_width);
}

// With b the outsider's bit, c the pair's bit and r a mask: b XOR c = (b + r)(1 - 2c) + c - r(1 - 2c).
Protocol<RingVector> ConvertPlanes(ProtocolContext& context, const BooleanShares& value, bool is_signed,
                                   int pair, size_t ring_width) {
  const int party = context.GetParty();
  const Transfer transfer = GetOutsiderTransfer(context.GetTurn(), pair);
  const size_t row_count = value.first.row_count;
  const size_t plane_count = std::min(value.first.bit_width, ring_width);
  std::optional<RandomStream> masks = context.DrawStream(transfer.GetMaskPair());
  const auto generate_mask = [&](size_t plane) {
    masks->substream = plane;
    return GenerateVector<RingVector>(*masks, row_count, ring_width - plane);
  };
  if (party == transfer.sender) {
    BitPlanes bits = value.first;
    AddVector(bits, value.second);
    for (size_t plane = 0; plane < plane_count; ++plane) {
      RingVector masked = generate_mask(plane);
      AddPlaneBits(masked, bits.GetPlane(plane));
      context.SendVector(transfer.receiver, masked);
    }
  }
  co_await context.AwaitRound();
  RingVector sum = RingVector::MakeZeros(row_count, ring_width);
  if (party == transfer.sender) co_return sum;
  const bool is_receiver = party == transfer.receiver;
  for (size_t plane = 0; plane < plane_count; ++plane) {
    RingVector term = is_receiver
                          ? context.ReceiveVector<RingVector>(transfer.sender, row_count, ring_width - plane)
                          : generate_mask(plane);
    const uint64_t* pair_bits = SelectComponent(value, party, pair).GetPlane(plane);
    NegateRows(term, pair_bits);
    if (is_receiver) AddPlaneBits(term, pair_bits);
    const bool is_sign = is_signed && plane + 1 == value.first.bit_width;
    // The bits that `term` lacks are shifted out of the ring, so widening it in place avoids a copy.
    if (term.GetLimbCount() == sum.GetLimbCount()) term.bit_width = ring_width;
    AddMultiple(sum, GetPowerOfTwo(plane) * (is_sign == is_receiver ? -1 : 1), term);
  }
  co_return sum;
}

Protocol<RingVector> ConvertWithAdder(ProtocolContext& context, const BooleanShares& value,
                                      const CircuitSchedule& adder, int pair, size_t ring_width) {
  const int party = context.GetParty();
  const Transfer transfer = GetOutsiderTransfer(context.GetTurn(), pair);
  const size_t row_count = value.first.row_count;
  const BooleanShares mask = DrawMaskShares(context, transfer, row_count, ring_width);
  const std::array<const BooleanShares*, 2> inputs = {&value, &mask};
  BooleanShares sum = co_await EvaluateSharedCircuit(context, adder, inputs, row_count);
  if (party == transfer.sender)
    context.SendVector(transfer.receiver, SelectComponent(sum, party, transfer.GetMaskPair()));
  co_await context.AwaitRound();
  if (party == transfer.receiver) {
    AddVector(sum.first, sum.second);
    AddVector(sum.first, context.ReceiveVector<BitPlanes>(transfer.sender, row_count, ring_width));
    co_return TransposeToRows(sum.first);
  }
  RingVector addend = RingVector::MakeZeros(row_count, ring_width);
  if (party == transfer.GetHelper()) {
    SubtractVector(addend, TransposeToRows(SelectComponent(mask, party, transfer.GetMaskPair())));
  }
  co_return addend;
}

ProtocolCost DeclareConversion(Turn turn, size_t value_width, const Operation& conversion,
                               const CircuitSchedule* adder) {
  const Transfer transfer = GetOutsiderTransfer(turn, conversion.sharing.rotation.GetPair(turn.partition));
  const size_t row_count = conversion.shape.row_count;
  ProtocolCost cost{.round_count = 1};
  if (adder != nullptr) cost.AddCost(DeclareCircuit(turn, *adder, row_count));
  const size_t message_count = adder != nullptr ? 1 : std::min(value_width, conversion.bit_width);
  for (size_t plane = 0; plane < message_count; ++plane) {
    cost.AddMessage(transfer.sender, transfer.receiver,
                    GetPackedSize(row_count, conversion.bit_width - plane));
  }
  return cost;
}

}  // namespace

Protocol<BooleanShares> ShareAddends(ProtocolContext& context, const ArithmeticShares& value,
                                     const Sharing& source, size_t bit_width) {
  const int party = context.GetParty();
  const size_t row_count = value.first.row_count;
  const std::vector<Transfer> transfers = ListAddendTransfers(context.GetTurn(), source);
  std::array<BooleanShares, 2> addends;
  for (size_t i = 0; i < transfers.size(); ++i) {
    addends[i] = DrawMaskShares(context, transfers[i], row_count, bit_width);
    if (party != transfers[i].sender) continue;
    BitPlanes masked = GetSenderAddend(value, source, bit_width);
    AddVector(masked, SelectComponent(addends[i], party, transfers[i].GetMaskPair()));
    context.SendVector(transfers[i].receiver, masked);
    SelectComponent(addends[i], party, GetPairOf(party, transfers[i].receiver)) = std::move(masked);
  }
  co_await context.AwaitRound();
  for (size_t i = 0; i < transfers.size(); ++i) {
    if (party != transfers[i].receiver) continue;
    SelectComponent(addends[i], party, GetPairOf(party, transfers[i].sender)) =
        context.ReceiveVector<BitPlanes>(transfers[i].sender, row_count, bit_width);
  }
  if (source.IsReplicated()) {
    const int pair = context.GetTurn().ChoosePair();
    addends[1] = MakeZeroShares(row_count, bit_width);
    if (IsInPair(party, pair)) {
      SelectComponent(addends[1], party, pair) =
          TransposeToPlanes(SelectComponent(value, party, pair), bit_width);
    }
  }
  AppendPlanes(addends[0].first, addends[1].first);
  AppendPlanes(addends[0].second, addends[1].second);
  co_return std::move(addends[0]);
}

ProtocolCost DeclareShareAddends(Turn turn, const Sharing& source, uint64_t vector_size) {
  ProtocolCost cost{.round_count = 1};
  for (const Transfer& transfer : ListAddendTransfers(turn, source)) {
    cost.AddMessage(transfer.sender, transfer.receiver, vector_size);
  }
  return cost;
}

Protocol<RingVector> ConvertToArithmetic(ProtocolContext& context, const BooleanShares& value,
                                         const Operation& conversion) {
  const auto& [is_signed, adder] = std::get<operation::ToArithmetic>(conversion.parameters);
  const int pair = conversion.sharing.rotation.GetPair(context.GetPartition());
  if (adder) return ConvertWithAdder(context, value, *adder, pair, conversion.bit_width);
  return ConvertPlanes(context, value, is_signed, pair, conversion.bit_width);
}

ProtocolCost DeclareConvertToArithmetic(Turn turn, size_t value_width, const Operation& conversion) {
  return DeclareConversion(turn, value_width, conversion,
                           std::get<operation::ToArithmetic>(conversion.parameters).adder.get());
}

// The outsider knows the bit b and the addend x; the pair knows the bit c and the addend y. Then
//   (b XOR c)(x + y) = b x + c y + c u + b v,  where u = (1 - 2b) x and v = (1 - 2c) y.
// The outsider shares u and b between the members of the pair, who know c and v.
Protocol<RingVector> MultiplyByBit(ProtocolContext& context, const BooleanShares& bit,
                                   const ArithmeticShares& value, const Operation& product) {
  const int party = context.GetParty();
  const int pair = context.GetTurn().ChoosePair();
  const Transfer transfer = GetOutsiderTransfer(context.GetTurn(), pair);
  const size_t row_count = bit.first.row_count;
  const size_t ring_width = product.bit_width;
  const bool is_outsider = party == transfer.sender;
  BitPlanes own_bit = SelectComponent(bit, party, pair);
  RingVector own_addend = TruncateVector(SelectComponent(value, party, pair), ring_width);
  if (is_outsider) {
    AddVector(own_bit, bit.first);
    AddVector(own_addend, value.first);
  }
  RingVector bit_value = RingVector::MakeZeros(row_count, ring_width);
  AddPlaneBits(bit_value, own_bit.GetPlane(0));
  RingVector sum = RingVector::MakeZeros(product.shape.row_count, ring_width);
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
  co_return sum;
}

ProtocolCost DeclareMultiplyByBit(Turn turn, uint64_t vector_size) {
  const Transfer transfer = GetOutsiderTransfer(turn, turn.ChoosePair());
  ProtocolCost cost{.round_count = 1};
  cost.AddMessage(transfer.sender, transfer.receiver, 2 * vector_size);
  return cost;
}

std::shared_ptr<const CircuitSchedule> ChooseConversionAdder(size_t value_width,
                                                             const Operation& conversion) {
  const auto weigh_cost = [&](const CircuitSchedule* adder) {
    const ProtocolCost cost = DeclareConversion({}, value_width, conversion, adder);
    return cost.GetTotalBytes() * conversion.shape.partition_count + cost.round_count * kBytesPerRound;
  };
  std::shared_ptr<const CircuitSchedule> best_adder;
  uint64_t best_cost = weigh_cost(nullptr);
  // An adder costs at least four words per row and several rounds, so these cases need not build one.
  if (value_width <= 4 || best_cost < 4 * kBytesPerRound) return nullptr;
  const bool is_signed = std::get<operation::ToArithmetic>(conversion.parameters).is_signed;
  for (const CircuitForm form :
       {CircuitForm::kShallow, CircuitForm::kBlocked, CircuitForm::kCarrySkip, CircuitForm::kRipple}) {
    std::shared_ptr<const CircuitSchedule> adder =
        GetMaskAdder(value_width, is_signed, conversion.bit_width, form);
    if (const uint64_t cost = weigh_cost(adder.get()); cost < best_cost) {
      best_cost = cost;
      best_adder = std::move(adder);
    }
  }
  return best_adder;
}

}  // namespace tercet
