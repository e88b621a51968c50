#include "mpc/protocols/permute.h"

#include "common/error.h"
#include "mpc/protocols/one_party.h"
#include "mpc/protocols/reshare.h"

namespace tercet {
namespace {

// Each lacks one factor: the opener the first, its partner the second, and the helper the last.
struct PlacementRoles {
  int opener = 0;
  int partner = 0;
  int helper = 0;
};

PlacementRoles GetPlacementRoles(const std::vector<int>& pairs) {
  return {GetOutsider(pairs[0]), GetOutsider(pairs[1]), GetOutsider(pairs[2])};
}

// This party's addend of `operand`, which is replicated or already shared by the pairs of `rotation`.
template <typename Vector>
Vector ExtractPairAddend(const ProtocolContext& context, const Operand& operand, const PairRotation& rotation,
                         size_t bit_width) {
  return ExtractAddend(context, operand.GetShares<Vector>(), operand.definition->sharing,
                       {Sharing::Form::kTwoParty, rotation}, bit_width);
}

Protocol<Shares> BuildPlacement(ProtocolContext& context, const Operation& placement, Operand operand) {
  const std::vector<int> pairs = ListFactorPairs(placement, context.GetPartition());
  auto destinations =
      ExtractPairAddend<RingVector>(context, operand, placement.GetFirstPairs(false), placement.bit_width);
  const int party = context.GetParty();
  const size_t row_count = destinations.row_count;
  const size_t bit_width = destinations.bit_width;
  const auto [opener, partner, helper] = GetPlacementRoles(pairs);
  PermutationShares factors = DrawShuffle(context, row_count);
  if (const std::optional<RandomStream> mask = context.DrawStream(pairs[0])) {
    destinations = GatherRows(destinations, SelectComponent(factors, party, pairs[0]));
    party == partner ? AddMask(destinations, *mask) : SubtractMask(destinations, *mask);
    context.SendVector(opener, destinations);
  }
  co_await context.AwaitRound();
  if (party == opener) {
    destinations = context.ReceiveVector<RingVector>(partner, row_count, bit_width);
    AddVector(destinations, context.ReceiveVector<RingVector>(helper, row_count, bit_width));
    destinations = GatherRows(destinations, SelectComponent(factors, party, pairs[1]));
    context.SendVector(partner, destinations);
  }
  co_await context.AwaitRound();
  if (party == helper) co_return factors;
  if (party == partner) destinations = context.ReceiveVector<RingVector>(opener, row_count, bit_width);
  const Permutation opened = ConvertToIndexes(destinations);
  Check(IsPermutation(opened), "the destinations of a placement are not a permutation");
  SelectComponent(factors, party, pairs[2]) = InvertPermutation(opened);
  co_return factors;
}

bool IsInverse(const Operation& permute) {
  return std::get<operation::Permute>(permute.parameters).is_inverse;
}

int ChooseLastReceiver(RoleAssignment roles, const std::vector<int>& pairs) {
  return roles.ChooseReceiver(GetOutsider(pairs.back()));
}

// The message that precedes factor `step`.
MaskedTransfer GetFactorTransfer(const std::vector<int>& pairs, size_t step,
                                 std::optional<int> last_receiver) {
  const int entering_party = GetOutsider(pairs[step - 1]);
  return {GetOutsider(pairs[step]),
          step + 1 == pairs.size() ? last_receiver.value_or(entering_party) : entering_party};
}

template <typename Vector>
Protocol<Shares> PermuteShares(ProtocolContext& context, const Operation& operation, Operands operands) {
  const bool is_inverse = IsInverse(operation);
  const Operation& permutation = *operands[0].definition;
  const std::vector<int> pairs = ListFactorPairs(permutation, context.GetPartition(), is_inverse);
  PartyShares<Vector> result;
  result.first = co_await ApplyPermutation(
      context, operands[0].GetShares<Permutation>(), pairs, is_inverse,
      ExtractPairAddend<Vector>(context, operands[1], permutation.GetFirstPairs(is_inverse),
                                operation.bit_width),
      ChooseLastReceiver(context.GetRoles(), pairs));
  co_return result;
}

// The supplier of a permutation holds both of its factors.
const Permutation& GetCleartextPermutation(const ProtocolContext& context, const Operand& operand) {
  const PermutationShares& factors = operand.GetShares<Permutation>();
  if (operand.definition->sharing.IsOneParty()) return factors.first;
  if (operand.factor_product->empty()) {
    const std::vector<int> pairs = ListFactorPairs(*operand.definition, context.GetPartition());
    *operand.factor_product = ComposePermutations(SelectComponent(factors, context.GetParty(), pairs[0]),
                                                  SelectComponent(factors, context.GetParty(), pairs[1]));
  }
  return *operand.factor_product;
}

template <typename Vector>
Shares PermuteCleartext(const ProtocolContext& context, const Operation& operation, Operands operands) {
  const Permutation& permutation = GetCleartextPermutation(context, operands[0]);
  const auto permute_rows = [&](const Vector& value) {
    return PartyShares<Vector>{
        IsInverse(operation) ? ScatterRows(value, permutation) : GatherRows(value, permutation), {}};
  };
  const Vector& value = operands[1].GetShares<Vector>().first;
  return value.bit_width == operation.bit_width ? permute_rows(value)
                                                : permute_rows(TruncateVector(value, operation.bit_width));
}

}  // namespace

std::vector<int> ListFactorPairs(const Operation& permutation, size_t partition, bool is_inverse) {
  std::vector<int> pairs;
  pairs.reserve(permutation.factor_pairs.size());
  for (const PairRotation& rotation : permutation.factor_pairs) pairs.push_back(rotation.GetPair(partition));
  if (is_inverse) std::ranges::reverse(pairs);
  return pairs;
}

PermutationShares DrawShuffle(ProtocolContext& context, size_t row_count) {
  const PartyShares<RandomStream> streams = context.DrawStreams();
  return {GeneratePermutation(streams.first, row_count), GeneratePermutation(streams.second, row_count)};
}

// The second transfer's sender is not the first one's receiver, so both messages share a round.
template <typename Vector>
Protocol<Vector> ApplyPermutation(ProtocolContext& context, const PermutationShares& factors,
                                  const std::vector<int>& pairs, bool is_inverse, Vector addend,
                                  std::optional<int> last_receiver) {
  const int party = context.GetParty();
  bool has_awaited_round = false;
  for (size_t step = 0; step < pairs.size(); ++step) {
    if (step > 0) {
      const MaskedTransfer transfer = GetFactorTransfer(pairs, step, last_receiver);
      const std::optional<RandomStream> mask = context.DrawStream(transfer.GetMaskPair());
      if (party == transfer.sender) {
        AddMask(addend, mask.value());
        context.SendVector(transfer.receiver, addend);
        std::ranges::fill(addend.words, 0);
      } else if (party == transfer.receiver) {
        if (!std::exchange(has_awaited_round, true)) co_await context.AwaitRound();
        AddVector(addend, context.ReceiveVector<Vector>(transfer.sender, addend.row_count, addend.bit_width));
      } else {
        SubtractMask(addend, mask.value());
      }
    }
    if (!IsInPair(party, pairs[step])) continue;
    const Permutation& factor = SelectComponent(factors, party, pairs[step]);
    if (!factor.empty()) addend = is_inverse ? ScatterRows(addend, factor) : GatherRows(addend, factor);
  }
  if (!has_awaited_round) co_await context.AwaitRound();
  co_return addend;
}

ProtocolCost DeclareApplyPermutation(const std::vector<int>& pairs, uint64_t vector_size,
                                     std::optional<int> last_receiver) {
  ProtocolCost cost{.round_count = 1};
  for (size_t step = 1; step < pairs.size(); ++step) {
    const MaskedTransfer transfer = GetFactorTransfer(pairs, step, last_receiver);
    cost.AddMessage(transfer.sender, transfer.receiver, vector_size);
  }
  return cost;
}

template Protocol<RingVector> ApplyPermutation(ProtocolContext&, const PermutationShares&,
                                               const std::vector<int>&, bool, RingVector, std::optional<int>);
template Protocol<BitPlanes> ApplyPermutation(ProtocolContext&, const PermutationShares&,
                                              const std::vector<int>&, bool, BitPlanes, std::optional<int>);

ProtocolCost PermuteKernel::DeclareCost(const OperationInstance& instance) const {
  const bool is_inverse = IsInverse(instance.GetOperation());
  const std::vector<int> pairs =
      ListFactorPairs(instance.GetOperand(0), instance.roles.partition, is_inverse);
  return DeclareApplyPermutation(pairs, instance.GetResultSize(), ChooseLastReceiver(instance.roles, pairs));
}

Protocol<Shares> PermuteKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                         Operands operands) const {
  if (operation.kind == ShareKind::kBoolean) return PermuteShares<BitPlanes>(context, operation, operands);
  return PermuteShares<RingVector>(context, operation, operands);
}

