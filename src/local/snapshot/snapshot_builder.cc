#include "local/snapshot/snapshot_builder.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>

#include "catalog/serialization.h"
#include "common/error.h"
#include "local/columnar/key_fingerprints.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kSuspectsPerSearch = 16;

// DuckDB compares the values, since equal ones may have different texts.
void CheckOccurrences(const TableDefinition& table, const KeyCheck& check,
                      const std::vector<KeyOccurrence>& occurrences) {
  RowSet rows{GetPositionalNames(check.table_columns), std::vector(check.table_columns.size(), kVarcharType)};
  rows.column_names.emplace_back("occurrence");
  rows.column_types.push_back(kBigintType);
  for (size_t index = 0; index < occurrences.size(); ++index)
    rows.rows.emplace_back(occurrences[index].values).emplace_back(BigInt(index));
  std::vector<std::string> names;
  std::vector<std::string> keys;
  for (const size_t column : check.table_columns) {
    names.push_back(table.columns[column].name);
    keys.push_back(fmt::format("CAST({} AS {})", GetPositionalName(column), table.columns[column].type.name));
  }
  DuckDbConnection connection{DuckDbDatabase()};
  connection.CreateTable("occurrences", rows);
  const RowSet duplicates =
      connection.QueryRows(fmt::format("SELECT min(occurrence), max(occurrence) FROM occurrences GROUP BY {} "
                                       "HAVING count(*) > 1 ORDER BY 1 LIMIT 1",
                                       JoinSql(keys)));
  if (duplicates.rows.empty()) return;
  const KeyOccurrence& first = occurrences.at(std::get<BigInt>(duplicates.rows[0][0]).get_ui());
  const KeyOccurrence& last = occurrences.at(std::get<BigInt>(duplicates.rows[0][1]).get_ui());
  std::vector<std::string> values;
  values.reserve(last.values.size());
  for (const SqlValue& value : last.values)
    values.push_back(IsNull(value) ? "NULL" : std::get<std::string>(value));
  throw UserError(fmt::format(
      "{}: the unique key ({}) has the value ({}) {}", last.source, JoinSql(names), JoinSql(values),
      first.source == last.source ? "more than once" : "here and in " + first.source));
}

// Reads the values behind `suspects`. Returns if they are distinct values whose hashes collide.
void CheckSuspects(const Catalog& catalog, SnapshotRequest request, size_t key_check,
                   std::set<int64_t> suspects, const SnapshotJobRunner& run_job) {
  while (!suspects.empty()) {
    std::set<int64_t>& searched = request.suspects[key_check];
    searched.clear();
    while (!suspects.empty() && searched.size() < kSuspectsPerSearch)
      searched.insert(suspects.extract(suspects.begin()));
    const auto job = std::make_shared<const SnapshotJob>(catalog, request);
    std::vector<KeyOccurrence> occurrences;
    for (const TaskSummary& summary : run_job(job))
      std::ranges::copy(summary.occurrences, std::back_inserter(occurrences));
    if (occurrences.size() < 2 * searched.size())
      throw EnvironmentError("the rows of table " + request.table + " changed while they were read");
    CheckOccurrences(job->GetSpecification().rules.table, job->GetSpecification().key_checks.at(key_check),
                     occurrences);
  }
}

// A number is its own fingerprint, so one value has that of NULL.
bool CanCollideWithNull(const ColumnDefinition& column, const ColumnSummary& summary) {
  return column.is_nullable &&
         (column.type == kDoubleType || 2 * summary.magnitude_sum > static_cast<double>(kNullFingerprint));
}

// `fingerprint_counts` is by KeyCheck.
uint64_t BoundKeyCount(const SnapshotSpecification& specification, size_t key_index,
                       const std::map<size_t, uint64_t>& fingerprint_counts,
                       const std::vector<ColumnSummary>& columns) {
  const TableDefinition& table = specification.rules.table;
  const std::vector<size_t>& key = table.keys[key_index];
  if (IsUniqueKey(table, key)) return UINT64_MAX;
  for (const auto& [index, count] : fingerprint_counts) {
    const KeyCheck& check = specification.key_checks.at(index);
    if (check.kind != KeyCheck::Kind::kCount || check.table_columns != key) continue;
    const bool is_hashed = key.size() > 1 || ColumnVector(table.columns[key[0]].type).HasStrings();
    if (is_hashed) return count + BoundHashCollisions(count);
    return count + (CanCollideWithNull(table.columns[key[0]], columns.at(key[0])) ? 1 : 0);
  }
  return specification.request.base.value().key_counts.at(key_index) + specification.written_row_count;
}

// What a declaration implies is not measured: the length of one value of a domain would tell which it is
// (I2).
uint64_t GetMaxLength(const TableRules& rules, size_t column, const ColumnSummary& summary) {
  if (rules.owner_value && rules.table.owner_column->column == column)
    return std::get<std::string>(*rules.owner_value).size();
  return rules.domains.contains(column) ? rules.domains.at(column).max_length : summary.max_length;
}

