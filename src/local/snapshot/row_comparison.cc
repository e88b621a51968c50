#include "local/snapshot/row_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <ranges>
#include <utility>

#include "common/error.h"
#include "local/columnar/key_fingerprints.h"
#include "local/snapshot/snapshot_tasks.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

constexpr size_t kHashesPerSection = 1 << 20;
constexpr uint64_t kMaxRecurringRowCount = 16;  // of one file
constexpr const char* kBaseSection = "base";

std::string GetFileSection(size_t file_index) { return fmt::format("file_{}", file_index); }

using HashCounts = std::deque<std::pair<int64_t, uint64_t>>;

// Sorts `counts` by hash, and adds up those of equal hashes.
void MergeCounts(HashCounts& counts) {
  std::ranges::sort(counts);
  size_t merged_count = 0;
  for (const auto& entry : counts) {
    if (merged_count > 0 && counts[merged_count - 1].first == entry.first) {
      counts[merged_count - 1].second += entry.second;
    } else {
      counts[merged_count++] = entry;
    }
  }
  counts.resize(merged_count);
}

// By section. One task gets all equal rows, so it holds only one input's hashes at a time.
std::map<std::string, HashCounts> CountHashes(const SnapshotTaskContext& context) {
  std::map<std::string, HashCounts> counts;
  for (const std::filesystem::path& input : context.files.inputs) {
    ThrowIfStopped(context.stop_token);
    const Bundle bundle = ReadBundle(input);
    for (auto section = bundle.begin(); section != bundle.end();
         section = bundle.upper_bound(section->first)) {
      HashCounts input_counts;
      for (const int64_t hash : ReceiveFingerprints(section->first, {&bundle, 1}))
        input_counts.emplace_back(hash, 1);
      MergeCounts(input_counts);
      std::ranges::copy(input_counts, std::back_inserter(counts[section->first]));
    }
  }
  for (HashCounts& section_counts : std::views::values(counts)) MergeCounts(section_counts);
  return counts;
}

bool HasNewDate(const SourceFile& file, const Snapshot& base) {
  return !base.columns.empty() && std::ranges::any_of(file.date_ranges, [&](const auto& entry) {
    const auto [first_date, last_date] = base.columns.at(entry.first).range;
    return entry.second.first < first_date || entry.second.second > last_date;
  });
}

TaskSummary HashRowsOfDates(TaskDatabase& database, const SnapshotTaskContext& context,
                            const std::vector<std::string>& items) {
  const SnapshotSpecification& specification = context.specification;
  std::vector<std::string> conditions;
  for (const auto& [column, dates] : specification.request.hashed_dates) {
    for (const int64_t date : dates) {
      conditions.push_back(
          fmt::format("{} = {}", GetPositionalName(column),
                      FormatLiteral(BigInt(date), specification.rules.table.columns.at(column).type)));
    }
  }
  ResultStream stream = database.GetConnection().StreamQuery(
      fmt::format("SELECT {} FROM {} WHERE {}", JoinSql(items), context.FormatSegmentRows(),
                  JoinSql(conditions, " OR ")));
  TaskSummary summary;
  while (const std::optional<ResultBatch> batch = stream.ReadBatch())
    summary.row_hashes[0] += HashRows(*batch, items.size());
  return summary;
}

}  // namespace

TaskSummary RunHashTask(TaskDatabase& database, const SnapshotTaskContext& context) {
  const SnapshotSpecification& specification = context.specification;
  std::vector<Bundle> bundles(specification.key_task_count);
  std::vector<std::string> items(specification.columns.size());
  std::ranges::transform(specification.columns, items.begin(), &TaskColumn::sql);
  if (!specification.request.hashed_dates.empty()) return HashRowsOfDates(database, context, items);
  context.VisitSources(database, [&](const SourceRows& source) {
    const std::string section = source.range != nullptr ? GetFileSection(source.range->file) : kBaseSection;
    ResultStream stream =
        database.GetConnection().StreamQuery("SELECT " + JoinSql(items) + " FROM " + source.sql);
    Fingerprints hashes;
    while (const std::optional<ResultBatch> batch = stream.ReadBatch()) {
      std::ranges::copy(HashEachRow(*batch, items.size()), std::back_inserter(hashes));
      if (hashes.size() >= kHashesPerSection)
        SendFingerprints(std::exchange(hashes, {}), /*removes_duplicates=*/false, section, bundles);
    }
    SendFingerprints(hashes, /*removes_duplicates=*/false, section, bundles);
  });
  context.WriteBundles(bundles);
  return {};
}

