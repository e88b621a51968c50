#include "server/coordinator/workers/storage_workers.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/threads.h"
#include "server/coordinator/workers/worker_address_check.h"

namespace tercet {

StorageWorkers::StorageWorkers(const CoordinatorContext& context)
    : context_(context), roster_(context.state_directory, context.file_system) {}

std::vector<WorkerStatus> StorageWorkers::ListKnownWorkers() const {
  const WorkerRoster roster = roster_.MergeRoster({});
  std::vector<WorkerStatus> workers = context_.runtime.ListWorkers();
  for (const auto& [name, entry] : roster) {
    if (std::ranges::count(workers, name, &WorkerStatus::name) == 0) workers.push_back({.name = name});
  }
  std::erase_if(workers, [&](const WorkerStatus& worker) {
    return !worker.is_live && roster.contains(worker.name) && roster.at(worker.name).is_retired;
  });
  std::ranges::sort(workers, {}, &WorkerStatus::name);
  return workers;
}

bool StorageWorkers::IsRetired(const std::string& name) const {
  return roster_.MergeRoster({})[name].is_retired;
}

size_t StorageWorkers::CountRequiredReplicas() const {
  return std::clamp<size_t>(ListKnownWorkers().size(), 1, context_.replica_count);
}

std::optional<std::string> StorageWorkers::CheckAddress(const WorkerAddress& worker,
                                                        std::chrono::milliseconds timeout) const {
  std::optional<std::string> conflict = FindAddressConflict(context_, worker, timeout);
  const std::scoped_lock lock(mutex_);
  address_conflicts_[{worker.name, worker.address}] = conflict;
  return conflict;
}

std::optional<std::string> StorageWorkers::FindKnownConflict(const WorkerAddress& worker) const {
  constexpr std::chrono::seconds kFirstCheckTimeout{2};
  if (const std::scoped_lock lock(mutex_); address_conflicts_.contains({worker.name, worker.address}))
    return address_conflicts_.at({worker.name, worker.address});
  try {
    return CheckAddress(worker, kFirstCheckTimeout);
  } catch (const EnvironmentError&) {
    return std::nullopt;
  }
}

std::vector<WorkerAddress> StorageWorkers::ListRunningWorkers() const {
  std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  std::erase_if(workers, [&](const WorkerAddress& worker) { return FindKnownConflict(worker).has_value(); });
  const std::scoped_lock lock(mutex_);
  for (WorkerAddress& worker : workers) {
    if (failure_domains_.contains(worker.name)) worker.failure_domain = failure_domains_.at(worker.name);
  }
  return workers;
}

std::vector<WorkerAddress> StorageWorkers::ListStorageWorkers() const {
  std::vector<WorkerAddress> live_workers = ListRunningWorkers();
  const size_t required_count = CountRequiredReplicas();
  if (live_workers.size() >= required_count) return live_workers;
  for (const WorkerAddress& worker : context_.ListLiveWorkers()) {
    if (const std::optional<std::string> conflict = FindKnownConflict(worker))
      throw EnvironmentError(*conflict);
  }
  std::vector<std::string> absent_names;
  for (const WorkerStatus& worker : ListKnownWorkers()) {
    if (std::ranges::count(live_workers, worker.name, &WorkerAddress::name) == 0)
      absent_names.push_back(worker.name);
  }
  if (absent_names.empty()) throw EnvironmentError("waiting for a worker of " + context_.organization);
  throw EnvironmentError(
      fmt::format("waiting for {} running workers to store the replicas; start {}, or run `tercet "
                  "retire-worker` for a worker that will not return",
                  required_count, fmt::join(absent_names, ", ")));
}

std::vector<WorkerInventory> StorageWorkers::CollectInventories() {
  std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  WorkerRoster roster = roster_.MergeRoster({});
  for (const WorkerAddress& worker : workers) {
    RosterEntry& entry = roster[worker.name];
    if (entry.is_retired) entry = {.generation = entry.generation + 1};
  }
  roster = roster_.MergeRoster(roster);
  std::vector<std::optional<StorageInventory>> responses(workers.size());
  RunInParallel(workers.size(), [&](size_t index) {
    try {
      if (CheckAddress(workers[index], kCallTimeout)) return;
      responses[index] = context_.CallWorker(workers[index], kGetInventory, roster);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=inventory_unavailable cause={:?}", error.what());
    }
  });
  std::vector<WorkerInventory> inventories;
  for (size_t index = 0; index < workers.size(); ++index) {
    std::optional<StorageInventory>& response = responses[index];
    if (!response) continue;
    roster_.MergeRoster(response->roster);
    const std::scoped_lock lock(mutex_);
    workers[index].failure_domain = failure_domains_[workers[index].name] = response->failure_domain;
    inventories.push_back({workers[index], std::move(*response)});
  }
  return inventories;
}

bool StorageWorkers::IncludesKnownWorkers(const std::vector<WorkerInventory>& inventories) const {
  return !inventories.empty() && std::ranges::all_of(ListKnownWorkers(), [&](const WorkerStatus& worker) {
    return std::ranges::any_of(
        inventories, [&](const WorkerInventory& inventory) { return inventory.worker.name == worker.name; });
  });
}

void StorageWorkers::AddWorkers(const std::set<std::string>& names) {
  WorkerRoster roster;
  for (const std::string& name : names) roster[name] = {};
  roster_.MergeRoster(roster);
}

void StorageWorkers::RetireWorker(const std::string& name) {
  for (const WorkerInventory& inventory : CollectInventories()) {
    if (inventory.worker.name == name)
      throw UserError(fmt::format("worker {} is running; stop it before it is retired", name));
  }
  const std::vector<WorkerStatus> workers = ListKnownWorkers();
  const auto worker = std::ranges::find(workers, name, &WorkerStatus::name);
  WorkerRoster roster = roster_.MergeRoster({});
  if (worker == workers.end() && !roster.contains(name)) {
    throw UserError(
        fmt::format("{} has no worker {}; `tercet doctor` lists the workers", context_.organization, name));
  }
  if (worker != workers.end() && worker->is_live)
    throw EnvironmentError(fmt::format("waiting for the heartbeats of worker {} to end", name));
  RosterEntry& entry = roster[name];
  if (!entry.is_retired) entry = {.generation = entry.generation + 1, .is_retired = true};
  roster_.MergeRoster(roster);
  roster_.SyncRoster();
  CollectInventories();
  spdlog::info("event=worker_retired worker={}", name);
}

}  // namespace tercet