bool HasSmallTotal(const ColumnDefinition& column, const ColumnSummary& summary) {
  constexpr double kRoundingMargin = 1.001;
  return IsIntegerOrDecimal(column.type) && GetTypeRange(kBigintType).Contains(GetTypeRange(column.type)) &&
         summary.magnitude_sum * kRoundingMargin <= GetSmallTotalBound(column).get_d();
}

Manifest BuildManifest(const TableRules& rules, const Snapshot& snapshot, const ManifestFloors& floors) {
  Manifest manifest{.row_bound = RoundCountBound(CountSnapshotRows(snapshot))};
  std::ranges::transform(snapshot.key_counts, std::back_inserter(manifest.key_bounds), RoundCountBound);
  for (size_t column = 0; column < snapshot.columns.size(); ++column) {
    const ColumnSummary& summary = snapshot.columns[column];
    const bool is_string = rules.table.columns[column].type.kind == TypeKind::kVarchar;
    const size_t value_count =
        summary.value_hashes.size() + (CanCollideWithNull(rules.table.columns[column], summary) ? 1 : 0);
    manifest.columns.push_back(
        {.max_length = is_string ? RoundLengthBound(GetMaxLength(rules, column, summary)) : 0,
         .has_few_values = value_count <= kFewValuesBound,
         .has_small_total = HasSmallTotal(rules.table.columns[column], summary)});
    if (!rules.published_columns.contains(column) || !manifest.columns.back().has_few_values ||
        summary.values.size() != summary.value_hashes.size())
      continue;
    std::vector<SqlValue>& values = manifest.columns.back().values.emplace();
    for (const std::string& text : summary.values)
      values.push_back(DeserializeValue(nlohmann::json::parse(text)));
  }
  const uint64_t own_row_bound = manifest.row_bound;
  if (floors.previous) RaiseBounds(manifest, *floors.previous);
  if (floors.pinned) RaiseBounds(manifest, *floors.pinned);
  // A raised row bound hides the rows, and says nothing about their dates.
  const bool has_many_rows = manifest.row_bound == own_row_bound && own_row_bound >= 2 * kFewValuesBound;
  for (size_t column = 0; column < manifest.columns.size(); ++column) {
    ColumnBounds& bounds = manifest.columns[column];
    bounds.has_repeated_dates |=
        has_many_rows && bounds.has_few_values && IsTemporal(rules.table.columns[column].type);
  }
  return manifest;
}

// The parts of the snapshot that do not depend on the tasks.
Snapshot StartSnapshot(const SnapshotSpecification& specification) {
  const SnapshotRequest& request = specification.request;
  Snapshot snapshot{.table = request.table, .cluster_columns = specification.cluster_columns};
  if (specification.SharesSegments()) {
    // After a replacement, the base tasks report the segments.
    if (request.replaced_dates.empty()) snapshot.buckets = request.base->buckets;
    snapshot.columns = request.base->columns;
    for (ColumnSummary& column : snapshot.columns) {
      if (!request.replaced_dates.empty()) column.values.clear();
    }
    snapshot.append_count = request.base->append_count + 1;
  }
  snapshot.buckets.resize(specification.bucket_count);
  snapshot.columns.resize(specification.rules.table.columns.size());
  for (const auto& [column, domain] : specification.rules.domains)
    snapshot.domain_hashes[column] = domain.hash;
  return snapshot;
}

bool AreAllDatesReplaced(const DateRanges& ranges, const DatesByColumn& replaced_dates) {
  return std::ranges::any_of(replaced_dates, [&](const auto& entry) {
    if (!ranges.contains(entry.first)) return false;
    const auto [first, last] = ranges.at(entry.first);
    return std::distance(entry.second.lower_bound(first), entry.second.upper_bound(last)) > last - first;
  });
}

bool MayOverlapDates(const SourceFile& file, const DateRanges& ranges) {
  return file.row_count > 0 && std::ranges::any_of(ranges, [&](const auto& entry) {
           const auto range = file.date_ranges.find(entry.first);
           return range == file.date_ranges.end() ||
                  (range->second.first <= entry.second.second && entry.second.first <= range->second.second);
         });
}

// Whether the files of `request` may take the place of rows within `ranges`, perhaps with other dates.
bool MayCorrectDates(const SnapshotRequest& request, const DateRanges& ranges) {
  return std::ranges::any_of(request.files, [&](const SourceFile& file) {
    if (request.replaced_dates.empty()) return MayOverlapDates(file, ranges);
    return file.row_count > 0 && std::ranges::any_of(request.replaced_dates, [&](const auto& entry) {
             if (!ranges.contains(entry.first)) return true;
             const auto [first, last] = ranges.at(entry.first);
             return entry.second.lower_bound(first) != entry.second.upper_bound(last);
           });
  });
}

