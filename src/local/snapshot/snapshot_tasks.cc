#include "local/snapshot/snapshot_tasks.h"

#include <algorithm>
#include <format>

#include "common/error.h"
#include "local/exchange.h"
#include "local/snapshot/segment_store.h"
#include "local/snapshot/segment_summary.h"
#include "local/snapshot/source_integrity.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

const std::string kRowChannel = "table";
// A larger segment consists mostly of one hot key, so sorting it gains little and spills gigabytes.
constexpr uint64_t kMaxSortedRows = 8 << 20;

std::string GetUniqueChannel(size_t key) { return std::format("unique_{}", key); }
std::string GetKeyChannel(size_t key) { return std::format("key_{}", key); }

std::vector<NamedColumn> GetUniqueChannelColumns(const TableDefinition& table, size_t key) {
  std::vector<NamedColumn> columns = GetPositionalColumns(table, table.unique_keys[key]);
  columns.push_back({"file_index", kBigintType});
  return columns;
}

// True if rows with equal values of `key` are in one segment, so that counting them needs no exchange.
bool IsWithinSegment(const SnapshotSpecification& specification, const std::vector<size_t>& key) {
  const auto is_in_key = [&](size_t column) { return std::ranges::count(key, column) > 0; };
  return specification.bucket_count == 1 || (!specification.cluster_columns.empty() &&
                                             std::ranges::all_of(specification.cluster_columns, is_in_key));
}

void SendBuckets(ExchangeWriter& writer, const SnapshotSpecification& specification,
                 const std::string& source, size_t file_index) {
  const TableDefinition& table = specification.rules.table;
  const IndexRange outputs{0, specification.bucket_count};
  const auto format_bucket = [&](const std::vector<size_t>& columns) {
    return FormatHashBucket(GetPositionalNames(columns), outputs.count);
  };
  writer.SendRows(kRowChannel, source, GetPositionalColumns(table, GetAllColumnIndexes(table)),
                  specification.cluster_columns.empty()
                      ? std::format("(row_number() OVER () + {}) % {}", file_index, outputs.count)
                      : format_bucket(specification.cluster_columns),
                  outputs);
  for (size_t i = 0; i < table.unique_keys.size(); ++i) {
    writer.SendRows(GetUniqueChannel(i),
                    std::format("(SELECT *, {} AS file_index FROM {})", file_index, source),
                    GetUniqueChannelColumns(table, i), format_bucket(table.unique_keys[i]), outputs);
  }
  for (size_t i = 0; i < table.keys.size(); ++i) {
    const std::vector<size_t>& key = table.keys[i];
    if (IsWithinSegment(specification, key)) continue;
    writer.SendRows(GetKeyChannel(i),
                    std::format("(SELECT DISTINCT {} FROM {})", JoinSql(GetPositionalNames(key)), source),
                    GetPositionalColumns(table, key), format_bucket(key), outputs);
  }
}

void CheckUniqueKey(TaskDatabase& database, const SnapshotSpecification& specification, size_t key,
                    const ExchangeReader& reader) {
  const TableDefinition& table = specification.rules.table;
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const size_t column : table.unique_keys[key]) {
    names.push_back(table.columns[column].name);
    values.push_back(std::format("coalesce(CAST({} AS VARCHAR), 'NULL')", GetPositionalName(column)));
  }
  const RowSet duplicates = database.GetConnection().QueryRows(std::format(
      "SELECT concat_ws(', ', {}), min(file_index), max(file_index) FROM {} GROUP BY {} HAVING count(*) > 1 "
      "LIMIT 1",
      JoinSql(values), reader.GetSource(GetUniqueChannel(key), GetUniqueChannelColumns(table, key)),
      JoinSql(GetPositionalNames(table.unique_keys[key]))));
  if (duplicates.rows.empty()) return;
  const SqlRow& duplicate = duplicates.rows[0];
  const auto get_path = [&](const SqlValue& index) {
    return specification.files.at(std::get<BigInt>(index).get_ui()).path;
  };
  throw UserError(
      std::format("{}: the unique key ({}) has the value ({}) {}", get_path(duplicate[2]), JoinSql(names),
                  std::get<std::string>(duplicate[0]),
                  duplicate[1] == duplicate[2] ? "more than once" : "here and in " + get_path(duplicate[1])));
}

