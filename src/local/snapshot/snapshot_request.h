// What a new snapshot is made of.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "local/ingest/source_file.h"
#include "local/snapshot/snapshot.h"

namespace tercet {

// By index of a KeyCheck: fingerprints that occur twice in a unique key, or that a domain lacks.
using SuspectFingerprints = std::map<size_t, std::set<int64_t>>;

struct SnapshotRequest {
  std::string table;
  std::string owner;
  std::vector<SourceFile> files;  // may be empty: the owner has no rows
  size_t worker_count = 1;        // affects only the number of segments and tasks
  // The snapshot whose rows the new one keeps, except those with `replaced_dates`. Each row of `files` must
  // have one of these dates, if there are any.
  std::optional<Snapshot> base;
  DatesByColumn replaced_dates;
  bool rewrites_base = false;  // writes the rows of `base` anew, instead of sharing its segments
  std::map<std::string, Snapshot> domain_tables;  // the large public tables that domains refer to
  // If there are any, the job only searches for the rows that have them.
  SuspectFingerprints suspects;
  // The job only finds the `files` that have a row which `base` lacks, or has less often.
  bool compares_rows = false;
  // If there are any, the job only hashes the rows of `base` that have one of these dates.
  DatesByColumn hashed_dates;
};

struct ManifestFloors {
  // The manifest of the owner's previous snapshot of the table. A bound stays until it is exceeded (I2).
  std::optional<Manifest> previous;
  // Bounds that the owner chose. Entries that are missing, or below the data's own bounds, have no effect.
  std::optional<Manifest> pinned;
};

}  // namespace tercet
