// Everything public that a plan may depend on (I2).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/federation.h"

namespace tercet {

// Columns with at most this many distinct values are marked in the manifest.
inline constexpr uint64_t kFewValuesBound = 256;

struct ColumnBounds {
  uint64_t max_length = 0;      // bytes; VARCHAR only
  bool has_few_values = false;  // at most kFewValuesBound distinct values, NULL included
};

// The upper bounds that an owner publishes about one snapshot of its part of a table.
struct Manifest {
  uint64_t row_bound = 0;
  std::vector<uint64_t> key_bounds;   // parallel to TableDefinition::keys; NULL counts as a value
  std::vector<ColumnBounds> columns;  // parallel to TableDefinition::columns
};

// Rounds `count` up to 4 significant bits, and to at least 256.
uint64_t RoundCountBound(uint64_t count);

// Bounds that owners have published for approved queries: by SizeStatistic::id, then owner.
using SizeBounds = std::map<std::string, std::map<std::string, uint64_t>>;

// A federation with one pinned snapshot of each table part that a batch reads.
struct Catalog {
  Federation federation;
  std::map<std::string, std::map<std::string, Manifest>> manifests;  // by table, then owner
  std::map<std::string, std::vector<SqlRow>> public_rows;            // by table
  SizeBounds size_bounds;  // measured on the snapshots of `manifests`

  // The declared non-NULL values of a column, sorted and distinct.
  std::optional<std::vector<SqlValue>> GetDomain(const ColumnReference& column) const;
};

}  // namespace tercet
