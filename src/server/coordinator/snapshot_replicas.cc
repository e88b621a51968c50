#include "server/coordinator/snapshot_replicas.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>

#include "common/threads.h"
#include "local/exchange.h"

namespace tercet {
namespace {

constexpr size_t kCopiesPerWorker = 2;  // in flight
// Long, because a retry of `snapshot add` validates the files again.
constexpr std::chrono::seconds kSnapshotCommitTimeout{60};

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
  throw EnvironmentError(std::format("no running worker of {} has the segment list of snapshot {}",
                                     context.organization, snapshot_id));
}

}  // namespace

std::vector<size_t> PlaceSegment(size_t rank, size_t worker_count) {
  const size_t first = rank % worker_count;
  if (worker_count == 1) return {first};
  const size_t distance = 1 + (worker_count / 2 - 1 + rank / worker_count) % (worker_count - 1);
  return {first, (first + distance) % worker_count};
}

SnapshotReplicas::SnapshotReplicas(const CoordinatorContext& context)
    : context_(context), segment_lists_(context.state_directory / "segment_lists", context.file_system) {}

void SnapshotReplicas::StoreSnapshot(SnapshotRecord record, const Snapshot& snapshot,
                                     const std::vector<WorkerFile>& sources) {
  const std::shared_lock lock(storage_mutex_);
  const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  const size_t required_count = std::clamp<size_t>(context_.runtime.ListWorkers().size(), 1, kReplicaCount);
  if (workers.size() < required_count) {
    throw EnvironmentError(
        std::format("waiting for {} running workers to store the replicas", required_count));
  }
  // The list comes first, so that CollectGarbage sees an undecided snapshot wherever it sees its segments.
  nlohmann::json document = {{"snapshot", SerializeSnapshot(snapshot)}};
  for (const WorkerAddress& worker : workers) document["workers"].push_back(worker.name);
  const SegmentList list{record.snapshot_id, document.dump()};
  segment_lists_.WriteValue(list.snapshot_id, list.text);
  RunInParallel(workers.size(),
                [&](size_t worker) { context_.CallWorker(workers[worker], kStoreSegmentList, list); });
  RunInParallel(
      sources.size(),
      [&](size_t segment) {
        for (const size_t worker : PlaceSegment(GetBucketRank(segment, sources.size()), workers.size())) {
          context_.CallWorker(workers[worker], kStoreSegment,
                              {ListSegments(snapshot).at(segment).id, sources[segment]}, kBulkCallTimeout);
        }
      },
      workers.size() * kCopiesPerWorker);
  record.base_index = context_.log.GetIndex();
  context_.log.CommitRecord(record, kSnapshotCommitTimeout);
}

Snapshot SnapshotReplicas::LoadSnapshot(const std::string& snapshot_id) {
  return LoadList(snapshot_id).snapshot;
}

SnapshotReplicas::StoredList SnapshotReplicas::LoadList(const std::string& snapshot_id) {
  std::optional<std::string> text = segment_lists_.ReadValue(snapshot_id);
  if (!text) {
    text = FetchList(context_, snapshot_id);
    segment_lists_.WriteValue(snapshot_id, *text);
  }
  const nlohmann::json document = nlohmann::json::parse(*text);
  return {*text, ParseSnapshot(document.at("snapshot").get<std::string>()), document.at("workers")};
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
  StorageInventory live{.snapshot_ids = ListLiveSnapshotIds()};
  const std::vector<WorkerInventory> inventories = CollectInventories();
  ReplicaHealth health;
  std::exception_ptr error;
  for (const std::string& snapshot_id : live.snapshot_ids) {
    try {
      const StoredList list = LoadList(snapshot_id);
      for (const Segment& segment : ListSegments(list.snapshot)) live.segment_ids.insert(segment.id);
      AssessSnapshot(snapshot_id, list, inventories, health);
      for (const WorkerInventory& inventory : inventories) {
        if (inventory.items.snapshot_ids.contains(snapshot_id)) continue;
        context_.CallWorker(inventory.worker, kStoreSegmentList, {snapshot_id, list.text});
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

ReplicaHealth SnapshotReplicas::GetHealth() const {
  const std::scoped_lock lock(health_mutex_);
  return health_;
}

void SnapshotReplicas::AssessSnapshot(const std::string& snapshot_id, const StoredList& list,
                                      const std::vector<WorkerInventory>& inventories,
                                      ReplicaHealth& health) const {
  health.max_worker_count = std::max(health.max_worker_count, list.worker_names.size());
  std::set<std::string> absent_names = list.worker_names;
  for (const WorkerStatus& worker : context_.runtime.ListWorkers()) absent_names.insert(worker.name);
  for (const WorkerInventory& inventory : inventories) absent_names.erase(inventory.worker.name);
  for (const Segment& segment : ListSegments(list.snapshot)) {
    const size_t replica_count = std::ranges::count_if(inventories, [&](const WorkerInventory& inventory) {
      return inventory.items.segment_ids.contains(segment.id);
    });
    health.min_replica_count = std::min(health.min_replica_count.value_or(replica_count), replica_count);
    size_t& snapshot_count = health.replica_counts.try_emplace(snapshot_id, replica_count).first->second;
    snapshot_count = std::min(snapshot_count, replica_count);
    if (replica_count == 0 && absent_names.empty()) health.lost_snapshot_ids.insert(snapshot_id);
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

std::set<std::string> SnapshotReplicas::ListLiveSnapshotIds() const {
  return context_.log.ReadState([&](const LogState& state) {
    std::set<std::string> snapshot_ids;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.owner != context_.organization || snapshot.is_dropped || snapshot.record->public_rows)
        continue;
      snapshot_ids.insert(snapshot.record->snapshot_id);
    }
    return snapshot_ids;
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
  for (const std::string& snapshot_id : stored_ids) {
    const bool is_undecided = context_.log.ReadState([&](const LogState& state) {
      return !state.FindSnapshotVersion(context_.organization, snapshot_id) &&
             !state.IsSnapshotDropped(context_.organization, snapshot_id);
    });
    if (is_undecided)
      context_.log.CommitRecord(DropRecord{snapshot_id, /*is_abandonment=*/true}, kLogTimeout);
  }
  StorageInventory live{.snapshot_ids = ListLiveSnapshotIds()};
  for (const std::string& snapshot_id : live.snapshot_ids) {
    for (const Segment& segment : ListSegments(LoadSnapshot(snapshot_id)))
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