uint64_t CountRows(TaskDatabase& database, const std::string& source) {
  const RowSet count = database.GetConnection().QueryRows("SELECT count(*) FROM " + source);
  return std::get<BigInt>(count.rows[0][0]).get_ui();
}

Segment WriteSegment(TaskDatabase& database, const SnapshotSpecification& specification,
                     const std::string& source, const std::filesystem::path& path) {
  const std::vector<NamedColumn> columns = GetSegmentColumns(specification.rules.table);
  std::vector<std::string> names;
  names.reserve(columns.size());
  for (const NamedColumn& column : columns) names.push_back(QuoteIdentifier(column.name));
  // Adjacent equal keys compress well, and keep the hash table entries of an aggregation in the cache.
  // Their hash sorts faster than a string does.
  std::vector<std::string> keys;
  keys.reserve(specification.cluster_columns.size());
  for (const size_t column : specification.cluster_columns) keys.push_back("source." + names[column]);
  const bool is_sorted = !keys.empty() && CountRows(database, source) <= kMaxSortedRows;
  database.GetConnection().Execute(std::format(
      "COPY (SELECT {} FROM {} AS source({}) {}) TO {} (FORMAT parquet, WRITE_BLOOM_FILTER false)",
      FormatStoredColumns(columns), source, JoinSql(names),
      is_sorted ? std::format("ORDER BY hash({})", JoinSql(keys)) : "", QuoteString(path.string())));
  return {.id = ComputeSegmentId(path),
          .row_count = CountRows(database, FormatParquetSource({path}, columns)),
          .byte_count = std::filesystem::file_size(path)};
}

}  // namespace

void RunSplitTask(TaskDatabase& database, const SnapshotSpecification& specification, size_t file_index,
                  RowRange rows, const LocalTaskFiles& files) {
  const std::filesystem::path path = specification.files[file_index].path;
  CheckFileUnchanged(path, specification.files[file_index].version);
  std::string source;
  ReportReadErrors(path, [&] {
    source = ValidateSourceRows(database, specification.rules, specification.files[file_index], rows);
  });
  ExchangeWriter writer(database);
  try {
    SendBuckets(writer, specification, source, file_index);
  } catch (const DuckDbError&) {
    // The failure is one of writing only if every column can be decoded.
    ReportReadErrors(
        path, [&] { database.GetConnection().Execute("SELECT bit_xor(hash(*COLUMNS(*))) FROM " + source); });
    throw;
  }
  CheckFileUnchanged(path, specification.files[file_index].version);
  for (size_t i = 0; i < specification.bucket_count; ++i) {
    WriteBundle(GetOutputPath(files.output_directory, i), writer.BuildBundle(i));
  }
}

void RunMergeTask(TaskDatabase& database, const SnapshotSpecification& specification,
                  const LocalTaskFiles& files) {
  const TableDefinition& table = specification.rules.table;
  ExchangeReader reader(database);
  for (const auto& input : files.inputs) reader.AddBundle(ReadBundle(input));
  for (size_t i = 0; i < table.unique_keys.size(); ++i) CheckUniqueKey(database, specification, i, reader);

  const std::vector<size_t> all_columns = GetAllColumnIndexes(table);
  const std::filesystem::path path = GetOutputPath(files.output_directory, kSegmentOutput);
  SegmentSummary summary{
      .segment = WriteSegment(database, specification,
                              reader.GetSource(kRowChannel, GetPositionalColumns(table, all_columns)), path)};
  const std::string rows =
      std::format("(FROM {} AS segment({}))", FormatParquetSource({path}, GetSegmentColumns(table)),
                  JoinSql(GetPositionalNames(all_columns)));
  summary.columns = SummarizeColumns(database, table, rows);
  for (size_t i = 0; i < table.keys.size(); ++i) {
    const std::vector<size_t>& key = table.keys[i];
    const std::string source = IsWithinSegment(specification, key)
                                   ? rows
                                   : reader.GetSource(GetKeyChannel(i), GetPositionalColumns(table, key));
    summary.key_counts.push_back(CountRows(
        database, std::format("(SELECT DISTINCT {} FROM {})", JoinSql(GetPositionalNames(key)), source)));
  }
  GetSystemFileSystem()
      .OpenForWriting(GetOutputPath(files.output_directory, kSummaryOutput), WriteMode::kTruncate)
      ->Append(SerializeSummary(summary));
}

}  // namespace tercet
