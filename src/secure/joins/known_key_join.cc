// Looks up a unique build row by keys that one computing party knows on both sides, such as a register's
// group ID after a hybrid lookup. That party groups the rows of both sides in cleartext and supplies the
// permutations (secure/operators/known_grouping.h). The probe rows stay where they are, and nothing is
// opened.

#include <algorithm>

#include "plan/expression_traits.h"
#include "secure/joins/join_method.h"
#include "secure/operators/known_grouping.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// For the sum into the groups and the copy back together.
constexpr uint64_t kPayloadWords = 20;
constexpr uint64_t kPermutationBits = 160;
constexpr uint64_t kRoundCount = 16;

std::vector<ColumnId> ListKeyColumns(const JoinRequest& request, ExpressionPtr KeyPair::* side) {
  std::vector<ColumnId> columns;
  columns.reserve(request.equalities.size());
  for (const KeyPair& pair : request.equalities) columns.push_back((pair.*side)->column);
  return columns;
}

// Key i of every row, valid or not, as column i.
Block SelectKeys(const Block& block, const std::vector<ColumnId>& columns) {
  Block keys{.shape = block.shape};
  for (size_t position = 0; position < columns.size(); ++position)
    keys.columns[position] = block.columns.at(columns[position]);
  return keys;
}

// Deals the rows of `block` to `partition_count` partitions. A party that knows a value still knows it
// afterwards.
Block DealRows(ProgramBuilder& builder, const Block& block, size_t partition_count) {
  if (block.shape.partition_count == partition_count) return block;
  const Block padded = PadRows(builder, block, RoundUpToMultiple(block.shape.row_count, partition_count));
  return MapRows(builder, {padded}, {partition_count, padded.shape.GetTotalRowCount() / partition_count},
                 [&](const std::vector<ValueId>& values) {
                   return builder.AddExchange(values.front(), partition_count,
                                              builder.FindKnowingParty(values.front()).has_value());
                 });
}

bool HaveOnePartitionCount(const std::vector<Block>& blocks) {
  return std::ranges::all_of(blocks, [&](const Block& block) {
    return block.shape.partition_count == blocks.front().shape.partition_count;
  });
}

class KnownKeyJoin final : public JoinMethod {
 public:
  explicit KnownKeyJoin(const JoinRequest& request) : request_(request) {}

  JoinEstimate EstimateCost() const override {
    const uint64_t row_count = CountRows(request_.probe.blocks) + CountRows(request_.build.blocks);
    return {.cost = EstimateTransfer(
                row_count, kPermutationBits + kPayloadWords * request_.GetPayloadBitWidth(), kRoundCount),
            .pair_count = request_.CountPairs(1),
            .keeps_probe_index = true};
  }

  JoinCandidates FindCandidates() const override {
    SecureContext& context = request_.context;
    ProgramBuilder& builder = context.GetBuilder();
    const std::vector<Block>& probes = request_.probe.blocks;
    Block build = DealRows(builder, ConcatenateBlocks(builder, request_.build.blocks),
                           probes.front().shape.partition_count);
    std::vector<Block> keys;
    keys.reserve(probes.size() + 1);
    for (const Block& probe : probes)
      keys.push_back(SelectKeys(probe, ListKeyColumns(request_, &KeyPair::probe)));
    keys.push_back(SelectKeys(build, ListKeyColumns(request_, &KeyPair::build)));
    std::vector<ColumnId> positions;
    for (const KeyPair& pair : request_.equalities) {
      positions.push_back(positions.size());
      if (!pair.matches_nulls)
        build.is_valid = Conjoin(build.is_valid, build.columns.at(pair.build->column).not_null);
    }
    const std::optional<SharedOwnerGrouping> grouping =
        ShareKnownGrouping(context, keys, positions, GetConcatenatedShape(keys).row_count / 4 + 1);
    if (!grouping) return PlanSortJoin(request_)->FindCandidates();

    const std::unique_ptr<Reducer> reducer = MakeOwnerReducer(context, *grouping);
    const ValueId is_group = context.GetRows(grouping->groups.shape).GetBit(grouping->groups.is_valid);
    const RowSegment probe_rows{.count = GetConcatenatedShape(probes).row_count};
    JoinCandidates result =
        request_.MakeCandidates(request_.equalities, "through that grouping of both sides");
    result.keeps_probe_index = true;
    for (size_t part = 0; part < probes.size(); ++part) {
      const RowMap look_up = [&](const std::vector<ValueId>& values) {
        const ValueId sums =
            reducer->Sum({builder.AddRows({probe_rows, {values.front(), build.shape.row_count}})});
        return SpreadOwnerGroups(builder, *grouping, builder.AddMask(is_group, sums), part);
      };
      Block candidate = SumExclusiveRows(builder, {build}, probes[part].shape, look_up, true);
      // A matching row's key equals the probe row's, so the key need not move.
      for (const KeyPair& pair : request_.equalities)
        candidate.columns[pair.build->column] = probes[part].columns.at(pair.probe->column);
      result.blocks.push_back({probes[part], {std::move(candidate)}});
    }
    return result;
  }

 private:
  const JoinRequest& request_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanKnownKeyJoin(const JoinRequest& request) {
  const auto equates_columns = [](const KeyPair& pair) {
    return IsColumn(pair.probe) && IsColumn(pair.build) && pair.probe->type == pair.build->type &&
           pair.build->type.kind != TypeKind::kDouble;
  };
  if (request.equalities.empty() || !std::ranges::all_of(request.equalities, equates_columns) ||
      !HaveOnePartitionCount(request.probe.blocks) || !HaveOnePartitionCount(request.build.blocks) ||
      !request.IsBuildUnique(request.equalities) || PlanIndexJoin(request))
    return nullptr;
  const ProgramBuilder& builder = request.context.GetBuilder();
  const std::optional<int> party =
      FindPartyKnowingColumns(builder, request.probe.blocks, ListKeyColumns(request, &KeyPair::probe));
  if (!party || party != FindPartyKnowingColumns(builder, request.build.blocks,
                                                 ListKeyColumns(request, &KeyPair::build)))
    return nullptr;
  return std::make_unique<KnownKeyJoin>(request);
}

}  // namespace tercet
