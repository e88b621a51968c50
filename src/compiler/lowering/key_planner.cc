#include "compiler/lowering/key_planner.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Building an oblivious index costs about as many bytes per row as using it for this many blocks.
constexpr double kObliviousIndexCost = 4;

// Columns of one node.
struct NodeKey {
  PlanPtr node;
  std::vector<ColumnId> columns;
};
// One column of each input of an operator.
using KeyColumn = std::vector<ColumnId>;

// The columns of input `input` that `node` passes through unchanged as `columns`.
std::optional<std::vector<ColumnId>> TraceToInput(const PlanPtr& node, size_t input,
                                                  const std::vector<ColumnId>& columns) {
  std::vector<ColumnId> sources;
  for (const ColumnId column : columns) {
    const size_t position = &FindColumn(node, column) - node->columns.data();
    const std::vector<ExpressionPtr>* expressions = nullptr;
    if (const auto* project = node->GetIf<Project>()) expressions = &project->expressions;
    if (const auto* aggregate = node->GetIf<Aggregate>()) expressions = &aggregate->groups;
    if (node->GetIf<Union>() != nullptr) {
      sources.push_back(node->inputs[input]->columns[position].id);
    } else if (expressions == nullptr) {
      if (!GetColumns(node->inputs[input]).contains(column)) return std::nullopt;
      sources.push_back(column);
    } else {
      if (position >= expressions->size() || (*expressions)[position]->kind != ExpressionKind::kColumn)
        return std::nullopt;
      sources.push_back((*expressions)[position]->column);
    }
  }
  return sources;
}

// The inputs whose rows an operator can leave in the spaces of their index.
size_t CountAlignedInputs(const PlanPtr& node) {
  if (node->GetIf<Sort>() != nullptr || node->GetIf<Window>() != nullptr) return 0;
  const auto* join = node->GetIf<Join>();
  if (join == nullptr || join->type == JoinType::kInner) return node->inputs.size();
  return join->type == JoinType::kFull ? 0 : 1;
}

class KeyPlanner {
 public:
  explicit KeyPlanner(PlanAnalyzer& analyzer) : analyzer_(analyzer) {}

  std::vector<PlannedIndex> Run(const PlanPtr& plan) {
    for (const PlanPtr& node : ListNodes(plan)) {
      if (analyzer_.GetProperties(node).placement != Placement::kSecret) continue;
      std::optional<std::vector<KeyedRelation>> best;
      for (const std::vector<KeyColumn>& key : ListCandidateKeys(node)) {
        std::optional<std::vector<KeyedRelation>> relations = LayOutInputs(node, key);
        if (relations && (!best || EstimateCost(*relations) < EstimateCost(*best)))
          best = std::move(relations);
      }
      if (best) AddIndex(std::move(*best));
    }
    return std::move(indexes_);
  }

 private:
  static std::vector<KeyColumn> ListKeyColumns(const PlanPtr& node) {
    std::vector<KeyColumn> columns;
    if (const auto* aggregate = node->GetIf<Aggregate>()) {
      for (const ExpressionPtr& group : aggregate->groups) {
        if (IsColumn(group)) columns.push_back({group->column});
      }
    } else if (const auto* join = node->GetIf<Join>()) {
      const EquiJoinKeys keys = GetEquiJoinKeys(join->condition, node->inputs[0], node->inputs[1]);
      for (size_t index = 0; index < keys.left.size(); ++index) {
        if (IsColumn(keys.left[index]) && IsColumn(keys.right[index]))
          columns.push_back({keys.left[index]->column, keys.right[index]->column});
      }
    }
    return columns;
  }

  // A column with few values can be a pivot or part of the key; an owner column is always a constant.
  std::vector<std::vector<KeyColumn>> ListCandidateKeys(const PlanPtr& node) const {
    std::vector<KeyColumn> wide_columns;
    std::vector<KeyColumn> narrow_columns;
    for (const KeyColumn& column : ListKeyColumns(node)) {
      const PlanPtr& input = node->inputs.front();
      if (!HasFewValues(analyzer_.GetProperties(input).columns.at(column.front()).bounds)) {
        wide_columns.push_back(column);
      } else if (!IsOwnerColumn({input, {column.front()}})) {
        narrow_columns.push_back(column);
      }
    }
    if (wide_columns.empty()) return {};
    std::vector<std::vector<KeyColumn>> candidates = {wide_columns};
    if (!narrow_columns.empty())
      std::ranges::copy(narrow_columns, std::back_inserter(candidates.emplace_back(wide_columns)));
    for (size_t index = 0; wide_columns.size() > 1 && index < wide_columns.size(); ++index) {
      candidates.push_back({wide_columns[index]});
    }
    return candidates;
  }

