// The two kinds of task of a SnapshotJob.
#pragma once

#include <vector>

#include "local/job.h"
#include "local/snapshot/row_validation.h"
#include "local/snapshot/source_file.h"

namespace tercet {

struct SnapshotSpecification {
  TableRules rules;
  std::vector<SourceFile> files;
  std::vector<size_t> cluster_columns;
  size_t bucket_count = 1;
};

inline constexpr size_t kSegmentOutput = 0;
inline constexpr size_t kSummaryOutput = 1;
inline constexpr size_t kMergeOutputCount = 2;

// Validates `rows` of one file. Output i has the rows of bucket i, and the values of the declared and the
// unique keys that hash to i.
void RunSplitTask(TaskDatabase& database, const SnapshotSpecification& specification, size_t file_index,
                  RowRange rows, const LocalTaskFiles& files);

// Reads one bucket's output of every split task, checks the unique keys, and writes the segment and its
// summary.
void RunMergeTask(TaskDatabase& database, const SnapshotSpecification& specification,
                  const LocalTaskFiles& files);

}  // namespace tercet
