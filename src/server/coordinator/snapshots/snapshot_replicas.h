// Where this organization's snapshots are stored: each segment on replica_count workers, and each segment
// list at the coordinator and on every worker. Nothing records the placement: the inventories of all known
// workers are the truth. An organization that owns a table also keeps replicas of the large public tables
// that it may have to read.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/coordinator/snapshots/segment_copies.h"
#include "server/coordinator/snapshots/snapshot_garbage.h"

namespace tercet {

struct ReplicaHealth {
  std::optional<size_t> min_replica_count;  // over all segments, on running workers; std::nullopt if none
  std::map<std::string, size_t> replica_counts;  // likewise, by snapshot ID
  // Snapshots with a segment or a segment list that no worker has, although every known worker is running.
  std::set<std::string> lost_snapshot_ids;
  std::set<std::string> unlogged_list_ids;  // of confirmed snapshots that the log lacks
  DomainSpread domain_spread;
};

using StorageReservation = GarbageCollector::Reservation;

// Thread-safe. A `job_context` differs from the coordinator's only by its stop token.
class SnapshotReplicas {
 public:
  // A segment list is lost once it has been missing for `list_loss_timeout`, in which further workers may
  // start. `request_restart` restarts the coordinator's services.
  SnapshotReplicas(const CoordinatorContext& context, std::chrono::milliseconds list_loss_timeout,
                   std::function<void()> request_restart);

  // As of the last RefreshWorkers or repair.
  const StorageWorkers& GetWorkers() const { return workers_; }
  // Adds the workers that the other nodes' rosters and the segment lists name.
  StorageWorkers& RefreshWorkers();

  // Hold the result from before reading or storing the segments of a new list until after committing its
  // record. RepairReplicas then removes what was stored, unless the record has committed.
  StorageReservation MakeReservation() { return StorageReservation(collector_); }
  // Syncs the list as a pending one. On return, each of its segments has the required replicas.
  void StoreSegmentList(const CoordinatorContext& job_context, const std::string& list_id, StoredList list,
                        StorageReservation& reservation);
  // Call it after the lists' record has committed, and before a user learns of that.
  void ConfirmSegmentLists(const std::set<std::string>& list_ids) const { lists_.ConfirmLists(list_ids); }
  // Reserves the segments of `snapshot`, and copies them if it is another organization's public one. Throws
  // UserError if `snapshot` is lost, and EnvironmentError if no reachable node has its segment list.
  StoredList RequireSegments(const CoordinatorContext& job_context, const LoggedSnapshot& snapshot,
                             StorageReservation& reservation);
  // These throw EnvironmentError if no reachable node has the segment list. The result has the columns of
  // `policy`, by default the running one.
  StoredList LoadList(const LoggedSnapshot& snapshot) { return LoadList(snapshot, context_.federation); }
  StoredList LoadList(const LoggedSnapshot& snapshot, const Federation& policy);
  Snapshot LoadSnapshot(const std::string& snapshot_id) {
    return LoadSnapshot(snapshot_id, context_.federation);
  }
  Snapshot LoadSnapshot(const std::string& snapshot_id, const Federation& policy);

  // Restores missing replicas, and removes the files of dropped and abandoned snapshots.
  void RepairReplicas();
  // Copies the missing segments of other organizations' large public tables.
  void FetchPublicTables(bool only_lost_tables = false);
  // Has every running worker verify all of its segments, repairs, and returns the resulting health.
  ReplicaHealth VerifyReplicas();
  // ReplicaHealth::lost_snapshot_ids after a new repair: a worker may have been restored since the last one.
  std::set<std::string> ConfirmLosses();
  // As of the last repair.
  ReplicaHealth GetHealth() const;

 private:
  using Clock = std::chrono::steady_clock;

  // Parses each list only once. Requires repair_mutex_.
  const StoredList& GetCachedList(const LoggedSnapshot& snapshot);
  // This organization's snapshots that have segments and are not dropped, and the public ones that it may
  // read.
  std::vector<LoggedSnapshot> ListLiveSnapshots() const;
  // Makes each compacted snapshot use its first list again if only that one is complete, as after a restore
  // from a backup. Returns whether any has changed.
  bool RevertLostCompactions(const std::vector<LoggedSnapshot>& snapshots,
                             const std::vector<WorkerInventory>& inventories);
  // Restarts the services if an unfinished batch may have started with the list of a reverted compaction.
  void RestartBatchesOfRevertedLists(const std::vector<LoggedSnapshot>& snapshots);
  bool IsListLost(const std::string& list_id, const std::vector<WorkerInventory>& inventories);
  // Whether a worker with heartbeats has only recently stopped responding, as it does in a restart.
  bool IsWorkerRestarting(const std::vector<WorkerInventory>& inventories);

  const CoordinatorContext& context_;
  const std::chrono::milliseconds list_loss_timeout_;
  const std::function<void()> request_restart_;
  StorageWorkers workers_;
  SegmentLists lists_;
  GarbageCollector collector_;
  std::atomic<bool> has_read_worker_names_ = false;  // of the segment lists
  std::mutex repair_mutex_;
  // By list ID: since when no node has had it. Guarded by repair_mutex_.
  std::map<std::string, Clock::time_point> list_absence_times_;
  std::optional<Clock::time_point> inventory_absence_time_;                 // likewise
  std::map<std::pair<std::string, std::string>, StoredList> cached_lists_;  // by owner and list ID; likewise
  std::set<std::string> revertible_ids_;  // of snapshots whose reversal waits for the log; likewise
  mutable std::mutex health_mutex_;
  ReplicaHealth health_;
  std::set<std::string> lost_public_ids_;         // of other organizations' snapshots
  std::set<std::string> compacted_snapshot_ids_;  // for which LoadSnapshot has returned a compaction's list
};

}  // namespace tercet
