#include <gtest/gtest.h>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

class ConvertedBitsTest : public testing::Test {
 protected:
  static constexpr size_t kRingWidth = 96;

  ValueId AddBit(Shape shape) { return program_.AddRandomInput(kBoolean, shape, 1); }
  ValueId AddValue(Shape shape) { return program_.AddRandomInput(kArithmetic, shape, 30); }

  // Runs the sum of `value`, and returns the protocols' bits per row.
  double MeasureSum(ValueId value) {
    program_.AddOutput(program_.AddRowSum(value), kRingWidth);
    const ProgramCost cost = program_.ExpectCorrectRun();
    return 8.0 * static_cast<double>(cost.total_bytes - cost.input_bytes) /
           static_cast<double>(program_.GetBuilder().GetShape(value).GetTotalRowCount());
  }

  CheckedProgram program_{1};
};

constexpr Shape kShape{6, 1024};

TEST_F(ConvertedBitsTest, NestedMasksCostAsMuchAsOne) {
  const ValueId inner = program_.AddMask(AddBit(kShape), AddValue(kShape));
  EXPECT_NEAR(MeasureSum(program_.AddMask(AddBit(kShape), inner)), 2 * kRingWidth + 3, 2);
}

TEST_F(ConvertedBitsTest, MaskDistributesOverASelection) {
  const ValueId inner = program_.AddMask(AddBit(kShape), AddValue(kShape));
  const ValueId selection = program_.AddLinear({{1, AddValue(kShape)}, {-3, inner}}, 7);
  EXPECT_NEAR(MeasureSum(program_.AddMask(AddBit(kShape), selection)), 4 * kRingWidth + 3, 2);
}

TEST_F(ConvertedBitsTest, MaskDistributesOverAConstantTerm) {
  const ValueId inner = program_.AddLinear({{2, program_.AddMask(AddBit(kShape), AddValue(kShape))}}, -5);
  EXPECT_LT(MeasureSum(program_.AddMask(AddBit(kShape), inner)), 4 * kRingWidth + 5);
}

TEST_F(ConvertedBitsTest, CountOfManyBitsSendsAFewBitsPerRow) {
  EXPECT_LT(MeasureSum(program_.AddArithmetic(AddBit({2, 524'309}), false)), 15);
}

}  // namespace
}  // namespace tercet
