#include "compiler/lowering/sorted_layout.h"

#include "plan/analysis/assumed_bounds.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/plan_rewriting.h"
#include "secure/method_choice.h"
#include "secure/partition_capacity.h"
#include "secure/windows/sorted_runs.h"
#include "secure/windows/window_method.h"

namespace tercet {
namespace {

// Comparing a row with thresholds.
constexpr Cost kUnsortedRowCost{.bytes = 300, .rounds = 800};

}  // namespace

std::optional<SortedLayout> ChooseSortedLayout(SecureContext& context, const PlanPtr& plan) {
  const std::vector<PlanPtr> nodes = ListNodes(context.GetResultRows());
  const auto parent = std::ranges::find_if(nodes, [&](const PlanPtr& node) {
    return node->GetIf<Window>() != nullptr && node->inputs.front() == plan;
  });
  if (parent == nodes.end()) return std::nullopt;
  const Window& window = *(*parent)->GetIf<Window>();
  const std::vector<ColumnId> columns = ListQuantileOrder(window);
  if (columns.empty()) return std::nullopt;
  PlanAnalyzer& analyzer = context.GetAnalyzer();
  uint64_t rank_count = window.quantile_fractions.size();
  for (const ColumnId column : std::span(columns).first(columns.size() - 1)) {
    const ValueBounds& bounds = analyzer.GetColumnBounds(plan).at(column);
    if (!bounds.domain) return std::nullopt;
    rank_count = MultiplyBounds(rank_count, ListPossibleValues(bounds).size());
  }
  std::vector<uint64_t> row_bounds;
  uint64_t row_count = 0;
  for (const std::string& owner : analyzer.GetPlacement(plan).owners)
    row_count = AddBounds(row_count, row_bounds.emplace_back(BoundSharedRows(analyzer, plan, owner)));
  if (row_count > analyzer.GetCatalog().federation.limits.max_shared_rows) return std::nullopt;
  const size_t partition_count = row_count / context.GetMaxTaskRows() + 1;
  std::vector<Shape> shapes;
  shapes.reserve(row_bounds.size());
  for (const uint64_t row_bound : row_bounds)
    shapes.push_back({partition_count, GetPartitionCapacity(row_bound, partition_count)});
  const std::optional<RunSelection> selection =
      PlanRunSelection(shapes, rank_count, context.GetMaxTaskRows());
  if (!selection) return std::nullopt;
  MethodChoice<bool> choice(context);
  choice.AddOption("quantile_window", row_count * kUnsortedRowCost, false);
  choice.AddOption("sorted_run_window", selection->cost, true);
  if (!choice.TakeBest()) return std::nullopt;
  return SortedLayout{LayOutRows(analyzer, plan, columns), columns, partition_count};
}

}  // namespace tercet
