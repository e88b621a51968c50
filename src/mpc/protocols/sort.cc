#include "mpc/protocols/sort.h"

#include "mpc/protocols/circuit_evaluation.h"
#include "mpc/protocols/permute.h"
#include "mpc/protocols/reshare.h"
#include "mpc/protocols/sort_plan.h"

namespace tercet {
namespace {

constexpr size_t kGatherChunkSize = 32768;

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
                                const Comparisons& comparisons, const SortPlan& plan) {
  const size_t count = comparisons.left_rows.size();
  const BooleanShares operands = GatherOperands(context, keys, comparisons);
  const std::array<const BooleanShares*, 1> inputs = {&operands};
  BooleanShares is_less =
      co_await EvaluateSharedCircuit(context, plan.ChooseComparator(count), inputs, count);
  const int party = context.GetParty();
  const int receiver = context.GetRoles().ChooseReceiver(party, 1);
  context.SendVector(receiver, receiver == GetNextParty(party) ? is_less.first : is_less.second);
  co_await context.AwaitRound();
  AddVector(is_less.first, is_less.second);
  AddVector(is_less.first, context.ReceiveVector<BitPlanes>(GetThirdParty(party, receiver), count, 1));
  co_return std::move(is_less.first);
}

// The shuffled keys, row-major, in the encoding that the comparators of `plan` expect.
Protocol<PartyShares<RingVector>> ShuffleKeys(ProtocolContext& context, const PermutationShares& shuffle,
                                              const std::vector<int>& pairs, BitPlanes addend,
                                              const SortPlan& plan) {
  BitPlanes shuffled = co_await ApplyPermutation(context, shuffle, pairs, false, std::move(addend));
  BooleanShares keys = co_await ReplicateFromPair(context, pairs.back(), std::move(shuffled));
  if (plan.GetEncoder() != nullptr) {
    const std::array<const BooleanShares*, 1> inputs = {&keys};
    keys = co_await EvaluateSharedCircuit(context, *plan.GetEncoder(), inputs, keys.first.row_count);
  }
  co_return PartyShares<RingVector>{TransposeToRows(keys.first), TransposeToRows(keys.second)};
}

}  // namespace

ProtocolCost DeclareSortByKey(RoleAssignment roles, size_t key_width, const Operation& sort) {
  const size_t bit_width = key_width + GetIndexBitWidth(sort.shape.row_count);
  const std::vector<int> pairs = ListFactorPairs(sort, roles.partition);
  ProtocolCost cost = DeclareApplyPermutation(pairs, GetPackedSize(sort.shape.row_count, bit_width));
  cost.AddCost(DeclareReplicateFromPair(pairs.back(), GetPackedSize(sort.shape.row_count, bit_width)));
  const SortPlan plan(bit_width, sort);
  if (plan.GetEncoder() != nullptr)
    cost.AddCost(DeclareCircuit(roles, *plan.GetEncoder(), sort.shape.row_count));
  for (const size_t count : EstimateSortPasses(plan.GetParameters())) {
    cost.AddCost(DeclareCircuit(roles, plan.ChooseComparator(count), count));
    ++cost.round_count;
    for (int party = 0; party < kPartyCount; ++party) {
      cost.AddMessage(party, roles.ChooseReceiver(party, 1), GetPackedSize(count, 1));
    }
  }
  return cost;
}

ProtocolCost SortKernel::DeclareCost(const OperationInstance& instance) const {
  return DeclareSortByKey(instance.roles, instance.GetOperand(0).bit_width, instance.GetOperation());
}

Protocol<Shares> SortKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                      Operands operands) const {
  const BooleanShares& key = operands[0].GetShares<BitPlanes>();
  const std::vector<int> pairs = ListFactorPairs(operation, context.GetPartition());
  const SortPlan plan(key.first.bit_width + GetIndexBitWidth(operation.shape.row_count), operation);
  PermutationShares factors = DrawShuffle(context, operation.shape.row_count);
  const PartyShares<RingVector> keys = co_await ShuffleKeys(
      context, factors, pairs, AttachRowIndexes(context, key, operation.factor_pairs.front()), plan);
  SampleSorter sorter(plan.GetParameters());
  while (!sorter.IsDone()) {
    const Comparisons comparisons = sorter.PlanPass();
    const BitPlanes is_less = co_await CompareRows(context, keys, comparisons, plan);
    sorter.ApplyPass(is_less.GetPlane(0));
  }
  if (IsInPair(context.GetParty(), pairs.back())) {
    Permutation& last_factor = SelectComponent(factors, context.GetParty(), pairs.back());
    last_factor = ComposePermutations(last_factor, sorter.GetOrder());
  }
  co_return factors;
}

uint64_t SortKernel::EstimateTemporaryBytes(const OperationInstance& instance,
                                            const ProtocolCost& cost) const {
  const Operation& operation = instance.GetOperation();
  const SortPlan plan(instance.GetOperand(0).bit_width + operation.bit_width, operation);
  const uint64_t key_bytes = GetPlaneBytes(operation.shape.row_count, plan.GetComparedWidth());
  return 16 * key_bytes + 64 * operation.shape.row_count + 16 * cost.GetTotalBytes() / cost.round_count;
}

}  // namespace tercet
