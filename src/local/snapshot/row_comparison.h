// Compares a delivery with the rows that a snapshot has already, by jobs that read the snapshot's segments.
#pragma once

#include <optional>
#include <string>

#include "local/snapshot/snapshot_builder.h"

namespace tercet {

// The rows of a small part of a new delivery may all recur by chance.
inline constexpr uint64_t kMaxRecurringRowPercent = 10;

// The path of a non-empty file of `request` of which `request.base` has each row at least as often.
// Files of up to 16 rows count only if they add up to more than a tenth of all files' rows.
// Rows are compared by 64-bit hashes. No job runs if each file has a date outside the base's range.
std::optional<std::string> FindContainedFile(const Catalog& catalog, SnapshotRequest request,
                                             const SnapshotJobRunner& run_job);

// The size of the multiset intersection of the rows of `request.files` and `request.base`, by 64-bit hashes.
uint64_t CountSharedRows(const Catalog& catalog, SnapshotRequest request, const SnapshotJobRunner& run_job);

// HashRows of the rows of `request.base` that `request` replaces. No job runs without replaced_dates.
uint64_t HashReplacedRows(const Catalog& catalog, SnapshotRequest request, const SnapshotJobRunner& run_job);

}  // namespace tercet
