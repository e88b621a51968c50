#include "server/coordinator/snapshots/equal_snapshots.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>
#include <mutex>

#include "common/error.h"
#include "common/threads.h"

namespace tercet {
namespace {

// No node stores a digest of a snapshot that was added under an earlier log format.
constexpr int kFirstDigestFormat = 5;

std::string FormatRowDigest(const StoredList& list) {
  return fmt::format("{} {}", CountSnapshotRows(list.snapshot), list.row_hash);
}

ChecksummedStore OpenDigestStore(const CoordinatorContext& context) {
  return ChecksummedStore(context.state_directory / "row_digests", context.file_system);
}

bool HasComparisonConsent(const CoordinatorContext& context, const std::string& table) {
  const auto has_consent = [&](const Approval* approval) {
    return approval->owner == context.organization && approval->query.compared_tables.contains(table) &&
           !approval->IsExpiredAt(std::time(nullptr));
  };
  return context.log.ReadState([&](const LogState& state) {
    return std::ranges::any_of(state.GetApprovals().ListApprovals(context.federation.policy_hash),
                               has_consent);
  });
}

// Of this organization, with the dropped ones.
std::vector<LoggedSnapshot> ListPrivateSnapshots(const CoordinatorContext& context,
                                                 const std::string& table) {
  std::vector<LoggedSnapshot> snapshots;
  context.log.ReadState([&](const LogState& state) {
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.owner == context.organization && snapshot.record->table == table &&
          !snapshot.record->IsPublic())
        snapshots.push_back(snapshot);
    }
  });
  return snapshots;
}

// Copies the digests of `snapshots` and `digests` from `store` to the running workers, and the missing ones
// back. Returns whether a worker responded.
bool SyncRowDigests(const CoordinatorContext& context, ChecksummedStore& store,
                    const std::vector<LoggedSnapshot>& snapshots, RowDigests digests = {}) {
  for (const LoggedSnapshot& snapshot : snapshots) {
    const std::string& snapshot_id = snapshot.record->snapshot_id;
    digests[snapshot_id] = store.ReadRestorableValue(snapshot_id).value_or("");
  }
  const std::vector<WorkerAddress> workers = context.ListLiveWorkers();
  std::mutex mutex;
  RowDigests restored_digests;
  bool has_response = false;
  RunInParallel(workers.size(), [&](size_t index) {
    try {
      RowDigests response = context.CallWorker(workers[index], kExchangeRowDigests, digests);
      const std::scoped_lock lock(mutex);
      restored_digests.merge(response);
      has_response = true;
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=row_digests_not_exchanged worker={} cause={:?}", workers[index].name, error.what());
    }
  });
  for (const auto& [snapshot_id, digest] : restored_digests) store.WriteValue(snapshot_id, digest);
  return has_response;
}

// `store` lacks the snapshots that a coordinator with another state directory has added.
std::optional<std::string> FindRowDigest(ChecksummedStore& store, SnapshotReplicas& replicas,
                                         const LoggedSnapshot& snapshot) {
  const std::string& snapshot_id = snapshot.record->snapshot_id;
  if (std::optional<std::string> digest = store.ReadRestorableValue(snapshot_id)) return digest;
  if (snapshot.is_dropped || replicas.GetHealth().lost_snapshot_ids.contains(snapshot_id))
    return std::nullopt;
  return FormatRowDigest(replicas.LoadList(snapshot));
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
  ChecksummedStore store = OpenDigestStore(context);
  store.WriteValue(record.snapshot_id, digest);
  const std::vector<LoggedSnapshot> snapshots = ListPrivateSnapshots(context, record.table);
  if (!SyncRowDigests(context, store, snapshots, {{record.snapshot_id, digest}}))
    spdlog::warn("event=row_digest_not_replicated snapshot={}", record.snapshot_id);
  if (!HasComparisonConsent(context, record.table)) return;
  for (const LoggedSnapshot& snapshot : snapshots) {
    try {
      if (!record.equal_versions.contains(snapshot.first_equal_version) &&
          FindRowDigest(store, replicas, snapshot) == digest)
        record.equal_versions.insert(snapshot.first_equal_version);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=row_digest_unavailable snapshot={} cause={:?}", snapshot.record->snapshot_id,
                   error.what());
    }
  }
}

void CompareRetainedSnapshots(const CoordinatorContext& context, SnapshotReplicas& replicas,
                              ApprovalRecord& record) {
  std::set<std::string> tables;
  for (const ApprovedQuery& query : record.queries) {
    if (query.query_template || !record.terms.absent_owners.empty())
      tables.insert(query.compared_tables.begin(), query.compared_tables.end());
  }
  for (const std::string& table : tables) {
    ChecksummedStore store = OpenDigestStore(context);
    std::map<std::string, std::set<uint64_t>> versions_by_digest;
    std::set<std::string> retained_digests;
    const std::vector<LoggedSnapshot> snapshots = ListPrivateSnapshots(context, table);
    const auto lacks_digest = [&](const LoggedSnapshot& snapshot) {
      return snapshot.format >= kFirstDigestFormat &&
             !store.ReadRestorableValue(snapshot.record->snapshot_id);
    };
    if (std::ranges::any_of(snapshots, lacks_digest) && !SyncRowDigests(context, store, snapshots)) {
      throw EnvironmentError(fmt::format("waiting for a worker of {} to supply the row digests of table {}",
                                         context.organization, table));
    }
    for (const LoggedSnapshot& snapshot : snapshots) {
      const std::optional<std::string> digest = FindRowDigest(store, replicas, snapshot);
      if (!digest) continue;
      versions_by_digest[*digest].insert(snapshot.first_equal_version);
      if (!snapshot.is_dropped) retained_digests.insert(*digest);
    }
    std::set<std::set<uint64_t>> groups;  // in an order that does not depend on the digests
    for (const std::string& digest : retained_digests) {
      if (versions_by_digest.at(digest).size() > 1) groups.insert(versions_by_digest.at(digest));
    }
    if (!groups.empty()) record.equal_versions[table] = std::move(groups);
  }
}

}  // namespace tercet
