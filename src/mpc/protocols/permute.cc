#include "mpc/protocols/permute.h"

#include "common/error.h"
#include "mpc/protocols/reshare.h"

namespace tercet {

std::vector<int> ListFactorPairs(const Operation& permutation, size_t partition, bool is_inverse) {
  std::vector<int> pairs;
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
  std::vector<std::optional<RandomStream>> masks;
  for (size_t i = 0; i + 1 < pairs.size(); ++i) masks.push_back(context.DrawStream(pairs[i]));
  // Applies factors from `step` on, until this party leaves the pair or no factor remains.
  const auto apply_factors = [&](size_t step) {
    for (; step < pairs.size(); ++step) {
      const Permutation& factor = party == pairs[step] ? factors.first : factors.second;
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
  const int last_pair = pairs.back();
  const bool is_in_last_pair = IsInPair(party, last_pair);
  PermutationShares factors = DrawShuffle(context, destinations.row_count);
  Permutation& last_factor = party == last_pair ? factors.first : factors.second;
  if (is_in_last_pair) last_factor.clear();
  RingVector shuffled = co_await ApplyPermutation(context, factors, pairs, false, std::move(destinations));
  const int partner = GetThirdParty(party, GetOutsider(last_pair));
  if (is_in_last_pair) context.SendVector(partner, shuffled);
  co_await context.AwaitRound();
  if (is_in_last_pair) {
    AddVector(shuffled, context.ReceiveVector<RingVector>(partner, shuffled.row_count, shuffled.bit_width));
    const Permutation opened = ConvertToIndexes(shuffled);
    Check(IsPermutation(opened), "the destinations of a placement are not a permutation");
    last_factor = InvertPermutation(opened);
  }
  co_return factors;
}

ProtocolCost DeclareBuildPlacement(const std::vector<int>& pairs, size_t row_count) {
  const uint64_t vector_size = GetPackedSize(row_count, GetIndexBitWidth(row_count));
  ProtocolCost cost = DeclareApplyPermutation(pairs, vector_size);
  // Opening within a pair exchanges the same messages as replicating from it.
  cost.AddCost(DeclareReplicateFromPair(pairs.back(), vector_size));
  return cost;
}

template Protocol<RingVector> ApplyPermutation(ProtocolContext&, const PermutationShares&,
                                               const std::vector<int>&, bool, RingVector);
template Protocol<BitPlanes> ApplyPermutation(ProtocolContext&, const PermutationShares&,
                                              const std::vector<int>&, bool, BitPlanes);

}  // namespace tercet
