#include "secure/inputs/keyed_relation.h"

#include <algorithm>
#include <ranges>

#include "plan/analysis/assumed_bounds.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"
#include "plan/tie_dependence.h"
#include "secure/block.h"

namespace tercet {
namespace {

ColumnSet Unite(const std::vector<ColumnId>& first, const std::vector<ColumnId>& second) {
  ColumnSet columns(first.begin(), first.end());
  columns.insert(second.begin(), second.end());
  return columns;
}

// Removes from `columns`, last first, all that `plan` does not need to be unique per owner with `fixed`.
std::vector<ColumnId> MinimizeKey(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                  const std::vector<ColumnId>& fixed, std::vector<ColumnId> columns) {
  for (size_t index = columns.size(); index-- > 0;) {
    std::vector<ColumnId> others = columns;
    others.erase(others.begin() + static_cast<ptrdiff_t>(index));
    if (analyzer.IsUniquePerOwner(plan, Unite(fixed, others))) columns = std::move(others);
  }
  return columns;
}

PlanPtr SelectDistinct(const PlanPtr& plan) {
  Aggregate aggregate{.is_per_owner = true};
  for (const PlanColumn& column : plan->columns) aggregate.groups.push_back(MakeColumn(column));
  return MakeNode(std::move(aggregate), {plan}, plan->columns);
}

PlanPtr AppendColumn(const PlanPtr& plan, const ExpressionPtr& expression) {
  std::vector<PlanColumn> columns = plan->columns;
  columns.push_back({GetUnusedColumnId(plan), expression->type});
  return MakeProjection(plan, columns, {{columns.back().id, expression}});
}

}  // namespace

bool HasFewValues(const ValueBounds& bounds) {
  return bounds.domain && bounds.domain->size() <= kMaxPivotValues;
}

PlanPtr ListUnfilteredKeys(const Federation& federation, const std::vector<KeyOrigin>& origins) {
  ColumnId next_id = 0;
  const auto make_columns = [&](const KeyOrigin& origin) {
    std::vector<PlanColumn> columns;
    columns.reserve(origin.column_indexes.size());
    for (const size_t index : origin.column_indexes) {
      columns.push_back({next_id++, federation.tables.at(origin.table).columns[index].type});
    }
    return columns;
  };
  std::vector<PlanPtr> lists;
  lists.reserve(origins.size());
  for (const KeyOrigin& origin : origins) {
    lists.push_back(
        SelectDistinct(MakeNode(Scan{origin.table, origin.column_indexes}, {}, make_columns(origin))));
  }
  return Canonicalize(lists.size() == 1
                          ? lists.front()
                          : SelectDistinct(MakeNode(Union{}, lists, make_columns(origins.front()))));
}

PlanPtr SelectDistinctKeys(const PlanPtr& plan, const std::vector<ColumnId>& key) {
  return Canonicalize(SelectDistinct(PruneColumns(plan, key)));
}

uint64_t BoundOwnerRowsPerKey(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key) {
  uint64_t bound = 1;
  for (const std::string& owner : analyzer.GetPlacement(plan).owners)
    bound = std::max(bound, analyzer.GetGroupSizeBound(plan, {key.begin(), key.end()}, owner));
  return bound;
}

std::optional<KeyedRelation> LayOutByKey(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                         const std::vector<ColumnId>& key) {
  const ColumnSet key_set(key.begin(), key.end());
  const auto is_double = [&](ColumnId column) {
    return FindColumn(plan, column).type.kind == TypeKind::kDouble;
  };
  if (key_set.size() < key.size() || std::ranges::any_of(key, is_double) || DependsOnTies(analyzer, plan))
    return std::nullopt;

  const PlanProperties& properties = analyzer.GetProperties(plan);
  const auto count_values = [&](ColumnId column) {
    return ListPossibleValues(properties.columns.at(column).bounds).size();
  };
  std::vector<ColumnId> candidates;
  for (const PlanColumn& column : plan->columns) {
    if (!key_set.contains(column.id) && properties.columns.at(column.id).bounds.domain)
      candidates.push_back(column.id);
  }
  if (!analyzer.IsUniquePerOwner(plan, Unite(key, candidates))) return std::nullopt;
  std::ranges::stable_sort(candidates, {}, count_values);
  KeyedRelation relation{.plan = plan, .key = key, .pivots = MinimizeKey(analyzer, plan, key, candidates)};
  for (const ColumnId pivot : relation.pivots) {
    relation.pivot_block_count *= count_values(pivot);
    if (relation.pivot_block_count > kMaxPivotBlocks) return std::nullopt;
  }

  const PlanPtr own_keys = PruneColumns(plan, key);
  // If the keys come from a public table alone, their list has no owner to share it.
  if (analyzer.GetPlacement(own_keys).placement == Placement::kPublic) return std::nullopt;
  relation.own_key_list = Canonicalize(relation.pivots.empty() ? own_keys : SelectDistinct(own_keys));
  relation.key_list = relation.own_key_list;
  relation.origins = analyzer.TraceOrigins(plan, key);
  // ChooseKeyLists decides between the two lists, for the whole index.
  if (!relation.origins.empty())
    relation.key_list = ListUnfilteredKeys(analyzer.GetCatalog().federation, relation.origins);
  return relation;
}

void UseOriginKeyLists(const Federation& federation, KeyedRelation& relation) {
  relation.origin_key_lists.clear();
  for (const KeyOrigin& origin : relation.origins)
    relation.origin_key_lists.push_back(ListUnfilteredKeys(federation, {origin}));
}

KeyedRelation RemoveListedKeys(KeyedRelation relation, const PlanPtr& key_list) {
  ColumnId next_id = GetUnusedColumnId(relation.plan);
  const PlanPtr keys = CopyWithFreshIds(key_list, next_id);
  std::vector<ExpressionPtr> equalities;
  equalities.reserve(relation.key.size());
  for (size_t position = 0; position < relation.key.size(); ++position) {
    equalities.push_back(MakePredicate(Function::kIsNotDistinctFrom,
                                       {MakeColumn(FindColumn(relation.plan, relation.key[position])),
                                        MakeColumn(keys->columns[position])}));
  }
  relation.plan = MakeNode(Join{JoinType::kAnti, MakeConjunction(equalities)}, {relation.plan, keys},
                           relation.plan->columns);
  return relation;
}

PlanPtr NumberRowsPerKey(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key) {
  Window window{.calls = {{.call = {.function = Function::kRowNumber}}}, .is_per_owner = true};
  std::vector<ColumnId> other_columns = GetColumnIds(plan->columns);
  for (const ColumnId column : key) {
    window.partitions.push_back(MakeColumn(FindColumn(plan, column)));
    std::erase(other_columns, column);
  }
  for (const ColumnId column : MinimizeKey(analyzer, plan, key, other_columns))
    window.order.push_back({MakeColumn(FindColumn(plan, column))});
  std::vector<PlanColumn> columns = plan->columns;
  columns.push_back({GetUnusedColumnId(plan), kBigintType});
  return MakeNode(std::move(window), {plan}, std::move(columns));
}

KeyedRelation LayOutRows(PlanAnalyzer& analyzer, const PlanPtr& plan,
                         const std::vector<ColumnId>& leading_columns) {
  KeyedRelation relation{.plan = plan, .key = GetColumnIds(plan->columns)};
  if (!analyzer.IsUniquePerOwner(plan, GetColumns(plan))) {
    relation.plan = NumberRowsPerKey(analyzer, plan, relation.key);
    relation.key.push_back(relation.plan->columns.back().id);
  } else if (!DependsOnTies(analyzer, plan)) {
    relation.key = MinimizeKey(analyzer, plan, {}, relation.key);
  }
  std::erase_if(relation.key,
                [&](ColumnId column) { return std::ranges::count(leading_columns, column) > 0; });
  relation.key.insert(relation.key.begin(), leading_columns.begin(), leading_columns.end());
  if (relation.key.empty()) {
    relation.plan = AppendColumn(plan, MakeBoolean(true));
    relation.key = {relation.plan->columns.back().id};
  }
  relation.key_list = Canonicalize(PruneColumns(relation.plan, relation.key));
  return relation;
}

uint64_t CountListedKeys(PlanAnalyzer& analyzer, const PlanPtr& key_list) {
  uint64_t key_count = 0;
  for (const std::string& owner : analyzer.GetProperties(key_list).owners) {
    key_count = AddBounds(key_count, BoundSharedRows(analyzer, key_list, owner));
  }
  return key_count;
}

std::optional<std::string> FindIndexBuilder(PlanAnalyzer& analyzer,
                                            const std::vector<KeyedRelation>& relations) {
  const Federation& federation = analyzer.GetCatalog().federation;
  std::vector<std::string> candidates(federation.computing_parties.begin(),
                                      federation.computing_parties.end());
  std::ranges::set_difference(std::views::keys(federation.organizations), analyzer.GetCatalog().absent_owners,
                              std::back_inserter(candidates));
  if (federation.replacement && analyzer.GetCatalog().keeps_replaced_builder) {
    if (federation.organizations.contains(federation.replacement->replaced_party))
      candidates.insert(candidates.begin() + std::ssize(federation.computing_parties),
                        federation.replacement->replaced_party);
  } else if (federation.replacement) {  // the replaced party may never return
    std::ranges::stable_partition(
        candidates, [&](const std::string& name) { return name != federation.replacement->replaced_party; });
  }
  for (const std::string& organization : candidates) {
    const auto can_see = [&](const KeyedRelation& relation) {
      return !relation.origins.empty() &&
             std::ranges::all_of(analyzer.GetProperties(relation.key_list).columns, [&](const auto& column) {
               return column.second.visible_to.contains(organization);
             });
    };
    if (std::ranges::all_of(relations, can_see)) return organization;
  }
  return std::nullopt;
}

}  // namespace tercet
