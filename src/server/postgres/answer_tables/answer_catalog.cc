#include "server/postgres/answer_tables/answer_catalog.h"

#include <fmt/format.h>

#include <numeric>

#include "plan/sql_printer.h"
#include "server/postgres/answer_tables/answer_table.h"

namespace tercet::postgres {
namespace {

constexpr const char* kOwner = "recipient";
// A report has the name of a file, which cannot contain a slash.
constexpr std::string_view kResultPrefix = "recursion/";
constexpr std::string_view kWorkingTablePrefix = "working/";
// Precedes the name of a working table that is scanned with the positions of its rows.
constexpr std::string_view kNumberedPrefix = "numbered/";
constexpr std::string_view kMaterializedPrefix = "materialized/";

Scan MakeFullScan(std::string table, size_t column_count) {
  Scan scan{std::move(table), std::vector<size_t>(column_count)};
  std::iota(scan.column_indexes.begin(), scan.column_indexes.end(), 0);
  return scan;
}

std::string FormatWorkingTableName(const std::string& table) {
  return fmt::format("{}{}", kWorkingTablePrefix, table);
}

}  // namespace

std::string FormatOrdinalTableName(const std::string& report_name) {
  return fmt::format("{}.{}", kOrdinalSchema, QuoteIdentifier(report_name));
}

void AnswerCatalog::AddTable(const std::string& name, const RowSet& columns) {
  catalog_.federation.organizations[kOwner];
  TableDefinition& table = catalog_.federation.tables[name] = {.name = name, .owners = {kOwner}};
  Manifest& manifest = catalog_.manifests[name][kOwner] = {.row_bound = kAnswerSizeBound};
  for (size_t index = 0; index < columns.column_names.size(); ++index) {
    table.columns.push_back({columns.column_names[index], columns.column_types[index]});
    manifest.columns.push_back({.max_length = kAnswerSizeBound});
  }
  table.unique_keys = {{table.columns.size() - 1}};
}

PlanPtr AnswerCatalog::AddRecursiveCte(importer::PlanBuilder& builder, const importer::RecursiveCte& cte,
                                       const PlanMapper& apply_passes) {
  importer::CheckUncorrelated(cte);
  RowSet columns;
  std::ranges::transform(cte.anchor->columns, std::back_inserter(columns.column_types), &PlanColumn::type);
  columns.column_types.push_back(kBigintType);
  for (ColumnId index = 0; index < columns.column_types.size(); ++index)
    columns.column_names.push_back(GetSqlColumnName(index));
  const std::string table = fmt::format("{}{}", kResultPrefix, recursive_ctes_.size());
  const std::string working_table = FormatWorkingTableName(table);
  AddTable(table, columns);
  const std::string numbered_table = fmt::format("{}{}", kNumberedPrefix, working_table);
  AddTable(working_table, columns);
  AddTable(numbered_table, columns);
  const PlanPtr step = TransformBottomUp(cte.step, [&](const PlanPtr& node) {
    if (!importer::IsWorkingTable(node)) return node;
    const bool has_positions = node->columns.size() > cte.anchor->columns.size();
    return MakeNode(MakeFullScan(has_positions ? numbered_table : working_table, node->columns.size()), {},
                    node->columns);
  });
  recursive_ctes_[table] = {.anchor = apply_passes(cte.anchor),
                            .step = apply_passes(step),
                            .keeps_duplicates = cte.keeps_duplicates};
  return builder.AddLeaf(MakeFullScan(table, columns.column_types.size()), columns.column_types);
}

PlanPtr AnswerCatalog::MaterializePlan(const PlanPtr& plan, DuckDbConnection& connection) {
  const std::string table = fmt::format("{}{}", kMaterializedPrefix, materialized_table_count_++);
  connection.Execute(
      fmt::format("CREATE TABLE {} AS FROM ({})", QuoteIdentifier(table), PrintStatement(plan)));
  return MakeNode(MakeFullScan(table, plan->columns.size()), {}, plan->columns);
}

std::string AnswerCatalog::PrintStatement(const PlanPtr& plan, const PlanMapper& rewrite) const {
  return PrintPlan(rewrite(plan), {.get_table_source = [&](const std::string& table) {
                     return PrintTableSource(table, rewrite);
                   }});
}

std::string AnswerCatalog::PrintTableSource(const std::string& table, const PlanMapper& rewrite) const {
  if (table.starts_with(kWorkingTablePrefix) || table.starts_with(kMaterializedPrefix))
    return QuoteIdentifier(table);
  if (table.starts_with(kNumberedPrefix)) {
    return fmt::format("(SELECT *, row_number() OVER () FROM {})",
                       QuoteIdentifier(table.substr(kNumberedPrefix.size())));
  }
  if (!table.starts_with(kResultPrefix)) return FormatOrdinalTableName(table);
  const importer::RecursiveCte& cte = recursive_ctes_.at(table);
  return fmt::format(
      "(WITH RECURSIVE {0} AS (FROM ({1}) UNION {2} FROM ({3})) SELECT *, row_number() OVER () FROM {0})",
      QuoteIdentifier(FormatWorkingTableName(table)), PrintStatement(cte.anchor, rewrite),
      cte.keeps_duplicates ? "ALL" : "", PrintStatement(cte.step, rewrite));
}

}  // namespace tercet::postgres