TaskSummary RunCompareTask(const SnapshotTaskContext& context) {
  std::map<std::string, HashCounts> counts = CountHashes(context);
  HashCounts& base_counts = counts[kBaseSection];
  const auto is_in_base = [&](const HashCounts::value_type& entry) {
    const auto base_entry = std::ranges::lower_bound(base_counts, entry);
    return base_entry != base_counts.end() && base_entry->first == entry.first;
  };
  TaskSummary summary;
  for (size_t index = 0; index < context.specification.request.files.size(); ++index) {
    if (!std::ranges::all_of(counts[GetFileSection(index)], is_in_base))
      summary.files_with_new_rows.insert(index);
  }
  for (size_t index = 0; index < context.specification.request.files.size(); ++index) {
    for (const auto& [hash, count] : counts[GetFileSection(index)]) {
      const auto base_entry = std::ranges::lower_bound(base_counts, hash, {}, &HashCounts::value_type::first);
      if (base_entry == base_counts.end() || base_entry->first != hash) continue;
      const uint64_t shared_count = std::min(count, base_entry->second);
      base_entry->second -= shared_count;
      summary.shared_row_count += shared_count;
    }
  }
  return summary;
}

std::optional<std::string> FindContainedFile(const Catalog& catalog, SnapshotRequest request,
                                             const SnapshotJobRunner& run_job) {
  uint64_t total_row_count = 0;
  for (const SourceFile& file : request.files) total_row_count += file.row_count;
  std::erase_if(request.files, [&](const SourceFile& file) {
    return file.row_count == 0 || !request.base || HasNewDate(file, *request.base);
  });
  if (request.files.empty()) return std::nullopt;
  request.compares_rows = true;
  std::set<size_t> files_with_new_rows;
  for (TaskSummary& summary : run_job(std::make_shared<const SnapshotJob>(catalog, request)))
    files_with_new_rows.merge(summary.files_with_new_rows);
  std::optional<std::string> first_path;
  uint64_t contained_row_count = 0;
  for (size_t index = 0; index < request.files.size(); ++index) {
    const SourceFile& file = request.files[index];
    if (files_with_new_rows.contains(index)) continue;
    if (file.row_count > kMaxRecurringRowCount) return file.path;
    if (!first_path) first_path = file.path;
    contained_row_count += file.row_count;
  }
  return 100 * contained_row_count > kMaxRecurringRowPercent * total_row_count ? first_path : std::nullopt;
}

uint64_t CountSharedRows(const Catalog& catalog, SnapshotRequest request, const SnapshotJobRunner& run_job) {
  std::erase_if(request.files, [](const SourceFile& file) { return file.row_count == 0; });
  if (request.files.empty() || !request.base || CountSnapshotRows(*request.base) == 0) return 0;
  request.compares_rows = true;
  uint64_t row_count = 0;
  for (const TaskSummary& summary : run_job(std::make_shared<const SnapshotJob>(catalog, request)))
    row_count += summary.shared_row_count;
  return row_count;
}

uint64_t HashReplacedRows(const Catalog& catalog, SnapshotRequest request, const SnapshotJobRunner& run_job) {
  if (!request.base || request.replaced_dates.empty() || CountSnapshotRows(*request.base) == 0) return 0;
  request.files.clear();
  request.hashed_dates = std::exchange(request.replaced_dates, {});
  uint64_t hash = 0;
  for (const TaskSummary& summary : run_job(std::make_shared<const SnapshotJob>(catalog, request)))
    hash += SumRowHashes(summary.row_hashes);
  return hash;
}

}  // namespace tercet
