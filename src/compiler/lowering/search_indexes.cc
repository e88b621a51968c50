#include "compiler/lowering/search_indexes.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "secure/joins/join_method.h"

namespace tercet {
namespace {

std::optional<KeyedRelation> LayOutForSearch(PlanAnalyzer& analyzer, const PlanPtr& node, size_t build_side) {
  const Join& join = *node->GetIf<Join>();
  const PlanPtr& build = node->inputs[build_side];
  const PlanPtr& probe = node->inputs[1 - build_side];
  if (join.type == JoinType::kFull || (build_side == 0 && join.type != JoinType::kInner) ||
      analyzer.GetPlacement(build).placement != Placement::kLocal ||
      analyzer.GetRowBound(probe) >
          std::min<uint64_t>(kMaxSearchedKeyCount, analyzer.GetRowBound(build) / kTileRowCount))
    return std::nullopt;
  std::vector<ColumnId> key;
  for (const ExpressionPtr& column : GetEquiJoinKeys(join.condition, probe, build).right) {
    if (IsColumn(column) && !HasFewValues(analyzer.GetColumnBounds(build).at(column->column)))
      key.push_back(column->column);
  }
  return key.empty() ? std::nullopt : LayOutByKey(analyzer, build, key);
}

}  // namespace

bool CanSearch(PlanAnalyzer& analyzer, const PlanPtr& node) {
  return node->GetIf<Join>() != nullptr &&
         (LayOutForSearch(analyzer, node, 0) || LayOutForSearch(analyzer, node, 1));
}

std::vector<PlannedIndex> AddSearchIndexes(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                           std::vector<PlannedIndex> indexes) {
  for (const PlanPtr& node : ListNodes(plan)) {
    if (node->GetIf<Join>() == nullptr || analyzer.GetPlacement(node).placement != Placement::kSecret)
      continue;
    for (const size_t side : {0, 1}) {
      const auto has_input = [&](const PlannedIndex& index) {
        return std::ranges::count(index.relations, node->inputs[side], &KeyedRelation::plan) > 0;
      };
      if (std::ranges::any_of(indexes, has_input)) continue;
      if (std::optional<KeyedRelation> relation = LayOutForSearch(analyzer, node, side))
        indexes.push_back({.relations = {std::move(*relation)}, .is_only_searched = true});
    }
  }
  return indexes;
}

}  // namespace tercet
