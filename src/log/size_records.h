// The size bounds that owners have published: the part of LogState that size records change.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "log/entry.h"
#include "log/records.h"

namespace tercet {

// Not thread-safe.
class SizeRecords {
 public:
  void ApplyRecord(const LogEntry& entry, SizeRecord record);

  // The bounds in the entries up to `log_index` that were measured on the snapshots `versions`. An entry
  // does not count if its author has since got a part of another table among them.
  SizeBounds SelectBounds(const SnapshotVersions& versions, uint64_t log_index) const;
  // The largest bound of the statistic that `owner` has published for any snapshot; 0 if there is none.
  uint64_t GetLargestBound(const std::string& owner, const std::string& statistic_id) const;
  // True if `owner` has measured its snapshots among `versions` for all its approvals up to `approval_index`,
  // under `policy_hash`.
  bool IsMeasured(const std::string& owner, const SnapshotVersions& versions, uint64_t approval_index,
                  const std::string& policy_hash) const;

 private:
  std::map<std::string, std::map<uint64_t, SizeRecord>> records_;  // by owner, then log index
  SizeBounds largest_bounds_;
};

// The versions of the parts of `owner`, by table.
std::map<std::string, uint64_t> SelectOwnerVersions(const SnapshotVersions& versions,
                                                    const std::string& owner);

}  // namespace tercet
