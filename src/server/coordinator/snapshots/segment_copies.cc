#include "server/coordinator/snapshots/segment_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/crypto.h"
#include "common/threads.h"
#include "server/coordinator/workers/watched_call.h"

namespace tercet {
namespace {

constexpr size_t kCopiesPerWorker = 2;  // in flight

// The copies that one segment needs. It points into the inventories.
class Restoration {
 public:
  Restoration(const std::string& segment_id, const std::vector<WorkerInventory>& inventories,
              size_t replica_count)
      : segment_id_(segment_id), replica_count_(replica_count) {
    for (const WorkerInventory& inventory : inventories)
      (inventory.items.segment_ids.contains(segment_id) ? holders_ : candidates_).push_back(&inventory);
    RemoveNeedlessCandidates();
  }

  bool IsFinished() const { return candidates_.empty(); }
  size_t CountReplicas() const { return holders_.size(); }

  // Removes the best candidate, and counts its copy in `added_counts`, which is by worker name.
  const WorkerInventory& TakeTarget(std::map<std::string, size_t>& added_counts) {
    const WorkerInventory* target = std::ranges::min(candidates_, {}, [&](const WorkerInventory* candidate) {
      return std::tuple(LacksFile(*candidate), CountHoldersInDomain(*candidate),
                        candidate->items.segment_ids.size() + added_counts[candidate->worker.name]);
    });
    std::erase(candidates_, target);
    ++added_counts[target->worker.name];
    return *target;
  }

  void CopySegment(const CoordinatorContext& context, const WorkerInventory& target) {
    std::vector<SegmentCopy> sources;
    sources.reserve(holders_.size());
    for (const WorkerInventory* holder : holders_)
      sources.push_back({segment_id_, GetSegmentFile(holder->worker.address, segment_id_)});
    try {
      StoreReplicas(context, sources, {target.worker}, 1);
    } catch (const EnvironmentError& error) {
      if (IsFinished())
        spdlog::warn("event=segment_not_restored segment={} cause={:?}", segment_id_, error.what());
      return;
    }
    spdlog::info("event=segment_restored worker={} segment={}", target.worker.name, segment_id_);
    holders_.push_back(&target);
    RemoveNeedlessCandidates();
  }

 private:
  bool LacksFile(const WorkerInventory& candidate) const {
    return !candidate.items.unreadable_segment_ids.contains(segment_id_);
  }

  size_t CountHoldersInDomain(const WorkerInventory& candidate) const {
    return std::ranges::count(holders_, candidate.worker.failure_domain,
                              [](const WorkerInventory* holder) { return holder->worker.failure_domain; });
  }

  void RemoveNeedlessCandidates() {
    std::set<std::string_view> domains;
    for (const WorkerInventory* holder : holders_) domains.insert(holder->worker.failure_domain);
    std::erase_if(candidates_, [&](const WorkerInventory* candidate) {
      const bool adds_domain =
          domains.size() < replica_count_ && !domains.contains(candidate->worker.failure_domain);
      return holders_.empty() || (holders_.size() >= replica_count_ && !adds_domain && LacksFile(*candidate));
    });
  }

