#include "mpc/task_evaluator.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <set>

#include "common/error.h"
#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

// Runs every protocol on constants, whose sharings have no randomness of their own. An unmasked message would
// be mostly zeros, and a reused mask would repeat.
TEST(TaskEvaluatorTest, EveryMessageIsFreshlyMasked) {
  CheckedProgram program(1);
  const Shape shape{6, 4096};
  CheckedProgram::Rows rows(shape.row_count);
  rows.back() = 1;
  const ValueId number = program.AddPrefixSum(program.AddConstant(kArithmetic, shape, rows));
  const ValueId bits = program.AddPrefixSum(program.AddConstant(kBoolean, shape, rows, 64));
  const ValueId bit = program.AddPrefixSum(program.AddConstant(kBoolean, shape, rows, 1));
  const ValueId product = program.AddProducts({{number, number}});
  program.AddOutput(program.AddMask(bit, bits));
  program.AddOutput(program.AddMask(bit, product), 64);
  program.AddOutput(program.AddArithmetic(bits, false), 64);
  program.AddOutput(number, 64);
  program.AddOutput(program.AddQuotient(number, {0, GetPowerOfTwo(62)}, 1000), 64);
  program.AddOutput(program.AddPermute(program.AddSort(bit), number), 64);
  program.AddOutput(program.AddPermute(program.AddRandomInput(kPermutation, shape, 0, 0), bits));
  // Disjoint 16-byte windows of the messages.
  std::set<std::vector<uint8_t>> windows;
  size_t window_count = 0;
  program.ExpectCorrectRun({.tap = [&](const TappedMessage& tapped) {
    const std::vector<uint8_t>& bytes = tapped.message->bytes;
    double one_count = 0;
    for (const uint8_t byte : bytes) one_count += std::popcount(byte);
    EXPECT_NEAR(one_count, 4.0 * bytes.size(), 7 * std::sqrt(2.0 * bytes.size())) << "round " << tapped.round;
    for (size_t i = 0; i + 16 <= bytes.size(); i += 256, ++window_count)
      windows.emplace(&bytes[i], &bytes[i] + 16);
  }});
  EXPECT_GT(window_count, 10000);
  EXPECT_EQ(windows.size(), window_count);
}

TEST(TaskEvaluatorTest, IndependentOperationsShareRounds) {
  const auto count_rounds = [](size_t chain_count) {
    CheckedProgram program(chain_count);
    const ValueId factor = program.AddRandomInput(kArithmetic, {1, 100}, 30);
    const ValueId square = program.AddProducts({{factor, factor}});
    for (size_t i = 0; i < chain_count; ++i) {
      program.AddOutput(program.AddProducts({{square, program.AddRandomInput(kArithmetic, {1, 100}, 30)}}),
                        90);
    }
    EXPECT_EQ(program.Finish().stages.size(), 1);
    return program.ExpectCorrectRun().round_count;
  };
  EXPECT_EQ(count_rounds(50), count_rounds(1));
}

// Each of the 2,000 inputs takes 1 MiB as replicated shares and 0.4 MiB in its wire form.
TEST(TaskEvaluatorTest, ManyLargeChainsDoNotAllStartAtOnce) {
  ProgramBuilder builder;
  const Shape shape{1, 32768};
  const ValueId permutation = builder.AddInput(0, 0, kPermutation, shape);
  std::vector<ValueId> outputs;
  for (size_t input_id = 1; input_id <= 2000; ++input_id) {
    const ValueId permuted =
        builder.AddPermute(permutation, builder.AddInput(input_id, std::nullopt, kArithmetic, shape));
    outputs.push_back(builder.AddAddends(builder.AddRowSum(builder.AddProducts({{permuted, permuted}})), 96));
  }
  const Stage stage = builder.Finish(outputs).stages.at(0);
  EXPECT_LT(stage.peak_memory_bytes, uint64_t{1000} << 20);
  EXPECT_GT(stage.task_bytes / stage.round_count, uint64_t{16} << 20);
}

TEST(TaskEvaluatorTest, RejectsMessagesOfTheWrongSize) {
  ProgramBuilder builder;
  const Program program = builder.Finish({builder.AddConstant(kBoolean, {1, 8}, {3}, 2)});
  for (const size_t size : {0, 3}) {
    TaskEvaluator evaluator(program, {});
    ASSERT_TRUE(evaluator.RunRound({}).has_value());
    EXPECT_THROW(evaluator.TakeExports(), InternalError);
    const ShareMessage message{std::vector<uint8_t>(size)};
    EXPECT_THROW(evaluator.RunRound({message, message}), EnvironmentError);
  }
}

}  // namespace
}  // namespace tercet
