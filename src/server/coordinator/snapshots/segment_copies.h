// Copies segments to workers, and uses another worker or another source where one fails.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "server/coordinator/workers/storage_workers.h"

namespace tercet {

// The indexes of the workers that first store the segment that batches scan as number `rank` (GetBucketRank).
// They depend only on the arguments, so equal buckets of two tables are on the same workers. The first
// worker_count / 2 segments have no worker in common, and the second replicas of one worker are spread over
// all others.
std::vector<size_t> PlaceSegment(size_t rank, size_t worker_count);

// `preferred`, then those of PlaceSegment, then all other `workers`; each once. The first worker of each
// failure domain precedes the second of any, and so on.
std::vector<WorkerAddress> OrderTargets(size_t rank, const std::vector<WorkerAddress>& workers,
                                        std::vector<WorkerAddress> preferred = {});

struct StoredCopies {
  std::vector<WorkerAddress> holders;
  std::string first_error;  // empty if no call has failed
};
// Calls `store` concurrently, in the order of `targets`, until `copy_count` calls have thrown no
// EnvironmentError or no target is left.
StoredCopies StoreOnTargets(const std::vector<WorkerAddress>& targets, size_t copy_count,
                            const std::function<void(const WorkerAddress&)>& store);

// Stores one segment on the first `copy_count` of `targets` that can store it from any of `sources`, and
// returns those. Throws EnvironmentError if fewer can. `stall_timeout` is that of RunWatchedCall.
std::vector<WorkerAddress> StoreReplicas(const CoordinatorContext& context,
                                         const std::vector<SegmentCopy>& sources,
                                         const std::vector<WorkerAddress>& targets, size_t copy_count,
                                         std::chrono::milliseconds stall_timeout = kBulkCallTimeout);

struct DomainSpread {
  std::set<std::string> domains;  // of the running workers
  size_t min_domain_count = 0;    // the fewest of them that have one segment
};
DomainSpread MeasureDomainSpread(const std::set<std::string>& segment_ids,
                                 const std::vector<WorkerInventory>& inventories);

// Copies each of `segment_ids` that has an intact replica in `inventories`, until it has
// context.replica_count replicas, in as many failure domains as possible, and no unreadable one. Returns the
// least number of intact replicas afterwards, or context.replica_count if that is less.
size_t RestoreSegments(const CoordinatorContext& context, const std::set<std::string>& segment_ids,
                       const std::vector<WorkerInventory>& inventories);

}  // namespace tercet
