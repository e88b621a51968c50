#include "mpc/protocols/sort.h"

#include "mpc/protocols/builtin_circuits.h"
#include "mpc/protocols/circuit_evaluation.h"
#include "mpc/protocols/permute.h"
#include "mpc/protocols/reshare.h"
#include "mpc/protocols/sample_sorter.h"

namespace tercet {
namespace {

constexpr size_t kGatherChunkSize = 32768;

constexpr size_t kMinimumBlockWidth = 2;
// With this many tasks in flight the links stay busy during a round, so a deeper comparator costs little
// time.
constexpr size_t kManyPartitionCount = 64;

// Longer blocks send fewer bits in more rounds. Their length is limited because a sort's passes are
// dependent.
const CircuitSchedule& ChooseComparator(size_t bit_width, size_t comparison_count, size_t partition_count) {
  const auto weigh_cost = [&](const CircuitSchedule& comparator) {
    return kPartyCount * comparator.GetMessageBytes(comparison_count) * partition_count +
           comparator.GetSumCounts().size() * kBytesPerRound;
  };
  const size_t maximum_block_width = partition_count >= kManyPartitionCount ? 8 : 4;
  const CircuitSchedule* best = GetComparator(bit_width, kMinimumBlockWidth).get();
  for (size_t block_width = 2 * kMinimumBlockWidth; block_width <= maximum_block_width; block_width *= 2) {
    const CircuitSchedule* comparator = GetComparator(bit_width, block_width).get();
    if (weigh_cost(*comparator) < weigh_cost(*best)) best = comparator;
  }
  return *best;
}

// A pass may spend as many bytes as its rounds are worth. The last passes of a large sort, in which few rows
// are unfinished, may keep half the size of the first.
SortParameters ChooseSortParameters(size_t bit_width, const Operation& sort) {
  const CircuitSchedule& comparator = *GetComparator(bit_width, kMinimumBlockWidth);
  const auto [limit, tolerance] = std::get<operation::Sort>(sort.parameters);
  const uint64_t pass_bits = 8 * kBytesPerRound * (comparator.GetSumCounts().size() + 1);
  const uint64_t comparison_bits = kPartyCount * (comparator.GetMessageBytes(8) + 1);
  return {sort.shape.row_count, limit,
          std::max<size_t>(pass_bits / comparison_bits / sort.shape.partition_count, limit / 2), tolerance};
}

// This party's addend of the keys, with the row index as the least significant planes.
BitPlanes AttachRowIndexes(const ProtocolContext& context, const BooleanShares& key,
                           const PairRotation& rotation) {
  const size_t row_count = key.first.row_count;
  const size_t index_width = GetIndexBitWidth(row_count);
  BitPlanes planes = context.GetParty() == rotation.GetPair(context.GetPartition())
                         ? TransposeToPlanes(ConvertToVector(MakeIdentityPermutation(row_count)), index_width)
                         : BitPlanes::MakeZeros(row_count, index_width);
  AppendPlanes(planes,
               ExtractAddend(context, key, {}, {Sharing::Form::kTwoParty, rotation}, key.first.bit_width));
  return planes;
}

// The comparator's inputs. `keys` is row-major, with XOR as the sharing's operation.
BooleanShares GatherOperands(const ProtocolContext& context, const PartyShares<RingVector>& keys,
                             const Comparisons& comparisons) {
  const size_t count = comparisons.left_rows.size();
  const size_t bit_width = keys.first.bit_width;
  BooleanShares operands{BitPlanes::MakeZeros(count, 2 * bit_width),
                         BitPlanes::MakeZeros(count, 2 * bit_width)};
  context.RunInParallel((count + kGatherChunkSize - 1) / kGatherChunkSize, [&](size_t chunk) {
    const size_t first = chunk * kGatherChunkSize;
    const size_t length = std::min(kGatherChunkSize, count - first);
    const auto left_rows = std::span(comparisons.left_rows).subspan(first, length);
    const auto right_rows = std::span(comparisons.right_rows).subspan(first, length);
    GatherToPlanes(operands.first, 0, first, keys.first, left_rows);
    GatherToPlanes(operands.first, bit_width, first, keys.first, right_rows);
    GatherToPlanes(operands.second, 0, first, keys.second, left_rows);
    GatherToPlanes(operands.second, bit_width, first, keys.second, right_rows);
  });
  return operands;
}

// Evaluates `comparisons` and opens the results to all parties.
Protocol<BitPlanes> CompareRows(ProtocolContext& context, const PartyShares<RingVector>& keys,
                                const Comparisons& comparisons, size_t partition_count) {
  const size_t count = comparisons.left_rows.size();
  const BooleanShares operands = GatherOperands(context, keys, comparisons);
  const std::array<const BooleanShares*, 1> inputs = {&operands};
  BooleanShares is_less = co_await EvaluateSharedCircuit(
      context, ChooseComparator(keys.first.bit_width, count, partition_count), inputs, count);
  const int party = context.GetParty();
  const int receiver = context.GetTurn().ChooseReceiver(party, 1);
  context.SendVector(receiver, receiver == GetNextParty(party) ? is_less.first : is_less.second);
  co_await context.AwaitRound();
  AddVector(is_less.first, is_less.second);
  AddVector(is_less.first, context.ReceiveVector<BitPlanes>(GetThirdParty(party, receiver), count, 1));
  co_return std::move(is_less.first);
}

Protocol<PartyShares<RingVector>> ShuffleKeys(ProtocolContext& context, const PermutationShares& shuffle,
                                              const std::vector<int>& pairs, BitPlanes addend) {
  BitPlanes shuffled = co_await ApplyPermutation(context, shuffle, pairs, false, std::move(addend));
  const BooleanShares keys = co_await ReplicateFromPair(context, pairs.back(), std::move(shuffled));
  co_return PartyShares<RingVector>{TransposeToRows(keys.first), TransposeToRows(keys.second)};
}

}  // namespace

Protocol<PermutationShares> SortByKey(ProtocolContext& context, const BooleanShares& key,
                                      const Operation& sort) {
  const std::vector<int> pairs = ListFactorPairs(sort, context.GetPartition());
  PermutationShares factors = DrawShuffle(context, sort.shape.row_count);
  const PartyShares<RingVector> keys = co_await ShuffleKeys(
      context, factors, pairs, AttachRowIndexes(context, key, sort.factor_pairs.front()));
  SampleSorter sorter(ChooseSortParameters(keys.first.bit_width, sort));
  while (!sorter.IsDone()) {
    const Comparisons comparisons = sorter.PlanPass();
    const BitPlanes is_less = co_await CompareRows(context, keys, comparisons, sort.shape.partition_count);
    sorter.ApplyPass(is_less.GetPlane(0));
  }
  if (IsInPair(context.GetParty(), pairs.back())) {
    Permutation& last_factor = SelectComponent(factors, context.GetParty(), pairs.back());
    last_factor = ComposePermutations(last_factor, sorter.GetOrder());
  }
  co_return factors;
}

ProtocolCost DeclareSortByKey(Turn turn, size_t key_width, const Operation& sort) {
  const size_t bit_width = key_width + GetIndexBitWidth(sort.shape.row_count);
  const std::vector<int> pairs = ListFactorPairs(sort, turn.partition);
  ProtocolCost cost = DeclareApplyPermutation(pairs, GetPackedSize(sort.shape.row_count, bit_width));
  cost.AddCost(DeclareReplicateFromPair(pairs.back(), GetPackedSize(sort.shape.row_count, bit_width)));
  for (const size_t count : EstimateSortPasses(ChooseSortParameters(bit_width, sort))) {
    cost.AddCost(DeclareCircuit(turn, ChooseComparator(bit_width, count, sort.shape.partition_count), count));
    ++cost.round_count;
    for (int party = 0; party < kPartyCount; ++party) {
      cost.AddMessage(party, turn.ChooseReceiver(party, 1), GetPackedSize(count, 1));
    }
  }
  return cost;
}

}  // namespace tercet