Shares PermuteKernel::ComputeCleartext(ProtocolContext& context, const Operation& operation,
                                       Operands operands) const {
  if (operation.kind == ShareKind::kBoolean) return PermuteCleartext<BitPlanes>(context, operation, operands);
  return PermuteCleartext<RingVector>(context, operation, operands);
}

std::optional<PairRotation> PermuteKernel::GetOperandPairs(const OperationInstance& instance) const {
  return instance.GetOperand(0).GetFirstPairs(IsInverse(instance.GetOperation()));
}

ProtocolCost PlacementKernel::DeclareCost(const OperationInstance& instance) const {
  if (instance.GetOperand(0).sharing.IsOneParty()) return DeclareShareFromOneParty(instance);
  const std::vector<int> pairs = ListFactorPairs(instance.GetOperation(), instance.roles.partition);
  const size_t row_count = instance.GetOperation().shape.row_count;
  const uint64_t vector_size = GetPackedSize(row_count, GetIndexBitWidth(row_count));
  const auto [opener, partner, helper] = GetPlacementRoles(pairs);
  ProtocolCost cost{.round_count = 2};
  cost.AddMessage(partner, opener, vector_size);
  cost.AddMessage(helper, opener, vector_size);
  cost.AddMessage(opener, partner, vector_size);
  return cost;
}

Protocol<Shares> PlacementKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                           Operands operands) const {
  if (operands[0].definition->sharing.IsOneParty()) return ShareFromOneParty(context, operation, operands[0]);
  return BuildPlacement(context, operation, operands[0]);
}

Shares PlacementKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                         Operands operands) const {
  const Permutation destinations =
      ConvertToIndexes(TruncateVector(operands[0].GetShares<RingVector>().first, operation.bit_width));
  Check(IsPermutation(destinations), "the destinations of a placement are not a permutation");
  return PermutationShares{InvertPermutation(destinations), {}};
}

std::optional<PairRotation> PlacementKernel::GetOperandPairs(const OperationInstance& instance) const {
  return instance.GetOperation().GetFirstPairs(false);
}

}  // namespace tercet
