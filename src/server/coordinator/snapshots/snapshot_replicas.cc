#include "server/coordinator/snapshots/snapshot_replicas.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_map>

#include "common/threads.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/coordinator/snapshots/public_segments.h"

namespace tercet {
namespace {

// Has an entry for each segment of which any worker has a file, readable or not.
using ReplicaCounts = std::unordered_map<std::string, size_t>;

ReplicaCounts CountReplicas(const std::vector<WorkerInventory>& inventories) {
  ReplicaCounts counts;
  for (const WorkerInventory& inventory : inventories) {
    for (const std::string& segment_id : inventory.items.segment_ids) ++counts[segment_id];
    for (const std::string& segment_id : inventory.items.unreadable_segment_ids)
      counts.try_emplace(segment_id);
  }
  return counts;
}

void AssessSnapshot(const std::string& snapshot_id, const Snapshot& snapshot, const ReplicaCounts& counts,
                    bool includes_known_workers, ReplicaHealth& health) {
  for (const Segment& segment : ListSegments(snapshot)) {
    const size_t replica_count = counts.contains(segment.id) ? counts.at(segment.id) : 0;
    health.min_replica_count = std::min(health.min_replica_count.value_or(replica_count), replica_count);
    size_t& snapshot_count = health.replica_counts.try_emplace(snapshot_id, replica_count).first->second;
    snapshot_count = std::min(snapshot_count, replica_count);
    if (includes_known_workers && !counts.contains(segment.id)) health.lost_snapshot_ids.insert(snapshot_id);
  }
}

}  // namespace

SnapshotReplicas::SnapshotReplicas(const CoordinatorContext& context,
                                   std::chrono::milliseconds list_loss_timeout,
                                   std::function<void()> request_restart)
    : context_(context),
      list_loss_timeout_(list_loss_timeout),
      request_restart_(std::move(request_restart)),
      workers_(context),
      lists_(context),
      collector_(context, workers_, lists_) {}

StorageWorkers& SnapshotReplicas::RefreshWorkers() {
  workers_.CollectInventories();
  if (has_read_worker_names_) return workers_;
  // Earlier releases stored no roster.
  for (const LoggedSnapshot& snapshot : ListLiveSnapshots()) {
    try {
      workers_.AddWorkers(LoadList(snapshot).worker_names);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=worker_names_unavailable cause={:?}", error.what());  // a repair adds them
    }
  }
  has_read_worker_names_ = true;
  return workers_;
}

void SnapshotReplicas::StoreSegmentList(const CoordinatorContext& job_context, const std::string& list_id,
                                        StoredList list, StorageReservation& reservation) {
  const std::set<std::string> segment_ids = ListSegmentIds(list.snapshot);
  reservation.ReserveItems(segment_ids);
  reservation.ReserveItems({list_id});
  const std::vector<WorkerAddress> workers = RefreshWorkers().ListStorageWorkers();
  const size_t required_count = workers_.CountRequiredReplicas();
  list.worker_names.clear();
  for (const WorkerStatus& worker : workers_.ListKnownWorkers()) list.worker_names.insert(worker.name);
  // A worker may have stopped or lost its disk since it stored a segment.
  if (RestoreSegments(job_context, segment_ids,
                      lists_.StorePendingList(list_id, list, workers, required_count)) < required_count) {
    throw EnvironmentError(fmt::format("waiting for {} replicas of a segment of table {} on running workers",
                                       required_count, list.snapshot.table));
  }
}

StoredList SnapshotReplicas::RequireSegments(const CoordinatorContext& job_context,
                                             const LoggedSnapshot& snapshot,
                                             StorageReservation& reservation) {
  const bool is_own = snapshot.owner == context_.organization;
  if (!is_own || !GetHealth().lost_snapshot_ids.contains(snapshot.record->snapshot_id)) {
    StoredList list = LoadList(snapshot);
    reservation.ReserveItems(ListSegmentIds(list.snapshot));
    if (is_own || FetchPublicSegments(job_context, snapshot, workers_.CollectInventories())) return list;
  }
  throw UserError(fmt::format(
      "the latest snapshot of table {} has lost all replicas of a segment; {} must add all of its rows again",
      snapshot.record->table, snapshot.owner));
}

Snapshot SnapshotReplicas::LoadSnapshot(const std::string& snapshot_id, const Federation& policy) {
  const auto find_snapshot = [&](const LogState& state) {
    std::optional<uint64_t> found = state.FindSnapshotVersion(context_.organization, snapshot_id);
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (!found && snapshot.record->public_segments && snapshot.record->snapshot_id == snapshot_id)
        found = version;
    }
    return state.GetSnapshots().at(found.value());
  };
  const LoggedSnapshot logged = context_.log.ReadState(find_snapshot);
  Snapshot snapshot = LoadList(logged, policy).snapshot;
  if (logged.list_id != snapshot_id) {
    snapshot.compaction_id = logged.list_id;
    const std::scoped_lock lock(health_mutex_);
    compacted_snapshot_ids_.insert(snapshot_id);
  }
  return snapshot;
}

