#include "local/snapshot/snapshot_specification.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "common/error.h"
#include "local/columnar/column_vector.h"
#include "local/exchange.h"
#include "local/snapshot/cluster_keys.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

// If the clustering key is unique, no aggregation by it reduces the rows, and a batch encodes each of them.
// That takes ten times as long as scanning a row.
constexpr uint64_t kUniqueKeysPerBucket = 256 << 10;
// A key task needs about 24 bytes for each.
constexpr uint64_t kFingerprintsPerTask = 12 << 20;
constexpr size_t kMinParallelKeyTasks = 3;  // one worker has several cores

void CheckOwnership(const Federation& federation, const SnapshotRequest& request) {
  const auto table = federation.tables.find(request.table);
  if (table == federation.tables.end()) {
    throw UserError(fmt::format("the federation has no table {}", request.table));
  }
  if (!table->second.is_public && std::ranges::count(table->second.owners, request.owner) == 0) {
    throw UserError(fmt::format("{} is not an owner of table {}", request.owner, request.table));
  }
}

uint64_t CountBaseRows(const SnapshotRequest& request) {
  return request.base ? CountSnapshotRows(*request.base) : 0;
}

// Clustering by a key with few or very uneven values would leave most rows in one bucket.
std::vector<size_t> ChooseClusterColumns(const Federation& federation,
                                         const SnapshotSpecification& specification) {
  const SnapshotRequest& request = specification.request;
  const TableDefinition& table = specification.rules.table;
  for (const size_t key : ListClusterKeyCandidates(table)) {
    if (key > 0 && !CanReplaceFirstKey(federation, table, request.owner)) continue;
    uint64_t clusterable_row_count =
        request.base && request.base->cluster_columns == table.keys[key] ? CountBaseRows(request) : 0;
    for (const SourceFile& file : request.files)
      clusterable_row_count += file.clusterable_keys.contains(key) ? file.row_count : 0;
    if (2 * clusterable_row_count >= specification.written_row_count) return table.keys[key];
  }
  return {};
}

size_t ChooseSnapshotBucketCount(const SnapshotSpecification& specification) {
  const uint64_t row_count = specification.written_row_count;
  const bool has_unique_keys = IsUniqueKey(specification.rules.table, specification.cluster_columns);
  return std::max(ChooseBucketCount(row_count, specification.request.worker_count),
                  has_unique_keys ? std::bit_ceil(row_count / kUniqueKeysPerBucket) : 1);
}

// A row of the base can repeat a new key only if each of its values lies in the range of the new ones.
std::string FormatUniqueFilter(const SnapshotSpecification& specification, const std::vector<size_t>& key) {
  const SnapshotRequest& request = specification.request;
  if (specification.written_row_count == 0) return "";
  std::string filter = "TRUE";
  for (const size_t column : key) {
    IntegerRange range = kEmptyRange;
    bool is_range_known = true;
    for (const SourceFile& file : request.files) {
      if (file.row_count == 0) continue;
      is_range_known &= file.unique_ranges.contains(column);
      if (is_range_known) ExtendRange(range, file.unique_ranges.at(column));
    }
    if (!is_range_known) continue;
    const IntegerRange& base_range = request.base->columns.at(column).range;
    if (range.first > base_range.second || range.second < base_range.first) return "";
    const SqlType& type = specification.rules.table.columns[column].type;
    filter +=
        fmt::format(" AND {} BETWEEN {} AND {}", GetPositionalName(column),
                    FormatLiteral(BigInt(range.first), type), FormatLiteral(BigInt(range.second), type));
  }
  return filter;
}

void AddUniqueCheck(SnapshotSpecification& specification, const std::vector<size_t>& key) {
  KeyCheck check{KeyCheck::Kind::kUnique, key, key,
                 specification.SharesSegments() ? FormatUniqueFilter(specification, key) : ""};
  for (size_t& column : check.columns) {
    // Equal values of these types can have different texts, such as '1 month' and '30 days'.
    if (specification.columns[column].type.kind != TypeKind::kOther) continue;
    specification.columns.push_back(
        {fmt::format("hash({})", GetPositionalName(column)), ParseType("UBIGINT")});
    column = specification.columns.size() - 1;
  }
  specification.key_checks.push_back(std::move(check));
}

