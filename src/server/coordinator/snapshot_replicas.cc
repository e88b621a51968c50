#include "server/coordinator/snapshot_replicas.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/threads.h"
#include "server/coordinator/logged_catalog.h"
#include "server/coordinator/public_segments.h"

namespace tercet {
namespace {

constexpr size_t kCopiesPerWorker = 2;  // in flight

std::set<std::string> SubtractIds(const std::set<std::string>& ids,
                                  const std::set<std::string>& removed_ids) {
  std::set<std::string> difference;
  std::ranges::set_difference(ids, removed_ids, std::inserter(difference, difference.end()));
  return difference;
}

std::string FetchList(const CoordinatorContext& context, const std::string& snapshot_id) {
  for (const WorkerAddress& worker : context.ListLiveWorkers()) {
    try {
      return context.CallWorker(worker, kReadSegmentList, snapshot_id);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=segment_list_unavailable snapshot={} cause={:?}", snapshot_id, error.what());
    }
  }
  throw EnvironmentError(fmt::format("no running worker of {} has the segment list of snapshot {}",
                                     context.organization, snapshot_id));
}

}  // namespace

std::vector<size_t> PlaceSegment(size_t rank, size_t worker_count) {
  const size_t first = rank % worker_count;
  if (worker_count == 1) return {first};
  const size_t distance = 1 + (worker_count / 2 - 1 + rank / worker_count) % (worker_count - 1);
  return {first, (first + distance) % worker_count};
}

std::vector<WorkerAddress> ListStorageWorkers(const CoordinatorContext& context) {
  std::vector<WorkerAddress> workers = context.ListLiveWorkers();
  const size_t required_count = std::clamp<size_t>(context.runtime.ListWorkers().size(), 1, kReplicaCount);
  if (workers.size() < required_count) {
    throw EnvironmentError(
        fmt::format("waiting for {} running workers to store the replicas", required_count));
  }
  return workers;
}

SnapshotReplicas::SnapshotReplicas(const CoordinatorContext& context,
                                   std::chrono::milliseconds list_loss_timeout)
    : context_(context),
      list_loss_timeout_(list_loss_timeout),
      segment_lists_(context.state_directory / "segment_lists", context.file_system) {}

void SnapshotReplicas::StoreSegmentList(const std::string& list_id, const Snapshot& snapshot) {
  const std::vector<WorkerAddress> workers = ListStorageWorkers(context_);
  nlohmann::json document = {{"snapshot", SerializeSnapshot(snapshot)}};
  // Also the workers that have stopped, since they may have stored segments before.
  const std::vector<Segment> segments = ListSegments(snapshot);
  for (const WorkerStatus& worker : context_.runtime.ListWorkers()) {
    if (worker.is_live || std::ranges::any_of(segments, [&](const Segment& segment) {
          return worker.segments.contains(segment.id);
        }))
      document["workers"].push_back(worker.name);
  }
  const SegmentList list{list_id, document.dump()};
  segment_lists_.WriteValue(list_id, list.text);
  RunInParallel(workers.size(),
                [&](size_t worker) { context_.CallWorker(workers[worker], kStoreSegmentList, list); });
  // A worker may have lost its disk since it stored a segment.
  std::set<std::string> missing_ids;
  for (const Segment& segment : segments) missing_ids.insert(segment.id);
  for (const WorkerInventory& inventory : CollectInventories())
    missing_ids = SubtractIds(missing_ids, inventory.items.segment_ids);
  if (!missing_ids.empty())
    throw EnvironmentError("waiting for a worker that has a segment of table " + snapshot.table);
}

void SnapshotReplicas::RequireSegments(const LoggedSnapshot& snapshot) const {
  const bool is_lost = snapshot.owner == context_.organization
                           ? GetHealth().lost_snapshot_ids.contains(snapshot.record->snapshot_id)
                           : !FetchSegments(snapshot, CollectInventories());
  if (!is_lost) return;
  throw UserError(fmt::format(
      "the latest snapshot of table {} has lost all replicas of a segment; {} must add all of its rows again",
      snapshot.record->table, snapshot.owner));
}

bool SnapshotReplicas::FetchSegments(const LoggedSnapshot& snapshot,
                                     const std::vector<WorkerInventory>& inventories) const {
  std::set<std::string> stored_ids;
  for (const WorkerInventory& inventory : inventories)
    stored_ids.insert(inventory.items.segment_ids.begin(), inventory.items.segment_ids.end());
  return FetchPublicSegments(context_, snapshot, stored_ids);
}

Snapshot SnapshotReplicas::LoadSnapshot(const std::string& snapshot_id) {
  const auto find_snapshot = [&](const LogState& state) {
    std::optional<uint64_t> found = state.FindSnapshotVersion(context_.organization, snapshot_id);
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (!found && snapshot.record->public_segments && snapshot.record->snapshot_id == snapshot_id)
        found = version;
    }
    return state.GetSnapshots().at(found.value());
  };
  const Snapshot snapshot = LoadList(context_.log.ReadState(find_snapshot)).snapshot;
  const auto table = context_.federation.tables.find(snapshot.table);
  return table == context_.federation.tables.end() ? snapshot : WidenSnapshot(snapshot, table->second);
}

