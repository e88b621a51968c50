#include "mpc/protocols/conversion.h"

#include "mpc/circuits/integer_circuits.h"
#include "mpc/protocols/bit_sharing.h"
#include "mpc/protocols/builtin_circuits.h"
#include "mpc/protocols/circuit_evaluation.h"
#include "mpc/protocols/reshare.h"

namespace tercet {
namespace {

std::vector<MaskedTransfer> ListAddendTransfers(RoleAssignment roles, const Sharing& source) {
  if (source.IsReplicated()) return {GetOutsiderTransfer(roles, roles.ChoosePair())};
  const int pair = source.rotation.GetPair(roles.partition);
  return {{pair, GetPreviousParty(pair)}, {GetPreviousParty(pair), pair}};
}

BooleanShares MakeZeroShares(size_t row_count, size_t bit_width) {
  return {BitPlanes::MakeZeros(row_count, bit_width), BitPlanes::MakeZeros(row_count, bit_width)};
}

// A sharing of random planes that the transfer's sender and helper know.
BooleanShares DrawMaskShares(ProtocolContext& context, MaskedTransfer transfer, size_t row_count,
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

// The pairs that get a two-party sharing of the result of `conversion`.
std::vector<int> ListResultPairs(const Operation& conversion, size_t partition) {
  if (conversion.sharing.IsPairwise()) return {0, 1, 2};
  return {conversion.sharing.rotation.GetPair(partition)};
}

// With b the outsider's bit and c the pair's bit: b XOR c = b (1 - 2c) + c.
Protocol<ArithmeticShares> ConvertPlanes(ProtocolContext& context, const Operation& conversion,
                                         const BooleanShares& value) {
  const int party = context.GetParty();
  const size_t row_count = value.first.row_count;
  const size_t ring_width = conversion.bit_width;
  const size_t plane_count = std::min(value.first.bit_width, ring_width);
  const bool is_signed = std::get<operation::ToArithmetic>(conversion.parameters).is_signed;
  const std::vector<int> pairs = ListResultPairs(conversion, context.GetPartition());
  std::array<std::vector<BitSharing>, kPartyCount> sharings;
  for (const int pair : pairs) {
    for (size_t plane = 0; plane < plane_count; ++plane)
      sharings[pair].emplace_back(context, GetOutsiderTransfer(context.GetRoles(), pair), row_count,
                                  ring_width - plane);
    if (IsInPair(party, pair)) continue;
    BitPlanes bits = value.first;
    AddVector(bits, value.second);
    for (size_t plane = 0; plane < plane_count; ++plane) sharings[pair][plane].SendBits(bits.GetPlane(plane));
  }
  co_await context.AwaitRound();
  ArithmeticShares result;
  for (const int pair : pairs) {
    RingVector& sum = conversion.sharing.IsPairwise() ? SelectComponent(result, party, pair) : result.first;
    if (IsInPair(party, pair) || !conversion.sharing.IsPairwise())
      sum = RingVector::MakeZeros(row_count, ring_width);
    if (!IsInPair(party, pair)) continue;
    for (size_t plane = 0; plane < plane_count; ++plane) {
      RingVector term = sharings[pair][plane].ReceiveAddend();
      const uint64_t* pair_bits = SelectComponent(value, party, pair).GetPlane(plane);
      NegateRows(term, pair_bits);
      if (party == pair) AddPlaneBits(term, pair_bits);
      const bool is_sign = is_signed && plane + 1 == value.first.bit_width;
      // The bits that `term` lacks are shifted out of the ring, so widening it in place avoids a copy.
      if (term.GetLimbCount() == sum.GetLimbCount()) term.bit_width = ring_width;
      AddMultiple(sum, GetPowerOfTwo(plane) * (is_sign ? -1 : 1), term);
    }
  }
  co_return result;
}

Protocol<RingVector> ConvertWithAdder(ProtocolContext& context, const BooleanShares& value,
                                      const CircuitSchedule& adder, int pair, size_t ring_width) {
  const int party = context.GetParty();
  const MaskedTransfer transfer = GetOutsiderTransfer(context.GetRoles(), pair);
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

ProtocolCost DeclareConversion(RoleAssignment roles, size_t value_width, const Operation& conversion,
                               const CircuitSchedule* adder) {
  const size_t row_count = conversion.shape.row_count;
  ProtocolCost cost{.round_count = 1};
  for (const int pair : ListResultPairs(conversion, roles.partition)) {
    const MaskedTransfer transfer = GetOutsiderTransfer(roles, pair);
    if (adder != nullptr) {
      cost.AddCost(DeclareCircuit(roles, *adder, row_count));
      cost.AddMessage(transfer.sender, transfer.receiver, GetPackedSize(row_count, conversion.bit_width));
      continue;
    }
    for (size_t plane = 0; plane < std::min(value_width, conversion.bit_width); ++plane)
      cost.AddCost(DeclareBitSharing(transfer, row_count, conversion.bit_width - plane));
  }
  return cost;
}

RingVector ConvertPlanesToRows(const BitPlanes& value, bool is_signed, size_t ring_width) {
  BitPlanes extended = BitPlanes::MakeZeros(value.row_count, ring_width);
  for (size_t plane = 0; plane < (is_signed ? ring_width : std::min(ring_width, value.bit_width)); ++plane) {
    std::copy_n(value.GetPlane(std::min(plane, value.bit_width - 1)), value.GetPlaneWordCount(),
                extended.GetPlane(plane));
  }
  return TransposeToRows(extended);
}

}  // namespace

bool IsConvertedBit(std::span<const Operation> operations, const Operation& operation) {
  const auto* conversion = std::get_if<operation::ToArithmetic>(&operation.parameters);
  return conversion != nullptr && !conversion->is_signed && operations[operation.operands[0]].bit_width == 1;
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
    if (form == CircuitForm::kRipple && conversion.bit_width > kMaxRippleWidth) continue;
    std::shared_ptr<const CircuitSchedule> adder =
        GetMaskAdder(value_width, is_signed, conversion.bit_width, form);
    if (const uint64_t cost = weigh_cost(adder.get()); cost < best_cost) {
      best_cost = cost;
      best_adder = std::move(adder);
    }
  }
  return best_adder;
}

ProtocolCost AddendsKernel::DeclareCost(const OperationInstance& instance) const {
  const Operation& operation = instance.GetOperation();
  const uint64_t vector_size = GetPackedSize(operation.shape.row_count, GetOperandRingWidth(operation));
  ProtocolCost cost{.round_count = 1};
  for (const MaskedTransfer& transfer : ListAddendTransfers(instance.roles, instance.GetOperand(0).sharing)) {
    cost.AddMessage(transfer.sender, transfer.receiver, vector_size);
  }
  return cost;
}

Protocol<Shares> AddendsKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                         Operands operands) const {
  const ArithmeticShares& value = operands[0].GetShares<RingVector>();
  const Sharing& source = operands[0].definition->sharing;
  const size_t bit_width = GetOperandRingWidth(operation);
  const int party = context.GetParty();
  const size_t row_count = value.first.row_count;
  const std::vector<MaskedTransfer> transfers = ListAddendTransfers(context.GetRoles(), source);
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
    const int pair = context.GetRoles().ChoosePair();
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

Shares AddendsKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                       Operands operands) const {
  BitPlanes addends =
      TransposeToPlanes(operands[0].GetShares<RingVector>().first, GetOperandRingWidth(operation));
  AppendPlanes(addends, BitPlanes::MakeZeros(addends.row_count, addends.bit_width));
  return BooleanShares{std::move(addends), {}};
}

size_t AddendsKernel::GetOperandRingWidth(const Operation& operation) const {
  return operation.bit_width / 2;
}

ProtocolCost ToArithmeticKernel::DeclareCost(const OperationInstance& instance) const {
  const Operation& operation = instance.GetOperation();
  return DeclareConversion(instance.roles, instance.GetOperand(0).bit_width, operation,
                           std::get<Parameters>(operation.parameters).adder.get());
}

Protocol<Shares> ToArithmeticKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                              Operands operands) const {
  const CircuitSchedule* adder = std::get<Parameters>(operation.parameters).adder.get();
  const BooleanShares& value = operands[0].GetShares<BitPlanes>();
  if (adder == nullptr) co_return co_await ConvertPlanes(context, operation, value);
  const int pair = operation.sharing.rotation.GetPair(context.GetPartition());
  ArithmeticShares result;
  result.first = co_await ConvertWithAdder(context, value, *adder, pair, operation.bit_width);
  co_return result;
}

Shares ToArithmeticKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                            Operands operands) const {
  const bool is_signed = std::get<Parameters>(operation.parameters).is_signed;
  return ArithmeticShares{
      ConvertPlanesToRows(operands[0].GetShares<BitPlanes>().first, is_signed, operation.bit_width), {}};
}

uint64_t ToArithmeticKernel::EstimateTemporaryBytes(const OperationInstance& instance,
                                                    const ProtocolCost& /*cost*/) const {
  const Operation& operation = instance.GetOperation();
  const CircuitSchedule* adder = std::get<Parameters>(operation.parameters).adder.get();
  return adder != nullptr ? EstimateCircuitBytes(*adder, operation.shape.row_count)
                          : GetComponentBytes(operation);
}

}  // namespace tercet
