#include "local/snapshot/snapshot_job.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/error.h"
#include "local/snapshot/segment_store.h"
#include "local/snapshot/snapshot_tasks.h"

namespace tercet {
namespace {

// Each split task writes a file per bucket, so few large ones are best, as long as each core gets several.
constexpr uint64_t kRowGroupRows = 122'880;  // DuckDB's default
constexpr uint64_t kMinSplitRows = 2 * kRowGroupRows;
constexpr uint64_t kMaxSplitRows = 34 * kRowGroupRows;
constexpr uint64_t kSplitTasksPerWorker = 4;
constexpr uint64_t kMinSplitTaskCount = 16;  // one worker may have many cores
// Several merge tasks write a bucket that is estimated to have more rows.
constexpr uint64_t kMaxMergeRows = 6 << 20;
constexpr uint64_t kMinTaskMemoryBytes = 96 << 20;
constexpr size_t kMinEstimatedColumnCount = 8;  // a merge task also holds fingerprints and row indexes

enum TaskKind : size_t { kSplit, kMerge, kBase, kDomain, kKey, kSearch, kPublicTable, kHash, kCompare };
constexpr std::array kTaskNames = {"split",  "merge",        "base", "domain", "key",
                                   "search", "public table", "hash", "compare"};

// Appends the non-empty segments of AddSegmentInputs to `paths` and `segments`, and leaves only those in
// `inputs`.
void ResolveSegmentInputs(std::vector<std::filesystem::path>& inputs,
                          std::vector<std::filesystem::path>& paths, Bucket& segments) {
  const std::vector<std::filesystem::path> all_inputs = std::exchange(inputs, {});
  const size_t segment_count = all_inputs.size() / 2;
  for (size_t index = 0; index < segment_count; ++index) {
    const TaskSummary summary = ParseSummary(ReadFile(all_inputs[segment_count + index]));
    if (summary.segments.empty()) continue;
    paths.push_back(inputs.emplace_back(all_inputs[index]));
    segments.push_back(summary.segments[0]);
  }
}

}  // namespace

struct SnapshotJob::State {
  State(const Catalog& catalog, SnapshotRequest request) : specification(catalog, std::move(request)) {
    if (!specification.request.suspects.empty() || !specification.request.hashed_dates.empty()) {
      AddSourceTasks(specification.request.suspects.empty() ? kHash : kSearch);
      for (size_t task = 0; task < tasks.size(); ++task) results.push_back({{task, kSummaryOutput}});
      return;
    }
    if (specification.request.compares_rows) {
      AddSourceTasks(kHash);
      AddKeyTasks(kCompare);
      return;
    }
    AddSourceTasks(kSplit);
    const size_t split_count = tasks.size();
    if (specification.SharesSegments()) AddBaseTasks();
    AddMergeTasks(split_count);
    for (size_t check = 0; check < specification.key_checks.size(); ++check) {
      if (specification.key_checks[check].kind == KeyCheck::Kind::kDomain) AddDomainTasks(check);
    }
    if (specification.rules.table.is_public) {
      AddSegmentInputs(AddTask(kPublicTable), ListSegmentOutputs());
      AddResult();
    }
    AddKeyTasks(kKey);
  }

  LocalTask& AddTask(TaskKind kind, const Bucket& segments = {}) {
    LocalTask task{
        .name = fmt::format("{} {} {}", kTaskNames[kind], specification.rules.table.name, tasks.size()),
        .output_count = kFirstBundleOutput,
        .kind = kind,
        .weight = 1 + CountStoredRows(segments)};
    if (kind == kSplit) task.output_count += specification.bucket_count;
    if (kind == kMerge || kind == kBase || kind == kDomain || kind == kHash) {
      task.output_count += specification.key_task_count;
      key_senders.push_back(tasks.size());
    }
    for (const Segment& segment : segments) task.segments.push_back(segment.id);
    sources.push_back({.segments = segments});
    return tasks.emplace_back(std::move(task));
  }

  // A worker admits tasks by this estimate (journal/loading_speed.md). The size of a base's rows is unknown.
  uint64_t EstimateTaskMemory(uint64_t row_count) const {
    if (specification.request.base && !specification.SharesSegments()) return kLocalTaskMemoryBytes;
    uint64_t row_bytes = sizeof(int64_t) * std::max(specification.columns.size(), kMinEstimatedColumnCount);
    for (const SourceFile& file : specification.request.files) {
      if (file.row_count > 0) row_bytes = std::max(row_bytes, file.uncompressed_byte_count / file.row_count);
    }
    return std::min(kLocalTaskMemoryBytes, kMinTaskMemoryBytes + 2 * row_count * row_bytes);
  }

