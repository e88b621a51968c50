#include "local/snapshot/snapshot.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "catalog/policy_change.h"
#include "common/error.h"
#include "local/snapshot/snapshot_json.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr int kSnapshotVersion = 3;

// Versions 1 and 2 have one segment per bucket. Version 1 used another clustering hash.
void UpgradeSnapshot(nlohmann::json& json) {
  for (const nlohmann::json& segment : nlohmann::json(json.at("segments")))
    json["buckets"].push_back(nlohmann::json::array({segment}));
  if (json.at("version") == 1) json.erase("cluster_columns");
}

std::string FormatSegmentQuery(const TableDefinition& table, const Segment& segment,
                               const std::vector<std::filesystem::path>& paths,
                               std::optional<IndexRange> rows) {
  std::vector<NamedColumn> columns = GetSegmentColumns(table);
  std::string query = "SELECT *";
  for (const NamedColumn& column : std::span(columns).last(segment.missing_column_count))
    query += fmt::format(", NULL::{} AS {}", column.type.name, QuoteIdentifier(column.name));
  columns.resize(columns.size() - segment.missing_column_count);
  query += " FROM " + FormatParquetSource(paths, columns, rows);
  std::vector<std::string> conditions;
  for (const auto& [column, dates] : segment.deleted_dates) {
    for (const int64_t date : dates) {
      conditions.push_back(fmt::format("{} IS DISTINCT FROM {}",
                                       QuoteIdentifier(table.columns.at(column).name),
                                       FormatLiteral(BigInt(date), table.columns[column].type)));
    }
  }
  if (conditions.empty()) return query;
  // DuckDB pushes no filter below an OFFSET, so no expression can fail on a deleted row.
  return fmt::format("({} WHERE {} OFFSET 0)", query, JoinSql(conditions, " AND "));
}

}  // namespace

Snapshot WidenSnapshot(Snapshot snapshot, const TableDefinition& table) {
  if (table.is_public || snapshot.manifest.columns.size() >= table.columns.size()) return snapshot;
  for (Bucket& bucket : snapshot.buckets) {
    for (Segment& segment : bucket)
      segment.missing_column_count += table.columns.size() - snapshot.manifest.columns.size();
  }
  snapshot.manifest = WidenManifest(std::move(snapshot.manifest), table);
  // Without summaries, the next append rewrites all rows.
  snapshot.key_counts.clear();
  snapshot.columns.clear();
  snapshot.append_count = 0;
  return snapshot;
}

std::vector<Segment> ListSegments(const Snapshot& snapshot) {
  std::vector<Segment> segments;
  for (const Bucket& bucket : snapshot.buckets) segments.insert(segments.end(), bucket.begin(), bucket.end());
  return segments;
}

uint64_t CountStoredRows(const Bucket& bucket) {
  uint64_t row_count = 0;
  for (const Segment& segment : bucket) row_count += segment.row_count;
  return row_count;
}

uint64_t CountSnapshotRows(const Snapshot& snapshot) {
  uint64_t row_count = 0;
  for (const Bucket& bucket : snapshot.buckets) {
    for (const Segment& segment : bucket) row_count += segment.row_count - segment.deleted_row_count;
  }
  return row_count;
}

std::string FormatBucketSource(const TableDefinition& table, const Bucket& bucket,
                               const std::vector<std::filesystem::path>& paths,
                               std::optional<IndexRange> rows) {
  Check(paths.size() == bucket.size(), "paths is not parallel to the bucket's segments");
  const auto is_complete = [](const Segment& segment) {
    return segment.deleted_dates.empty() && segment.missing_column_count == 0;
  };
  if ((!rows || bucket.size() == 1) && std::ranges::all_of(bucket, is_complete))
    return FormatParquetSource(paths, GetSegmentColumns(table), rows);
  std::vector<std::string> queries;
  size_t first_row = 0;
  for (size_t index = 0; index < bucket.size(); first_row += bucket[index++].row_count) {
    std::optional<IndexRange> file_rows;
    if (rows) {
      const size_t begin = std::max(rows->first, first_row);
      const size_t end = std::min(rows->first + rows->count, first_row + bucket[index].row_count);
      if (begin >= end) continue;
      file_rows = {begin - first_row, end - begin};
    }
    queries.push_back(FormatSegmentQuery(table, bucket[index], {paths[index]}, file_rows));
  }
  if (queries.empty()) return FormatParquetSource({}, GetSegmentColumns(table));
  return "(" + JoinSql(queries, " UNION ALL ") + ")";
}

std::string SerializeSnapshot(const Snapshot& snapshot) {
  nlohmann::json json = snapshot;
  json["version"] = kSnapshotVersion;
  return json.dump();
}

Snapshot ParseSnapshot(std::string_view text) {
  try {
    auto json = nlohmann::json::parse(text);
    const int version = json.at("version");
    if (version < 1 || version > kSnapshotVersion) {
      throw EnvironmentError(
          fmt::format("the snapshot has format version {}, but this build reads up to version {}", version,
                      kSnapshotVersion));
    }
    if (version < kSnapshotVersion) UpgradeSnapshot(json);
    auto snapshot = json.get<Snapshot>();
    if (!std::has_single_bit(snapshot.buckets.size())) {
      throw EnvironmentError("the snapshot's bucket count is not a power of two");
    }
    return snapshot;
  } catch (const nlohmann::json::exception& error) {
    throw EnvironmentError(fmt::format("the snapshot's segment list is malformed: {}", error.what()));
  }
}

}  // namespace tercet
