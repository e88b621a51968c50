#include "mpc/protocols/bit_sharing.h"

#include <gtest/gtest.h>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

// The last block is partial. Six partitions use all assignments of roles.
constexpr Shape kShape{6, 6007};

size_t CountPairwiseValues(const Program& program) {
  return std::ranges::count_if(program.operations, &Sharing::IsPairwise, &Operation::sharing);
}

TEST(BitSharingTest, CostsLessThanEighteenBitsPerRowInWideRings) {
  constexpr size_t kRowCount = 500'000;
  for (const size_t ring_width : {30, 64, 128})
    EXPECT_LT(CountBitSharingBytes(kRowCount, ring_width), GetPackedSize(kRowCount, 18)) << ring_width;
}

TEST(BitSharingTest, SendsWholeWordsForFewRowsOrANarrowRing) {
  EXPECT_EQ(CountBitSharingBytes(1000, 64), GetPackedSize(1000, 64));
  EXPECT_EQ(CountBitSharingBytes(500'000, 16), GetPackedSize(500'000, 16));
}

class BitSharingRingTest : public testing::TestWithParam<size_t> {
 protected:
  // Weights each row, so that errors of different rows do not cancel.
  void AddWeightedOutput(ValueId value) {
    program_.AddOutput(program_.AddRowSum(program_.AddPrefixSum(value)), GetParam());
  }

  CheckedProgram program_{GetParam()};
};

TEST_P(BitSharingRingTest, ConvertsSignedPlanes) {
  ASSERT_TRUE(ChooseBitCompression(kShape.row_count, GetParam() - 2));
  AddWeightedOutput(program_.AddArithmetic(program_.AddRandomInput(kBoolean, kShape, 3), true));
  program_.ExpectCorrectRun();
}

TEST_P(BitSharingRingTest, MasksAValue) {
  AddWeightedOutput(program_.AddMask(program_.AddRandomInput(kBoolean, kShape, 1),
                                     program_.AddRandomInput(kArithmetic, kShape, 50)));
  ASSERT_TRUE(std::ranges::any_of(program_.Finish().operations, &Operation::Is<operation::BitProduct>));
  program_.ExpectCorrectRun();
}

TEST_P(BitSharingRingTest, SharesTheIndicatorsOfEachParty) {
  for (int party = 0; party < kPartyCount; ++party) {
    const ValueId indicator =
        program_.AddArithmetic(program_.AddRandomInput(kBoolean, kShape, 1, party), false);
    for (size_t column = 0; column < 3; ++column)
      AddWeightedOutput(
          program_.AddProducts({{indicator, program_.AddRandomInput(kArithmetic, kShape, 50)}}));
  }
  const ProgramCost cost = program_.ExpectCorrectRun();
  EXPECT_LT(cost.total_bytes - cost.input_bytes,
            kPartyCount * GetPackedSize(kShape.GetTotalRowCount(), GetParam() / 2));
}

TEST_P(BitSharingRingTest, MultipliesAPairwiseBitByReplicatedValues) {
  const ValueId indicator = program_.AddArithmetic(program_.AddRandomInput(kBoolean, kShape, 1), false);
  for (const std::optional<int> supplier : {std::optional<int>(), {}, {}, {1}})
    AddWeightedOutput(
        program_.AddProducts({{indicator, program_.AddRandomInput(kArithmetic, kShape, 50, supplier)}}));
  EXPECT_EQ(CountPairwiseValues(program_.Finish()), 1);
  program_.ExpectCorrectRun();
}

TEST_P(BitSharingRingTest, ReplicatesOneOfTwoMultipliedBits) {
  const ValueId value = program_.AddRandomInput(kArithmetic, kShape, 50);
  const ValueId first = program_.AddArithmetic(program_.AddRandomInput(kBoolean, kShape, 1), false);
  const ValueId second = program_.AddArithmetic(program_.AddRandomInput(kBoolean, kShape, 1), false);
  AddWeightedOutput(program_.AddProducts({{first, second}, {first, value}, {value, second}}));
  EXPECT_EQ(CountPairwiseValues(program_.Finish()), 1);
  program_.ExpectCorrectRun();
}

TEST_P(BitSharingRingTest, ReplicatesABitOnlyInTheRingOfItsSquare) {
  const ValueId indicator = program_.AddArithmetic(program_.AddRandomInput(kBoolean, kShape, 1), false);
  AddWeightedOutput(program_.AddProducts({{indicator, program_.AddRandomInput(kArithmetic, kShape, 50)}}));
  const ValueId square = program_.AddRowSum(program_.AddProducts({{indicator, indicator}}));
  program_.AddOutput(square, 8);
  EXPECT_EQ(CountPairwiseValues(program_.Finish()), 1);
  program_.ExpectCorrectRun();
  program_.AddOutput(square, GetParam());
  EXPECT_EQ(CountPairwiseValues(program_.Finish()), 0);
}

INSTANTIATE_TEST_SUITE_P(RingWidths, BitSharingRingTest, testing::Values(61, 65, 150));

}  // namespace
}  // namespace tercet
