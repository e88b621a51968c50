#include <gtest/gtest.h>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

std::vector<size_t> ListPartitionCounts(const Program& program) {
  std::vector<size_t> counts(program.stages.size());
  std::ranges::transform(program.stages, counts.begin(), &Stage::partition_count);
  return counts;
}

TEST(CutStagesTest, SharedConstantsInputsAndLocalOperationsDoNotJoinTails) {
  CheckedProgram program(1);
  const ValueId partial = program.AddRowSum(program.AddRandomInput(kArithmetic, {4, 100}, 20));
  const ValueId total = program.AddRowSum(program.AddExchange(partial, 1));
  const ValueId scalar = program.AddRandomInput(kArithmetic, {1, 1}, 20);
  program.AddOutput(program.AddProducts({{total, scalar}}), 50);
  program.AddOutput(program.AddLinear({{1, total}, {1, scalar}}), 40);
  const Program finished = program.Finish();
  EXPECT_EQ(ListPartitionCounts(finished), (std::vector<size_t>{4, 1, 1}));
  EXPECT_NE(finished.outputs[0].stage, finished.outputs[1].stage);
  EXPECT_EQ(finished.stages[0].exports.size(), 1);
  program.ExpectCorrectRun();
}

TEST(CutStagesTest, TiersShareAValueThroughACheckpointWithoutMoreTraffic) {
  CheckedProgram program(7);
  const ValueId input = program.AddRandomInput(kArithmetic, {4, 100}, 10);
  const ValueId square = program.AddProducts({{input, input}});
  for (const ValueId factor : {square, input})
    program.AddOutput(program.AddRowSum(program.AddProducts({{square, factor}})), 60);
  const Program undivided = program.Finish();
  EXPECT_EQ(ListPartitionCounts(undivided), (std::vector<size_t>{4, 1, 1}));
  program.SetOutputTiers({1, 0});
  const Program divided = program.Finish();
  EXPECT_EQ(ListPartitionCounts(divided), (std::vector<size_t>{4, 4, 1, 4, 1}));
  EXPECT_LT(divided.outputs[1].stage, divided.outputs[0].stage);
  for (const StageInput& stage_input : divided.stages[3].inputs) EXPECT_EQ(stage_input.source_stage, 0);
  EXPECT_EQ(ComputeProgramCost(divided).total_bytes, ComputeProgramCost(undivided).total_bytes);
  program.ExpectCorrectRun();
}

TEST(CutStagesTest, BroadcastTotalReturnsToTheSamePartitions) {
  CheckedProgram program(2);
  const ValueId input = program.AddRandomInput(kArithmetic, {3, 10}, 20);
  const ValueId square = program.AddProducts({{input, input}});
  const ValueId total = program.AddBroadcast(program.AddRowSum(program.AddExchange(square, 1)), 3);
  program.AddOutput(program.AddLinear({{1, program.AddRows({{total, 10, 0, 0}})}, {-1, square}}), 60);
  const Program finished = program.Finish();
  EXPECT_EQ(ListPartitionCounts(finished), (std::vector<size_t>{3, 1, 3, 1}));
  ASSERT_EQ(finished.stages[2].inputs.size(), 2);
  EXPECT_EQ(finished.stages[2].inputs[0].source, StageInput::Source::kSamePartition);
  EXPECT_EQ(finished.stages[2].inputs[1].source, StageInput::Source::kBroadcast);
  program.ExpectCorrectRun();
}

TEST(CutStagesTest, InputGoesToTheStageThatReadsIt) {
  CheckedProgram program(3);
  const ValueId collected = program.AddExchange(program.AddRandomInput(kArithmetic, {2, 1000}, 20), 1);
  const ValueId weights = program.AddPrefixSum(program.AddRandomInput(kArithmetic, {1, 2000}, 20));
  program.AddOutput(program.AddRowSum(program.AddProducts({{collected, weights}})), 70);
  EXPECT_EQ(ListPartitionCounts(program.Finish()), (std::vector<size_t>{2, 1}));
  program.ExpectCorrectRun();
}

TEST(CutStagesTest, OnlyLargeComponentsGetTheirOwnTasks) {
  ProgramBuilder builder;
  std::vector<ValueId> outputs;
  for (const size_t row_count : {1, 2, 50000, 60000}) {
    const ValueId input = builder.AddInput(row_count, std::nullopt, kArithmetic, {8, row_count});
    outputs.push_back(builder.AddExchange(builder.AddAddends(input, 64), 1));
  }
  EXPECT_EQ(ListPartitionCounts(builder.Finish(outputs)), (std::vector<size_t>{8, 8, 1, 1, 1, 1}));
}

TEST(CutStagesTest, DerivesACleartextAgainAfterAnExchangeThatStaysKnown) {
  CheckedProgram program(1);
  const ValueId input = program.AddRandomInput(ShareKind::kArithmetic, {2, 4096}, 20, 1);
  const ValueId square = program.AddProducts({{input, input}});
  program.AddOutput(program.AddProducts({{square, program.AddExchange(square, 2, true)}}), 90);
  program.ExpectCorrectRun();
}

}  // namespace
}  // namespace tercet
