#include "server/coordinator/snapshots/equal_snapshots.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>

#include "common/error.h"

namespace tercet {
namespace {

std::string FormatRowDigest(const StoredList& list) {
  return fmt::format("{} {}", CountSnapshotRows(list.snapshot), list.row_hash);
}

// This organization's private snapshots of `table`, or none without its consent to a comparison.
std::vector<LoggedSnapshot> ListComparableSnapshots(const CoordinatorContext& context,
                                                    const std::string& table) {
  const auto has_consent = [&](const Approval* approval) {
    return approval->owner == context.organization && approval->query.compared_tables.contains(table) &&
           !approval->IsExpiredAt(std::time(nullptr));
  };
  std::vector<LoggedSnapshot> snapshots;
  context.log.ReadState([&](const LogState& state) {
    if (std::ranges::none_of(state.GetApprovals().ListApprovals(context.federation.policy_hash), has_consent))
      return;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.owner == context.organization && snapshot.record->table == table &&
          !snapshot.record->IsPublic())
        snapshots.push_back(snapshot);
    }
  });
  return snapshots;
}

// `store` lacks the snapshots that a coordinator with another state directory has added.
std::optional<std::string> FindRowDigest(ChecksummedStore& store, SnapshotReplicas& replicas,
                                         const LoggedSnapshot& snapshot) {
  const std::string& snapshot_id = snapshot.record->snapshot_id;
  if (std::optional<std::string> digest = store.ReadRestorableValue(snapshot_id)) return digest;
  if (snapshot.is_dropped || replicas.GetHealth().lost_snapshot_ids.contains(snapshot_id))
    return std::nullopt;
  try {
    return FormatRowDigest(replicas.LoadList(snapshot));
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=row_digest_unavailable snapshot={} cause={:?}", snapshot_id, error.what());
    return std::nullopt;
  }
}

}  // namespace

void CompareWithEarlierSnapshots(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                 SnapshotRecord& record) {
  record.equal_versions.clear();
  if (record.IsPublic()) return;
  const StoredList list = replicas.LoadList({.owner = context.organization,
                                             .record = std::make_shared<SnapshotRecord>(record),
                                             .list_id = record.snapshot_id});
  const std::string digest = FormatRowDigest(list);
  ChecksummedStore store(context.state_directory / "row_digests", context.file_system);
  store.WriteValue(record.snapshot_id, digest);
  for (const LoggedSnapshot& snapshot : ListComparableSnapshots(context, record.table)) {
    if (!record.equal_versions.contains(snapshot.first_equal_version) &&
        FindRowDigest(store, replicas, snapshot) == digest)
      record.equal_versions.insert(snapshot.first_equal_version);
  }
}

}  // namespace tercet
