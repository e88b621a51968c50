// One immutable version of an owner's part of a table.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "local/parquet_sql.h"

namespace tercet {

// By DATE column: days since 1970-01-01.
using DatesByColumn = std::map<size_t, std::set<int64_t>>;

// A Parquet file with every column of the table, in the schema's order and types.
struct Segment {
  std::string id;          // SHA-256 of the file, in hexadecimal; equal segments of two snapshots have one ID
  uint64_t row_count = 0;  // of the file
  uint64_t byte_count = 0;
  // The file's rows with one of these dates are not part of the snapshot.
  DatesByColumn deleted_dates;
  uint64_t deleted_row_count = 0;
  size_t missing_column_count = 0;  // the table's last columns were added after the file, and are NULL
  uint64_t checksum = 0;            // ComputeSegmentChecksum; zero in a snapshot of release 0.1.0

  bool operator==(const Segment&) const = default;
};

// The segments that one task reads. There may be none; a hot key and each append add one.
using Bucket = std::vector<Segment>;

// The minimum and the maximum.
using IntegerRange = std::pair<int64_t, int64_t>;
inline constexpr IntegerRange kEmptyRange = {INT64_MAX, INT64_MIN};

inline void ExtendRange(IntegerRange& range, const IntegerRange& other) {
  range = {std::min(range.first, other.first), std::max(range.second, other.second)};
}

// By DATE column without NULL: the first and the last day of some rows.
using DateRanges = std::map<size_t, IntegerRange>;

// It may include deleted rows.
struct ColumnSummary {
  uint64_t max_length = 0;
  // The hashes of the distinct values. It stops at kFewValuesBound + 1 of them.
  std::set<uint64_t> value_hashes;
  IntegerRange range = kEmptyRange;  // of a NOT NULL column of an exact type within int64_t
  // Of TableRules::published_columns: the JSON text of values of rows that are not deleted. It has all of
  // them if it is as large as `value_hashes`.
  std::set<std::string> values;
  // Of a column of an exact type within int64_t. Its relative error is below 10^-6.
  double magnitude_sum = 0;
};

// Only `manifest` may leave the owner's organization, unless the table is public.
struct Snapshot {
  std::string table;
  Manifest manifest;
  // Their number is a power of two. Storing bucket i of every table on the same workers lets most tasks
  // that read several tables find them on one worker.
  std::vector<Bucket> buckets;
  // If not empty, bucket i holds the rows whose values of these columns hash to i.
  std::vector<size_t> cluster_columns;
  // By column: the hash of the domain against which it was validated. A public table may change later.
  std::map<size_t, std::string> domain_hashes;
  // Unrounded upper bounds, from which an append derives its manifest. Both are empty before version 3.
  std::vector<uint64_t> key_counts;  // parallel to TableDefinition::keys
  std::vector<ColumnSummary> columns;
  uint64_t append_count = 0;  // since all rows were last written
  // SourceFile::content_hash and HashRows of each file that its rows came from, and HashRows of each
  // delivery.
  std::set<uint64_t> source_hashes;
  std::map<uint64_t, DateRanges> source_dates;  // by source hash, if its delivery kept rows
  // False if it may keep rows of a release that recorded no HashRows.
  bool has_all_source_hashes = false;
  std::string compaction_id;  // the logged ID of its list, if a compaction wrote that; not serialized
};

// `snapshot` with NULL in the columns that were appended to `table` since.
Snapshot WidenSnapshot(Snapshot snapshot, const TableDefinition& table);

std::vector<Segment> ListSegments(const Snapshot& snapshot);
// Includes deleted rows, as the row ranges of FormatBucketSource do.
uint64_t CountStoredRows(const Bucket& bucket);
// Excludes deleted rows.
uint64_t CountSnapshotRows(const Snapshot& snapshot);

// A parenthesized query for the rows of `bucket` that are not deleted, under the schema's names. `paths` is
// parallel to `bucket`. `rows` is a range of the stored rows; it requires that no column is named
// kRowNumberColumn.
std::string FormatBucketSource(const TableDefinition& table, const Bucket& bucket,
                               const std::vector<std::filesystem::path>& paths,
                               std::optional<IndexRange> rows = std::nullopt);

// Versioned JSON text. ParseSnapshot throws EnvironmentError on malformed text or an unknown version.
std::string SerializeSnapshot(const Snapshot& snapshot);
Snapshot ParseSnapshot(std::string_view text);

}  // namespace tercet
