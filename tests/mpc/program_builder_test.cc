#include "mpc/program_builder.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "tests/mpc/support/three_party_harness.h"

namespace tercet {
namespace {

using enum ShareKind;

class ProgramBuilderTest : public testing::Test {
 protected:
  ProgramBuilder builder_;
  const ValueId first_ = builder_.AddInput(0, std::nullopt, kArithmetic, {1, 4});
  const ValueId second_ = builder_.AddInput(1, 0, kArithmetic, {1, 4});
  const ValueId bits_ = builder_.AddInput(2, std::nullopt, kBoolean, {1, 4}, 5);
};

TEST_F(ProgramBuilderTest, EqualOperationsGetOneId) {
  EXPECT_EQ(builder_.AddProducts({{first_, second_}}), builder_.AddProducts({{second_, first_}}));
  EXPECT_EQ(builder_.AddLinear({{2, first_}, {3, second_}}),
            builder_.AddLinear({{3, second_}, {1, first_}, {1, first_}}));
  EXPECT_NE(builder_.AddLinear({{2, first_}}), builder_.AddLinear({{-2, first_}}));
  EXPECT_NE(builder_.AddArithmetic(bits_, true), builder_.AddArithmetic(bits_, false));
}

TEST_F(ProgramBuilderTest, IdentitiesAddNoOperation) {
  EXPECT_EQ(builder_.AddLinear({{-1, builder_.AddLinear({{-1, first_}}, 5)}}, 5), first_);
  EXPECT_EQ(builder_.AddRows({{first_, 4}, {std::nullopt, 0}}), first_);
  EXPECT_EQ(builder_.AddProducts({{first_, builder_.AddConstant(kArithmetic, {1, 4}, {1, 1, 1, 1})}}),
            first_);
  const ValueId permutation = builder_.AddSort(bits_);
  EXPECT_EQ(builder_.AddPermute(permutation, builder_.AddPermute(permutation, first_), true), first_);
  builder_.DeclareEquivalent(bits_, second_);
  EXPECT_EQ(builder_.AddArithmetic(bits_, false), second_);
}

TEST_F(ProgramBuilderTest, BuildsEachCircuitOnce) {
  int build_count = 0;
  const auto build = [&] {
    ++build_count;
    return Circuit{5, {}, {2}};
  };
  builder_.AddCircuit("low bit", {bits_}, build);
  builder_.AddCircuit("low bit", {builder_.AddPrefixSum(bits_)}, build);
  EXPECT_EQ(build_count, 1);
}

TEST_F(ProgramBuilderTest, FinishDropsUnusedInputsAndAssignsTheWidestDemandedRing) {
  const ValueId narrow = builder_.AddAddends(builder_.AddProducts({{first_, second_}}), 20);
  const Program program = builder_.Finish({narrow, builder_.AddAddends(second_, 150)});
  const std::vector<ValueId> inputs = ListInputs(program);
  ASSERT_EQ(inputs.size(), 2);
  EXPECT_EQ(program.operations[inputs[0]].bit_width, 20);
  EXPECT_EQ(program.operations[inputs[1]].bit_width, 150);
}

TEST_F(ProgramBuilderTest, ComputesDotProducts) {
  const Program program =
      builder_.Finish({builder_.AddAddends(builder_.AddDotProducts({first_, second_}, second_), 16)});
  const HarnessResult result = RunProgram(program, [](size_t input_id, size_t, const Operation&) {
    return input_id == 0 ? MakeColumn({1, -2, 3, 4}, 16) : MakeColumn({5, 6, 7, 8}, 16);
  });
  std::vector<BigInt> sums = GetColumnValues(result.outputs[0]);
  for (BigInt& sum : sums) sum = (sum + (sum >> 16)) % 65536;
  EXPECT_EQ(sums, (std::vector<BigInt>{46, 174}));
}

TEST_F(ProgramBuilderTest, RefusesRowCountAbove32BitsAsUserError) {
  const size_t max_row_count = UINT32_MAX;
  EXPECT_NO_THROW(builder_.AddRows({{.source = first_, .count = max_row_count, .period = 1}}));
  EXPECT_THROW(builder_.AddRows({{.source = first_, .count = max_row_count + 1, .period = 1}}), UserError);
}

TEST_F(ProgramBuilderTest, RejectsInvalidOperands) {
  EXPECT_THROW(builder_.AddLinear({{1, bits_}}), InternalError);
  EXPECT_THROW(builder_.AddProducts({{first_, builder_.AddRowSum(second_)}}), InternalError);
  EXPECT_THROW(builder_.AddRows({{first_, 4, 1}}), InternalError);
  EXPECT_THROW(builder_.AddRows({{first_, 2, 0, -1}}), InternalError);
  EXPECT_THROW(builder_.AddMask(bits_, first_), InternalError);
  EXPECT_THROW(builder_.AddExchange(first_, 3), InternalError);
  EXPECT_THROW(builder_.Finish({first_}), InternalError);
}

}  // namespace
}  // namespace tercet
