// The decisions that all tasks of a SnapshotJob share: the buckets, and the checks that span several rows.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "local/snapshot/row_validation.h"
#include "local/snapshot/snapshot_request.h"

namespace tercet {

// A column that tasks exchange.
struct TaskColumn {
  std::string sql;  // over the table's positional names; it has GetStoredType(type)
  SqlType type;
};

// Brings the fingerprints of a key together from all segments.
struct KeyCheck {
  enum class Kind {
    kUnique,
    kCount,
    kDomain,  // of a column of a large public table, or of the table itself
  };

  Kind kind = Kind::kCount;
  std::vector<size_t> table_columns;
  std::vector<size_t> columns;  // ascending indexes in SnapshotSpecification::columns
  // SQL that selects the rows of the shared segments that the check needs. Empty if it needs none.
  std::string base_filter;
};

struct SnapshotSpecification {
  // Throws UserError if the owner does not own the table, or if a domain's table has no snapshot.
  SnapshotSpecification(const Catalog& catalog, SnapshotRequest snapshot_request);

  bool SharesSegments() const { return request.base && !request.rewrites_base; }

  SnapshotRequest request;  // the segments of its base have the replaced dates among their deleted ones
  TableRules rules;
  uint64_t written_row_count = 0;  // an upper bound
  std::vector<size_t> cluster_columns;
  size_t bucket_count = 1;
  std::vector<TaskColumn> columns;  // the table's, then any that only key checks use
  std::vector<KeyCheck> key_checks;
  size_t key_task_count = 0;
};

// True if `key` includes a unique key, so that it has as many values as the table has rows.
bool IsUniqueKey(const TableDefinition& table, const std::vector<size_t>& key);

// By bucket, of the rows that the job writes.
std::vector<uint64_t> EstimateBucketRows(const SnapshotSpecification& specification);

}  // namespace tercet