void AddKeyChecks(SnapshotSpecification& specification) {
  const TableDefinition& table = specification.rules.table;
  const Snapshot* base = specification.SharesSegments() ? &*specification.request.base : nullptr;
  for (const std::vector<size_t>& key : table.unique_keys) AddUniqueCheck(specification, key);
  for (size_t index = 0; index < table.keys.size(); ++index) {
    const std::vector<size_t>& key = table.keys[index];
    // If the published bound holds even when every new row has a new key, the exact count would change
    // nothing.
    const bool is_within_bound =
        base != nullptr &&
        base->key_counts.at(index) + specification.written_row_count <= base->manifest.key_bounds.at(index);
    if (!is_within_bound && !IsUniqueKey(table, key))
      specification.key_checks.push_back({KeyCheck::Kind::kCount, key, key, base != nullptr ? "TRUE" : ""});
  }
  for (const auto& [column, domain] : specification.rules.domains) {
    if (domain.values) continue;
    const bool has_changed = base != nullptr && !HasDomainHash(*base, column, domain.hash);
    specification.key_checks.push_back(
        {KeyCheck::Kind::kDomain, {column}, {column}, has_changed ? "TRUE" : ""});
  }
}

}  // namespace

SnapshotSpecification::SnapshotSpecification(const Catalog& catalog, SnapshotRequest snapshot_request)
    : request(std::move(snapshot_request)) {
  CheckOwnership(catalog.federation, request);
  rules = GetTableRules(catalog, request);
  for (const SourceFile& file : request.files) written_row_count += file.row_count;
  if (request.base) {
    // A snapshot before version 3 has no summaries, and a public table's statistics need all of its rows.
    request.rewrites_base |=
        request.base->columns.empty() || rules.table.is_public || written_row_count >= CountBaseRows(request);
    for (Bucket& bucket : request.base->buckets) {
      for (Segment& segment : bucket) {
        for (const auto& [column, dates] : request.replaced_dates)
          segment.deleted_dates[column].insert(dates.begin(), dates.end());
      }
    }
  }
  if (!SharesSegments()) written_row_count += CountBaseRows(request);
  cluster_columns =
      SharesSegments() ? request.base->cluster_columns : ChooseClusterColumns(catalog.federation, *this);
  bucket_count = SharesSegments() ? request.base->buckets.size() : ChooseSnapshotBucketCount(*this);
  for (const ColumnDefinition& column : rules.table.columns)
    columns.push_back({FormatStoredValue(GetPositionalName(columns.size()), column.type), column.type});
  if (!request.compares_rows && request.hashed_dates.empty()) AddKeyChecks(*this);
  for (KeyCheck& check : key_checks) std::ranges::sort(check.columns);
  if (key_checks.empty() && !request.compares_rows) return;
  const bool reads_base = request.compares_rows || std::ranges::any_of(key_checks, [](const KeyCheck& check) {
                            return !check.base_filter.empty();
                          });
  const uint64_t checked_row_count = written_row_count + (reads_base ? CountBaseRows(request) : 0);
  const size_t parallel_task_count =
      std::min(std::max(request.worker_count, kMinParallelKeyTasks), ChooseBucketCount(checked_row_count, 1));
  key_task_count = std::max(checked_row_count / kFingerprintsPerTask + 1, parallel_task_count);
}

bool IsUniqueKey(const TableDefinition& table, const std::vector<size_t>& key) {
  return std::ranges::any_of(table.unique_keys, [&](const std::vector<size_t>& unique_key) {
    return std::ranges::all_of(unique_key,
                               [&](size_t column) { return std::ranges::count(key, column) > 0; });
  });
}

std::vector<uint64_t> EstimateBucketRows(const SnapshotSpecification& specification) {
  const SnapshotRequest& request = specification.request;
  std::vector<uint64_t> row_counts(specification.bucket_count,
                                   specification.written_row_count / specification.bucket_count + 1);
  if (specification.cluster_columns.empty()) return row_counts;
  for (const SourceFile& file : request.files) {
    for (const auto& [key, hot_values] : file.clusterable_keys) {
      if (specification.rules.table.keys.at(key) != specification.cluster_columns) continue;
      for (const auto& [hash, row_count] : hot_values) row_counts[hash % row_counts.size()] += row_count;
    }
  }
  if (!request.base || specification.SharesSegments()) return row_counts;
  const std::vector<Bucket>& base_buckets = request.base->buckets;
  const uint64_t mean_row_count = CountBaseRows(request) / base_buckets.size();
  for (size_t bucket = 0; bucket < row_counts.size(); ++bucket)
    row_counts[bucket] +=
        std::max(CountStoredRows(base_buckets[bucket % base_buckets.size()]), mean_row_count) -
        mean_row_count;
  return row_counts;
}

}  // namespace tercet
