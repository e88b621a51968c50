#include "runtime/scheduling/link_load.h"

#include <numeric>

namespace tercet {
namespace {

// From a party's offer to the run's first round: the hops of scheduling and of the inputs, and their queues.
constexpr uint64_t kStartRoundCount = 10;

}  // namespace

LinkLoad::LinkLoad(const std::vector<uint64_t>& round_bytes) : loads_(round_bytes.size()) {
  std::inclusive_scan(round_bytes.rbegin(), round_bytes.rend(), loads_.rbegin());
  if (loads_.empty() || loads_.front() == 0) return;
  const uint64_t mean_round_count =
      kStartRoundCount + std::reduce(loads_.begin(), loads_.end()) / loads_.front();
  for (uint64_t& load : loads_) load /= mean_round_count;
}

}  // namespace tercet
