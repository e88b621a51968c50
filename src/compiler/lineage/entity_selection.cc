#include "compiler/lineage/entity_selection.h"

#include <algorithm>

#include "common/error.h"
#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/selected_columns.h"
#include "plan/domain_check.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/public_database.h"

namespace tercet {
namespace {

// Whether `selectivity` in a column of `type` that no key declares can select an ID, or the time of one
// customer's bulk order. A fraction, such as a rate or an amount, has kListedValues unless
// fraction_selection.h lists its tests.
bool CanSelectIdentifier(const SqlType& type, Selectivity selectivity) {
  if (type.kind == TypeKind::kDate) return false;
  if (type.kind == TypeKind::kTimestamp) return selectivity >= Selectivity::kFewValues;
  if (IsExactType(type) && type.scale == 0) return selectivity != Selectivity::kWideRange;
  return selectivity == Selectivity::kListedValues;
}

bool HasOneRowPerEntity(const TableDefinition& table) {
  return std::ranges::find_first_of(table.keys, table.unique_keys) != table.keys.end();
}

bool CanHaveFewRows(const PlanPtr& public_plan, PlanAnalyzer& analyzer) {
  constexpr uint64_t kMaxEvaluatedRowCount = 1 << 20;
  if (ReadsLargePublicTable(public_plan, analyzer.GetCatalog()) ||
      analyzer.GetRowBound(public_plan) > kMaxEvaluatedRowCount)
    return true;
  try {
    return analyzer.GetDatabase().EvaluatePlan(public_plan).size() <= kFewValuesBound;
  } catch (const UserError&) {
    return true;
  }
}

// Whether the outputs of `plan` are all count(*) of one group, as in the NULL tests of NOT IN.
bool HasOnlyRowCounts(const PlanPtr& plan) {
  if (const auto* aggregate = plan->GetIf<Aggregate>()) {
    return aggregate->groups.empty() && std::ranges::all_of(aggregate->calls, [](const AggregateCall& call) {
             return call.function == Function::kCountStar;
           });
  }
  return plan->inputs.size() == 1 && HasOnlyRowCounts(plan->inputs[0]);
}

// The public tables in the public parts of `plan` that have few rows.
ScannedColumns ListNarrowedPublicTables(const PlanPtr& plan, PlanAnalyzer& analyzer) {
  if (analyzer.GetPlacement(plan).placement == Placement::kPublic)
    return !HasOnlyRowCounts(plan) && CanHaveFewRows(plan, analyzer) ? ListScannedColumns(plan)
                                                                     : ScannedColumns();
  ScannedColumns tables;
  for (const PlanPtr& input : plan->inputs) tables.merge(ListNarrowedPublicTables(input, analyzer));
  return tables;
}

PlanPtr SelectDistinctValues(const PlanPtr& rows, std::vector<ExpressionPtr> expressions) {
  ColumnId next_id = GetUnusedColumnId(rows);
  std::vector<PlanColumn> columns;
  columns.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions) columns.push_back({next_id++, expression->type});
  return MakeNode(Aggregate{.groups = std::move(expressions)}, {rows}, std::move(columns));
}

// Whether `values` lack some, but at most kFewValuesBound, of the values of one of the public `columns`.
bool OmitsFewValues(const std::set<SqlValue>& values, const ScannedColumns& columns, const Catalog& catalog) {
  for (const auto& [table, indexes] : columns) {
    for (const size_t index : indexes) {
      if (HasFewValues(catalog, {table, index})) continue;
      std::set<SqlValue> omitted;
      for (const SqlRow& row : catalog.public_rows.at(table)) {
        if (!IsNull(row[index]) && !values.contains(row[index])) omitted.insert(row[index]);
      }
      if (!omitted.empty() && omitted.size() <= kFewValuesBound) return true;
    }
  }
  return false;
}

// A join's public input with many rows.
struct PublicMatch {
  JoinType type;
  ScannedColumns columns;
  std::optional<std::set<SqlValue>> keys;  // std::nullopt if their evaluation fails