SnapshotReplicas::StoredList SnapshotReplicas::LoadList(const LoggedSnapshot& snapshot) {
  if (snapshot.owner != context_.organization)
    return {.snapshot = ParseSnapshot(snapshot.record->public_segments.value().segment_list)};
  const nlohmann::json document = nlohmann::json::parse(ReadListText(snapshot.list_id));
  return {ParseSnapshot(document.at("snapshot").get<std::string>()), document.at("workers")};
}

std::string SnapshotReplicas::ReadListText(const std::string& list_id) {
  if (std::optional<std::string> text = segment_lists_.ReadValue(list_id)) return std::move(*text);
  std::string text = FetchList(context_, list_id);
  segment_lists_.WriteValue(list_id, text);
  return text;
}

const SnapshotReplicas::StoredList& SnapshotReplicas::GetCachedList(const LoggedSnapshot& snapshot) {
  const std::pair key(snapshot.owner, snapshot.list_id);
  if (!cached_lists_.contains(key)) cached_lists_.emplace(key, LoadList(snapshot));
  return cached_lists_.at(key);
}

ReplicaHealth SnapshotReplicas::VerifyReplicas() {
  const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  RunInParallel(workers.size(), [&](size_t worker) {
    context_.CallWorker(workers[worker], kScrubSegments, nullptr, kBulkCallTimeout);
  });
  RepairReplicas();
  RepairReplicas();  // each pass assesses the state before its own repairs
  return GetHealth();
}

void SnapshotReplicas::RepairReplicas() {
  const std::scoped_lock repair_lock(repair_mutex_);
  // In this order, so that the inventories include everything that these snapshots stored.
  const std::vector<LoggedSnapshot> snapshots = ListLiveSnapshots();
  const std::vector<WorkerInventory> inventories = CollectInventories();
  const ReplicaCounts counts = CountReplicas(inventories);
  std::erase_if(cached_lists_, [&](const auto& entry) {
    return std::ranges::count(snapshots, entry.first.second, &LoggedSnapshot::list_id) == 0;
  });
  StorageInventory live;
  ReplicaHealth health;
  std::exception_ptr error;
  for (const LoggedSnapshot& snapshot : snapshots) {
    const std::string& snapshot_id = snapshot.record->snapshot_id;
    const bool is_own = snapshot.owner == context_.organization;
    if (is_own && IsListLost(snapshot.list_id, inventories)) {
      health.min_replica_count = health.replica_counts[snapshot_id] = 0;
      health.lost_snapshot_ids.insert(snapshot_id);
      continue;
    }
    try {
      const StoredList& list = GetCachedList(snapshot);
      for (const Segment& segment : ListSegments(list.snapshot)) live.segment_ids.insert(segment.id);
      if (!is_own) continue;
      live.snapshot_ids.insert(snapshot.list_id);
      AssessSnapshot(snapshot_id, list, counts, health);
      const std::string text = ReadListText(snapshot.list_id);
      for (const WorkerInventory& inventory : inventories) {
        if (inventory.items.snapshot_ids.contains(snapshot.list_id)) continue;
        context_.CallWorker(inventory.worker, kStoreSegmentList, {snapshot.list_id, text});
      }
    } catch (const EnvironmentError&) {
      error = std::current_exception();  // the other snapshots are still repaired
    }
  }
  {
    const std::scoped_lock lock(health_mutex_);
    health_ = std::move(health);
  }
  RestoreSegments(live.segment_ids, inventories);
  if (error) std::rethrow_exception(error);
  if (HasGarbage(live, inventories)) CollectGarbage();
}

