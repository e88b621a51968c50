// Where this organization's snapshots are stored: each segment on two workers, and each segment list at the
// coordinator and on every worker. Nothing records the placement: the workers' inventories are the truth.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <string>
#include <vector>

#include "server/checksummed_store.h"
#include "server/coordinator/context.h"
#include "server/worker_protocol.h"

namespace tercet {

inline constexpr size_t kReplicaCount = 2;

// The indexes of the workers that first store the segment that batches scan as number `rank` (GetBucketRank).
// They depend only on the arguments, so equal buckets of two tables are on the same workers. The first
// worker_count / 2 segments have no worker in common, and the second replicas of one worker are spread over
// all others.
std::vector<size_t> PlaceSegment(size_t rank, size_t worker_count);

struct ReplicaHealth {
  std::optional<size_t> min_replica_count;  // over all segments, on running workers; std::nullopt if none
  std::map<std::string, size_t> replica_counts;  // likewise, by snapshot ID
  size_t max_worker_count = 0;                   // over all snapshots, when they were added
  // Snapshots with a segment that no worker has, although every worker that could have it is running.
  std::set<std::string> lost_snapshot_ids;
};

// Thread-safe.
class SnapshotReplicas {
 public:
  explicit SnapshotReplicas(const CoordinatorContext& context);

  // Syncs the segment list and the segments, whose files are `sources`, then commits `record`. After an
  // exception, RepairReplicas removes what was stored, unless the record has committed.
  void StoreSnapshot(SnapshotRecord record, const Snapshot& snapshot, const std::vector<WorkerFile>& sources);
  // Throws EnvironmentError if no reachable node has the segment list.
  Snapshot LoadSnapshot(const std::string& snapshot_id);

  // Restores missing replicas, and removes the files of dropped and abandoned snapshots.
  void RepairReplicas();
  // Has every running worker verify all of its segments, repairs, and returns the resulting health.
  ReplicaHealth VerifyReplicas();
  // As of the last repair.
  ReplicaHealth GetHealth() const;

 private:
  struct WorkerInventory {
    WorkerAddress worker;
    StorageInventory items;
  };
  struct StoredList {
    std::string text;
    Snapshot snapshot;
    std::set<std::string> worker_names;  // of the workers that first stored the snapshot
  };

  StoredList LoadList(const std::string& snapshot_id);
  std::vector<WorkerInventory> CollectInventories() const;
  // This organization's logged private snapshots that are not dropped.
  std::set<std::string> ListLiveSnapshotIds() const;
  void AssessSnapshot(const std::string& snapshot_id, const StoredList& list,
                      const std::vector<WorkerInventory>& inventories, ReplicaHealth& health) const;
  void RestoreSegments(const std::set<std::string>& segment_ids,
                       std::vector<WorkerInventory> inventories) const;
  bool HasGarbage(const StorageInventory& live, const std::vector<WorkerInventory>& inventories) const;
  void CollectGarbage();

  const CoordinatorContext& context_;
  ChecksummedStore segment_lists_;
  std::shared_mutex storage_mutex_;  // shared while storing, exclusive while collecting garbage
  std::mutex repair_mutex_;
  mutable std::mutex health_mutex_;
  ReplicaHealth health_;
};

}  // namespace tercet
