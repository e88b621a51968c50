#include "compiler/long_queries.h"

#include <algorithm>

namespace tercet {
namespace {

// The traffic of a batch hides a chain if it lasts this many times as long.
constexpr uint64_t kMinTrafficRatio = 2;

}  // namespace

Program FinishBatch(const ProgramBuilder& builder, const std::vector<ValueId>& outputs,
                    const std::vector<QueryPlan>& queries, uint64_t bytes_per_round) {
  Program program = builder.Finish(outputs);
  const uint64_t batch_bytes = ComputeProgramCost(program).total_bytes;
  uint64_t max_rounds = 0;
  for (const QueryPlan& query : queries) max_rounds = std::max(max_rounds, query.cost.rounds);
  const uint64_t chain_bytes = max_rounds * bytes_per_round;
  if (batch_bytes < kMinTrafficRatio * chain_bytes) return program;

  std::vector<size_t> long_outputs;
  for (const QueryPlan& query : queries) {
    if (!query.refusal && 4 * query.cost.rounds > 3 * max_rounds) long_outputs.push_back(query.output);
  }
  if (long_outputs.size() == outputs.size()) return program;
  Program separated = builder.Finish(outputs, long_outputs);
  // The other queries still leave a tail, so at most half of the chain is gained.
  return ComputeProgramCost(separated).total_bytes < batch_bytes + chain_bytes / 2 ? separated : program;
}

}  // namespace tercet
