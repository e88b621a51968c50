#include <gtest/gtest.h>

#include <algorithm>

#include "mpc/program.h"

namespace tercet {
namespace {

constexpr size_t kLongTailRoundCount = 200;

// Two queries that multiply a common product further. Only the first can have a long tail.
Program PlanTwoQueries(Shape shape, size_t tail_round_count) {
  ProgramBuilder builder;
  size_t input_count = 0;
  const auto multiply = [&](ValueId value, size_t count) {
    for (size_t step = 0; step < count; ++step) {
      const ValueId factor = builder.AddInput(input_count++, {}, ShareKind::kArithmetic, builder.GetShape(value));
      value = builder.AddProducts({{value, factor}});
    }
    return value;
  };
  const auto collect = [&](ValueId value) { return builder.AddExchange(builder.AddRowSum(value), 1); };
  const ValueId common = multiply(builder.AddInput(input_count++, {}, ShareKind::kArithmetic, shape), 1);
  return builder.Finish({builder.AddAddends(multiply(collect(multiply(common, 5)), tail_round_count), 64),
                         builder.AddAddends(collect(multiply(common, 20)), 64)});
}

size_t CountPartitionedStages(const Program& program) {
  return std::ranges::count_if(program.stages, [](const Stage& stage) { return stage.partition_count > 1; });
}

TEST(DeferOperationsTest, TrafficWithAShortTailGetsALaterStage) {
  const Shape shape{1'000, 32'768};
  const Program program = PlanTwoQueries(shape, kLongTailRoundCount);
  ASSERT_EQ(CountPartitionedStages(program), 2);
  EXPECT_GT(program.stages[1].task_bytes, 3 * program.stages[0].task_bytes);

  const Program undivided = PlanTwoQueries(shape, 0);
  ASSERT_EQ(CountPartitionedStages(undivided), 1);
  EXPECT_EQ(program.stages[0].task_bytes + program.stages[1].task_bytes, undivided.stages[0].task_bytes);
}

TEST(DeferOperationsTest, SmallStageIsNotDivided) {
  EXPECT_EQ(CountPartitionedStages(PlanTwoQueries({10, 32'768}, kLongTailRoundCount)), 1);
}

}  // namespace
}  // namespace tercet
