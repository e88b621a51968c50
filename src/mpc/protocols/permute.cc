#include "mpc/protocols/permute.h"

#include "common/error.h"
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

// In the transfer to pair i, the party outside pair i sends its addend to the party outside pair i - 1. The
// second transfer's sender is not the first one's receiver, so both messages share a round.
template <typename Vector>
Protocol<Vector> ApplyPermutation(ProtocolContext& context, const PermutationShares& factors,
                                  const std::vector<int>& pairs, bool is_inverse, Vector addend) {
  const int party = context.GetParty();
  std::vector<std::optional<RandomStream>> masks(pairs.size() - 1);
  for (size_t i = 0; i < masks.size(); ++i) masks[i] = context.DrawStream(pairs[i]);
  // Applies factors from `step` on, until this party leaves the pair or no factor remains.
  const auto apply_factors = [&](size_t step) {
    for (; step < pairs.size(); ++step) {
      const Permutation& factor = SelectComponent(factors, party, pairs[step]);
      if (!factor.empty())
        addend = is_inverse ? GatherRows(addend, InvertPermutation(factor)) : GatherRows(addend, factor);
      if (step + 1 == pairs.size()) return;
      if (IsInPair(party, pairs[step + 1])) {
        SubtractMask(addend, *masks[step]);
        continue;
      }
      AddMask(addend, *masks[step]);
      context.SendVector(GetOutsider(pairs[step]), addend);
      std::ranges::fill(addend.words, 0);
      return;
    }
  };
  if (IsInPair(party, pairs[0])) apply_factors(0);
  co_await context.AwaitRound();
  for (size_t step = 1; step < pairs.size(); ++step) {
    if (party != GetOutsider(pairs[step - 1])) continue;
    addend = context.ReceiveVector<Vector>(GetOutsider(pairs[step]), addend.row_count, addend.bit_width);
    apply_factors(step);
  }
  co_return addend;
}

ProtocolCost DeclareApplyPermutation(const std::vector<int>& pairs, uint64_t vector_size) {
  ProtocolCost cost{.round_count = 1};
  for (size_t step = 1; step < pairs.size(); ++step) {
    cost.AddMessage(GetOutsider(pairs[step]), GetOutsider(pairs[step - 1]), vector_size);
  }
  return cost;
}

Protocol<PermutationShares> BuildPlacement(ProtocolContext& context, const std::vector<int>& pairs,
                                           RingVector destinations) {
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

ProtocolCost DeclareBuildPlacement(const std::vector<int>& pairs, size_t row_count) {
  const uint64_t vector_size = GetPackedSize(row_count, GetIndexBitWidth(row_count));
  const auto [opener, partner, helper] = GetPlacementRoles(pairs);
  ProtocolCost cost{.round_count = 2};
  cost.AddMessage(partner, opener, vector_size);
  cost.AddMessage(helper, opener, vector_size);
  cost.AddMessage(opener, partner, vector_size);
  return cost;
}

template Protocol<RingVector> ApplyPermutation(ProtocolContext&, const PermutationShares&,
                                               const std::vector<int>&, bool, RingVector);
template Protocol<BitPlanes> ApplyPermutation(ProtocolContext&, const PermutationShares&,
                                              const std::vector<int>&, bool, BitPlanes);

}  // namespace tercet
