// The rules of LogState for deliveries, compactions and drops, and its queries about snapshots.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <ranges>

#include "catalog/serialization.h"
#include "common/crypto.h"
#include "common/error.h"
#include "log/approval_rules.h"
#include "log/log_state.h"
#include "log/reruns.h"

namespace tercet {
namespace {

// Equal hashes imply equal rows. A small table's rows are logged in sorted order, and a large one's segments
// are named by their hashes.
std::string HashPublicRows(const SnapshotRecord& snapshot) {
  if (snapshot.public_rows) return ComputeSha256(nlohmann::json(*snapshot.public_rows).dump());
  const std::string& text = snapshot.public_segments.value().segment_list;
  const nlohmann::json list = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return ComputeSha256(list.contains("buckets") ? list.at("buckets").dump() : text);
}

}  // namespace

void LogState::CheckEqualVersions(const std::set<uint64_t>& versions, const std::string& table,
                                  const std::string& owner) const {
  for (const uint64_t version : versions) {
    const auto equal = snapshots_.find(version);
    if (equal == snapshots_.end() || equal->second.owner != owner || equal->second.record->table != table ||
        equal->second.record->IsPublic())
      throw UserError(fmt::format("equal_versions lists {}, which is no private snapshot of table {} at {}",
                                  version, table, owner));
  }
}

// There are several if equal snapshots were added without a comparison.
void LogState::MergeEqualVersions(const std::set<uint64_t>& versions) {
  if (versions.size() < 2) return;
  const uint64_t first_equal_version = snapshots_.at(*versions.begin()).first_equal_version;
  for (LoggedSnapshot& snapshot : std::views::values(snapshots_)) {
    if (versions.contains(snapshot.first_equal_version)) snapshot.first_equal_version = first_equal_version;
  }
}

void LogState::ApplyRecord(const LogEntry& entry, SnapshotRecord record) {
  DeliveryRecord delivery;
  delivery.snapshots.push_back(std::move(record));
  ApplyRecord(entry, std::move(delivery));
}

void LogState::ApplyRecord(const LogEntry& entry, DeliveryRecord record) {
  const std::string& owner = entry.statement.author;
  std::set<std::string> tables;
  for (const SnapshotRecord& snapshot : record.snapshots) {
    if (IsSnapshotDropped(owner, snapshot.snapshot_id))
      throw UserError("the snapshot was dropped or abandoned; add it again");
    if (FindSnapshotVersion(owner, snapshot.snapshot_id)) return;
    if (!snapshot.business_date.empty()) ParseIsoDate(snapshot.business_date);
    if (snapshots_.contains(snapshot.kept_version) && snapshots_.at(snapshot.kept_version).is_dropped) {
      throw UserError(fmt::format(
          "snapshot {} of table {}, whose rows this one would keep, was dropped; repeat the command",
          snapshot.kept_version, snapshot.table));
    }
    if (snapshot.IsPublic() && !snapshot.equal_versions.empty())
      throw UserError("equal_versions is not empty for the public table " + snapshot.table);
    CheckEqualVersions(snapshot.equal_versions, snapshot.table, owner);
    if (!tables.insert(snapshot.table).second)
      throw UserError("the delivery has two snapshots of table " + snapshot.table);
    for (const auto& [version, later] : std::views::reverse(snapshots_)) {
      if (later.log_index <= snapshot.base_index) break;
      if (later.owner != owner || later.record->table != snapshot.table) continue;
      throw UserError(
          fmt::format("snapshot {} of table {} was added at the same time; add this one again if it is newer",
                      version, snapshot.table));
    }
  }
  for (SnapshotRecord& snapshot : record.snapshots) {
    const uint64_t version =
        std::max<uint64_t>(entry.position.index, snapshots_.empty() ? 0 : snapshots_.rbegin()->first + 1);
    snapshot_versions_[{owner, snapshot.snapshot_id}] = version;
    RecordPolicyUse(snapshot.policy_hash);
    live_versions_[{snapshot.table, owner}].insert(version);
    delivery_orders_[{snapshot.table, owner}].AddSnapshot(version, snapshot.business_date);
    const uint64_t content_version =
        snapshot.IsPublic()
            ? content_versions_.try_emplace({{snapshot.table, owner}, HashPublicRows(snapshot)}, version)
                  .first->second
            : version;
    const uint64_t first_equal_version =
        snapshot.equal_versions.empty() ? content_version
                                        : snapshots_.at(*snapshot.equal_versions.begin()).first_equal_version;
    MergeEqualVersions(snapshot.equal_versions);
    const auto shared_record = std::make_shared<const SnapshotRecord>(std::move(snapshot));
    snapshots_[version] = {.owner = owner,
                           .unix_time = entry.unix_time,
                           .record = shared_record,
                           .log_index = entry.position.index,
                           .list_id = shared_record->snapshot_id,
                           .policy_hashes = {shared_record->policy_hash},
                           .format = format_,
                           .content_version = content_version,
                           .first_equal_version = first_equal_version};
  }
}

// All attempts of a batch must read the rows in one order (I11), so a pinned snapshot keeps its segments.
void LogState::ApplyRecord(const LogEntry& entry, const CompactionRecord& record) {
  const std::optional<uint64_t> version = FindSnapshotVersion(entry.statement.author, record.snapshot_id);
  if (!version || IsSnapshotDropped(entry.statement.author, record.list_id))
    throw UserError("the compaction was abandoned");
  if (const auto batch_id = FindPinningBatch(*version);
      batch_id && !(record.is_reversal && record.list_id == record.snapshot_id))
    throw UserError(fmt::format("snapshot {} is pinned by the unfinished batch {}", *version, *batch_id));
  snapshots_.at(*version).list_id = record.list_id;
}

// Format 2 does not mark pruning. It dropped the oldest first, and kept the newest, current and pinned
// snapshots.
bool LogState::CouldBeFormat2Pruning(uint64_t version) const {
  const std::string& owner = snapshots_.at(version).owner;
  const std::string& table = snapshots_.at(version).record->table;
  const std::set<uint64_t>& versions = live_versions_.at({table, owner});
  const uint64_t current_version = SortSnapshots(versions).back();
  const auto is_kept = [&](uint64_t older_version) {
    return older_version == current_version || FindPinningBatch(older_version) ||
           std::ranges::any_of(approvals_.ListApprovals(""), [&](const Approval* approval) {
             return FindVersion(approval->query.required_versions, table, owner) == older_version;
           });
  };
  return version != *versions.rbegin() && version != current_version &&
         std::all_of(versions.begin(), versions.find(version), is_kept);
}

void LogState::ApplyRecord(const LogEntry& entry, const DropRecord& record) {
  if (const auto version = FindSnapshotVersion(entry.statement.author, record.snapshot_id)) {
    if (record.is_abandonment) return;
    if (const auto batch_id = FindPinningBatch(*version)) {
      throw UserError(fmt::format(
          "snapshot {} is pinned by the unfinished batch {}; wait for it or cancel it", *version, *batch_id));
    }
    if (const auto batch_id = FindUnreceivedReader(*version); batch_id && record.is_pruning) {
      throw UserError(
          fmt::format("snapshot {} is pinned until the recipient of batch {} has stored its answers",
                      *version, *batch_id));
    }
    LoggedSnapshot& snapshot = snapshots_.at(*version);
    const PartKey part{snapshot.record->table, snapshot.owner};
    DeliveryOrder& order = delivery_orders_.at(part);
    if (snapshot.is_dropped && (record.is_pruning || format_ < 3)) return;
    if (record.base_index != 0 && retention_indexes_[*version] > record.base_index)
      throw UserError(fmt::format("a drop or an approval has preceded the pruning of snapshot {}", *version));
    if (format_ < 3 ? CouldBeFormat2Pruning(*version) : record.is_pruning) {
      order.PruneSnapshot(*version);
    } else {
      order.RetractSnapshot(*version);
      if (format_ < 3) order.SkipPrunedSnapshots();
      for (const uint64_t other : live_versions_.at(part)) retention_indexes_[other] = entry.position.index;
    }
    snapshot.is_dropped = true;
    live_versions_.at(part).erase(*version);
  }
  dropped_snapshots_.emplace(entry.statement.author, record.snapshot_id);
}

std::optional<uint64_t> LogState::FindSnapshotVersion(const std::string& owner,
                                                      const std::string& snapshot_id) const {
  const auto version = snapshot_versions_.find({owner, snapshot_id});
  if (version == snapshot_versions_.end()) return std::nullopt;
  return version->second;
}

bool LogState::IsSnapshotDropped(const std::string& owner, const std::string& snapshot_id) const {
  return dropped_snapshots_.contains({owner, snapshot_id});
}

std::optional<std::string> LogState::FindPinningBatch(uint64_t version) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  for (const std::string& batch_id : unfinished_batch_ids_) {
    const BatchRecord& batch = *batches_.at(batch_id).record;
    if (FindVersion(batch.versions, snapshot.record->table, snapshot.owner) != version) continue;
    for (const BatchQuery& query : batch.queries) {
      if (!query.refusal && std::ranges::count(query.tables, snapshot.record->table) > 0) return batch_id;
    }
  }
  return std::nullopt;
}

