#include "compiler/lineage/entity_selection.h"

#include <algorithm>

#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/output_lineage.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

bool CanBeIdentifier(const SqlType& type) {
  constexpr size_t kMaxCounterBits = 32;
  return type.kind == TypeKind::kInteger && GetTypeRange(type).GetBitWidth() > kMaxCounterBits;
}

bool HasOneRowPerEntity(const TableDefinition& table) {
  return std::ranges::find_first_of(table.keys, table.unique_keys) != table.keys.end();
}

}  // namespace

bool CanSelectEntity(const SizeStatistic& statistic, const Catalog& catalog) {
  const Federation& federation = catalog.federation;
  const auto has_many_values = [&](const ColumnReference& column) { return !HasFewValues(catalog, column); };
  const OutputLineage lineage =
      TraceOutputs({ProjectKey(statistic)}, federation, {.has_many_values = has_many_values});
  const bool has_join = std::ranges::any_of(
      ListNodes(statistic.relation), [](const PlanPtr& node) { return node->GetIf<Join>() != nullptr; });
  return std::ranges::any_of(lineage.selected_columns, [&](const auto& entry) {
    const auto& [column, selectivity] = entry;
    const TableDefinition& table = federation.tables.at(column.table);
    if (table.is_public || !has_many_values(column)) return false;
    if (IsIdentifierColumn(federation, column)) return true;
    const SqlType& type = table.columns[column.column].type;
    if (type.kind == TypeKind::kVarchar) return true;
    return selectivity == Selectivity::kFewValues &&
           (CanBeIdentifier(type) || (has_join && HasOneRowPerEntity(table)));
  });
}

}  // namespace tercet