  std::string segment_id_;
  size_t replica_count_;
  std::vector<const WorkerInventory*> holders_;     // of an intact replica
  std::vector<const WorkerInventory*> candidates_;  // untried workers where a copy would help
};

}  // namespace

std::vector<size_t> PlaceSegment(size_t rank, size_t worker_count) {
  const size_t first = rank % worker_count;
  if (worker_count == 1) return {first};
  const size_t distance = 1 + (worker_count / 2 - 1 + rank / worker_count) % (worker_count - 1);
  return {first, (first + distance) % worker_count};
}

std::vector<WorkerAddress> OrderTargets(size_t rank, const std::vector<WorkerAddress>& workers,
                                        std::vector<WorkerAddress> preferred) {
  const auto add_target = [&](const WorkerAddress& worker) {
    if (std::ranges::count(preferred, worker.name, &WorkerAddress::name) == 0) preferred.push_back(worker);
  };
  for (const size_t index : PlaceSegment(rank, workers.size())) add_target(workers[index]);
  // Rendezvous hashing: in the order of the names, the first worker of each domain would get most replicas.
  std::map<std::string, const WorkerAddress*> workers_by_hash;
  for (const WorkerAddress& worker : workers)
    workers_by_hash[ComputeSha256(fmt::format("{} {}", rank, worker.name))] = &worker;
  for (const auto& [hash, worker] : workers_by_hash) add_target(*worker);
  std::map<std::string, size_t> domain_sizes;
  std::map<std::string, size_t> indexes_in_domain;  // by worker name
  for (const WorkerAddress& worker : preferred)
    indexes_in_domain[worker.name] = domain_sizes[worker.failure_domain]++;
  std::ranges::stable_sort(preferred, {},
                           [&](const WorkerAddress& worker) { return indexes_in_domain.at(worker.name); });
  return preferred;
}

StoredCopies StoreOnTargets(const std::vector<WorkerAddress>& targets, size_t copy_count,
                            const std::function<void(const WorkerAddress&)>& store) {
  StoredCopies copies{std::vector<WorkerAddress>(copy_count)};
  std::atomic<size_t> next_index = 0;
  std::mutex mutex;
  RunInParallel(copy_count, [&](size_t copy) {
    for (size_t index = next_index++; index < targets.size(); index = next_index++) {
      try {
        store(targets[index]);
        copies.holders[copy] = targets[index];
        return;
      } catch (const EnvironmentError& error) {
        const std::scoped_lock lock(mutex);
        if (copies.first_error.empty()) copies.first_error = error.what();
      }
    }
  });
  std::erase_if(copies.holders, [](const WorkerAddress& holder) { return holder.name.empty(); });
  return copies;
}

std::vector<WorkerAddress> StoreReplicas(const CoordinatorContext& context,
                                         const std::vector<SegmentCopy>& sources,
                                         const std::vector<WorkerAddress>& targets, size_t copy_count,
                                         std::chrono::milliseconds stall_timeout) {
  const auto [holders, first_error] = StoreOnTargets(targets, copy_count, [&](const WorkerAddress& target) {
    std::string source_error;
    for (const SegmentCopy& source : sources) {
      try {
        const auto call = [&](const CoordinatorContext& call_context, const std::string& call_id) {
          SegmentCopy request = source;
          request.call_id = call_id;
          call_context.CallWorker(target, kStoreSegment, request, kBulkCallTimeout);
        };
        return RunWatchedCall(context, target, "storing a segment", stall_timeout, call);
      } catch (const EnvironmentError& error) {
        if (source_error.empty()) source_error = error.what();
      }
    }
    throw EnvironmentError(source_error);
  });
  if (holders.size() == copy_count) return holders;
  throw EnvironmentError(first_error.empty() ? "too few workers are running to store a segment"
                                             : first_error);
}

DomainSpread MeasureDomainSpread(const std::set<std::string>& segment_ids,
                                 const std::vector<WorkerInventory>& inventories) {
  DomainSpread spread;
  for (const WorkerInventory& inventory : inventories) spread.domains.insert(inventory.worker.failure_domain);
  spread.min_domain_count = spread.domains.size();
  if (spread.domains.size() < 2) return spread;
  for (const std::string& segment_id : segment_ids) {
    std::set<std::string_view> domains;
    for (const auto& [worker, items] : inventories) {
      if (items.segment_ids.contains(segment_id)) domains.insert(worker.failure_domain);
    }
    spread.min_domain_count = std::min(spread.min_domain_count, domains.size());
  }
  return spread;
}

size_t RestoreSegments(const CoordinatorContext& context, const std::set<std::string>& segment_ids,
                       const std::vector<WorkerInventory>& inventories) {
  std::vector<Restoration> restorations;
  size_t min_replica_count = context.replica_count;
  for (const std::string& segment_id : segment_ids) {
    Restoration restoration(segment_id, inventories, context.replica_count);
    if (restoration.IsFinished()) {
      min_replica_count = std::min(min_replica_count, restoration.CountReplicas());
    } else {
      restorations.push_back(std::move(restoration));
    }
  }
  std::mutex mutex;
  std::map<std::string, size_t> added_counts;
  const auto restore_segment = [&](size_t index) {
    Restoration& restoration = restorations[index];
    while (!restoration.IsFinished()) {
      std::unique_lock lock(mutex);
      const WorkerInventory& target = restoration.TakeTarget(added_counts);
      lock.unlock();
      restoration.CopySegment(context, target);
    }
  };
  RunInParallel(restorations.size(), restore_segment, inventories.size() * kCopiesPerWorker);
  for (const Restoration& restoration : restorations)
    min_replica_count = std::min(min_replica_count, restoration.CountReplicas());
  return min_replica_count;
}

}  // namespace tercet