  bool IsOwnerColumn(const NodeKey& key) const {
    std::vector<NodeKey> sources;
    TraceToLocalNodes(key, sources);
    return std::ranges::any_of(sources, [&](const NodeKey& source) {
      return analyzer_.GetProperties(source.node).columns.at(source.columns.front()).owner_values.has_value();
    });
  }

  // Appends the local subplans that the values of `key` come from. False if some come from elsewhere.
  bool TraceToLocalNodes(const NodeKey& key, std::vector<NodeKey>& sources) const {
    const Placement placement = analyzer_.GetProperties(key.node).placement;
    if (placement == Placement::kLocal) sources.push_back(key);
    if (placement != Placement::kSecret) return placement == Placement::kLocal;
    const bool needs_all_inputs = key.node->GetIf<Union>() != nullptr;
    for (size_t input = 0; input < CountAlignedInputs(key.node); ++input) {
      const std::optional<std::vector<ColumnId>> columns = TraceToInput(key.node, input, key.columns);
      if (!columns) continue;
      if (!TraceToLocalNodes({key.node->inputs[input], *columns}, sources)) return false;
      if (!needs_all_inputs) return true;
    }
    return needs_all_inputs;
  }

  std::optional<std::vector<KeyedRelation>> LayOutInputs(const PlanPtr& node,
                                                         const std::vector<KeyColumn>& key) {
    std::vector<NodeKey> sources;
    for (size_t input = 0; input < node->inputs.size(); ++input) {
      NodeKey input_key{node->inputs[input], {}};
      for (const KeyColumn& column : key) input_key.columns.push_back(column[input]);
      if (!TraceToLocalNodes(input_key, sources)) return std::nullopt;
    }
    std::vector<KeyedRelation> relations;
    for (const NodeKey& source : sources) {
      const auto conflicts = [&](const KeyedRelation& other) {
        return other.plan == source.node && other.key != source.columns;
      };
      const auto has_conflict = [&](const PlannedIndex& index) {
        return std::ranges::any_of(index.relations, conflicts);
      };
      if (std::ranges::any_of(indexes_, has_conflict) || std::ranges::any_of(relations, conflicts))
        return std::nullopt;
      if (std::ranges::count(relations, source.node, &KeyedRelation::plan) > 0) continue;
      std::optional<KeyedRelation> relation = LayOutByKey(analyzer_, source.node, source.columns);
      if (!relation) return std::nullopt;
      relations.push_back(std::move(*relation));
    }
    return relations;
  }

  double EstimateCost(const std::vector<KeyedRelation>& relations) const {
    const double build_cost = FindIndexBuilder(analyzer_, relations) ? 0 : kObliviousIndexCost;
    double cost = 0;
    for (const KeyedRelation& relation : relations) {
      cost += static_cast<double>(CountListedKeys(analyzer_, relation.key_list)) *
              (static_cast<double>(relation.pivot_block_count) + build_cost);
    }
    return cost;
  }

  // Merges `relations` with every index that already has one of them.
  void AddIndex(std::vector<KeyedRelation> relations) {
    const auto is_listed = [&](const KeyedRelation& relation) {
      return std::ranges::count(relations, relation.plan, &KeyedRelation::plan) > 0;
    };
    std::erase_if(indexes_, [&](const PlannedIndex& index) {
      if (std::ranges::none_of(index.relations, is_listed)) return false;
      for (const KeyedRelation& relation : index.relations) {
        if (!is_listed(relation)) relations.push_back(relation);
      }
      return true;
    });
    indexes_.push_back({.relations = std::move(relations)});
  }

  PlanAnalyzer& analyzer_;
  std::vector<PlannedIndex> indexes_;
};

}  // namespace

std::vector<PlannedIndex> PlanKeyIndexes(PlanAnalyzer& analyzer, const PlanPtr& plan) {
  return KeyPlanner(analyzer).Run(plan);
}

}  // namespace tercet
