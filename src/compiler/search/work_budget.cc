#include "compiler/search/work_budget.h"

#include <algorithm>
#include <numeric>

namespace tercet {

// Budgets are proportional to the queries' times on the links, up to kMaxQueryWork, and at most equal to
// them.
std::vector<uint64_t> DivideWorkBudget(const std::vector<uint64_t>& byte_counts, const Network& network) {
  // A cheaper query spends its time on rounds.
  constexpr uint64_t kMinSearchedBytes = 100'000'000;
  std::vector<uint64_t> budgets(byte_counts.size());
  const uint64_t bytes_per_microsecond = network.GetBytesPerRound() / network.delay_ms / 1000 + 1;
  for (uint64_t divisor = bytes_per_microsecond;; divisor += divisor / 8 + 1) {
    std::ranges::transform(byte_counts, budgets.begin(), [&](uint64_t bytes) {
      return bytes < kMinSearchedBytes ? 0 : std::min(bytes / divisor, kMaxQueryWork);
    });
    if (std::reduce(budgets.begin(), budgets.end()) <= kMaxBatchWork) return budgets;
  }
}

}  // namespace tercet