// Omits the hash of a source whose rows are all deleted, unless a delivery supplies rows for its dates.
void RecordSources(const SnapshotRequest& request, const RowHashesByFile& row_hashes, Snapshot& snapshot) {
  snapshot.has_all_source_hashes =
      !request.base || request.base->has_all_source_hashes || CountSnapshotRows(*request.base) == 0;
  if (request.base) {
    snapshot.source_hashes = request.base->source_hashes;
    snapshot.source_dates = request.base->source_dates;
    for (auto& [hash, ranges] : snapshot.source_dates) {
      if (MayCorrectDates(request, ranges)) {
        snapshot.source_hashes.insert(hash);
      } else if (AreAllDatesReplaced(ranges, request.replaced_dates)) {
        snapshot.source_hashes.erase(hash);
        std::erase_if(ranges,
                      [&](const auto& entry) { return !request.replaced_dates.contains(entry.first); });
      }
    }
  }
  if (row_hashes.empty()) return;
  const auto add_source = [&](uint64_t hash, const DateRanges& ranges) {
    snapshot.source_hashes.insert(hash);
    if (!ranges.empty()) snapshot.source_dates[hash] = ranges;
  };
  DateRanges delivery_ranges = request.files.at(row_hashes.begin()->first).date_ranges;
  for (const auto& [index, hash] : row_hashes) {
    const SourceFile& file = request.files.at(index);
    add_source(file.content_hash, file.date_ranges);
    add_source(hash, file.date_ranges);
    std::erase_if(delivery_ranges,
                  [&](const auto& entry) { return !file.date_ranges.contains(entry.first); });
    for (auto& [column, range] : delivery_ranges) ExtendRange(range, file.date_ranges.at(column));
  }
  add_source(SumRowHashes(row_hashes), delivery_ranges);
}

}  // namespace

BuiltSnapshot BuildSnapshot(const Catalog& catalog, const SnapshotRequest& request,
                            const ManifestFloors& floors, const SnapshotJobRunner& run_job) {
  const auto job = std::make_shared<const SnapshotJob>(catalog, request);
  const SnapshotSpecification& specification = job->GetSpecification();
  std::vector<TaskSummary> summaries = run_job(job);
  Check(summaries.size() == job->GetResults().size(), "the summaries are not parallel to the job's results");
  BuiltSnapshot built{StartSnapshot(specification)};
  Snapshot& snapshot = built.snapshot;
  std::map<size_t, uint64_t> fingerprint_counts;
  SuspectFingerprints suspects;
  for (size_t index = 0; index < summaries.size(); ++index) {
    TaskSummary& summary = summaries[index];
    std::ranges::move(summary.segments,
                      std::back_inserter(snapshot.buckets[job->GetResults()[index].bucket]));
    for (size_t column = 0; column < summary.columns.size(); ++column)
      MergeColumnSummary(snapshot.columns.at(column), summary.columns[column]);
    for (const auto& [key_check, count] : summary.fingerprint_counts) fingerprint_counts[key_check] += count;
    for (auto& [key_check, fingerprints] : summary.suspects) suspects[key_check].merge(fingerprints);
    for (const auto& [file, hash] : summary.row_hashes) built.row_hashes[file] += hash;
    if (summary.public_rows) built.public_rows = std::move(summary.public_rows);
    if (summary.public_statistics) built.public_statistics = std::move(summary.public_statistics);
  }
  RecordSources(request, built.row_hashes, snapshot);
  for (const auto& [key_check, fingerprints] : suspects)
    CheckSuspects(catalog, request, key_check, fingerprints, run_job);
  for (size_t key = 0; key < specification.rules.table.keys.size(); ++key)
    snapshot.key_counts.push_back(
        std::min(BoundKeyCount(specification, key, fingerprint_counts, snapshot.columns),
                 CountSnapshotRows(snapshot)));
  snapshot.manifest = BuildManifest(specification.rules, snapshot, floors);
  return built;
}

void RaiseBounds(Manifest& manifest, const Manifest& floor) {
  manifest.row_bound = std::max(manifest.row_bound, floor.row_bound);
  for (size_t i = 0; i < std::min(manifest.key_bounds.size(), floor.key_bounds.size()); ++i) {
    manifest.key_bounds[i] = std::max(manifest.key_bounds[i], floor.key_bounds[i]);
  }
  for (size_t i = 0; i < std::min(manifest.columns.size(), floor.columns.size()); ++i) {
    manifest.columns[i].max_length = std::max(manifest.columns[i].max_length, floor.columns[i].max_length);
    manifest.columns[i].has_few_values &= floor.columns[i].has_few_values;
    if (!manifest.columns[i].has_few_values) manifest.columns[i].values.reset();
    manifest.columns[i].has_repeated_dates |= floor.columns[i].has_repeated_dates;
    manifest.columns[i].has_small_total &= floor.columns[i].has_small_total;
  }
}

uint64_t RoundLengthBound(uint64_t length) {
  const uint64_t step = std::max<uint64_t>(std::bit_floor(length) / 8, 4);
  return (std::max<uint64_t>(length, 1) + step - 1) / step * step;
}

}  // namespace tercet
