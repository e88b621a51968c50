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
  uint64_t max_length = 0;       // bytes; VARCHAR only
  bool has_few_values = false;   // at most kFewValuesBound distinct values, NULL included
  bool has_small_total = false;  // the magnitudes of all values add up to at most GetSmallTotalBound
  // Exactly those values, if every organization may see the column (I3).
  std::optional<std::vector<SqlValue>> values;
  // A DATE or TIMESTAMP that had few values in many rows, in this snapshot or an earlier one.
  bool has_repeated_dates = false;
};

// For an integer or DECIMAL column: 16 times the largest magnitude of its type, and at least 2^56, unscaled.
// Real amounts stay far below it, and no 15 rows can reach it (journal/column_totals.md).
BigInt GetSmallTotalBound(const ColumnDefinition& column);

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

// The log and the catalog hold the rows of a public table up to this count. A larger one is stored in
// segments.
inline constexpr uint64_t kMaxSmallPublicRows = 4'096;

// Exact, and of the non-NULL values.
struct PublicColumnStatistics {
  bool has_nulls = false;
  uint64_t distinct_count = 0;
  SqlValue minimum;  // exact types only; NULL if there are no values
  SqlValue maximum;
  uint64_t max_length = 0;                      // bytes; VARCHAR only
  std::optional<std::vector<SqlValue>> values;  // distinct, if they are few
};

struct PublicTableStatistics {
  uint64_t row_count = 0;
  std::vector<PublicColumnStatistics> columns;  // parallel to TableDefinition::columns
};

// A federation with one pinned snapshot of each table part that a batch reads.
struct Catalog {
  Federation federation;
  std::map<std::string, std::map<std::string, Manifest>> manifests;  // by table, then owner
  std::map<std::string, std::vector<SqlRow>> public_rows;            // by small public table
  SizeBounds size_bounds;                                          // measured on the snapshots of `manifests`
  std::map<std::string, PublicTableStatistics> public_statistics;  // by large public table
  std::set<std::string> absent_owners;                             // see RemoveOwners
  bool keeps_replaced_builder = false;                             // as in CompileOptions

  // Requires a snapshot of the public `table`, small or large.
  uint64_t CountPublicRows(const std::string& table) const;
  // The declared non-NULL values of a column, sorted and distinct. std::nullopt also if they are those of a
  // large public table's column, and too many for its statistics.
  std::optional<std::vector<SqlValue>> GetDomain(const ColumnReference& column) const;
};

// `catalog` as if `owners` owned no private table. A table that has no other owner keeps them, without
// manifests. They may be down, so a plan gives them no task unless they are computing parties.
Catalog RemoveOwners(Catalog catalog, const std::set<std::string>& owners);

}  // namespace tercet
