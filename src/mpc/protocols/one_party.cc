#include "mpc/protocols/one_party.h"

#include "common/error.h"
#include "mpc/circuit_schedule.h"
#include "mpc/circuits/clear_evaluator.h"
#include "mpc/protocols/addend_division.h"
#include "mpc/protocols/known_routing.h"
#include "mpc/protocols/permute.h"
#include "mpc/protocols/reshare.h"

namespace tercet {
namespace {

// Evaluates the two operations that apply to both kinds of vector.
template <typename Vector>
Vector MoveVector(const ProtocolContext& context, const Operation& operation,
                  std::span<const Operand> operands) {
  const PartyShares<Vector>& source = operands.back().GetShares<Vector>();
  Vector result = TruncateVector(source.first, operation.bit_width);
  if (operation.Is<operation::Reshare>()) {
    AddVector(result, source.second);
    return result;
  }
  const PermutationShares& factors = operands[0].GetShares<Permutation>();
  const std::vector<int> pairs = ListFactorPairs(*operands[0].definition, context.GetPartition());
  const Permutation permutation = ComposePermutations(SelectComponent(factors, context.GetParty(), pairs[0]),
                                                      SelectComponent(factors, context.GetParty(), pairs[1]));
  const bool is_inverse = std::get<operation::Permute>(operation.parameters).is_inverse;
  return GatherRows(result, is_inverse ? InvertPermutation(permutation) : permutation);
}

RingVector ConvertPlanesToRows(const BitPlanes& value, bool is_signed, size_t ring_width) {
  BitPlanes extended = BitPlanes::MakeZeros(value.row_count, ring_width);
  for (size_t plane = 0; plane < (is_signed ? ring_width : std::min(ring_width, value.bit_width)); ++plane) {
    std::copy_n(value.GetPlane(std::min(plane, value.bit_width - 1)), value.GetPlaneWordCount(),
                extended.GetPlane(plane));
  }
  return TransposeToRows(extended);
}

RingVector ComputeRows(const ProtocolContext& context, const Operation& operation,
                       std::span<const Operand> operands) {
  if (const auto* conversion = std::get_if<operation::ToArithmetic>(&operation.parameters)) {
    return ConvertPlanesToRows(operands[0].GetShares<BitPlanes>().first, conversion->is_signed,
                               operation.bit_width);
  }
  if (!operation.Is<operation::Products>()) return MoveVector<RingVector>(context, operation, operands);
  RingVector sum = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  for (size_t i = 0; i < operands.size(); i += 2)
    AddRowProducts(sum, operands[i].GetShares<RingVector>().first,
                   operands[i + 1].GetShares<RingVector>().first);
  return sum;
}

BitPlanes ComputePlanes(const ProtocolContext& context, const Operation& operation,
                        std::span<const Operand> operands) {
  if (operation.Is<operation::Addends>()) {
    BitPlanes addends = TransposeToPlanes(operands[0].GetShares<RingVector>().first, operation.bit_width / 2);
    AppendPlanes(addends, BitPlanes::MakeZeros(addends.row_count, addends.bit_width));
    return addends;
  }
  if (const auto* routing = std::get_if<operation::RouteKnownGroups>(&operation.parameters))
    return ComputeKnownRouting(operands[0].GetShares<BitPlanes>().first, routing->cells);
  const auto* circuit = std::get_if<operation::EvaluateCircuit>(&operation.parameters);
  if (circuit == nullptr) return MoveVector<BitPlanes>(context, operation, operands);
  BitPlanes inputs = BitPlanes::MakeZeros(operation.shape.row_count, 0);
  for (const Operand& operand : operands) AppendPlanes(inputs, operand.GetShares<BitPlanes>().first);
  return EvaluateCircuitOnPlanes(circuit->schedule->GetCircuit(), inputs);
}

// The party that receives the one explicit component of what `party` shares.
int ChooseExplicitReceiver(Turn turn, const Operation& operation, int party) {
  if (operation.kind != ShareKind::kPermutation) return turn.ChooseReceiver(party);
  return GetThirdParty(party, GetOutsider(operation.factor_pairs.back().GetPair(turn.partition)));
}

// The component that `sender` lacks is zero.
template <typename Vector>
Protocol<Shares> ShareVector(ProtocolContext& context, const Operation& operation, Operand operand) {
  const int party = context.GetParty();
  const int sender = operand.definition->sharing.GetHolder();
  const int receiver = ChooseExplicitReceiver(context.GetTurn(), operation, sender);
  const int explicit_pair = GetPairOf(sender, receiver);
  const int mask_pair = GetPairOf(sender, GetThirdParty(sender, receiver));
  const size_t row_count = operation.shape.row_count;
  PartyShares<Vector> shares{Vector::MakeZeros(row_count, operation.bit_width),
                             Vector::MakeZeros(row_count, operation.bit_width)};
  if (const std::optional<RandomStream> mask = context.DrawStream(mask_pair))
    AddMask(SelectComponent(shares, party, mask_pair), *mask);
  if (party == sender) {
    Vector& remainder = SelectComponent(shares, party, explicit_pair);
    AddVector(remainder, operand.GetShares<Vector>().first);
    SubtractVector(remainder, SelectComponent(shares, party, mask_pair));
    context.SendVector(receiver, remainder);
  }
  co_await context.AwaitRound();
  if (party == receiver) {
    SelectComponent(shares, party, explicit_pair) =
        context.ReceiveVector<Vector>(sender, row_count, operation.bit_width);
  }
  co_return shares;
}

// The first factor is uniform, and so hides the permutation from the receiver of the second.
Protocol<Shares> SharePlacement(ProtocolContext& context, const Operation& placement, Operand destinations) {
  const int party = context.GetParty();
  const int sender = destinations.definition->sharing.GetHolder();
  const int receiver = ChooseExplicitReceiver(context.GetTurn(), placement, sender);
  const std::vector<int> pairs = ListFactorPairs(placement, context.GetPartition());
  const size_t row_count = placement.shape.row_count;
  PermutationShares factors;
  if (const std::optional<RandomStream> stream = context.DrawStream(pairs[0]))
    SelectComponent(factors, party, pairs[0]) = GeneratePermutation(*stream, row_count);
  if (party == sender) {
    const Permutation shuffled_destinations = ConvertToIndexes(
        GatherRows(TruncateVector(destinations.GetShares<RingVector>().first, placement.bit_width),
                   SelectComponent(factors, party, pairs[0])));
    Check(IsPermutation(shuffled_destinations), "the destinations of a placement are not a permutation");
    SelectComponent(factors, party, pairs[1]) = InvertPermutation(shuffled_destinations);
    context.SendVector(receiver, ConvertToVector(SelectComponent(factors, party, pairs[1])));
  }
  co_await context.AwaitRound();
  if (party == receiver) {
    Permutation factor =
        ConvertToIndexes(context.ReceiveVector<RingVector>(sender, row_count, placement.bit_width));
    Check(IsPermutation(factor), "a factor of a placement is not a permutation");
    SelectComponent(factors, party, pairs[1]) = std::move(factor);
  }
  co_return factors;
}

}  // namespace

Shares EvaluateAtOneParty(const ProtocolContext& context, const Operation& operation,
                          std::span<const Operand> operands) {
  const bool is_arithmetic = operation.kind == ShareKind::kArithmetic;
  if (context.GetParty() != operation.sharing.GetHolder())
    return is_arithmetic ? Shares(ArithmeticShares()) : Shares(BooleanShares());
  if (operation.IsLinear() || operation.Is<operation::Constant>())
    return EvaluateLinearOperation(context, operation, operands);
  if (operation.Is<operation::DivideAddends>())
    return DivideAddend(context, operands[0].GetShares<RingVector>().first, operation);
  if (is_arithmetic) return ArithmeticShares{ComputeRows(context, operation, operands), {}};
  return BooleanShares{ComputePlanes(context, operation, operands), {}};
}

Protocol<Shares> ShareFromOneParty(ProtocolContext& context, const Operation& operation, Operand operand) {
  if (operation.kind == ShareKind::kPermutation) return SharePlacement(context, operation, operand);
  if (operation.kind == ShareKind::kBoolean) return ShareVector<BitPlanes>(context, operation, operand);
  return ShareVector<RingVector>(context, operation, operand);
}

ProtocolCost DeclareShareFromOneParty(Turn turn, const Operation& operation, int party) {
  ProtocolCost cost{.round_count = 1};
  cost.AddMessage(party, ChooseExplicitReceiver(turn, operation, party),
                  GetPackedSize(operation.shape.row_count, operation.bit_width));
  return cost;
}

}  // namespace tercet
