#include "local/snapshot/source_file.h"

#include <algorithm>
#include <format>

#include "common/error.h"
#include "local/exchange.h"
#include "local/job_runner.h"
#include "local/snapshot/snapshot_job.h"
#include "local/snapshot/source_csv_reader.h"
#include "local/snapshot/source_csv_spelling.h"
#include "local/snapshot/source_integrity.h"
#include "local/snapshot/source_parquet_checksums.h"
#include "local/snapshot/source_reader.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kSampleRows = 65'536;
constexpr size_t kHotKeyCount = 16;

// True if no key value has more than a quarter of the sample, and values do not repeat 100 times on average.
bool IsClusterable(TaskDatabase& database, const std::vector<size_t>& key, const std::string& source) {
  const RowSet result = database.GetConnection().QueryRows(std::format(
      "SELECT 4 * max(row_count) <= sum(row_count) AND avg(row_count) < 100 FROM (SELECT count(*) AS "
      "row_count FROM (FROM {} LIMIT {}) GROUP BY {})",
      source, kSampleRows, JoinSql(GetPositionalNames(key))));
  return result.rows[0][0] == SqlValue(BigInt(1));
}

std::map<uint64_t, uint64_t> EstimateHotKeyRows(TaskDatabase& database, const std::vector<size_t>& key,
                                                const std::string& source, uint64_t row_count) {
  const RowSet hot_keys = database.GetConnection().QueryRows(
      std::format("SELECT {}, count(*) FROM (FROM {} LIMIT {}) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {}",
                  FormatClusteringHash(GetPositionalNames(key)), source, kSampleRows, kHotKeyCount));
  std::map<uint64_t, uint64_t> row_counts;
  for (const SqlRow& row : hot_keys.rows) {
    row_counts[std::get<BigInt>(row[0]).get_ui()] =
        std::get<BigInt>(row[1]).get_ui() * row_count / std::min<uint64_t>(row_count, kSampleRows);
  }
  return row_counts;
}

std::vector<SqlRow> ReadValidatedRows(const Catalog& catalog, const SnapshotRequest& request,
                                      const std::filesystem::path& scratch_directory) {
  const TemporaryDirectory directory(scratch_directory);
  const SnapshotJob job(catalog, request);
  RunJob(job, nullptr, directory.GetPath());
  std::vector<std::filesystem::path> segments;
  for (const LocalOutput& output : job.GetSegmentOutputs()) {
    segments.push_back(GetJobOutputPath(directory.GetPath(), output));
  }
  const std::string source =
      FormatParquetSource(segments, GetSegmentColumns(catalog.federation.tables.at(request.table)));
  std::vector<SqlRow> rows;
  RunWithDatabase(directory.GetPath(), {}, [&](TaskDatabase& database) {
    rows = database.GetConnection().QueryRows(std::format("FROM {} ORDER BY ALL NULLS FIRST", source)).rows;
  });
  return rows;
}

}  // namespace

SourceFile InspectSourceFile(const TableDefinition& table, const std::filesystem::path& path,
                             const CsvFormat& csv_format) {
  ValidateCsvFormat(csv_format);
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    throw UserError(std::format("{}: {}", path.string(), error ? error.message() : "not a regular file"));
  }
  SourceFile file{
      .path = std::filesystem::absolute(path), .csv_format = csv_format, .version = GetFileVersion(path)};
  if (IsCsvFile(path)) VerifyCompressedFile(path);
  RunWithDatabase(std::filesystem::temp_directory_path(), {}, [&](TaskDatabase& database) {
    ReportReadErrors(path, [&] {
      const std::string source = IsCsvFile(path) ? CsvReader(database, table, file).FormatTextRows()
                                                 : FormatSourceRows(database, table, file);
      if (!IsCsvFile(path)) VerifyPageChecksums(database, file.path);
      const RowSet count = database.GetConnection().QueryRows("SELECT count(*) FROM " + source);
      file.row_count = std::get<BigInt>(count.rows[0][0]).get_ui();
      file.is_clusterable = !table.keys.empty() && IsClusterable(database, table.keys[0], source);
      if (file.is_clusterable)
        file.hot_key_row_counts = EstimateHotKeyRows(database, table.keys[0], source, file.row_count);
    });
  });
  return file;
}

std::vector<SqlRow> ReadPublicTable(const Catalog& catalog, const std::string& table,
                                    const std::vector<std::filesystem::path>& paths,
                                    const std::filesystem::path& scratch_directory,
                                    const CsvFormat& csv_format) {
  const auto definition = catalog.federation.tables.find(table);
  if (definition == catalog.federation.tables.end() || !definition->second.is_public) {
    throw UserError(std::format("the federation has no public table {}", table));
  }
  SnapshotRequest request{.table = table, .owner = definition->second.publisher};
  for (const auto& path : paths)
    request.files.push_back(InspectSourceFile(definition->second, path, csv_format));
  GetSystemFileSystem().CreateDirectories(scratch_directory);

  // A domain that is a column of this same table is known only once the table has been read.
  Catalog next_catalog = catalog;
  bool refers_to_itself = false;
  for (ColumnDefinition& column : next_catalog.federation.tables.at(table).columns) {
    if (!column.domain_source || column.domain_source->table != table) continue;
    column.domain_source.reset();
    refers_to_itself = true;
  }
  std::vector<SqlRow> rows = ReadValidatedRows(next_catalog, request, scratch_directory);
  if (!refers_to_itself) return rows;
  next_catalog.federation = catalog.federation;
  next_catalog.public_rows[table] = std::move(rows);
  return ReadValidatedRows(next_catalog, request, scratch_directory);
}

}  // namespace tercet