void SnapshotReplicas::FetchPublicTables() {
  std::vector<LoggedSnapshot> snapshots = ListLiveSnapshots();
  std::erase_if(snapshots,
                [&](const LoggedSnapshot& snapshot) { return snapshot.owner == context_.organization; });
  if (snapshots.empty()) return;
  const std::vector<WorkerInventory> inventories = CollectInventories();
  RunInParallel(snapshots.size(), [&](size_t index) {
    try {
      const bool is_lost = !FetchSegments(snapshots[index], inventories);
      const std::scoped_lock lock(health_mutex_);
      lost_public_ids_.erase(snapshots[index].record->snapshot_id);
      if (is_lost) lost_public_ids_.insert(snapshots[index].record->snapshot_id);
    } catch (const EnvironmentError& error) {
      spdlog::info("event=public_table_unavailable table={} cause={:?}", snapshots[index].record->table,
                   error.what());
    }
  });
}

bool SnapshotReplicas::IsListLost(const std::string& list_id,
                                  const std::vector<WorkerInventory>& inventories) {
  const auto has_list = [&](const WorkerInventory& inventory) {
    return inventory.items.snapshot_ids.contains(list_id);
  };
  if (inventories.empty() || std::ranges::any_of(inventories, has_list) ||
      inventories.size() < context_.runtime.ListWorkers().size() || segment_lists_.ReadValue(list_id)) {
    list_absence_times_.erase(list_id);
    return false;
  }
  const auto now = std::chrono::steady_clock::now();
  return now - list_absence_times_.try_emplace(list_id, now).first->second >= list_loss_timeout_;
}

ReplicaHealth SnapshotReplicas::GetHealth() const {
  const std::scoped_lock lock(health_mutex_);
  ReplicaHealth health = health_;
  health.lost_snapshot_ids.insert(lost_public_ids_.begin(), lost_public_ids_.end());
  return health;
}

SnapshotReplicas::ReplicaCounts SnapshotReplicas::CountReplicas(
    const std::vector<WorkerInventory>& inventories) const {
  ReplicaCounts counts;
  for (const WorkerInventory& inventory : inventories) {
    counts.worker_names.insert(inventory.worker.name);
    for (const std::string& segment_id : inventory.items.segment_ids) ++counts.by_segment[segment_id];
  }
  counts.includes_known_workers = std::ranges::all_of(
      context_.runtime.ListWorkers(),
      [&](const WorkerStatus& worker) { return counts.worker_names.contains(worker.name); });
  return counts;
}

void SnapshotReplicas::AssessSnapshot(const std::string& snapshot_id, const StoredList& list,
                                      const ReplicaCounts& counts, ReplicaHealth& health) {
  const bool is_complete =
      counts.includes_known_workers && std::ranges::includes(counts.worker_names, list.worker_names);
  for (const Segment& segment : ListSegments(list.snapshot)) {
    const size_t replica_count =
        counts.by_segment.contains(segment.id) ? counts.by_segment.at(segment.id) : 0;
    health.min_replica_count = std::min(health.min_replica_count.value_or(replica_count), replica_count);
    size_t& snapshot_count = health.replica_counts.try_emplace(snapshot_id, replica_count).first->second;
    snapshot_count = std::min(snapshot_count, replica_count);
    if (replica_count == 0 && is_complete) health.lost_snapshot_ids.insert(snapshot_id);
  }
}

std::vector<SnapshotReplicas::WorkerInventory> SnapshotReplicas::CollectInventories() const {
  std::vector<WorkerInventory> inventories;
  for (const WorkerAddress& worker : context_.ListLiveWorkers()) inventories.push_back({worker});
  RunInParallel(inventories.size(), [&](size_t index) {
    inventories[index].items = context_.CallWorker(inventories[index].worker, kGetInventory, nullptr);
  });
  return inventories;
}

std::vector<LoggedSnapshot> SnapshotReplicas::ListLiveSnapshots() const {
  const bool is_owner = std::ranges::any_of(context_.federation.tables, [&](const auto& table) {
    return std::ranges::count(table.second.owners, context_.organization) > 0;
  });
  SnapshotVersions latest_versions = SelectVersions(context_);
  return context_.log.ReadState([&](const LogState& state) {
    std::vector<LoggedSnapshot> snapshots;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.is_dropped || snapshot.record->public_rows) continue;
      const bool may_be_read = is_owner && snapshot.record->public_segments &&
                               (latest_versions[snapshot.record->table][snapshot.owner] == version ||
                                state.FindPinningBatch(version));
      if (snapshot.owner == context_.organization || may_be_read) snapshots.push_back(snapshot);
    }
    return snapshots;
  });
}