std::optional<std::string> LogState::FindUnreceivedReader(uint64_t version) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  for (const std::string& batch_id : unreceived_batch_ids_) {
    const LoggedBatch& batch = batches_.at(batch_id);
    if (snapshot.is_dropped || policy_changes_.HasLeft(batch.record->recipient) ||
        FindVersion(batch.record->versions, snapshot.record->table, snapshot.owner) != version)
      continue;
    for (size_t query = 0; query < batch.outcomes.size(); ++query) {
      if (batch.AwaitsReceipt(query) &&
          std::ranges::count(batch.record->queries[query].tables, snapshot.record->table) > 0)
        return batch_id;
    }
  }
  return std::nullopt;
}

std::vector<uint64_t> LogState::SortSnapshots(const std::set<uint64_t>& versions) const {
  const auto get_date = [&](uint64_t version) -> const std::string& {
    return snapshots_.at(version).record->business_date;
  };
  std::vector<uint64_t> sorted(versions.begin(), versions.end());
  // A snapshot without a date keeps its position.
  for (auto start = sorted.begin(); start != sorted.end();) {
    const auto end =
        std::find_if(start, sorted.end(), [&](uint64_t version) { return get_date(version).empty(); });
    std::ranges::stable_sort(start, end, {}, get_date);
    start = end == sorted.end() ? end : end + 1;
  }
  return sorted;
}

