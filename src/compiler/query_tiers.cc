#include "compiler/query_tiers.h"

#include <algorithm>
#include <random>
#include <utility>

namespace tercet {
namespace {

// A tier may always hold the traffic of this many rounds: 6 GB, or 8 s, at 1 Gbit/s and 30 ms. Each tier adds
// tasks and checkpoints.
constexpr uint64_t kMinTierRoundCount = 270;
// Otherwise it holds at most this fraction of the earlier tiers' bytes, which bounds the delay of its
// queries.
constexpr uint64_t kTierGrowthDivisor = 2;
// The queries after this fraction of the batch's bytes form one tier, whose large stages load the links
// evenly.
constexpr uint64_t kLastTierDivisor = 4;
// A chain of rounds takes this many times as long beside other traffic, with the hops between its stages.
constexpr uint64_t kLoadedRoundFactor = 3;

struct OrderedQuery {
  const QueryPlan* query = nullptr;
  uint64_t start_bytes = 0;  // the traffic of the batch that may precede the query
};

}  // namespace

std::vector<uint32_t> AssignQueryTiers(const std::vector<QueryPlan>& queries, uint64_t bytes_per_round) {
  std::vector<OrderedQuery> order;
  for (const QueryPlan& query : queries) {
    if (!query.refusal) order.push_back({&query});
  }
  std::ranges::stable_sort(order, {}, [](const OrderedQuery& entry) { return entry.query->cost.bytes; });
  uint64_t total_bytes = 0;
  for (OrderedQuery& entry : order) {
    entry.start_bytes = total_bytes;
    total_bytes += entry.query->cost.bytes;
  }
  for (OrderedQuery& entry : order) {
    const QueryCost& cost = entry.query->cost;
    const uint64_t duration_bytes = cost.bytes + kLoadedRoundFactor * cost.rounds * bytes_per_round;
    entry.start_bytes = std::min(entry.start_bytes, total_bytes - std::min(total_bytes, duration_bytes));
  }
  std::ranges::stable_sort(order, {}, &OrderedQuery::start_bytes);

  std::vector<uint32_t> tiers(order.size());
  uint32_t tier = 0;
  bool is_last_tier = false;
  uint64_t tier_bytes = 0;
  uint64_t earlier_bytes = 0;
  for (const OrderedQuery& entry : order) {
    const uint64_t max_tier_bytes = std::max(kMinTierRoundCount * bytes_per_round,
                                             std::min(earlier_bytes, entry.start_bytes) / kTierGrowthDivisor);
    if (!is_last_tier && tier_bytes > bytes_per_round &&
        tier_bytes + entry.query->cost.bytes > max_tier_bytes) {
      ++tier;
      is_last_tier = entry.start_bytes > total_bytes / kLastTierDivisor;
      earlier_bytes += std::exchange(tier_bytes, 0);
    }
    tier_bytes += entry.query->cost.bytes;
    tiers.at(entry.query->output) = tier;
  }
  return tiers;
}

std::vector<uint32_t> DrawQueryTiers(size_t query_count, uint64_t seed) {
  constexpr uint32_t kTierCount = 4;
  std::mt19937_64 generator(seed);
  std::vector<uint32_t> tiers(query_count);
  for (uint32_t& tier : tiers) tier = generator() % kTierCount;
  return tiers;
}

}  // namespace tercet
