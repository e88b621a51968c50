// One immutable version of an owner's part of a table.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

namespace tercet {

// A Parquet file with every column of the table, in the schema's order and types.
struct Segment {
  std::string id;  // SHA-256 of the file, in hexadecimal; equal segments of two snapshots have one ID
  uint64_t row_count = 0;
  uint64_t byte_count = 0;

  bool operator==(const Segment&) const = default;
};

// Only `manifest` may leave the owner's organization.
struct Snapshot {
  std::string table;
  Manifest manifest;
  // Their number is a power of two. Storing segment i of every table on the same workers lets most tasks
  // that read several tables find them in one place.
  std::vector<Segment> segments;
  // If not empty, segment i holds the rows whose values of these columns hash to bucket i.
  std::vector<size_t> cluster_columns;
  // By column: HashDomain of the domain against which it was validated. A public table may change later.
  std::map<size_t, std::string> domain_hashes;
};

uint64_t CountSnapshotRows(const Snapshot& snapshot);

// Versioned JSON text. ParseSnapshot throws EnvironmentError on malformed text or an unknown version.
std::string SerializeSnapshot(const Snapshot& snapshot);
Snapshot ParseSnapshot(std::string_view text);

}  // namespace tercet
