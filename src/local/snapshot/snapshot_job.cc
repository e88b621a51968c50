#include "local/snapshot/snapshot_job.h"

#include <algorithm>
#include <bit>
#include <format>
#include <numeric>

#include "common/error.h"
#include "local/exchange.h"
#include "local/snapshot/segment_summary.h"
#include "local/snapshot/snapshot_tasks.h"

namespace tercet {
namespace {

// A split task buffers its rows in memory. A multiple of DuckDB's default row group size.
constexpr uint64_t kMaxSplitRows = 17 * 122'880;
// If the clustering key is unique, no aggregation by it reduces the rows, and a batch encodes each of them.
// That takes ten times as long as scanning a row.
constexpr uint64_t kUniqueKeysPerSegment = 256 << 10;
// Sorting a segment of 4 million rows within the default limit spills, which takes up to 30% longer.
constexpr uint64_t kMergeBytesPerRow = 256;
constexpr uint64_t kMaxMergeMemoryBytes = uint64_t{1536} << 20;

void CheckOwnership(const Federation& federation, const SnapshotRequest& request) {
  const auto table = federation.tables.find(request.table);
  if (table == federation.tables.end()) {
    throw UserError(std::format("the federation has no table {}", request.table));
  }
  if (!table->second.is_public && std::ranges::count(table->second.owners, request.owner) == 0) {
    throw UserError(std::format("{} is not an owner of table {}", request.owner, request.table));
  }
}

uint64_t CountSourceRows(const std::vector<SourceFile>& files) {
  uint64_t row_count = 0;
  for (const SourceFile& file : files) row_count += file.row_count;
  return row_count;
}

// Clustering by a key with few or very uneven values would leave most rows in one segment.
std::vector<size_t> ChooseClusterColumns(const TableDefinition& table, const std::vector<SourceFile>& files) {
  uint64_t clusterable_row_count = 0;
  for (const SourceFile& file : files) clusterable_row_count += file.is_clusterable ? file.row_count : 0;
  if (table.keys.empty() || 2 * clusterable_row_count < CountSourceRows(files)) return {};
  return table.keys[0];
}

size_t ChooseSegmentCount(const SnapshotSpecification& specification, size_t worker_count) {
  const uint64_t row_count = CountSourceRows(specification.files);
  const bool has_unique_keys =
      std::ranges::count(specification.rules.table.unique_keys, specification.cluster_columns) > 0;
  return std::max(ChooseBucketCount(row_count, worker_count),
                  has_unique_keys ? std::bit_ceil(row_count / kUniqueKeysPerSegment) : 1);
}

std::vector<uint64_t> EstimateBucketRows(const SnapshotSpecification& specification) {
  std::vector<uint64_t> row_counts(specification.bucket_count,
                                   CountSourceRows(specification.files) / specification.bucket_count + 1);
  if (specification.cluster_columns.empty()) return row_counts;
  for (const SourceFile& file : specification.files) {
    for (const auto& [hash, row_count] : file.hot_key_row_counts)
      row_counts[hash % row_counts.size()] += row_count;
  }
  return row_counts;
}

}  // namespace

struct SnapshotJob::State {
  SnapshotSpecification specification;
  std::vector<RowRange> split_ranges;  // the split tasks come first
  std::vector<LocalTask> tasks;
  std::vector<size_t> merge_tasks;  // by bucket: the index in tasks

  void AddSplitTasks(size_t file_index) {
    const SourceFile& file = specification.files[file_index];
    const uint64_t step = IsCsvFile(file.path) ? file.row_count : kMaxSplitRows;
    for (uint64_t first = 0; first < file.row_count; first += step) {
      split_ranges.push_back({first, std::min(step, file.row_count - first)});
      tasks.push_back({.name = std::format("split {} {}", specification.rules.table.name, tasks.size()),
                       .source_file = file_index,
                       .output_count = specification.bucket_count,
                       .weight = split_ranges.back().count});
    }
  }

