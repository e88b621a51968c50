#include "plan/domain_check.h"

namespace tercet {

Catalog IgnoreUnreadDomains(Catalog catalog, const ScannedColumns& read_columns) {
  for (auto& [name, table] : catalog.federation.tables) {
    const auto read = read_columns.find(name);
    for (size_t index = 0; index < table.columns.size(); ++index) {
      std::optional<ColumnReference>& source = table.columns[index].domain_source;
      if (source && !table.is_public && (read == read_columns.end() || !read->second.contains(index)))
        source = ColumnReference{name, index};
    }
  }
  return catalog;
}

bool HasIgnoredDomain(const Catalog& catalog, const ColumnReference& column) {
  return catalog.federation.tables.at(column.table).columns.at(column.column).domain_source == column;
}

PlanPtr MakeDomainCheck(const TableDefinition& table, size_t column_index) {
  return MakeFilter(
      MakeNode(Scan{table.name, {column_index}}, {}, {{0, table.columns.at(column_index).type}}),
      MakeBoolean(false));
}

PlanPtr SkipDomainCheck(const PlanPtr& plan) {
  const auto* filter = plan->GetIf<Filter>();
  if (filter == nullptr || !AreEqual(filter->predicate, MakeBoolean(false)) ||
      plan->inputs.front()->GetIf<Scan>() == nullptr)
    return plan;
  return ReplaceInputs(plan, {MakeNode(Values{{SqlRow(plan->columns.size())}}, {}, plan->columns)});
}

}  // namespace tercet
