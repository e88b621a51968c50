#include "compiler/long_queries.h"

#include <algorithm>
#include <array>

#include "common/threads.h"

namespace tercet {
namespace {

// The traffic of a batch hides a chain if it lasts this many times as long.
constexpr uint64_t kMinTrafficRatio = 2;

}  // namespace

Program FinishBatch(const ProgramBuilder& builder, const std::vector<ValueId>& outputs,
                    const std::vector<QueryPlan>& queries, uint64_t bytes_per_round) {
  uint64_t max_rounds = 0;
  uint64_t unshared_bytes = 0;
  for (const QueryPlan& query : queries) {
    max_rounds = std::max(max_rounds, query.cost.rounds);
    unshared_bytes += query.cost.bytes;
  }
  std::vector<size_t> long_outputs;
  for (const QueryPlan& query : queries) {
    if (!query.refusal && 4 * query.cost.rounds > 3 * max_rounds) long_outputs.push_back(query.output);
  }
  const uint64_t chain_bytes = max_rounds * bytes_per_round;
  if (unshared_bytes < kMinTrafficRatio * chain_bytes || long_outputs.size() == outputs.size())
    return builder.Finish(outputs);

  std::array<Program, 2> programs;
  std::array<uint64_t, 2> byte_counts{};
  RunInParallel(programs.size(), [&](size_t index) {
    programs[index] = builder.Finish(outputs, index == 0 ? std::vector<size_t>() : long_outputs);
    byte_counts[index] = ComputeProgramCost(programs[index]).total_bytes;
  });
  const auto [shared_bytes, separated_bytes] = byte_counts;
  // The other queries still leave a tail, so at most half of the chain is gained.
  const bool separates =
      shared_bytes >= kMinTrafficRatio * chain_bytes && separated_bytes < shared_bytes + chain_bytes / 2;
  return std::move(programs[separates ? 1 : 0]);
}

}  // namespace tercet