  // The largest first, so that a hot key's segment does not finish last.
  void AddMergeTasks() {
    const std::vector<uint64_t> row_counts = EstimateBucketRows(specification);
    std::vector<size_t> buckets(row_counts.size());
    std::iota(buckets.begin(), buckets.end(), 0);
    std::ranges::stable_sort(buckets, std::greater(), [&](size_t bucket) { return row_counts[bucket]; });
    merge_tasks.resize(buckets.size());
    for (const size_t bucket : buckets) AddMergeTask(bucket, row_counts[bucket]);
  }

  void AddMergeTask(size_t bucket, uint64_t row_count) {
    merge_tasks[bucket] = tasks.size();
    LocalTask task{.name = std::format("merge {} {}", specification.rules.table.name, bucket),
                   .output_count = kMergeOutputCount,
                   .memory_bytes =
                       std::clamp(row_count * kMergeBytesPerRow, kLocalTaskMemoryBytes, kMaxMergeMemoryBytes),
                   .kind = 1,
                   .weight = row_count};
    for (size_t split = 0; split < split_ranges.size(); ++split) task.inputs.push_back({split, bucket});
    tasks.push_back(std::move(task));
  }

  std::vector<LocalOutput> GetMergeOutputs(size_t output) const {
    std::vector<LocalOutput> outputs;
    outputs.reserve(merge_tasks.size());
    for (const size_t task : merge_tasks) outputs.push_back({task, output});
    return outputs;
  }
};

SnapshotJob::SnapshotJob(const Catalog& catalog, SnapshotRequest request) {
  CheckOwnership(catalog.federation, request);
  auto state = std::make_unique<State>();
  SnapshotSpecification& specification = state->specification;
  specification.rules = GetTableRules(catalog, request.table, request.owner);
  specification.files = std::move(request.files);
  specification.cluster_columns = ChooseClusterColumns(specification.rules.table, specification.files);
  specification.bucket_count = ChooseSegmentCount(specification, request.worker_count);
  for (size_t i = 0; i < specification.files.size(); ++i) state->AddSplitTasks(i);
  state->AddMergeTasks();
  state_ = std::move(state);
}

SnapshotJob::~SnapshotJob() = default;

const std::vector<LocalTask>& SnapshotJob::GetTasks() const { return state_->tasks; }

void SnapshotJob::RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const {
  const LocalTask& description = state_->tasks.at(task);
  Check(files.inputs.size() == description.inputs.size(),
        "files.inputs is not parallel to the task's inputs");
  RunWithDatabase(
      files.output_directory, stop_token,
      [&](TaskDatabase& database) {
        if (description.source_file) {
          RunSplitTask(database, state_->specification, *description.source_file, state_->split_ranges[task],
                       files);
        } else {
          RunMergeTask(database, state_->specification, files);
        }
      },
      description.memory_bytes);
}

std::vector<LocalOutput> SnapshotJob::GetSegmentOutputs() const {
  return state_->GetMergeOutputs(kSegmentOutput);
}

std::vector<LocalOutput> SnapshotJob::GetSummaryOutputs() const {
  return state_->GetMergeOutputs(kSummaryOutput);
}

Snapshot SnapshotJob::BuildSnapshot(const std::vector<std::string>& summaries,
                                    const ManifestFloors& floors) const {
  const SnapshotSpecification& specification = state_->specification;
  const TableDefinition& table = specification.rules.table;
  Check(summaries.size() == specification.bucket_count, "summaries is not parallel to GetSummaryOutputs()");
  Snapshot snapshot{.table = table.name, .cluster_columns = specification.cluster_columns};
  std::vector<SegmentSummary> parsed_summaries;
  uint64_t row_count = 0;
  for (const std::string& text : summaries) {
    parsed_summaries.push_back(ParseSummary(text));
    snapshot.buckets.push_back({parsed_summaries.back().segment});
    row_count += CountStoredRows(snapshot.buckets.back());
  }
  if (row_count != CountSourceRows(specification.files)) {
    throw UserError(
        std::format("the files of table {} changed while they were read: they had {} rows, then {}",
                    table.name, CountSourceRows(specification.files), row_count));
  }
  snapshot.manifest = BuildManifest(table, parsed_summaries, floors);
  for (const auto& [column, domain] : specification.rules.domains)
    snapshot.domain_hashes[column] = HashDomain(domain);
  return snapshot;
}

}  // namespace tercet
