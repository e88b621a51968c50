#include "compiler/long_queries.h"

#include <gtest/gtest.h>

#include "tests/mpc/support/three_party_harness.h"

namespace tercet {
namespace {

// Two queries that read one partitioned product. The second has many more rounds, according to its cost.
class LongQueriesTest : public testing::Test {
 protected:
  static constexpr Shape kShape{2, 1 << 16};

  LongQueriesTest() {
    const ValueId input = builder_.AddInput(0, std::nullopt, ShareKind::kArithmetic, kShape);
    const ValueId square = builder_.AddProducts({{input, input}});
    for (const ValueId factor : {square, input}) {
      const ValueId sums =
          builder_.AddExchange(builder_.AddRowSum(builder_.AddProducts({{square, factor}})), 1);
      outputs_.push_back(builder_.AddAddends(builder_.AddRowSum(sums), 64));
    }
    batch_bytes_ = ComputeProgramCost(builder_.Finish(outputs_)).total_bytes;
  }

  static size_t CountPartitionedStages(const Program& program) {
    return std::ranges::count(program.stages, kShape.partition_count, &Stage::partition_count);
  }

  ProgramBuilder builder_;
  std::vector<ValueId> outputs_;
  std::vector<QueryPlan> queries_ = {{.output = 0, .cost = {.bytes = 1 << 30, .rounds = 10}},
                                     {.output = 1, .cost = {.rounds = 100}}};
  uint64_t batch_bytes_ = 0;
};

TEST_F(LongQueriesTest, SeparateOutputsHaveTheirOwnStagesAndTheSameValues) {
  const Program program = builder_.Finish(outputs_, {1});
  EXPECT_EQ(CountPartitionedStages(program), 2);
  const HarnessResult result = RunProgram(program, [](size_t, size_t, const Operation& input) {
    return MakeColumn(std::vector<BigInt>(kShape.row_count, 3), input.bit_width);
  });
  for (const auto& [output, expected] : {std::pair(0, 81), std::pair(1, 27)}) {
    const BigInt addends = result.outputs[output].GetValue(0);
    EXPECT_EQ(((addends >> 64) + addends) % GetPowerOfTwo(64), expected * kShape.GetTotalRowCount());
  }
}

TEST_F(LongQueriesTest, KeepsSharingWhenTheCopyCostsMoreThanItGains) {
  for (const uint64_t bytes_per_round : {batch_bytes_, batch_bytes_ / 200, uint64_t{1}})
    EXPECT_EQ(CountPartitionedStages(FinishBatch(builder_, outputs_, queries_, bytes_per_round)), 1);
}

TEST_F(LongQueriesTest, SeparatesALongQueryFromMuchOtherTraffic) {
  ValueId power = builder_.AddInput(0, std::nullopt, ShareKind::kArithmetic, kShape);
  for (size_t step = 0; step < 12; ++step) power = builder_.AddProducts({{power, power}});
  outputs_[0] = builder_.AddAddends(builder_.AddExchange(builder_.AddRowSum(power), 1), 64);
  const uint64_t batch_bytes = ComputeProgramCost(builder_.Finish(outputs_)).total_bytes;
  EXPECT_EQ(CountPartitionedStages(FinishBatch(builder_, outputs_, queries_, batch_bytes / 200)), 2);
}

}  // namespace
}  // namespace tercet
