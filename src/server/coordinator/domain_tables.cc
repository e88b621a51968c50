#include "server/coordinator/domain_tables.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/answers/value_text.h"
#include "server/coordinator/logged_catalog.h"

namespace tercet {

CatalogContent LoadDomainTables(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                const std::vector<SnapshotRecord>& pending_records,
                                SnapshotRequest& request) {
  const std::set<std::string> pending_publishers = context.log.ReadState(
      [](const LogState& state) { return state.GetPolicyChanges().GetPendingCarryOvers(); });
  CatalogContent content;
  const auto add_table = [&](const SnapshotRecord& record) {
    if (record.public_rows) content.public_rows[record.table] = *record.public_rows;
    if (!record.public_segments) return;
    content.public_statistics[record.table] = record.public_segments->statistics;
    request.domain_tables[record.table] = ParseSnapshot(record.public_segments->segment_list);
  };
  for (const ColumnDefinition& column : context.federation.tables.at(request.table).columns) {
    if (!column.domain_source || column.domain_source->table == request.table) continue;
    const std::string& table = column.domain_source->table;
    const std::string& publisher = context.federation.tables.at(table).publisher;
    if (const auto record = std::ranges::find(pending_records, table, &SnapshotRecord::table);
        record != pending_records.end()) {
      add_table(*record);
    } else if (const auto snapshot = FindLatestSnapshot(context, table, publisher)) {
      add_table(*snapshot->record);
      if (snapshot->record->public_segments) replicas.RequireSegments(*snapshot);
    } else if (pending_publishers.contains(publisher)) {
      throw EnvironmentError(fmt::format(
          "table {} is waiting for the coordinator of {} to adopt the new policy", table, publisher));
    }
  }
  return content;
}

std::vector<std::string> DescribeLostDomainValues(const Federation& federation,
                                                  const SnapshotRecord& previous,
                                                  const SnapshotRecord& next) {
  std::vector<std::string> warnings;
  if (!previous.public_rows || !next.public_rows) return warnings;
  for (const auto& [name, table] : federation.tables) {
    for (const ColumnDefinition& column : table.columns) {
      if (!column.domain_source || column.domain_source->table != next.table) continue;
      std::set<SqlValue> lost_values;
      for (const SqlRow& row : *previous.public_rows)
        lost_values.insert(row.at(column.domain_source->column));
      for (const SqlRow& row : *next.public_rows) lost_values.erase(row.at(column.domain_source->column));
      lost_values.erase(SqlValue());
      if (lost_values.empty()) continue;
      warnings.push_back(fmt::format(
          "{} no longer lists {} of the values of {}.{}, such as {}; queries that read that column fail "
          "while a snapshot has one",
          next.table, lost_values.size(), name, column.name, FormatValue(*lost_values.begin(), column.type)));
    }
  }
  return warnings;
}

}  // namespace tercet
