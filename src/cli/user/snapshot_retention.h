// Which of an organization's snapshots a retention rule removes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "server/api/api.h"

namespace tercet {

// A snapshot stays if either limit keeps it.
struct RetentionRule {
  uint64_t kept_count = 1;  // the newest of each table; the newest one always stays
  uint64_t kept_days = 0;   // and those that were added within this many days
};

// The snapshots of `owner` that `rule` does not keep, oldest first, pinned ones included. `snapshots` is in
// the order of versions and has no dropped one. An empty `table` stands for every table.
std::vector<SnapshotInfo> ListExpiredSnapshots(const std::vector<SnapshotInfo>& snapshots,
                                               const std::string& owner, const std::string& table,
                                               const RetentionRule& rule, int64_t unix_time);

}  // namespace tercet
