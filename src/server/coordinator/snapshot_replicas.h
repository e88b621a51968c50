// Where this organization's snapshots are stored: each segment on two workers, and each segment list at the
// coordinator and on every worker. Nothing records the placement: the workers' inventories are the truth.
#pragma once

#include <atomic>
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

// The indexes of the workers that first store a segment. They depend only on the arguments, so segment i of
// every table is on the same workers, and the second replicas of one worker are spread over all others.
std::vector<size_t> PlaceSegment(size_t segment, size_t worker_count);

// Thread-safe.
class SnapshotReplicas {
 public:
  explicit SnapshotReplicas(const CoordinatorContext& context);

  // Syncs the segment list and the segments, whose files are `sources`, then commits `record`. After an
  // exception, RepairReplicas removes what was stored, unless the record has committed.
  void StoreSnapshot(const SnapshotRecord& record, const Snapshot& snapshot,
                     const std::vector<WorkerFile>& sources);
  // Throws EnvironmentError if no reachable node has the segment list.
  Snapshot LoadSnapshot(const std::string& snapshot_id);

  // Restores missing replicas, and removes the files of dropped and abandoned snapshots. One thread calls it.
  void RepairReplicas();
  // The least number of replicas of any segment, as of the last repair; std::nullopt without segments.
  std::optional<size_t> GetMinReplicaCount() const;

 private:
  struct WorkerInventory {
    WorkerAddress worker;
    StorageInventory items;
  };

  std::vector<WorkerInventory> CollectInventories() const;
  // This organization's logged private snapshots that are not dropped.
  std::set<std::string> ListLiveSnapshotIds() const;
  void RestoreSegments(const std::set<std::string>& segment_ids, std::vector<WorkerInventory>& inventories);
  void CollectGarbage();

  const CoordinatorContext& context_;
  ChecksummedStore segment_lists_;
  std::shared_mutex storage_mutex_;  // shared while storing, exclusive while collecting garbage
  std::atomic<std::optional<uint32_t>> min_replica_count_;
};

}  // namespace tercet
