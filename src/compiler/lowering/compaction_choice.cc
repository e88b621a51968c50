#include "compiler/lowering/compaction_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/analysis/dependency_graph.h"
#include "secure/operators/compaction.h"

namespace tercet {
namespace {

// What a compaction costs per row: its permutations, and the alignment that later operators lose.
constexpr uint64_t kCompactionBytesPerRow = 64;

// The most secret joins and aggregates on a path to a leaf.
size_t GetDepth(PlanAnalyzer& analyzer, const PlanPtr& plan) {
  if (analyzer.GetPlacement(plan).placement != Placement::kSecret) return 0;
  size_t depth = 0;
  for (const PlanPtr& input : plan->inputs) depth = std::max(depth, GetDepth(analyzer, input));
  return depth + (plan->GetIf<Join>() != nullptr || plan->GetIf<Aggregate>() != nullptr ? 1 : 0);
}

// The blocks that agree on their constant columns hold one group of those columns.
uint64_t BoundValidRows(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<Block>& blocks) {
  std::vector<ColumnId> constants;
  for (const PlanColumn& column : plan->columns) {
    if (IsConstantPerBlock(blocks, column.id)) constants.push_back(column.id);
  }
  const uint64_t group_size = analyzer.GetGroupSizeBound(plan, {constants.begin(), constants.end()});
  uint64_t row_bound = 0;
  for (const std::vector<size_t>& indexes : GroupByConstants(blocks, constants)) {
    uint64_t row_count = 0;
    for (const size_t index : indexes) row_count += blocks[index].shape.GetTotalRowCount();
    row_bound += std::min(row_count, group_size);
  }
  return std::min(row_bound, analyzer.GetRowBound(plan));
}

uint64_t BoundKeys(PlanAnalyzer& analyzer, const PlanPtr& plan, const SecretTable& table) {
  ColumnSet key;
  for (const ColumnSet& aliases : table.key_columns)
    std::ranges::set_intersection(aliases, GetColumns(plan), std::inserter(key, key.end()));
  return table.IsKeyedWithin(key) ? analyzer.GetDistinctBound(plan, key) : kUnbounded;
}

}  // namespace

SecretTable ApplyCompaction(SecureContext& context, const PlanPtr& plan, SecretTable table, bool is_forced) {
  PlanAnalyzer& analyzer = context.GetAnalyzer();
  const uint64_t row_count = CountRows(table.blocks);
  const uint64_t row_bound = BoundValidRows(analyzer, plan, table.blocks);
  uint64_t kept_count = row_bound < row_count ? CountCompactedRows(table, row_bound) : row_count;
  const uint64_t key_bound =
      CountCompactedKeyRows(table, kUnbounded) ? BoundKeys(analyzer, plan, table) : kUnbounded;
  const uint64_t aligned_count = CountCompactedKeyRows(table, key_bound).value_or(row_count);
  const bool keeps_blocks = aligned_count < row_count && aligned_count <= kept_count + kept_count / 4;
  if (keeps_blocks) kept_count = aligned_count;
  if (!keeps_blocks && row_bound >= row_count) return table;
  const auto is_selected = [&] {
    const uint64_t kept_percent = 100 * kept_count / row_count;
    return kept_percent < 80 &&
           context.GetDecisions().Choose(
               {.id = {DecisionKind::kCompaction,
                       fmt::format("{} {} {}", GetDepth(analyzer, plan), row_count, row_bound)},
                .operator_index = context.GetOpenOperator(),
                .added_bytes =
                    MultiplyBounds(row_count, 100 * kCompactionBytesPerRow / (100 - kept_percent))}) == 1;
  };
  if (!is_forced && !context.ChooseCompaction(is_selected)) return table;
  if (!keeps_blocks) return {.blocks = {CompactTable(context, table, row_bound)}};
  return CompactKeys(context, table, key_bound);
}

}  // namespace tercet
