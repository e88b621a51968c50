// The workers that may hold this organization's data: every one that has ever run and is not retired.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "server/api/worker_protocol.h"
#include "server/coordinator/context.h"

namespace tercet {

struct WorkerInventory {
  WorkerAddress worker;
  StorageInventory items;
};

// Thread-safe.
class StorageWorkers {
 public:
  explicit StorageWorkers(const CoordinatorContext& context);

  // Sorted by name. A worker that has not reached this process has only a name.
  std::vector<WorkerStatus> ListKnownWorkers() const;
  bool IsRetired(const std::string& name) const;
  // The configured replica_count, unless fewer workers are known.
  size_t CountRequiredReplicas() const;
  // Sorted by name, with their failure domains. Omits one whose address reaches another node.
  std::vector<WorkerAddress> ListRunningWorkers() const;
  // Those. Throws EnvironmentError, naming the others, if they are too few for the replicas of a new
  // snapshot.
  std::vector<WorkerAddress> ListStorageWorkers() const;

  // The inventories of the workers that respond. It also exchanges the roster with them.
  std::vector<WorkerInventory> CollectInventories();
  // Whether `inventories` has one of each known worker.
  bool IncludesKnownWorkers(const std::vector<WorkerInventory>& inventories) const;

  // Has no effect on a name that is in the roster, retired or not.
  void AddWorkers(const std::set<std::string>& names);
  // Stops waiting for the worker, until it runs again. Throws UserError if it is unknown or running.
  void RetireWorker(const std::string& name);

 private:
  // FindAddressConflict, whose result it stores.
  std::optional<std::string> CheckAddress(const WorkerAddress& worker,
                                          std::chrono::milliseconds timeout) const;
  // The stored result. Without one it asks, and counts no response as no conflict.
  std::optional<std::string> FindKnownConflict(const WorkerAddress& worker) const;

  const CoordinatorContext& context_;
  mutable RosterStore roster_;
  mutable std::mutex mutex_;
  std::map<std::string, std::string> failure_domains_;  // by worker name, as of its last inventory
  // By name and address.
  mutable std::map<std::pair<std::string, std::string>, std::optional<std::string>> address_conflicts_;
};

}  // namespace tercet