bool LogState::HasRevertedPolicy(uint64_t version) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  return snapshot.format == 1 && std::ranges::none_of(snapshot.policy_hashes, [&](const std::string& hash) {
           return later_format_policy_hashes_.contains(hash);
         });
}

SnapshotVersions LogState::GetLatestVersions(const std::string& policy_hash,
                                             const std::string& business_date) const {
  SnapshotVersions latest;
  for (const auto& [part, order] : delivery_orders_) {
    std::optional<uint64_t> version =
        business_date.empty() ? order.FindLatestVersion() : order.FindVersionForDate(business_date);
    // Format 1 has no dates, so its snapshots are ordered by version.
    const std::set<uint64_t>& versions = live_versions_.at(part);
    while (version && *version != *versions.begin() && HasRevertedPolicy(*version) &&
           !snapshots_.at(*version).policy_hashes.contains(policy_hash))
      version = *std::prev(versions.find(*version));
    if (version && snapshots_.at(*version).policy_hashes.contains(policy_hash))
      latest[part.first][part.second] = *version;
  }
  return latest;
}

std::optional<std::string> LogState::FindPrunedDate(const std::string& table, const std::string& owner,
                                                    const std::string& business_date) const {
  const auto order = delivery_orders_.find({table, owner});
  return order == delivery_orders_.end() ? std::nullopt : order->second.FindPrunedDate(business_date);
}

std::vector<uint64_t> LogState::ListSuccessors(uint64_t version, int format) const {
  const LoggedSnapshot& snapshot = snapshots_.at(version);
  if (format >= 3 && !snapshot.is_dropped) {
    std::vector<uint64_t> successors =
        delivery_orders_.at({snapshot.record->table, snapshot.owner}).ListSuccessors(version);
    std::erase_if(successors, [&](uint64_t successor) {
      return HasRevertedPolicy(successor) &&
             !snapshots_.at(successor).policy_hashes.contains(snapshot.record->policy_hash);
    });
    return successors;
  }
  std::vector<uint64_t> sorted = SortSnapshots(live_versions_.at({snapshot.record->table, snapshot.owner}));
  const auto position = std::ranges::find(sorted, version);
  if (position != sorted.end()) sorted.erase(sorted.begin(), position + 1);
  return sorted;
}

void LogState::CheckVersions(const SnapshotVersions& versions, const std::string& policy_hash) const {
  for (const auto& [table, parts] : versions) {
    for (const auto& [owner, version] : parts) {
      const auto found = snapshots_.find(version);
      if (found == snapshots_.end() || found->second.owner != owner || found->second.record->table != table) {
        throw UserError(fmt::format("{} has no snapshot {} of table {}", owner, version, table));
      }
      if (found->second.is_dropped) throw UserError(fmt::format("snapshot {} was dropped", version));
      if (!found->second.policy_hashes.contains(policy_hash)) {
        throw UserError(fmt::format("snapshot {} was validated under another policy", version));
      }
    }
  }
}

std::set<uint64_t> LogState::ListVersionsPinnedByApprovals(const std::string& policy_hash) const {
  std::set<uint64_t> pinned_versions;
  for (const auto& [version, snapshot] : snapshots_) {
    if (FindUnreceivedReader(version)) pinned_versions.insert(version);
  }
  for (const Approval* approval : approvals_.ListApprovals("")) {
    if (approval->is_ended ||
        (approval->policy_hash != policy_hash && policy_changes_.HasLeft(approval->owner)))
      continue;
    std::set<uint64_t> versions;
    for (const auto& [table, parts] : approval->query.required_versions) {
      for (const auto& [owner, version] : parts) versions.insert(version);
    }
    const auto is_live = [&](uint64_t version) {
      return snapshots_.contains(version) && !snapshots_.at(version).is_dropped;
    };
    if (!approval->IsExpiredAt(std::time(nullptr)) && std::ranges::all_of(versions, is_live))
      pinned_versions.merge(versions);
  }
  return pinned_versions;
}

}  // namespace tercet
