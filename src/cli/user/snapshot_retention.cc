#include "cli/user/snapshot_retention.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <ranges>

namespace tercet {

std::vector<SnapshotInfo> ListExpiredSnapshots(const std::vector<SnapshotInfo>& snapshots,
                                               const std::string& owner, const std::string& table,
                                               const RetentionRule& rule, int64_t unix_time) {
  std::map<std::string, size_t> newer_counts;  // by table
  std::vector<SnapshotInfo> expired;
  for (const SnapshotInfo& snapshot : std::views::reverse(snapshots)) {
    if (snapshot.owner != owner || (!table.empty() && snapshot.table != table)) continue;
    const bool is_recent = rule.kept_days > 0 && std::chrono::seconds(unix_time - snapshot.unix_time) <
                                                     std::chrono::days(rule.kept_days);
    if (newer_counts[snapshot.table]++ >= std::max<size_t>(rule.kept_count, 1) && !is_recent &&
        !snapshot.is_current)
      expired.push_back(snapshot);
  }
  std::ranges::reverse(expired);
  return expired;
}

}  // namespace tercet