StoredList SnapshotReplicas::LoadList(const LoggedSnapshot& snapshot, const Federation& policy) {
  StoredList list = snapshot.owner == context_.organization
                        ? lists_.LoadList(snapshot.list_id)
                        : StoredList{ParseSnapshot(snapshot.record->public_segments.value().segment_list)};
  // Only a snapshot that keeps rows is compacted. The lists of earlier releases have no history.
  list.history.keeps_rows |= snapshot.list_id != snapshot.record->snapshot_id;
  if (const auto table = policy.tables.find(list.snapshot.table); table != policy.tables.end())
    list.snapshot = WidenSnapshot(std::move(list.snapshot), table->second);
  return list;
}

const StoredList& SnapshotReplicas::GetCachedList(const LoggedSnapshot& snapshot) {
  const std::pair key(snapshot.owner, snapshot.list_id);
  if (!cached_lists_.contains(key)) {
    workers_.AddWorkers(cached_lists_.emplace(key, LoadList(snapshot)).first->second.worker_names);
  }
  return cached_lists_.at(key);
}

ReplicaHealth SnapshotReplicas::VerifyReplicas() {
  const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  RunInParallel(workers.size(), [&](size_t worker) {
    std::string previous_id;
    do {
      previous_id = context_.CallWorker(workers[worker], kScrubSegments, previous_id, kBulkCallTimeout);
    } while (!previous_id.empty());
  });
  RepairReplicas();
  RepairReplicas();  // each pass assesses the state before its own repairs
  return GetHealth();
}

std::set<std::string> SnapshotReplicas::ConfirmLosses() {
  try {
    FetchPublicTables(/*only_lost_tables=*/true);
    RepairReplicas();
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=repair_incomplete cause={:?}", error.what());  // it has still updated the health
  }
  return GetHealth().lost_snapshot_ids;
}

void SnapshotReplicas::RepairReplicas() {
  const std::scoped_lock repair_lock(repair_mutex_);
  // In this order, so that the inventories include everything that these snapshots stored.
  std::vector<LoggedSnapshot> snapshots;
  std::vector<WorkerInventory> inventories;
  do {
    snapshots = ListLiveSnapshots();
    inventories = workers_.CollectInventories();
  } while (RevertLostCompactions(snapshots, inventories));
  RestartBatchesOfRevertedLists(snapshots);
  const ReplicaCounts counts = CountReplicas(inventories);
  std::erase_if(cached_lists_, [&](const auto& entry) {
    return std::ranges::count(snapshots, entry.first.second, &LoggedSnapshot::list_id) == 0;
  });
  // No step waits for another: on a full disk, the removals make room for the copies.
  std::exception_ptr error;
  const auto run_step = [&](const auto& step) {
    try {
      step();
    } catch (const EnvironmentError&) {
      error = std::current_exception();
    }
  };
  ReplicaHealth health;
  run_step([&] {
    health.unlogged_list_ids = collector_.CollectGarbage(
        inventories, [this] { return ListLiveSnapshots(); },
        [this](const LoggedSnapshot& snapshot) -> const StoredList& { return GetCachedList(snapshot); });
  });
  std::set<std::string> segment_ids;
  std::set<std::string> own_segment_ids;
  // After the collector has loaded the lists, which name workers.
  const bool includes_known_workers = workers_.IncludesKnownWorkers(inventories);
  for (const LoggedSnapshot& snapshot : snapshots) {
    const std::string& snapshot_id = snapshot.record->snapshot_id;
    const bool is_own = snapshot.owner == context_.organization;
    if (is_own && IsListLost(snapshot.list_id, inventories)) {
      health.min_replica_count = health.replica_counts[snapshot_id] = 0;
      health.lost_snapshot_ids.insert(snapshot_id);
      continue;
    }
    run_step([&] {
      const StoredList& list = GetCachedList(snapshot);
      segment_ids.merge(ListSegmentIds(list.snapshot));
      if (!is_own) return;
      own_segment_ids.merge(ListSegmentIds(list.snapshot));
      AssessSnapshot(snapshot_id, list.snapshot, counts, includes_known_workers, health);
      lists_.RepairList(snapshot.list_id, inventories);
    });
  }
  for (const std::string& snapshot_id : revertible_ids_) health.lost_snapshot_ids.erase(snapshot_id);
  health.domain_spread = MeasureDomainSpread(own_segment_ids, inventories);
  {
    const std::scoped_lock lock(health_mutex_);
    health_ = std::move(health);
  }
  if (!IsWorkerRestarting(inventories)) RestoreSegments(context_, segment_ids, inventories);
  if (error) std::rethrow_exception(error);
}

