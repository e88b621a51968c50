// Tests the whole condition on every pair of a probe row and a build row. It applies to every join (I8).

#include <fmt/format.h>

#include "common/error.h"
#include "plan/analysis/dependency_graph.h"
#include "secure/joins/join_method.h"

namespace tercet {
namespace {

// The pairs of one partition must fit in the memory of one task.
constexpr uint64_t kMaxPairsPerPartition = uint64_t{1} << 23;

class NestedLoopJoin final : public JoinMethod {
 public:
  explicit NestedLoopJoin(const JoinRequest& request)
      : request_(request),
        probe_count_(CountRows(request.probe.blocks)),
        build_count_(CountRows(request.build.blocks)) {}

  JoinEstimate EstimateCost() const override {
    const uint64_t pair_count = MultiplyBounds(probe_count_, build_count_);
    return {.cost = IsAffordable() ? EstimateComparison(pair_count, GetRowBitWidth(request_.build.blocks))
                                   : kUnaffordableCost,
            .pair_count = pair_count};
  }

  JoinCandidates FindCandidates() const override {
    if (!IsAffordable()) RefuseJoin();
    ProgramBuilder& builder = request_.context.GetBuilder();
    Block probe = ConcatenateBlocks(builder, request_.probe.blocks);
    if (probe.shape.row_count > kMaxPairsPerPartition / build_count_) {
      const size_t row_count = std::max<uint64_t>(kMaxPairsPerPartition / 2 / build_count_, 1);
      // Subpartitions of a few rows would consist mostly of padding.
      const size_t partition_count = (probe_count_ - 1) / row_count + 1;
      if (probe_count_ <= request_.context.GetMaxTaskRows()) probe = CollectRows(builder, probe);
      probe = RepartitionRows(builder, probe, partition_count);
    }
    const Block build = BroadcastRows(builder, ConcatenateBlocks(builder, request_.build.blocks),
                                      probe.shape.partition_count);
    const size_t row_count = probe.shape.row_count;
    const size_t pair_count = row_count * build.shape.row_count;
    const Block repeated_probe = SelectRows(builder, probe, {.count = pair_count, .period = row_count});
    JoinCandidates result = request_.MakeCandidates(
        {}, fmt::format("by a nested loop over {} and {} rows", probe_count_, build_count_));
    result.blocks = {{.probe = probe}};
    result.pairs = {
        PairBlocks(repeated_probe, SelectRows(builder, build, {.count = pair_count, .repeat = row_count})),
        [&builder, row_count](ValueId value) { return builder.AddRowSum(value, row_count); }};
    return result;
  }

 private:
  bool IsAffordable() const {
    return build_count_ <= kMaxPairsPerPartition && probe_count_ <= kMaxJoinPairs / build_count_;
  }

  [[noreturn]] void RefuseJoin() const {
    const bool has_equality = !request_.equalities.empty();
    throw UserError(fmt::format(
        "the join on {} {} and would pair {} shared rows with {}, above the limit of {} pairs; {}, or "
        "aggregate one side to fewer rows first",
        FormatJoinCondition(request_.node, request_.context.GetAnalyzer().GetCatalog().federation),
        has_equality ? "has no bound on the rows per key of either side"
                     : "has no equality between its sides",
        probe_count_, build_count_, kMaxJoinPairs,
        has_equality ? "declare the key `unique`, set size_disclosure = \"approved_queries\" or "
                       "limits.max_join_expansion"
                     : "add an equality"));
  }

  const JoinRequest& request_;
  uint64_t probe_count_;
  uint64_t build_count_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanNestedLoopJoin(const JoinRequest& request) {
  return std::make_unique<NestedLoopJoin>(request);
}

}  // namespace tercet
