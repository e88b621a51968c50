// What the tasks of a SnapshotJob report to the process that builds the snapshot.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "local/snapshot/row_hashes.h"
#include "local/snapshot/snapshot_request.h"

namespace tercet {

// A row whose unique key has a suspect fingerprint.
struct KeyOccurrence {
  size_t key_check = 0;
  SqlRow values;       // as text
  std::string source;  // a file's path, or a phrase for the base snapshot
};

// Each kind of task fills some of the fields.
struct TaskSummary {
  Bucket segments;
  std::vector<ColumnSummary> columns;
  std::map<size_t, uint64_t> fingerprint_counts;  // distinct ones, by index of a KeyCheck
  SuspectFingerprints suspects;
  std::vector<KeyOccurrence> occurrences;
  RowHashesByFile row_hashes;
  std::set<size_t> files_with_new_rows;  // indexes in SnapshotRequest::files
  uint64_t shared_row_count = 0;         // of CountSharedRows
  // One of these two describes a public table.
  std::optional<std::vector<SqlRow>> public_rows;  // sorted
  std::optional<PublicTableStatistics> public_statistics;
};

void MergeColumnSummary(ColumnSummary& target, const ColumnSummary& source);

std::string SerializeSummary(const TaskSummary& summary);
// Throws EnvironmentError if `text` is malformed.
TaskSummary ParseSummary(const std::string& text);

}  // namespace tercet