  // Of the last task.
  Result& AddResult(size_t bucket = 0) {
    return results.emplace_back(LocalOutput{tasks.size() - 1, kSummaryOutput}, bucket);
  }

  std::vector<LocalOutput> ListSegmentOutputs() const {
    std::vector<LocalOutput> outputs;
    for (const Result& result : results) {
      if (result.segment) outputs.push_back(*result.segment);
    }
    return outputs;
  }

  // The new `segments`, then the summaries that have their checksums.
  static void AddSegmentInputs(LocalTask& task, const std::vector<LocalOutput>& segments) {
    task.inputs = segments;
    for (const LocalOutput& segment : segments) task.inputs.push_back({segment.task, kSummaryOutput});
  }

  void AddSourceTasks(TaskKind kind) {
    const SnapshotRequest& request = specification.request;
    if (request.base && (kind != kSplit || !specification.SharesSegments())) {
      for (const Bucket& bucket : request.base->buckets) AddSegmentTasks(kind, bucket);
    }
    const uint64_t even_rows = specification.written_row_count /
                               std::max(kSplitTasksPerWorker * request.worker_count, kMinSplitTaskCount);
    const uint64_t task_rows =
        std::clamp((even_rows / kRowGroupRows + 1) * kRowGroupRows, kMinSplitRows, kMaxSplitRows);
    std::map<std::string, size_t> last_tasks;  // by worker
    for (size_t index = 0; index < request.files.size(); ++index) {
      const SourceFile& file = request.files[index];
      const uint64_t step = IsSeekable(file) ? task_rows : file.row_count;
      for (uint64_t first = 0; first < file.row_count; first += step) {
        const uint64_t row_count = std::min(step, file.row_count - first);
        if (!last_tasks.contains(file.worker) ||
            tasks[last_tasks[file.worker]].weight - 1 + row_count > task_rows) {
          last_tasks[file.worker] = tasks.size();
          AddTask(kind).source_file = index;
        }
        LocalTask& task = tasks[last_tasks[file.worker]];
        task.weight += row_count;
        task.memory_bytes = EstimateTaskMemory(task.weight);
        sources[last_tasks[file.worker]].file_ranges.push_back({index, {first, row_count}});
      }
    }
  }

  // One task for each group of segments of about kMaxSplitRows rows.
  void AddSegmentTasks(TaskKind kind, const Bucket& bucket) {
    Bucket group;
    for (const Segment& segment : bucket) {
      if (segment.row_count >= kMinSplitRows && CountStoredRows(group) >= kMaxSplitRows / 2)
        AddTask(kind, std::exchange(group, {}));
      group.push_back(segment);
    }
    if (!group.empty()) AddTask(kind, group);
  }

  void AddBaseTasks() {
    const Snapshot& base = *specification.request.base;
    const bool is_needed =
        !specification.request.replaced_dates.empty() ||
        std::ranges::any_of(specification.key_checks,
                            [](const KeyCheck& check) { return !check.base_filter.empty(); }) ||
        std::ranges::any_of(specification.rules.domains, [&](const auto& domain) {
          return !HasDomainHash(base, domain.first, domain.second.hash);
        });
    for (size_t bucket = 0; is_needed && bucket < base.buckets.size(); ++bucket) {
      size_t task = tasks.size();
      AddSegmentTasks(kBase, base.buckets[bucket]);
      for (; task < tasks.size(); ++task) results.push_back({{task, kSummaryOutput}, bucket});
    }
  }

  // The largest first, so that none finishes last. The parts of a bucket divide the split tasks among them.
  void AddMergeTasks(size_t split_count) {
    const std::vector<uint64_t> row_counts = EstimateBucketRows(specification);
    std::vector<size_t> buckets(row_counts.size());
    std::iota(buckets.begin(), buckets.end(), 0);
    std::ranges::stable_sort(buckets, std::greater(), [&](size_t bucket) { return row_counts[bucket]; });
    for (const size_t bucket : buckets) {
      const size_t part_count = std::min<size_t>(row_counts[bucket] / kMaxMergeRows + 1, split_count);
      for (size_t part = 0; part < part_count; ++part) {
        LocalTask& task = AddTask(kMerge);
        task.weight += row_counts[bucket] / part_count;
        task.memory_bytes = EstimateTaskMemory(task.weight);
        for (size_t split = part; split < split_count; split += part_count)
          task.inputs.push_back({split, kFirstBundleOutput + bucket});
        AddResult(bucket).segment = {tasks.size() - 1, task.output_count++};
      }
    }
  }

