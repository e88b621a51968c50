// Where this organization's snapshots are stored: each segment on two workers, and each segment list at the
// coordinator and on every worker. Nothing records the placement: the workers' inventories are the truth.
// An organization that owns a table also keeps replicas of the large public tables that it may have to read.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "server/api/worker_protocol.h"
#include "server/coordinator/context.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

inline constexpr size_t kReplicaCount = 2;
// Long, because a retry of `snapshot add` validates the files again.
inline constexpr std::chrono::seconds kSnapshotCommitTimeout{60};

// The indexes of the workers that first store the segment that batches scan as number `rank` (GetBucketRank).
// They depend only on the arguments, so equal buckets of two tables are on the same workers. The first
// worker_count / 2 segments have no worker in common, and the second replicas of one worker are spread over
// all others.
std::vector<size_t> PlaceSegment(size_t rank, size_t worker_count);

// The running workers. Throws EnvironmentError if they are too few for the replicas of a new snapshot.
std::vector<WorkerAddress> ListStorageWorkers(const CoordinatorContext& context);

struct ReplicaHealth {
  std::optional<size_t> min_replica_count;  // over all segments, on running workers; std::nullopt if none
  std::map<std::string, size_t> replica_counts;  // likewise, by snapshot ID
  size_t max_worker_count = 0;                   // over all snapshots, when they were added
  // Snapshots with a segment or a segment list that no worker has, although every worker that could have it
  // is running.
  std::set<std::string> lost_snapshot_ids;
};

// Thread-safe.
class SnapshotReplicas {
 public:
  // A segment list is lost once it has been missing for `list_loss_timeout`, in which further workers may
  // start.
  SnapshotReplicas(const CoordinatorContext& context, std::chrono::milliseconds list_loss_timeout);

  // Hold the result from before reading or storing the segments of a new list until after committing its
  // record. RepairReplicas then removes what was stored, unless the record has committed.
  std::shared_lock<std::shared_mutex> SuspendGarbageCollection() { return std::shared_lock(storage_mutex_); }
  // Syncs the list at the coordinator and at every running worker.
  void StoreSegmentList(const std::string& list_id, const Snapshot& snapshot);
  // Copies another organization's public `snapshot`, if necessary. Throws UserError if `snapshot` is lost.
  void RequireSegments(const LoggedSnapshot& snapshot) const;
  // Throws EnvironmentError if no reachable node has the segment list.
  Snapshot LoadSnapshot(const std::string& snapshot_id);

  // Restores missing replicas, and removes the files of dropped and abandoned snapshots.
  void RepairReplicas();
  // Copies the missing segments of other organizations' large public tables.
  void FetchPublicTables();
  // Has every running worker verify all of its segments, repairs, and returns the resulting health.
  ReplicaHealth VerifyReplicas();
  // As of the last repair.
  ReplicaHealth GetHealth() const;

 private:
  struct WorkerInventory {
    WorkerAddress worker;
    StorageInventory items;
  };
  struct ReplicaCounts {
    std::unordered_map<std::string, size_t> by_segment;
    std::set<std::string> worker_names;  // that were counted
    bool includes_known_workers = false;
  };
  struct StoredList {
    Snapshot snapshot;
    std::set<std::string> worker_names;  // of the workers that first stored the snapshot
  };

  // Restores the coordinator's copy if it is missing or corrupt.
  std::string ReadListText(const std::string& list_id);
  StoredList LoadList(const LoggedSnapshot& snapshot);
  // Parses each list only once. Requires repair_mutex_.
  const StoredList& GetCachedList(const LoggedSnapshot& snapshot);
  std::vector<WorkerInventory> CollectInventories() const;
  // This organization's snapshots that have segments and are not dropped, and the public ones that it may
  // read.
  std::vector<LoggedSnapshot> ListLiveSnapshots() const;
  bool IsListLost(const std::string& list_id, const std::vector<WorkerInventory>& inventories);
  // Returns false if the publisher has lost a segment that none of `inventories` has.
  bool FetchSegments(const LoggedSnapshot& snapshot, const std::vector<WorkerInventory>& inventories) const;
  ReplicaCounts CountReplicas(const std::vector<WorkerInventory>& inventories) const;
  static void AssessSnapshot(const std::string& snapshot_id, const StoredList& list,
                             const ReplicaCounts& counts, ReplicaHealth& health);
  void RestoreSegments(const std::set<std::string>& segment_ids,
                       std::vector<WorkerInventory> inventories) const;
  bool HasGarbage(const StorageInventory& live, const std::vector<WorkerInventory>& inventories) const;
  void CollectGarbage();

  const CoordinatorContext& context_;
  const std::chrono::milliseconds list_loss_timeout_;
  ChecksummedStore segment_lists_;
  std::shared_mutex storage_mutex_;  // shared while storing, exclusive while collecting garbage
  std::mutex repair_mutex_;
  // By list ID: since when no node has had it. Guarded by repair_mutex_.
  std::map<std::string, std::chrono::steady_clock::time_point> list_absence_times_;
  std::map<std::pair<std::string, std::string>, StoredList> cached_lists_;  // by owner and list ID; likewise
  mutable std::mutex health_mutex_;
  ReplicaHealth health_;
  std::set<std::string> lost_public_ids_;  // of other organizations' snapshots
};

}  // namespace tercet
