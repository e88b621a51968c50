#include "local/snapshot/segment_summary.h"

#include <algorithm>
#include <bit>
#include <format>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "local/snapshot/table_columns.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ColumnValues, max_length, values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentSummary, segment.id, segment.row_count, segment.byte_count,
                                   key_counts, columns)

namespace {

// Most columns with many values exceed the bound within this many rows, which avoids a large hash table.
constexpr size_t kSampleRows = 16'384;

std::set<std::string> ListDistinctValues(TaskDatabase& database, const NamedColumn& column,
                                         const std::string& source) {
  std::set<std::string> values;
  const RowSet rows = database.GetConnection().QueryRows(
      std::format("SELECT DISTINCT {} FROM {} LIMIT {}", column.name, source, kFewValuesBound + 1));
  for (const SqlRow& row : rows.rows) values.insert(FormatLiteral(row[0], column.type));
  return values;
}

void RaiseBounds(Manifest& manifest, const Manifest& floor) {
  manifest.row_bound = std::max(manifest.row_bound, floor.row_bound);
  for (size_t i = 0; i < std::min(manifest.key_bounds.size(), floor.key_bounds.size()); ++i) {
    manifest.key_bounds[i] = std::max(manifest.key_bounds[i], floor.key_bounds[i]);
  }
  for (size_t i = 0; i < std::min(manifest.columns.size(), floor.columns.size()); ++i) {
    manifest.columns[i].max_length = std::max(manifest.columns[i].max_length, floor.columns[i].max_length);
    manifest.columns[i].has_few_values &= floor.columns[i].has_few_values;
  }
}

ColumnBounds GetColumnBounds(const TableDefinition& table, size_t column,
                             const std::vector<SegmentSummary>& summaries) {
  uint64_t max_length = 0;
  std::set<std::string> values;
  for (const SegmentSummary& summary : summaries) {
    const ColumnValues& column_summary = summary.columns.at(column);
    max_length = std::max(max_length, column_summary.max_length);
    values.insert(column_summary.values.begin(), column_summary.values.end());
  }
  const bool is_string = table.columns[column].type.kind == TypeKind::kVarchar;
  return {.max_length = is_string ? RoundLengthBound(max_length) : 0,
          .has_few_values = values.size() <= kFewValuesBound};
}

}  // namespace

std::vector<ColumnValues> SummarizeColumns(TaskDatabase& database, const TableDefinition& table,
                                           const std::string& source) {
  std::vector<ColumnValues> summaries;
  for (const NamedColumn& column : GetPositionalColumns(table, GetAllColumnIndexes(table))) {
    ColumnValues& summary = summaries.emplace_back();
    summary.values =
        ListDistinctValues(database, column, std::format("(FROM {} LIMIT {})", source, kSampleRows));
    if (summary.values.size() <= kFewValuesBound)
      summary.values = ListDistinctValues(database, column, source);
    if (column.type.kind != TypeKind::kVarchar) continue;
    const RowSet length = database.GetConnection().QueryRows(
        std::format("SELECT coalesce(max(strlen({})), 0) FROM {}", column.name, source));
    summary.max_length = std::get<BigInt>(length.rows[0][0]).get_ui();
  }
  return summaries;
}

std::string SerializeSummary(const SegmentSummary& summary) { return nlohmann::json(summary).dump(); }

SegmentSummary ParseSummary(const std::string& text) {
  try {
    return nlohmann::json::parse(text).get<SegmentSummary>();
  } catch (const nlohmann::json::exception&) {
    throw EnvironmentError("a segment's summary is malformed");
  }
}

uint64_t RoundLengthBound(uint64_t length) {
  const uint64_t step = std::max<uint64_t>(std::bit_floor(length) / 8, 4);
  return (std::max<uint64_t>(length, 1) + step - 1) / step * step;
}

Manifest BuildManifest(const TableDefinition& table, const std::vector<SegmentSummary>& summaries,
                       const ManifestFloors& floors) {
  Manifest manifest{.key_bounds = std::vector<uint64_t>(table.keys.size())};
  for (const SegmentSummary& summary : summaries) {
    manifest.row_bound += summary.segment.row_count;
    for (size_t i = 0; i < table.keys.size(); ++i) manifest.key_bounds[i] += summary.key_counts.at(i);
  }
  manifest.row_bound = RoundCountBound(manifest.row_bound);
  std::ranges::transform(manifest.key_bounds, manifest.key_bounds.begin(), RoundCountBound);
  for (size_t i = 0; i < table.columns.size(); ++i)
    manifest.columns.push_back(GetColumnBounds(table, i, summaries));
  if (floors.previous) RaiseBounds(manifest, *floors.previous);
  if (floors.pinned) RaiseBounds(manifest, *floors.pinned);
  return manifest;
}

}  // namespace tercet
