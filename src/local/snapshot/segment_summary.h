// The exact statistics of one bucket of a snapshot, and the manifest that follows from all of them.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "local/snapshot/snapshot_job.h"
#include "local/task_database.h"

namespace tercet {

struct ColumnValues {
  uint64_t max_length = 0;
  // The distinct values as SQL literals. It stops at kFewValuesBound + 1 of them.
  std::set<std::string> values;
};

struct SegmentSummary {
  Segment segment;
  std::vector<uint64_t>
      key_counts;  // of the keys that hash to this bucket; parallel to TableDefinition::keys
  std::vector<ColumnValues> columns;
};

// `source` is a FROM item with the columns of `table` under their positional names.
std::vector<ColumnValues> SummarizeColumns(TaskDatabase& database, const TableDefinition& table,
                                           const std::string& source);

std::string SerializeSummary(const SegmentSummary& summary);
// Throws EnvironmentError if `text` is malformed.
SegmentSummary ParseSummary(const std::string& text);

// Rounds `length` up to a positive multiple of 4 with at most 4 significant bits.
uint64_t RoundLengthBound(uint64_t length);

Manifest BuildManifest(const TableDefinition& table, const std::vector<SegmentSummary>& summaries,
                       const ManifestFloors& floors);

}  // namespace tercet
