// The replicas of a computing party's output shares and feedback partitions at its workers
// (server/feedback/share_files.h). They are placed as those of segments are: on context.replica_count
// workers, in as many failure domains as possible.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "server/coordinator/context.h"
#include "server/coordinator/snapshots/snapshot_replicas.h"

namespace tercet {

// A worker has a replica if it has all files of `key`.
struct ShareSet {
  std::string key;
  size_t file_count = 1;
};

struct ShareInventory {
  WorkerAddress worker;
  std::map<std::string, size_t> file_counts;  // as in kListPartitions

  bool HasReplica(const ShareSet& set) const;
};
// Of the workers that respond.
using ShareInventories = std::vector<ShareInventory>;

std::vector<WorkerAddress> ListHolders(const ShareSet& set, const ShareInventories& inventories);
// Of the workers with any file of `set`, damaged or not. Those with the most intact files come first.
std::vector<std::string> ListAddresses(const ShareSet& set, const ShareInventories& inventories);

// Stores one replica on the worker. Throws EnvironmentError.
using StoreFunction = std::function<void(const WorkerAddress&)>;

// Thread-safe.
class ShareReplicas {
 public:
  // A worker that has sent no heartbeat by `worker_discovery_end` is down.
  ShareReplicas(const CoordinatorContext& context, SnapshotReplicas& snapshot_replicas,
                std::chrono::steady_clock::time_point worker_discovery_end);

  // After the discovery of the workers, and with the roster and the failure domains that they report.
  const StorageWorkers& AwaitWorkers() const;
  size_t CountRequiredReplicas() const;
  // `list_files` asks one worker; by default it sends kListPartitions.
  ShareInventories CollectInventories(
      const std::function<std::map<std::string, size_t>(const WorkerAddress&)>& list_files = {}) const;
  // Has the running workers read all files, so that later inventories omit the damaged ones. Throws
  // EnvironmentError.
  void VerifyFiles() const;

  // Stores as many of the required replicas as the running workers can, first on `preferred_address`. Throws
  // EnvironmentError if none can.
  void StoreNewReplicas(const std::string& key, const StoreFunction& store,
                        const std::string& preferred_address = "") const;
  // Completes each worker's replica that is damaged, and adds replicas until there are `replica_count`, in as
  // many failure domains as possible. Throws EnvironmentError if they remain too few.
  void RestoreReplicas(const ShareSet& set, const ShareInventories& inventories, size_t replica_count,
                       const StoreFunction& store) const;

  // The StoreFunction for the output shares of `key`.
  void StoreOutputReplica(const WorkerAddress& worker, const std::string& key, std::string_view value) const;
  // std::nullopt if no worker has an intact replica. Throws an EnvironmentError with IsWaitingForShares if
  // one that may have it does not respond.
  std::optional<std::string> ReadOutputReplica(const std::string& key) const;

 private:
  const CoordinatorContext& context_;
  SnapshotReplicas& snapshot_replicas_;
  const std::chrono::steady_clock::time_point worker_discovery_end_;
  mutable std::atomic<bool> has_refreshed_workers_ = false;
};

// Whether RestoreReplicas has anything to do.
bool NeedsRestoration(const ShareSet& set, const ShareInventories& inventories, size_t replica_count);

}  // namespace tercet
