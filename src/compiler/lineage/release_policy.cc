#include "compiler/lineage/release_policy.h"

#include <fmt/format.h>

#include "common/error.h"
#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/output_lineage.h"

namespace tercet {

bool IsHiddenColumn(const Federation& federation, const ColumnReference& column,
                    const std::string& recipient) {
  const TableDefinition& table = federation.tables.at(column.table);
  const ColumnDefinition& definition = table.columns[column.column];
  // A former viewer receives no keys, but keeps the answer that was approved for it.
  return !table.is_public && !table.allow_row_level_release && table.owners != std::vector{recipient} &&
         !definition.visible_to.contains(recipient) && !definition.former_viewers.contains(recipient);
}

void CheckReleasePolicy(const Query& query, const std::string& recipient, const Catalog& catalog) {
  const Federation& federation = catalog.federation;
  const auto is_protected = [&](const ColumnReference& column) {
    const TableDefinition& table = federation.tables.at(column.table);
    return IsHiddenColumn(federation, column, recipient) && !IsInAnyKey(table.keys, column.column) &&
           !IsTemporal(table.columns[column.column].type) && !HasFewValues(catalog, column, recipient);
  };
  const OutputLineage lineage = TraceOutputs(query, federation, is_protected);
  for (size_t index = 0; index < lineage.sources.size(); ++index) {
    for (const auto& [use, column] : lineage.sources[index]) {
      if (use > SourceUse::kRowSelector || !IsHiddenColumn(federation, column, recipient)) continue;
      throw UserError(fmt::format(
          "the output column {0} would release {1}.{2} to {3} row by row; aggregate over groups of several "
          "rows: by columns with at most {4} values, by buckets such as months or CASE, or by `keys` of {1} "
          "that are not unique; or set tables.{1}.allow_row_level_release = true in the federation file",
          query.column_names[index], column.table,
          federation.tables.at(column.table).columns[column.column].name, recipient, kFewValuesBound));
    }
  }
}

}  // namespace tercet
