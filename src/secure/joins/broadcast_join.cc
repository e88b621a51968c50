// Makes each of a few build rows a candidate of every probe row. The probe rows stay where they are.

#include <fmt/format.h>

#include "secure/joins/join_method.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Each build row adds operations to the program, and so compilation time.
constexpr size_t kMaxBroadcastRows = 32;

class BroadcastJoin final : public JoinMethod {
 public:
  explicit BroadcastJoin(const JoinRequest& request)
      : request_(request), build_row_count_(CountRows(request.build.blocks)) {}

  JoinEstimate EstimateCost() const override {
    const uint64_t comparison_count = CountRows(request_.probe.blocks) * build_row_count_;
    const Cost cost = EstimateComparison(comparison_count, request_.GetKeyBitWidth());
    return {.cost = request_.probe.blocks.size() * build_row_count_ > kMaxJoinOutputBlocks ? kUnaffordableCost
                                                                                           : cost,
            .pair_count = request_.CountPairs(build_row_count_),
            .keeps_probe_index = true};
  }

  JoinCandidates FindCandidates() const override {
    CheckJoinBlockCount(request_.context, request_.node, request_.probe.blocks.size() * build_row_count_,
                        kMaxCandidateBlocks);
    ProgramBuilder& builder = request_.context.GetBuilder();
    std::vector<Block> build_rows;
    for (const Block& block : request_.build.blocks) {
      const Block collected = CollectRows(builder, block);
      for (size_t row = 0; row < collected.shape.row_count; ++row)
        build_rows.push_back(SelectRows(builder, collected, {.count = 1, .start = row}));
    }
    JoinCandidates result =
        request_.MakeCandidates({}, fmt::format("by a broadcast of {} rows", build_row_count_));
    result.keeps_probe_index = true;
    for (const Block& probe : request_.probe.blocks) {
      const RowMap repeat = [&](const std::vector<ValueId>& values) {
        return RepeatScalar(builder, values.front(), probe.shape);
      };
      ProbeBlock& block = result.blocks.emplace_back(ProbeBlock{.probe = probe});
      for (const Block& row : build_rows)
        block.candidates.push_back(MapRows(builder, {row}, probe.shape, repeat));
    }
    return result;
  }

 private:
  const JoinRequest& request_;
  size_t build_row_count_;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanBroadcastJoin(const JoinRequest& request) {
  return CountRows(request.build.blocks) <= kMaxBroadcastRows ? std::make_unique<BroadcastJoin>(request)
                                                              : nullptr;
}

}  // namespace tercet
