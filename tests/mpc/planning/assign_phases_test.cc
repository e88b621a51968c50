#include "mpc/planning/assign_phases.h"

#include <gtest/gtest.h>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

// Multiplies by a new input in each round, so that later phases have inputs of their own.
ValueId AddProductChain(CheckedProgram& program, Shape shape, size_t length) {
  ValueId value = program.AddRandomInput(ShareKind::kArithmetic, shape, 2);
  for (size_t step = 0; step < length; ++step) {
    const ValueId factor = program.AddRandomInput(ShareKind::kArithmetic, shape, 2);
    value = program.AddLinear({{1, program.AddProducts({{value, factor}})}}, 1);
  }
  return value;
}

TEST(AssignPhasesTest, LongChainBecomesShortStagesWithoutMoreRounds) {
  constexpr size_t kLength = 3 * kMaxStageRoundCount;
  CheckedProgram program(1);
  const Shape shape{2, 3};
  const ValueId long_chain = AddProductChain(program, shape, kLength);
  program.AddOutput(program.AddProducts({{long_chain, AddProductChain(program, shape, kLength / 2)}}), 16);
  const Program finished = program.Finish();
  for (const Stage& stage : finished.stages) EXPECT_LE(stage.round_count, kMaxStageRoundCount);
  EXPECT_LT(program.ExpectCorrectRun().round_count, kLength + 30);
}

TEST(AssignPhasesTest, ShortChainStaysOneStage) {
  CheckedProgram program(2);
  program.AddOutput(AddProductChain(program, {1, 3}, kMaxStageRoundCount / 2), 16);
  EXPECT_EQ(program.Finish().stages.size(), 1);
}

}  // namespace
}  // namespace tercet