bool SnapshotReplicas::RevertLostCompactions(const std::vector<LoggedSnapshot>& snapshots,
                                             const std::vector<WorkerInventory>& inventories) {
  bool has_changed = false;
  revertible_ids_.clear();
  for (const LoggedSnapshot& snapshot : snapshots) {
    const std::string& snapshot_id = snapshot.record->snapshot_id;
    const auto has_first_list = [&](const WorkerInventory& inventory) {
      return inventory.items.list_ids.contains(snapshot_id);
    };
    if (snapshot.owner != context_.organization || snapshot.list_id == snapshot_id ||
        std::ranges::none_of(inventories, has_first_list) || !workers_.IncludesKnownWorkers(inventories) ||
        IsListComplete([&] { return GetCachedList(snapshot); }, inventories) ||
        !IsListComplete([&] { return lists_.LoadList(snapshot_id); }, inventories))
      continue;
    revertible_ids_.insert(snapshot_id);
    try {
      context_.log.CommitRecord(CompactionRecord{snapshot_id, snapshot_id, /*is_reversal=*/true},
                                kLogTimeout);
      // A statement that repeats an earlier one has no effect.
      if (std::ranges::count(ListLiveSnapshots(), snapshot.list_id, &LoggedSnapshot::list_id) > 0) continue;
      has_changed = true;
      spdlog::warn("event=compaction_reverted table={}", snapshot.record->table);
      context_.log.CommitRecord(DropRecord{snapshot.list_id, /*is_abandonment=*/true}, kLogTimeout);
    } catch (const std::runtime_error& error) {
      spdlog::warn("event=compaction_revert_failed cause={:?}", error.what());
    }
  }
  return has_changed;
}

// A batch keeps the list with which the services start it. After their restart, its tasks that read another
// list run again, by LocalSettings::compaction_ids (I11).
void SnapshotReplicas::RestartBatchesOfRevertedLists(const std::vector<LoggedSnapshot>& snapshots) {
  for (const LoggedSnapshot& snapshot : snapshots) {
    const std::string& snapshot_id = snapshot.record->snapshot_id;
    if (snapshot.owner != context_.organization || snapshot.list_id != snapshot_id) continue;
    if (const std::scoped_lock lock(health_mutex_); compacted_snapshot_ids_.erase(snapshot_id) == 0) continue;
    const std::optional<std::string> batch_id = context_.log.ReadState([&](const LogState& state) {
      return state.FindPinningBatch(state.FindSnapshotVersion(snapshot.owner, snapshot_id).value());
    });
    if (!batch_id) continue;
    spdlog::warn("event=restart_after_reverted_compaction table={} batch={}", snapshot.record->table,
                 *batch_id);
    request_restart_();
  }
}

