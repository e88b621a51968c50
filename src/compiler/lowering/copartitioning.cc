#include "compiler/lowering/copartitioning.h"

#include <algorithm>

#include "compiler/lowering/index_sharing.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"
#include "plan/sweep_condition.h"

namespace tercet {
namespace {

// A partition has at least this many times the rows of a key, which keeps its padding near a quarter.
constexpr uint64_t kMinPartitionRowsPerKeyRow = 4096;

// The columns of one type that `node` equates, by input.
std::array<std::vector<ColumnId>, 2> ListJoinKeys(PlanAnalyzer& analyzer, const PlanPtr& node) {
  ColumnSet owner_columns;
  for (const PlanPtr& input : node->inputs) {
    const NodePlacement& placement = analyzer.GetPlacement(input);
    if (placement.placement != Placement::kLocal) return {};
    for (const auto& [column, values] : placement.owner_columns) owner_columns.insert(column);
  }
  const std::optional<BandCondition> band = ParseBandCondition(node, owner_columns);
  std::array<std::vector<ColumnId>, 2> keys;
  for (size_t index = 0; band && index < band->sweep.keys.left.size(); ++index) {
    const ExpressionPtr& left = band->sweep.keys.left[index];
    const ExpressionPtr& right = band->sweep.keys.right[index];
    if (!IsColumn(left) || !IsColumn(right) || left->type != right->type || left->type == kDoubleType ||
        std::ranges::count(keys[0], left->column) + std::ranges::count(keys[1], right->column) > 0)
      continue;
    keys[0].push_back(left->column);
    keys[1].push_back(right->column);
  }
  return keys;
}

}  // namespace

std::optional<Copartitioning> FindCopartitioning(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                                 const PlanPtr& input, uint64_t partition_rows) {
  const std::vector<PlanPtr> nodes = ListNodes(plan);
  const auto parent = std::ranges::find_if(nodes, [&](const PlanPtr& node) {
    const auto* join = node->GetIf<Join>();
    return join != nullptr && join->type > JoinType::kFull && std::ranges::count(node->inputs, input) > 0;
  });
  if (parent == nodes.end()) return std::nullopt;
  const std::vector<PlanPtr>& inputs = (*parent)->inputs;
  const std::array<std::vector<ColumnId>, 2> keys = ListJoinKeys(analyzer, *parent);
  if (keys[0].empty()) return std::nullopt;
  Copartitioning result{LayOutRows(analyzer, input)};
  uint64_t row_count = 0;
  uint64_t min_partition_rows = 1;
  for (const size_t side : {0, 1}) {
    const uint64_t rows_per_key =
        analyzer.GetGroupSizeBound(inputs[side], {keys[side].begin(), keys[side].end()});
    min_partition_rows =
        std::max(min_partition_rows, MultiplyBounds(rows_per_key, kMinPartitionRowsPerKeyRow));
    row_count = AddBounds(row_count, CountListedKeys(analyzer, inputs[side]));
    if (inputs[side] != input) continue;
    result.join_key = keys[side];
    ColumnSet owner_key(keys[side].begin(), keys[side].end());
    for (const auto& [column, values] : analyzer.GetPlacement(input).owner_columns) owner_key.insert(column);
    result.max_rows_per_key = analyzer.GetGroupSizeBound(input, owner_key);
  }
  if (min_partition_rows > analyzer.GetCatalog().federation.limits.max_task_rows / 3) return std::nullopt;
  result.partition_count =
      std::min<uint64_t>(ChoosePartitionCount(row_count, partition_rows), row_count / min_partition_rows + 1);
  std::vector<ColumnId>& key = result.relation.key;
  std::erase_if(key, [&](ColumnId column) { return std::ranges::count(result.join_key, column) > 0; });
  key.insert(key.begin(), result.join_key.begin(), result.join_key.end());
  result.relation.key_list = Canonicalize(PruneColumns(result.relation.plan, key));
  return result;
}

}  // namespace tercet
