#include "plan/analysis/assumed_bounds.h"

#include <algorithm>

#include "plan/analysis/dependency_graph.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// An assumption replaces only a proven bound that is this much higher.
constexpr uint64_t kMinProvenBoundRatio = 8;
constexpr uint64_t kMinAssumedBound = uint64_t{1} << 22;
// What the operators above a shared relation are assumed to send.
constexpr uint64_t kBytesPerSharedRow = 2000;

// The bound of a cross product, or of a join with a public table, is close to its rows.
bool IsManyToManyEquiJoin(PlanAnalyzer& analyzer, const PlanPtr& node) {
  const auto* join = node->GetIf<Join>();
  const auto is_expanded = [&](const PlanPtr& input) {
    return analyzer.GetPlacement(input).placement == Placement::kLocal &&
           analyzer.GetRowBound(input) < analyzer.GetRowBound(node) / kMinProvenBoundRatio;
  };
  return join != nullptr && std::ranges::all_of(node->inputs, is_expanded) &&
         !GetEquiJoinKeys(join->condition, node->inputs[0], node->inputs[1]).left.empty();
}

}  // namespace

bool CanAffordPairs(const Limits& limits, uint64_t pair_count) {
  constexpr uint64_t kBytesPerPair = 16'000;
  return pair_count <= limits.max_bytes / kBytesPerPair;
}

uint64_t AssumeJoinBound(const Limits& limits, uint64_t proven_bound, uint64_t input_row_count) {
  if (limits.max_join_expansion == 0) return proven_bound;
  const uint64_t assumed_bound =
      std::max(MultiplyBounds(limits.max_join_expansion, input_row_count), kMinAssumedBound);
  return assumed_bound < proven_bound / kMinProvenBoundRatio ? assumed_bound : proven_bound;
}

uint64_t BoundSharedRows(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::string& owner) {
  const Limits& limits = analyzer.GetCatalog().federation.limits;
  const uint64_t proven_bound = analyzer.GetRowBound(plan, owner);
  if (analyzer.GetRowBound(plan) <= std::min(limits.max_shared_rows, limits.max_bytes / kBytesPerSharedRow))
    return proven_bound;
  bool has_expansion = false;
  uint64_t scanned_row_count = 0;
  std::set<std::string> tables;
  for (const PlanPtr& node : ListNodes(plan)) {
    has_expansion |= IsManyToManyEquiJoin(analyzer, node);
    if (const auto* scan = node->GetIf<Scan>(); scan != nullptr && tables.insert(scan->table).second)
      scanned_row_count = AddBounds(scanned_row_count, analyzer.GetRowBound(node, owner));
  }
  return has_expansion ? AssumeJoinBound(limits, proven_bound, scanned_row_count) : proven_bound;
}

}  // namespace tercet
