#include "server/coordinator/snapshots/public_segments.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/threads.h"
#include "local/exchange.h"
#include "server/coordinator/snapshots/snapshot_replicas.h"

namespace tercet {
namespace {

constexpr size_t kMaxConcurrentCopies = 8;

struct SegmentLocations {
  std::map<std::string, std::vector<std::string>> addresses;  // of the running holders, by segment ID
  bool is_lost = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentLocations, addresses, is_lost)

// The request is a snapshot ID.
constexpr Method<std::string, SegmentLocations> kLocatePublicSegments{
    {.name = "public.locate_segments",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kControl}};

std::set<std::string> ListOwnSegmentIds(const CoordinatorContext& context, SnapshotReplicas& replicas) {
  std::vector<LoggedSnapshot> snapshots;
  context.log.ReadState([&](const LogState& state) {
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.owner == context.organization && !snapshot.is_dropped && !snapshot.record->IsPublic())
        snapshots.push_back(snapshot);
    }
  });
  std::set<std::string> segment_ids;
  for (const LoggedSnapshot& snapshot : snapshots)
    segment_ids.merge(ListSegmentIds(replicas.LoadList(snapshot).snapshot));
  return segment_ids;
}

SegmentLocations LocateSegments(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                const std::string& snapshot_id) {
  const auto find_record = [&](const std::string& publisher) {
    return context.log.ReadState([&](const LogState& state) {
      const std::optional<uint64_t> version = state.FindSnapshotVersion(publisher, snapshot_id);
      return version ? state.GetSnapshots().at(*version).record : nullptr;
    });
  };
  std::shared_ptr<const SnapshotRecord> record = find_record(context.organization);
  const bool is_own = record != nullptr;
  if (!is_own && context.federation.replacement)
    record = find_record(context.federation.replacement->replaced_party);
  for (const auto& [name, table] : context.federation.tables) {
    if (!record && table.is_public) record = find_record(table.publisher);
  }
  if (!record || !record->public_segments) throw EnvironmentError("there is no such public snapshot");
  std::vector<Segment> segments = ListSegments(ParseSnapshot(record->public_segments->segment_list));
  if (!is_own) {
    const std::set<std::string> private_ids = ListOwnSegmentIds(context, replicas);
    std::erase_if(segments, [&](const Segment& segment) { return private_ids.contains(segment.id); });
  }
  SegmentLocations locations{.is_lost =
                                 is_own && replicas.GetHealth().lost_snapshot_ids.contains(snapshot_id)};
  for (const WorkerStatus& worker : context.runtime.ListWorkers()) {
    std::set<std::string> segment_ids;
    for (const Segment& segment : segments) {
      if (worker.is_live && worker.segments.contains(segment.id)) segment_ids.insert(segment.id);
    }
    if (segment_ids.empty()) continue;
    try {
      context.CallWorker({worker.name, worker.address}, kPublishSegments, segment_ids);
      for (const std::string& segment_id : segment_ids)
        locations.addresses[segment_id].push_back(worker.address);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=segments_not_published cause={:?}", error.what());
    }
  }
  return locations;
}

// The publisher. If it has been replaced, also its successor and then the other organizations. Those also if
// a batch reads `snapshot` without the publisher.
std::vector<std::string> ListHolders(const CoordinatorContext& context, const LoggedSnapshot& snapshot) {
  const std::optional<PartyReplacement>& replacement = context.federation.replacement;
  std::vector<std::string> holders = {snapshot.owner};
  if (replacement && replacement->replaced_party == snapshot.owner) {
    holders.push_back(replacement->successor);
  } else if (!context.log.ReadState(
                 [&](const LogState& state) { return IsReadWithoutPublisher(state, snapshot); })) {
    return holders;
  }
  for (const auto& [name, organization] : context.federation.organizations) {
    if (std::ranges::count(holders, name) == 0) holders.push_back(name);
  }
  std::erase(holders, context.organization);
  return holders;
}

using SegmentSources = std::map<std::string, std::vector<SegmentCopy>>;  // by segment ID

