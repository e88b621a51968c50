#include "compiler/lineage/public_plan_evaluator.h"

#include <algorithm>

#include "catalog/encoded_column.h"
#include "common/error.h"
#include "plan/canonical_plan.h"

namespace tercet {

const std::vector<SqlRow>* PublicPlanEvaluator::EvaluatePlan(const PlanPtr& plan) {
  const bool reads_large_table = ReadsLargePublicTable(plan, catalog_);
  const PlanPtr pruned = reads_large_table ? PruneColumns(plan, GetColumnIds(plan->columns)) : plan;
  std::set<std::string> tables;
  for (const auto& [table, columns] : ListScannedColumns(pruned)) {
    const std::vector<size_t> logged_columns = ListLoggedColumns(table);
    if (logged_columns.empty() || !std::ranges::includes(logged_columns, columns)) return nullptr;
    tables.insert(table);
  }
  const auto renumber_columns = [&](const PlanPtr& node) {
    if (node->GetIf<Scan>() == nullptr) return node;
    Scan scan = std::get<Scan>(node->op);
    const std::vector<size_t> columns = ListLoggedColumns(scan.table);
    for (size_t& index : scan.column_indexes) index = std::ranges::find(columns, index) - columns.begin();
    return MakeNode(std::move(scan), {}, node->columns);
  };
  try {
    if (!reads_large_table) return &database_.EvaluatePlan(plan);
    return &LoadTables(tables).EvaluatePlan(TransformBottomUp(pruned, renumber_columns));
  } catch (const UserError&) {
    return nullptr;  // a condition can fail on rows that the query's joins remove
  }
}

std::vector<size_t> PublicPlanEvaluator::ListLoggedColumns(const std::string& table) const {
  const auto statistics = catalog_.public_statistics.find(table);
  std::vector<size_t> columns;
  for (size_t index = 0; index < catalog_.federation.tables.at(table).columns.size(); ++index) {
    if (catalog_.public_rows.contains(table) ||
        (statistics != catalog_.public_statistics.end() && query_columns_.at(table).contains(index) &&
         !statistics->second.columns.at(index).encoded_rows.value_or("").empty()))
      columns.push_back(index);
  }
  return columns;
}

PublicDatabase& PublicPlanEvaluator::LoadTables(const std::set<std::string>& tables) {
  if (const auto known = databases_.find(tables); known != databases_.end()) return known->second;
  Catalog loaded;
  for (const std::string& name : tables) {
    TableDefinition& table = loaded.federation.tables[name];
    table.name = name;
    const bool is_small = catalog_.public_rows.contains(name);
    std::vector<SqlRow>& rows = loaded.public_rows[name] =
        is_small ? catalog_.public_rows.at(name) : std::vector<SqlRow>(catalog_.CountPublicRows(name));
    for (const size_t column : ListLoggedColumns(name)) {
      table.columns.push_back(catalog_.federation.tables.at(name).columns[column]);
      if (is_small) continue;
      std::vector<SqlValue> values = DecodeColumn(
          catalog_.public_statistics.at(name).columns[column].encoded_rows.value_or(""), rows.size());
      for (size_t index = 0; index < rows.size(); ++index) rows[index].push_back(std::move(values[index]));
    }
  }
  return databases_.try_emplace(tables, loaded).first->second;
}

}  // namespace tercet