void SnapshotReplicas::RestoreSegments(const std::set<std::string>& segment_ids,
                                       std::vector<WorkerInventory> inventories) const {
  std::vector<std::pair<WorkerAddress, SegmentCopy>> copies;
  for (const std::string& segment_id : segment_ids) {
    std::vector<WorkerInventory*> holders;
    std::vector<WorkerInventory*> candidates;
    for (WorkerInventory& inventory : inventories) {
      (inventory.items.segment_ids.contains(segment_id) ? holders : candidates).push_back(&inventory);
    }
    if (holders.empty() || holders.size() >= kReplicaCount || candidates.empty()) continue;
    WorkerInventory& target = *std::ranges::min(
        candidates, {}, [](const WorkerInventory* inventory) { return inventory->items.segment_ids.size(); });
    target.items.segment_ids.insert(segment_id);
    copies.push_back(
        {target.worker, {segment_id, GetSegmentFile(holders.front()->worker.address, segment_id)}});
  }
  RunInParallel(
      copies.size(),
      [&](size_t index) {
        const auto& [target, copy] = copies[index];
        try {
          context_.CallWorker(target, kStoreSegment, copy, kBulkCallTimeout);
          spdlog::info("event=segment_restored worker={} segment={}", target.name, copy.segment_id);
        } catch (const EnvironmentError& error) {
          spdlog::warn("event=segment_not_restored segment={} cause={:?}", copy.segment_id, error.what());
        }
      },
      inventories.size() * kCopiesPerWorker);
}

bool SnapshotReplicas::HasGarbage(const StorageInventory& live,
                                  const std::vector<WorkerInventory>& inventories) const {
  const auto is_live = [&](const std::string& snapshot_id) {
    return live.snapshot_ids.contains(snapshot_id);
  };
  return !std::ranges::all_of(segment_lists_.ListKeys(), is_live) ||
         std::ranges::any_of(inventories, [&](const WorkerInventory& inventory) {
           return !std::ranges::all_of(inventory.items.snapshot_ids, is_live) ||
                  !std::ranges::includes(live.segment_ids, inventory.items.segment_ids);
         });
}

void SnapshotReplicas::CollectGarbage() {
  const std::unique_lock lock(storage_mutex_, std::try_to_lock);
  if (!lock) return;
  const std::vector<WorkerInventory> inventories = CollectInventories();
  std::set<std::string> stored_ids;
  for (const std::string& snapshot_id : segment_lists_.ListKeys()) stored_ids.insert(snapshot_id);
  for (const WorkerInventory& inventory : inventories) {
    stored_ids.insert(inventory.items.snapshot_ids.begin(), inventory.items.snapshot_ids.end());
  }
  // The statement of an interrupted `snapshot add` may still be in flight. The log decides its fate.
  std::set<std::string> unused_ids = stored_ids;
  for (const LoggedSnapshot& snapshot : ListLiveSnapshots()) unused_ids.erase(snapshot.list_id);
  for (const std::string& snapshot_id : unused_ids) {
    const bool is_undecided = context_.log.ReadState([&](const LogState& state) {
      return !state.FindSnapshotVersion(context_.organization, snapshot_id) &&
             !state.IsSnapshotDropped(context_.organization, snapshot_id);
    });
    if (is_undecided)
      context_.log.CommitRecord(DropRecord{snapshot_id, /*is_abandonment=*/true}, kLogTimeout);
  }
  StorageInventory live;
  for (const LoggedSnapshot& snapshot : ListLiveSnapshots()) {
    live.snapshot_ids.insert(snapshot.list_id);
    if (snapshot.owner == context_.organization && IsListLost(snapshot.list_id, inventories)) continue;
    for (const Segment& segment : ListSegments(GetCachedList(snapshot).snapshot))
      live.segment_ids.insert(segment.id);
  }
  for (const auto& [worker, items] : inventories) {
    const StorageInventory garbage{SubtractIds(items.snapshot_ids, live.snapshot_ids),
                                   SubtractIds(items.segment_ids, live.segment_ids)};
    if (!garbage.snapshot_ids.empty() || !garbage.segment_ids.empty())
      context_.CallWorker(worker, kRemoveStoredItems, garbage);
  }
  for (const std::string& snapshot_id : SubtractIds(stored_ids, live.snapshot_ids))
    segment_lists_.RemoveValue(snapshot_id);
}

}  // namespace tercet
