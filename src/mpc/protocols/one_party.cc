#include "mpc/protocols/one_party.h"

#include "common/error.h"
#include "mpc/protocols/bit_sharing.h"
#include "mpc/protocols/permute.h"
#include "mpc/protocols/reshare.h"

namespace tercet {
namespace {

// The party that receives the one explicit component of what `party` shares.
int ChooseExplicitReceiver(RoleAssignment roles, const Operation& operation, int party) {
  if (operation.kind != ShareKind::kPermutation) return roles.ChooseReceiver(party);
  return GetThirdParty(party, GetOutsider(operation.factor_pairs.back().GetPair(roles.partition)));
}

// The component that `sender` lacks is zero.
template <typename Vector>
Protocol<Shares> ShareVector(ProtocolContext& context, const Operation& operation, Operand operand) {
  const int party = context.GetParty();
  const int sender = operand.definition->sharing.GetHolder();
  const int receiver = ChooseExplicitReceiver(context.GetRoles(), operation, sender);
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

// Like ShareVector, for rows that are 0 or 1.
Protocol<Shares> ShareIndicators(ProtocolContext& context, const Operation& operation, Operand operand) {
  const int party = context.GetParty();
  const int sender = operand.definition->sharing.GetHolder();
  const MaskedTransfer transfer{sender, ChooseExplicitReceiver(context.GetRoles(), operation, sender)};
  const BitSharing sharing(context, transfer, operation.shape.row_count, operation.bit_width);
  ArithmeticShares shares;
  if (party == sender) {
    const RingVector& indicators = operand.GetShares<RingVector>().first;
    RingVector& addend = SelectComponent(shares, party, GetPairOf(sender, transfer.receiver));
    RingVector& remainder = SelectComponent(shares, party, transfer.GetMaskPair());
    addend = sharing.SendBits(TransposeToPlanes(indicators, 1).GetPlane(0));
    remainder = TruncateVector(indicators, operation.bit_width);
    SubtractVector(remainder, addend);
  }
  co_await context.AwaitRound();
  if (party != sender) {
    SelectComponent(shares, party, GetPairOf(sender, party)) = sharing.ReceiveAddend();
    SelectComponent(shares, party, GetPreviousParty(sender)) =
        RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  }
  co_return shares;
}

bool HasIndicators(const Operation& operation) {
  const auto* reshare = std::get_if<operation::Reshare>(&operation.parameters);
  return reshare != nullptr && reshare->has_indicators;
}

// The first factor is uniform, and so hides the permutation from the receiver of the second.
Protocol<Shares> SharePlacement(ProtocolContext& context, const Operation& placement, Operand destinations) {
  const int party = context.GetParty();
  const int sender = destinations.definition->sharing.GetHolder();
  const int receiver = ChooseExplicitReceiver(context.GetRoles(), placement, sender);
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

Protocol<Shares> ShareFromOneParty(ProtocolContext& context, const Operation& operation, Operand operand) {
  if (operation.kind == ShareKind::kPermutation) return SharePlacement(context, operation, operand);
  if (operation.kind == ShareKind::kBoolean) return ShareVector<BitPlanes>(context, operation, operand);
  if (HasIndicators(operation)) return ShareIndicators(context, operation, operand);
  return ShareVector<RingVector>(context, operation, operand);
}

ProtocolCost DeclareShareFromOneParty(const OperationInstance& instance) {
  const int sender = instance.GetOperand(0).sharing.GetHolder();
  ProtocolCost cost{.round_count = 1};
  const Operation& operation = instance.GetOperation();
  const int receiver = ChooseExplicitReceiver(instance.roles, operation, sender);
  if (HasIndicators(operation)) {
    cost.AddCost(DeclareBitSharing({sender, receiver}, operation.shape.row_count, operation.bit_width));
  } else {
    cost.AddMessage(sender, receiver, instance.GetResultSize());
  }
  return cost;
}

}  // namespace tercet
