#include "server/coordinator/batches/batch_queue.h"

#include <algorithm>
#include <set>

#include "runtime/scheduling/leader.h"
#include "server/plans/plan_cache.h"

namespace tercet {
namespace {

static_assert(kMaxTotalLargeBatchCount + kMaxTotalSmallBatchCount <= kMaxActiveBatchCount);

constexpr uint64_t kMaxSmallSharedRows = 1'000'000;
// 100 percent are 3/4 of the free disk space, so 130 still fit.
constexpr uint64_t kReserveDiskPercent = 30;
constexpr size_t kReserveSlotCount = 8;

// The last slots are for batches that lack an owner which all running ones need, since that may be absent.
bool HasSlot(const std::vector<BatchNeeds>& running, const BatchNeeds& needs) {
  const size_t max_count = needs.is_small ? kMaxTotalSmallBatchCount : kMaxTotalLargeBatchCount;
  size_t count = 0;
  std::set<std::string> common_owners;
  for (const BatchNeeds& earlier : running) {
    if (earlier.is_small != needs.is_small) continue;
    if (++count == 1) common_owners = earlier.owners;
    std::erase_if(common_owners, [&](const std::string& owner) { return !earlier.owners.contains(owner); });
  }
  const bool has_common_owners = !common_owners.empty() && std::ranges::includes(needs.owners, common_owners);
  return count + (has_common_owners ? kReserveSlotCount : 0) < max_count;
}

}  // namespace

BatchNeeds GetNeeds(const BatchRecord& batch, const Federation& federation,
                    const std::set<uint64_t>& large_public_versions) {
  BatchNeeds needs{
      .policy_hash = batch.policy_hash, .owners = batch.index_builders, .disk_percent = batch.disk_percent};
  uint64_t shared_rows = 0;
  for (const BatchQuery& query : batch.queries) {
    if (query.refusal) continue;
    shared_rows += query.shared_rows;
    for (const std::string& name : query.tables) {
      const auto table = federation.tables.find(name);
      if (table == federation.tables.end()) continue;
      std::ranges::set_difference(table->second.owners, batch.absent_owners,
                                  std::inserter(needs.owners, needs.owners.end()));
      const std::optional<uint64_t> version = FindVersion(batch.versions, name, table->second.publisher);
      const bool has_successor =
          federation.replacement && federation.replacement->replaced_party == table->second.publisher;
      if (version && large_public_versions.contains(*version) && !has_successor &&
          !batch.absent_owners.contains(table->second.publisher))
        needs.owners.insert(table->second.publisher);
    }
  }
  for (const std::string& party : federation.computing_parties) needs.owners.erase(party);
  needs.is_small = batch.queries.size() <= kMaxSmallQueryCount && shared_rows <= kMaxSmallSharedRows;
  return needs;
}

std::vector<LoggedBatch> ListQueuedBatches(const LogState& state) {
  std::vector<LoggedBatch> batches;
  for (const std::string& batch_id : state.GetUnfinishedBatchIds())
    batches.push_back(state.GetBatches().at(batch_id));
  std::ranges::sort(batches, {},
                    [](const LoggedBatch& batch) { return std::pair(batch.queue_index, batch.log_index); });
  return batches;
}

std::set<uint64_t> ListLargePublicVersions(const LogState& state) {
  std::set<uint64_t> versions;
  for (const std::string& batch_id : state.GetUnfinishedBatchIds()) {
    for (const auto& [table, parts] : state.GetBatches().at(batch_id).record->versions) {
      for (const auto& [owner, version] : parts) {
        if (state.GetSnapshots().at(version).record->public_segments) versions.insert(version);
      }
    }
  }
  return versions;
}

std::vector<size_t> ListQueuePositions(const std::vector<const BatchRecord*>& batches,
                                       const Federation& federation,
                                       const std::set<uint64_t>& large_public_versions) {
  std::vector<size_t> positions;
  std::vector<BatchNeeds> running;
  uint64_t disk_percent = 0;  // with the waiting batches, so that no later batch takes their room
  uint64_t reserve_percent = 0;
  std::vector<BatchNeeds> disk_users;
  for (const BatchRecord* batch : batches) {
    BatchNeeds needs = GetNeeds(*batch, federation, large_public_versions);
    const size_t blocking_count = std::ranges::count_if(running, [&](const BatchNeeds& earlier) {
      return earlier.is_small == needs.is_small && needs.Includes(earlier);
    });
    disk_percent += batch->disk_percent;
    if (batch->disk_percent > 0) disk_users.push_back(needs);
    uint64_t related_percent = 0;
    for (const BatchNeeds& user : disk_users) related_percent += needs.Includes(user) ? user.disk_percent : 0;
    const bool needs_reserve = batch->disk_percent > 0 && disk_percent > 100;
    const bool has_disk_space =
        !needs_reserve ||
        (related_percent <= 100 && reserve_percent + batch->disk_percent <= kReserveDiskPercent);
    if (needs_reserve && has_disk_space) reserve_percent += batch->disk_percent;
    const bool is_below_count_limits =
        blocking_count < (needs.is_small ? kMaxRunningSmallBatchCount : kMaxRunningLargeBatchCount) &&
        HasSlot(running, needs);
    const bool can_run = has_disk_space && is_below_count_limits;
    positions.push_back(can_run ? 0 : positions.size());
    if (can_run) running.push_back(std::move(needs));
  }
  return positions;
}

}  // namespace tercet