// std::nullopt if the publisher has lost one of `segment_ids`, and no other holder supplies it. Otherwise a
// missing one throws EnvironmentError.
std::optional<SegmentSources> FindSources(const CoordinatorContext& context, const LoggedSnapshot& snapshot,
                                          std::set<std::string> segment_ids) {
  SegmentSources sources;
  bool is_lost = false;
  std::string cause =
      fmt::format("waiting for a worker of {} that has table {}", snapshot.owner, snapshot.record->table);
  for (const std::string& holder : ListHolders(context, snapshot)) {
    if (!context.federation.organizations.contains(holder)) continue;  // the publisher has left
    try {
      const SegmentLocations locations =
          CallMethod(context.transport, context.GetCoordinatorEndpoint(holder), kLocatePublicSegments,
                     snapshot.record->snapshot_id, {kCallTimeout, context.stop_token});
      is_lost |= locations.is_lost;
      for (const auto& [segment_id, addresses] : locations.addresses) {
        if (segment_ids.erase(segment_id) == 0) continue;
        for (const std::string& address : addresses)
          sources[segment_id].push_back({segment_id, GetSegmentFile(address, segment_id), holder});
      }
    } catch (const EnvironmentError& error) {
      if (holder == snapshot.owner) cause = error.what();
    }
    if (segment_ids.empty()) return sources;
  }
  if (is_lost) return std::nullopt;
  throw EnvironmentError(cause);
}

}  // namespace

bool IsReadWithoutPublisher(const LogState& state, const LoggedSnapshot& snapshot) {
  const std::string& table = snapshot.record->table;
  const auto reads_table = [&](const BatchQuery& query) {
    return !query.refusal && std::ranges::count(query.tables, table) > 0;
  };
  return std::ranges::any_of(state.GetUnfinishedBatchIds(), [&](const std::string& batch_id) {
    const BatchRecord& batch = *state.GetBatches().at(batch_id).record;
    return batch.absent_owners.contains(snapshot.owner) &&
           FindVersion(batch.versions, table, snapshot.owner) ==
               state.FindSnapshotVersion(snapshot.owner, snapshot.record->snapshot_id) &&
           std::ranges::any_of(batch.queries, reads_table);
  });
}

void ServePublicSegments(const CoordinatorContext& context, SnapshotReplicas& replicas) {
  ServeMethod(context.transport, kLocatePublicSegments,
              [&](const std::string& snapshot_id) { return LocateSegments(context, replicas, snapshot_id); });
}

bool FetchPublicSegments(const CoordinatorContext& context, const LoggedSnapshot& snapshot,
                         const std::vector<WorkerInventory>& inventories) {
  std::set<std::string> stored_ids;
  std::vector<WorkerAddress> workers;
  for (const WorkerInventory& inventory : inventories) {
    stored_ids.insert(inventory.items.segment_ids.begin(), inventory.items.segment_ids.end());
    workers.push_back(inventory.worker);
  }
  const std::vector<Bucket> buckets =
      ParseSnapshot(snapshot.record->public_segments.value().segment_list).buckets;
  std::vector<std::pair<size_t, std::string>> missing;  // the bucket's rank and the segment's ID
  for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    for (const Segment& segment : buckets[bucket]) {
      if (!stored_ids.contains(segment.id))
        missing.emplace_back(GetBucketRank(bucket, buckets.size()), segment.id);
    }
  }
  if (missing.empty()) return true;
  std::set<std::string> missing_ids;
  for (const auto& [rank, segment_id] : missing) missing_ids.insert(segment_id);
  const std::optional<SegmentSources> sources = FindSources(context, snapshot, std::move(missing_ids));
  if (!sources) return false;
  if (workers.empty()) throw EnvironmentError("waiting for a worker of " + context.organization);
  const auto copy_segment = [&](size_t index) {
    const auto& [rank, segment_id] = missing[index];
    std::vector<WorkerAddress> targets = OrderTargets(rank, workers);
    const WorkerAddress holder = StoreReplicas(context, sources->at(segment_id), targets, 1).front();
    std::erase_if(targets, [&](const WorkerAddress& worker) { return worker.name == holder.name; });
    try {
      StoreReplicas(context, {{segment_id, GetSegmentFile(holder.address, segment_id)}}, targets,
                    std::min(targets.size(), context.replica_count - 1));
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=public_replica_not_stored cause={:?}", error.what());  // a repair stores it
    }
  };
  RunInParallel(missing.size(), copy_segment, kMaxConcurrentCopies);
  return true;
}

}  // namespace tercet
