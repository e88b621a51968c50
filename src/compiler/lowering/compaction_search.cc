#include "compiler/lowering/compaction_search.h"

#include <algorithm>

#include "common/error.h"
#include "secure/operators/compaction.h"

namespace tercet {
namespace {

// Each trial lowers the query again.
constexpr size_t kMaxTrialCount = 6;
// A cheaper query occupies the links for less time than its trials take.
constexpr uint64_t kMinSearchedBytes = 200'000'000;
// Other queries cannot share the operations after a compaction, so it must save this fraction of the bytes.
constexpr uint64_t kMinSavingDivisor = 20;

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

}  // namespace

SecretTable ApplyCompaction(SecureContext& context, const PlanPtr& plan, SecretTable table,
                            CompactionChoice& choice) {
  PlanAnalyzer& analyzer = context.GetAnalyzer();
  const CompactionPoint point{GetDepth(analyzer, plan), CountRows(table.blocks),
                              BoundValidRows(analyzer, plan, table.blocks)};
  if (point.row_bound >= point.row_count) return table;
  if (choice.selects_every_point || choice.points.contains(point))
    return {.blocks = {CompactTable(context, table, point.row_bound)}};
  if (CountCompactedRows(table, point.row_bound) < point.row_count / 5 * 4) choice.candidates.insert(point);
  return table;
}

CompactionChoice SearchCompactions(CompactionChoice choice, uint64_t byte_count,
                                   const std::function<uint64_t(CompactionChoice&)>& count_bytes) {
  // No operator sends more for one row.
  constexpr uint64_t kMaxRowBytes = 100'000;
  std::set<CompactionPoint> tried_points;
  while (byte_count >= kMinSearchedBytes && tried_points.size() < kMaxTrialCount) {
    const uint64_t min_saving = byte_count / kMinSavingDivisor;
    const auto point = std::ranges::find_if(choice.candidates, [&](const CompactionPoint& candidate) {
      return !tried_points.contains(candidate) && candidate.row_count > min_saving / kMaxRowBytes;
    });
    if (point == choice.candidates.end()) break;
    tried_points.insert(*point);
    CompactionChoice trial{.points = choice.points};
    trial.points.insert(*point);
    const uint64_t trial_bytes = [&]() -> uint64_t {
      try {
        return count_bytes(trial);
      } catch (const UserError&) {
        return UINT64_MAX;  // a later operator needs the index
      }
    }();
    if (trial_bytes >= byte_count - min_saving) continue;
    choice = std::move(trial);
    byte_count = trial_bytes;
  }
  return choice;
}

}  // namespace tercet
