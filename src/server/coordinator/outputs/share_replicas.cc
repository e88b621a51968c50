#include "server/coordinator/outputs/share_replicas.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "common/threads.h"
#include "server/coordinator/outputs/deferred_outputs.h"
#include "server/feedback/protocol.h"

namespace tercet {
namespace {

// A release waits for the replicas, so a worker with a blocked disk gets only the time that this rate needs.
constexpr size_t kMinBytesPerMillisecond = 5000;

size_t CountIntactFiles(const ShareSet& set, const ShareInventory& inventory) {
  const auto count = inventory.file_counts.find(set.key);
  return count == inventory.file_counts.end() ? 0 : count->second;
}

size_t CountDomains(const std::vector<WorkerAddress>& workers) {
  std::set<std::string> domains;
  for (const WorkerAddress& worker : workers) domains.insert(worker.failure_domain);
  return domains.size();
}

// Whether a replica at `worker` would add to those at `holders`.
bool IsNeeded(const WorkerAddress& worker, const std::vector<WorkerAddress>& holders, size_t replica_count) {
  return holders.size() < replica_count ||
         (CountDomains(holders) < replica_count &&
          std::ranges::count(holders, worker.failure_domain, &WorkerAddress::failure_domain) == 0);
}

bool HasTooFewReplicas(const std::vector<WorkerAddress>& holders, const ShareInventories& inventories,
                       size_t replica_count) {
  return holders.size() < replica_count ||
         std::ranges::any_of(
             inventories,
             [&](const ShareInventory& other) { return IsNeeded(other.worker, holders, replica_count); });
}

std::vector<WorkerAddress> OrderWorkers(const std::string& key, const std::vector<WorkerAddress>& workers,
                                        std::vector<WorkerAddress> preferred) {
  if (workers.empty()) return {};
  return OrderTargets(static_cast<uint32_t>(std::hash<std::string>()(key)), workers, std::move(preferred));
}

}  // namespace

bool ShareInventory::HasReplica(const ShareSet& set) const {
  return CountIntactFiles(set, *this) >= set.file_count;
}

std::vector<WorkerAddress> ListHolders(const ShareSet& set, const ShareInventories& inventories) {
  std::vector<WorkerAddress> holders;
  for (const ShareInventory& inventory : inventories) {
    if (inventory.HasReplica(set)) holders.push_back(inventory.worker);
  }
  return holders;
}

std::vector<std::string> ListAddresses(const ShareSet& set, const ShareInventories& inventories) {
  std::multimap<size_t, std::string, std::greater<>> addresses_by_count;
  for (const ShareInventory& inventory : inventories) {
    if (inventory.file_counts.contains(set.key))
      addresses_by_count.emplace(CountIntactFiles(set, inventory), inventory.worker.address);
  }
  const auto addresses = std::views::values(addresses_by_count);
  return {addresses.begin(), addresses.end()};
}

bool NeedsRestoration(const ShareSet& set, const ShareInventories& inventories, size_t replica_count) {
  const std::vector<WorkerAddress> holders = ListHolders(set, inventories);
  return HasTooFewReplicas(holders, inventories, replica_count) ||
         ListAddresses(set, inventories).size() > holders.size();
}

ShareReplicas::ShareReplicas(const CoordinatorContext& context, SnapshotReplicas& snapshot_replicas,
                             std::chrono::steady_clock::time_point worker_discovery_end)
    : context_(context), snapshot_replicas_(snapshot_replicas), worker_discovery_end_(worker_discovery_end) {}

const StorageWorkers& ShareReplicas::AwaitWorkers() const {
  std::this_thread::sleep_until(worker_discovery_end_);
  if (!has_refreshed_workers_) {
    const bool has_workers = !context_.ListLiveWorkers().empty();
    snapshot_replicas_.RefreshWorkers();
    has_refreshed_workers_ = has_workers;
  }
  return snapshot_replicas_.GetWorkers();
}

size_t ShareReplicas::CountRequiredReplicas() const { return AwaitWorkers().CountRequiredReplicas(); }

ShareInventories ShareReplicas::CollectInventories(
    const std::function<std::map<std::string, size_t>(const WorkerAddress&)>& list_files) const {
  const std::vector<WorkerAddress> workers = snapshot_replicas_.GetWorkers().ListRunningWorkers();
  ShareInventories inventories(workers.size());
  RunInParallel(workers.size(), [&](size_t index) {
    const WorkerAddress& worker = workers[index];
    try {
      inventories[index] = {
          worker, list_files ? list_files(worker) : context_.CallWorker(worker, kListPartitions, nullptr)};
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=shares_not_listed cause={:?}", error.what());  // its files count as missing
    }
  });
  std::erase_if(inventories, [](const ShareInventory& inventory) { return inventory.worker.name.empty(); });
  return inventories;
}

void ShareReplicas::VerifyFiles() const {
  const std::vector<WorkerAddress> workers = AwaitWorkers().ListRunningWorkers();
  RunInParallel(workers.size(), [&](size_t index) {
    std::string key;
    do {
      key = context_.CallWorker(workers[index], kVerifyShares, key, kBulkCallTimeout);
    } while (!key.empty());
  });
}

void ShareReplicas::StoreNewReplicas(const std::string& key, const StoreFunction& store,
                                     const std::string& preferred_address) const {
  const std::vector<WorkerAddress> workers = snapshot_replicas_.GetWorkers().ListRunningWorkers();
  std::vector<WorkerAddress> preferred;
  std::ranges::copy_if(workers, std::back_inserter(preferred),
                       [&](const WorkerAddress& worker) { return worker.address == preferred_address; });
  const auto [holders, first_error] = StoreOnTargets(OrderWorkers(key, workers, std::move(preferred)),
                                                     std::min(context_.replica_count, workers.size()), store);
  if (!holders.empty()) return;
  throw EnvironmentError(first_error.empty() ? "waiting for the workers of " + context_.organization
                                             : first_error);
}

void ShareReplicas::RestoreReplicas(const ShareSet& set, const ShareInventories& inventories,
                                    size_t replica_count, const StoreFunction& store) const {
  std::vector<WorkerAddress> holders = ListHolders(set, inventories);
  std::vector<WorkerAddress> workers;
  std::vector<WorkerAddress> preferred = holders;
  for (const ShareInventory& inventory : inventories) {
    workers.push_back(inventory.worker);
    if (!inventory.HasReplica(set) && inventory.file_counts.contains(set.key))
      preferred.push_back(inventory.worker);
  }
  std::string first_error;
  for (const WorkerAddress& worker : OrderWorkers(set.key, workers, preferred)) {
    const auto is_in = [&](const std::vector<WorkerAddress>& list) {
      return std::ranges::count(list, worker.name, &WorkerAddress::name) > 0;
    };
    if (is_in(holders) || !(is_in(preferred) || IsNeeded(worker, holders, replica_count))) continue;
    try {
      store(worker);
      holders.push_back(worker);
    } catch (const EnvironmentError& error) {
      if (first_error.empty()) first_error = error.what();
    }
  }
  if (!HasTooFewReplicas(holders, inventories, replica_count)) return;
  if (first_error.empty()) first_error = "waiting for the workers of " + context_.organization;
  throw EnvironmentError(fmt::format("{} of {} replicas; {}", holders.size(), replica_count, first_error));
}

void ShareReplicas::StoreOutputReplica(const WorkerAddress& worker, const std::string& key,
                                       std::string_view value) const {
  Message request{.payload = Payload(std::string(value))};
  request.header = key;
  const auto timeout = kLogTimeout + std::chrono::milliseconds(value.size() / kMinBytesPerMillisecond);
  try {
    context_.transport.Call({context_.organization, worker.address}, kStoreOutputReplica, std::move(request),
                            {timeout, context_.stop_token});
  } catch (const EnvironmentError& error) {
    throw EnvironmentError(fmt::format("worker {}: {}", worker.name, error.what()));
  }
}

std::optional<std::string> ShareReplicas::ReadOutputReplica(const std::string& key) const {
  const std::vector<WorkerStatus> workers = AwaitWorkers().ListKnownWorkers();
  std::vector<std::string> awaited_names;
  for (const WorkerStatus& worker : workers) {
    try {
      if (!worker.is_live) throw EnvironmentError("it sends no heartbeats");
      const Message response =
          context_.transport.Call({context_.organization, worker.address}, kReadShareReplica,
                                  EncodeBody(PartRequest{key}), {kBulkCallTimeout, context_.stop_token});
      if (response.payload.size() > 0) return std::string(response.payload.GetBytes());
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=output_replica_unavailable worker={} cause={:?}", worker.name, error.what());
      awaited_names.push_back(worker.name);
    }
  }
  if (!workers.empty() && awaited_names.empty()) return std::nullopt;
  FailWaitingForShares(
      fmt::format("{}, whose workers must run or be retired: {}", context_.organization,
                  workers.empty() ? "all" : fmt::format("{}", fmt::join(awaited_names, ", "))));
}

}  // namespace tercet
