// Tests the whole condition on every pair of a probe row and a build row. It applies to every join (I8).

#include <format>

#include "plan/analysis/dependency_graph.h"
#include "secure/joins/join_method.h"

namespace tercet {
namespace {

class NestedLoopJoin final : public JoinMethod {
 public:
  explicit NestedLoopJoin(const JoinRequest& request) : request_(request) {}

  JoinEstimate EstimateCost() const override {
    const uint64_t pair_count =
        MultiplyBounds(CountRows(request_.probe.blocks), CountRows(request_.build.blocks));
    return {.cost = request_.FitsNestedLoop()
                        ? EstimateComparison(pair_count, GetRowBitWidth(request_.build.blocks))
                        : kUnaffordableCost,
            .pair_count = pair_count};
  }

  JoinCandidates FindCandidates() const override {
    ProgramBuilder& builder = request_.context.GetBuilder();
    JoinCandidates result = request_.MakeCandidates(
        {}, std::format("by a nested loop over {} and {} rows", CountRows(request_.probe.blocks),
                        CountRows(request_.build.blocks)));
    const Block probe = ConcatenateBlocks(builder, request_.probe.blocks);
    result.blocks = {{.probe = probe}};
    result.nested_build = BroadcastRows(builder, ConcatenateBlocks(builder, request_.build.blocks),
                                        probe.shape.partition_count);
    return result;
  }

 private:
  const JoinRequest& request_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanNestedLoopJoin(const JoinRequest& request) {
  return std::make_unique<NestedLoopJoin>(request);
}

}  // namespace tercet