bool SnapshotReplicas::IsWorkerRestarting(const std::vector<WorkerInventory>& inventories) {
  if (inventories.size() >= context_.ListLiveWorkers().size()) {
    inventory_absence_time_.reset();
    return false;
  }
  if (!inventory_absence_time_) inventory_absence_time_ = Clock::now();
  return Clock::now() - *inventory_absence_time_ < list_loss_timeout_;
}

void SnapshotReplicas::FetchPublicTables(bool only_lost_tables) {
  std::vector<LoggedSnapshot> snapshots = ListLiveSnapshots();
  {
    const std::scoped_lock lock(health_mutex_);
    std::erase_if(lost_public_ids_, [&](const std::string& snapshot_id) {
      return std::ranges::count(snapshots, snapshot_id, &LoggedSnapshot::list_id) == 0;
    });
    std::erase_if(snapshots, [&](const LoggedSnapshot& snapshot) {
      return snapshot.owner == context_.organization ||
             (only_lost_tables && !lost_public_ids_.contains(snapshot.list_id));
    });
  }
  if (snapshots.empty()) return;
  const std::vector<WorkerInventory> inventories = workers_.CollectInventories();
  RunInParallel(snapshots.size(), [&](size_t index) {
    bool is_lost = false;
    try {
      is_lost = !FetchPublicSegments(context_, snapshots[index], inventories);
    } catch (const EnvironmentError& error) {
      spdlog::info("event=public_table_unavailable table={} cause={:?}", snapshots[index].record->table,
                   error.what());
    }
    const std::scoped_lock lock(health_mutex_);
    lost_public_ids_.erase(snapshots[index].record->snapshot_id);
    if (is_lost) lost_public_ids_.insert(snapshots[index].record->snapshot_id);
  });
}

bool SnapshotReplicas::IsListLost(const std::string& list_id,
                                  const std::vector<WorkerInventory>& inventories) {
  const auto has_list = [&](const WorkerInventory& inventory) {
    return inventory.items.list_ids.contains(list_id);
  };
  if (std::ranges::any_of(inventories, has_list) || lists_.HasIntactList(list_id) ||
      !workers_.IncludesKnownWorkers(inventories)) {
    list_absence_times_.erase(list_id);
    return false;
  }
  const auto now = Clock::now();
  return now - list_absence_times_.try_emplace(list_id, now).first->second >= list_loss_timeout_;
}

ReplicaHealth SnapshotReplicas::GetHealth() const {
  const std::scoped_lock lock(health_mutex_);
  ReplicaHealth health = health_;
  health.lost_snapshot_ids.insert(lost_public_ids_.begin(), lost_public_ids_.end());
  return health;
}

std::vector<LoggedSnapshot> SnapshotReplicas::ListLiveSnapshots() const {
  const bool is_owner = std::ranges::any_of(context_.federation.tables, [&](const auto& table) {
    return std::ranges::count(table.second.owners, context_.organization) > 0;
  });
  // A successor shares the large public tables of the party that it replaces (AddPublisherCopies).
  const std::optional<PartyReplacement>& replacement = context_.federation.replacement;
  const bool is_successor =
      context_.organization == (replacement ? replacement->successor : context_.federation.standby_party);
  // It keeps every version of such a party, which `--as-of` may select once that party is lost.
  const auto is_replaceable = [&](const std::string& publisher) {
    return replacement ? publisher == replacement->replaced_party : context_.FindParty(publisher).has_value();
  };
  SnapshotVersions latest_versions = SelectVersions(context_);
  return context_.log.ReadState([&](const LogState& state) {
    std::vector<LoggedSnapshot> snapshots;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.is_dropped || snapshot.record->public_rows) continue;
      const bool may_be_read =
          (is_owner || is_successor) && snapshot.record->public_segments &&
          (latest_versions[snapshot.record->table][snapshot.owner] == version ||
           state.FindPinningBatch(version) || (is_successor && is_replaceable(snapshot.owner)));
      // A computing party shares the tables of an absent publisher (AddPublisherCopies).
      const bool may_be_shared = snapshot.record->public_segments &&
                                 context_.FindParty(context_.organization) &&
                                 IsReadWithoutPublisher(state, snapshot);
      if (snapshot.owner == context_.organization || may_be_read || may_be_shared)
        snapshots.push_back(snapshot);
    }
    return snapshots;
  });
}

}  // namespace tercet
