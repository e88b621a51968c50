#include "server/coordinator/batch_queue.h"

#include <algorithm>
#include <set>

namespace tercet {
namespace {

// What a batch needs besides the computing parties.
struct BatchNeeds {
  std::string policy_hash;
  std::set<std::string> owners;
};

BatchNeeds GetNeeds(const BatchRecord& batch, const Federation& federation) {
  BatchNeeds needs{batch.policy_hash};
  for (const BatchQuery& query : batch.queries) {
    if (query.refusal) continue;
    for (const std::string& name : query.tables) {
      const auto table = federation.tables.find(name);
      if (table == federation.tables.end() || table->second.is_public) continue;
      needs.owners.insert(table->second.owners.begin(), table->second.owners.end());
    }
  }
  for (const std::string& party : federation.computing_parties) needs.owners.erase(party);
  return needs;
}

}  // namespace

std::vector<size_t> ListQueuePositions(const std::vector<const BatchRecord*>& batches,
                                       const Federation& federation, size_t max_total_count) {
  std::vector<size_t> positions;
  std::vector<BatchNeeds> running;
  for (const BatchRecord* batch : batches) {
    BatchNeeds needs = GetNeeds(*batch, federation);
    const size_t blocking_count = std::ranges::count_if(running, [&](const BatchNeeds& earlier) {
      return earlier.policy_hash == needs.policy_hash && std::ranges::includes(needs.owners, earlier.owners);
    });
    const bool can_run = blocking_count < kMaxRunningBatchCount && running.size() < max_total_count;
    positions.push_back(can_run ? 0 : positions.size());
    if (can_run) running.push_back(std::move(needs));
  }
  return positions;
}

}  // namespace tercet
