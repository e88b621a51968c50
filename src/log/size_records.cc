#include "log/size_records.h"

#include <algorithm>
#include <ranges>

namespace tercet {

std::map<std::string, uint64_t> SelectOwnerVersions(const SnapshotVersions& versions,
                                                    const std::string& owner) {
  std::map<std::string, uint64_t> owner_versions;
  for (const auto& [table, parts] : versions) {
    if (parts.contains(owner)) owner_versions[table] = parts.at(owner);
  }
  return owner_versions;
}

void SizeRecords::ApplyRecord(const LogEntry& entry, SizeRecord record) {
  for (const PublishedSize& size : record.sizes) {
    uint64_t& largest_bound = largest_bounds_[size.statistic_id][entry.statement.author];
    largest_bound = std::max(largest_bound, size.bound);
  }
  records_[entry.statement.author][entry.position.index] = std::move(record);
}

SizeBounds SizeRecords::SelectBounds(const SnapshotVersions& versions, uint64_t log_index) const {
  SizeBounds bounds;
  for (const auto& [owner, records] : records_) {
    const std::map<std::string, uint64_t> owner_versions = SelectOwnerVersions(versions, owner);
    for (auto entry = records.begin(); entry != records.end() && entry->first <= log_index; ++entry) {
      const SizeRecord& record = entry->second;
      // A statistic does not list a table of which the owner had no part, although it may read it.
      const auto had_part = [&](const std::string& table) { return record.versions.contains(table); };
      if (!std::ranges::all_of(std::views::keys(owner_versions), had_part)) continue;
      const auto has_equal_version = [&](const std::string& table) {
        return owner_versions.contains(table) && record.versions.contains(table) &&
               owner_versions.at(table) == record.versions.at(table);
      };
      for (const PublishedSize& size : record.sizes) {
        if (std::ranges::all_of(size.tables, has_equal_version))
          bounds[size.statistic_id][owner] = size.bound;
      }
    }
  }
  return bounds;
}

uint64_t SizeRecords::GetLargestBound(const std::string& owner, const std::string& statistic_id) const {
  const auto bounds = largest_bounds_.find(statistic_id);
  return bounds != largest_bounds_.end() && bounds->second.contains(owner) ? bounds->second.at(owner) : 0;
}

bool SizeRecords::IsMeasured(const std::string& owner, const SnapshotVersions& versions,
                             uint64_t approval_index, const std::string& policy_hash) const {
  const std::map<std::string, uint64_t> owner_versions = SelectOwnerVersions(versions, owner);
  return records_.contains(owner) &&
         std::ranges::any_of(
             records_.at(owner) | std::views::values | std::views::reverse, [&](const SizeRecord& record) {
               return record.base_index >= approval_index && record.versions == owner_versions &&
                      (record.policy_hash.empty() || record.policy_hash == policy_hash);
             });
}

}  // namespace tercet
