// The kinds of task of a SnapshotJob. Each returns its summary, and writes its other outputs.
#pragma once

#include <optional>
#include <vector>

#include "local/bundle.h"
#include "local/job.h"
#include "local/snapshot/snapshot_specification.h"
#include "local/snapshot/task_summary.h"

namespace tercet {

inline constexpr size_t kSummaryOutput = 0;
// Then one bundle per bucket or per key task. A merge task's segment is its last output.
inline constexpr size_t kFirstBundleOutput = 1;

struct FileRange {
  size_t file = 0;  // index in SnapshotRequest::files
  RowRange rows;
};

// The rows that a task reads through DuckDB.
struct TaskSources {
  std::vector<FileRange> file_ranges;
  Bucket segments;  // parallel to LocalTask::segments
};

struct SourceRows {
  std::string sql;  // a FROM item
  std::string name;
  RowValidator::RowDescriber describe_row;
  const FileRange* range = nullptr;  // null for segments
};

struct SnapshotTaskContext {
  const SnapshotSpecification& specification;
  const TaskSources& sources;
  const LocalTaskFiles& files;
  const std::stop_token& stop_token;

  // A FROM item with the rows of `sources.segments`, under positional names.
  std::string FormatSegmentRows() const;
  // Calls `read_rows` for each file range, then for the segments. Throws UserError if a file has changed.
  void VisitSources(TaskDatabase& database, const std::function<void(const SourceRows&)>& read_rows) const;
  void WriteBundles(const std::vector<Bundle>& bundles) const;
};

std::string GetKeySection(size_t key_check);
inline const std::string kRowSection = "rows";
// In a split task's first bundle, once per FileRange: the file's index and HashRows of the range.
inline const std::string kRowHashSection = "row_hash";

// Validates the rows of its sources, and writes them to one bundle per bucket.
TaskSummary RunSplitTask(TaskDatabase& database, const SnapshotTaskContext& context);
// Writes the rows of its inputs as one segment, and sends the fingerprints of their keys.
TaskSummary RunMergeTask(const SnapshotTaskContext& context);
// Counts the deleted rows of shared segments, checks changed domains, and sends the fingerprints that checks
// need.
TaskSummary RunBaseTask(TaskDatabase& database, const SnapshotTaskContext& context);
// Sends the fingerprints of the domain of `key_check`, whose table is in the task's segments or inputs.
TaskSummary RunDomainTask(TaskDatabase& database, const SnapshotTaskContext& context, size_t key_check);
// Counts and checks one partition of the fingerprints.
TaskSummary RunKeyTask(const SnapshotTaskContext& context);
// Lists the rows of its sources that have suspect fingerprints. Throws UserError for one outside its domain.
TaskSummary RunSearchTask(TaskDatabase& database, const SnapshotTaskContext& context);
// Sends the hash of each row of its sources. With hashed_dates, returns HashRows of those rows as that of
// file 0.
TaskSummary RunHashTask(TaskDatabase& database, const SnapshotTaskContext& context);
// Compares one partition of the hashes of each file's rows with those of the base's rows.
TaskSummary RunCompareTask(const SnapshotTaskContext& context);
// Reads the rows or the statistics of a public table from its inputs, which are all of its segments.
TaskSummary RunPublicTableTask(TaskDatabase& database, const SnapshotTaskContext& context);

}  // namespace tercet