  void AddDomainTasks(size_t key_check) {
    const TableDefinition& table = specification.rules.table;
    const std::string& source =
        table.columns[specification.key_checks[key_check].table_columns[0]].domain_source->table;
    size_t task = tasks.size();
    if (source == table.name) {
      for (const LocalOutput& segment : ListSegmentOutputs()) AddSegmentInputs(AddTask(kDomain), {segment});
    } else {
      for (const Bucket& bucket : specification.request.domain_tables.at(source).buckets)
        AddSegmentTasks(kDomain, bucket);
    }
    for (; task < tasks.size(); ++task) domain_checks[task] = key_check;
  }

  void AddKeyTasks(TaskKind kind) {
    for (size_t index = 0; index < specification.key_task_count; ++index) {
      LocalTask& task = AddTask(kind);
      for (const size_t sender : key_senders) task.inputs.push_back({sender, kFirstBundleOutput + index});
      AddResult();
    }
  }

  TaskSummary RunSqlTask(size_t task, TaskDatabase& database, const SnapshotTaskContext& context) const {
    switch (tasks[task].kind) {
      case kSplit:
        return RunSplitTask(database, context);
      case kBase:
        return RunBaseTask(database, context);
      case kDomain:
        return RunDomainTask(database, context, domain_checks.at(task));
      case kSearch:
        return RunSearchTask(database, context);
      case kHash:
        return RunHashTask(database, context);
      default:
        return RunPublicTableTask(database, context);
    }
  }

  const SnapshotSpecification specification;
  std::vector<LocalTask> tasks;
  std::vector<TaskSources> sources;        // parallel to tasks
  std::map<size_t, size_t> domain_checks;  // by domain task: the index of its KeyCheck
  std::vector<size_t> key_senders;         // the tasks that have an output for each key task
  std::vector<Result> results;
};

SnapshotJob::SnapshotJob(const Catalog& catalog, SnapshotRequest request)
    : state_(std::make_unique<State>(catalog, std::move(request))) {}

SnapshotJob::~SnapshotJob() = default;

const std::vector<LocalTask>& SnapshotJob::GetTasks() const { return state_->tasks; }

const SnapshotSpecification& SnapshotJob::GetSpecification() const { return state_->specification; }

const std::vector<SnapshotJob::Result>& SnapshotJob::GetResults() const { return state_->results; }

void SnapshotJob::RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const {
  const LocalTask& description = state_->tasks.at(task);
  Check(files.inputs.size() == description.inputs.size() &&
            files.segments.size() == description.segments.size(),
        "files is not parallel to the task's inputs and segments");
  if (std::error_code error; !std::filesystem::create_directories(files.output_directory, error) && error)
    throw EnvironmentError(
        fmt::format("cannot create {}: {}", files.output_directory.string(), error.message()));
  LocalTaskFiles task_files = files;
  const SnapshotTaskContext context{state_->specification, state_->sources[task], task_files, stop_token};
  TaskSummary summary;
  if (description.kind == kMerge) {
    summary = RunMergeTask(context);
  } else if (description.kind == kKey) {
    summary = RunKeyTask(context);
  } else if (description.kind == kCompare) {
    summary = RunCompareTask(context);
  } else {
    std::vector<std::filesystem::path> paths = files.segments;
    Bucket segments = context.sources.segments;
    ResolveSegmentInputs(task_files.inputs, paths, segments);
    ReadVerifiedSegments(paths, segments, [&] {
      RunWithDatabase(files.output_directory, stop_token,
                      [&](TaskDatabase& database) { summary = state_->RunSqlTask(task, database, context); });
    });
  }
  GetSystemFileSystem()
      .OpenForWriting(GetOutputPath(files.output_directory, kSummaryOutput), WriteMode::kTruncate)
      ->Append(SerializeSummary(summary));
}

}  // namespace tercet