  bool KeepsOnlyMatches() const { return type == JoinType::kInner || type == JoinType::kSemi; }
};

std::vector<PublicMatch> ListPublicMatches(const PlanPtr& plan, PlanAnalyzer& analyzer) {
  std::vector<PublicMatch> matches;
  for (const PlanPtr& node : ListNodes(plan)) {
    const auto* join = node->GetIf<Join>();
    if (join == nullptr) continue;
    for (size_t side = join->type == JoinType::kFull || join->type == JoinType::kInner ? 0 : 1; side < 2;
         ++side) {
      const PlanPtr& input = node->inputs[side];
      if (analyzer.GetPlacement(input).placement != Placement::kPublic) continue;
      const std::vector<ExpressionPtr> keys =
          GetEquiJoinKeys(join->condition, input, node->inputs[1 - side]).left;
      if (keys.empty() || CanHaveFewRows(input, analyzer)) continue;
      PublicMatch& match =
          matches.emplace_back(PublicMatch{join->type, ListScannedColumns(input), std::set<SqlValue>()});
      try {
        for (const SqlRow& row : analyzer.GetDatabase().EvaluatePlan(SelectDistinctValues(input, keys)))
          match.keys->insert(row.begin(), row.end());
      } catch (const UserError&) {
        match.keys.reset();
      }
    }
  }
  return matches;
}

// Whether the other `matches` remove all but at most kFewValuesBound of the keys of `first`. A join that
// would remove all of them is taken to have another key, or to mark rows without removing them.
bool LeavesFewKeys(const PublicMatch& first, const std::vector<PublicMatch>& matches) {
  std::set<SqlValue> keys = *first.keys;
  for (const PublicMatch& other : matches) {
    if (!other.keys) continue;
    const auto is_removed = [&](const SqlValue& key) {
      return other.keys->contains(key) != other.KeepsOnlyMatches();
    };
    if (!std::ranges::all_of(keys, is_removed)) std::erase_if(keys, is_removed);
  }
  return keys.size() < first.keys->size() && keys.size() <= kFewValuesBound;
}

// The public tables of which the joins in `plan`, alone or together, leave only a few values.
ScannedColumns ListNearlyExcludedTables(const PlanPtr& plan, PlanAnalyzer& analyzer) {
  const Catalog& catalog = analyzer.GetCatalog();
  const std::vector<PublicMatch> matches = ListPublicMatches(plan, analyzer);
  ScannedColumns tables;
  ScannedColumns excluding_columns;
  std::set<SqlValue> excluded_keys;
  for (const PublicMatch& match : matches) {
    if (!match.keys || (match.KeepsOnlyMatches() ? LeavesFewKeys(match, matches)
                                                 : OmitsFewValues(*match.keys, match.columns, catalog)))
      tables.insert(match.columns.begin(), match.columns.end());
    if (!match.keys || match.KeepsOnlyMatches() || match.type <= JoinType::kFull) continue;
    excluded_keys.insert(match.keys->begin(), match.keys->end());
    for (const auto& [table, indexes] : match.columns)
      excluding_columns[table].insert(indexes.begin(), indexes.end());
    if (OmitsFewValues(excluded_keys, excluding_columns, catalog))
      tables.insert(excluding_columns.begin(), excluding_columns.end());
  }
  return tables;
}

}  // namespace

bool CanSelectEntity(const SizeStatistic& statistic, const PlanPtr& query_root, PlanAnalyzer& analyzer) {
  // A measurement checks no domain table, so its publisher could make an identifier look like a category.
  const Catalog catalog = IgnoreUnreadDomains(analyzer.GetCatalog(), /*read_columns=*/{});
  ScannedColumns narrowed_tables = ListNarrowedPublicTables(statistic.relation, analyzer);
  narrowed_tables.merge(ListNearlyExcludedTables(statistic.relation, analyzer));
  narrowed_tables.merge(ListNearlyExcludedTables(query_root, analyzer));
  const Federation& federation = catalog.federation;
  const auto has_many_values = [&](const ColumnReference& column) {
    return !narrowed_tables.contains(column.table) && !HasFewValues(catalog, column);
  };
  SelectedColumns selected = ListSelectedColumns(ProjectKey(statistic), federation, has_many_values);
  selected.publicly_selected.merge(selected.indirectly_matched);
  for (const ColumnReference& column : selected.publicly_selected)
    selected.selectivities.emplace(column, Selectivity::kUnknown);
  for (const ColumnReference& column : selected.narrowed_numbers) {
    const SqlType& type = federation.tables.at(column.table).columns[column.column].type;
    if (!IsExactType(type) || type.scale > 0) selected.selectivities[column] = Selectivity::kListedValues;
  }
  const bool has_join = std::ranges::any_of(
      ListNodes(statistic.relation), [](const PlanPtr& node) { return node->GetIf<Join>() != nullptr; });
  return std::ranges::any_of(selected.selectivities, [&](const auto& entry) {
    const auto& [column, selectivity] = entry;
    const TableDefinition& table = federation.tables.at(column.table);
    if (table.is_public || !has_many_values(column)) return false;
    if (IsIdentifierColumn(federation, column)) return true;
    const SqlType& type = table.columns[column.column].type;
    if (type.kind == TypeKind::kVarchar) return true;
    return CanSelectIdentifier(type, selectivity) ||
           (selectivity >= Selectivity::kFewValues && has_join && HasOneRowPerEntity(table));
  });
}

}  // namespace tercet
