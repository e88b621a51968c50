// Each test counts the words per row that a pattern sends, which shows where values stay in additive shares.
#include <gtest/gtest.h>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

class AssignSharingsTest : public testing::Test {
 protected:
  static constexpr Shape kShape{6, 1024};
  static constexpr size_t kRingWidth = 96;

  ValueId AddValue() { return program_.AddRandomInput(kArithmetic, kShape, 30); }
  ValueId AddPermutation(std::optional<int> supplier) {
    return program_.AddRandomInput(kPermutation, kShape, 0, supplier);
  }

  // Forces replicated shares of all rows of `value`, through a dot product, which itself costs almost
  // nothing.
  ValueId AddSquareSum(ValueId value) { return program_.AddRowSum(program_.AddProducts({{value, value}})); }

  void ExpectWordsPerRow(ValueId result, double word_count) {
    program_.AddOutput(result, kRingWidth);
    cost_ = program_.ExpectCorrectRun();
    const auto protocol_bytes = static_cast<double>(cost_.total_bytes - cost_.input_bytes);
    EXPECT_NEAR(8 * protocol_bytes / kRingWidth / kShape.GetTotalRowCount(), word_count, 0.05);
  }

  CheckedProgram program_{1};
  ProgramCost cost_;
};

TEST_F(AssignSharingsTest, DotProductIsIndependentOfItsLength) {
  ExpectWordsPerRow(program_.AddRowSum(program_.AddLinear(
                        {{3, program_.AddProducts({{AddValue(), AddValue()}})}, {1, AddValue()}})),
                    0);
}

TEST_F(AssignSharingsTest, SumOfProductsIsResharedOnce) {
  const ValueId first = program_.AddProducts({{AddValue(), AddValue()}});
  const ValueId second = program_.AddProducts({{AddValue(), AddValue()}});
  ExpectWordsPerRow(AddSquareSum(program_.AddLinear({{1, first}, {-2, second}})), 3);
}

TEST_F(AssignSharingsTest, ProductWithSeveralLinearConsumersIsResharedBeforeThem) {
  const ValueId product = program_.AddProducts({{AddValue(), AddValue()}});
  const ValueId first = program_.AddLinear({{1, product}, {1, AddValue()}});
  const ValueId second = program_.AddPrefixSum(product);
  ExpectWordsPerRow(program_.AddRowSum(program_.AddProducts({{first, second}})), 3);
}

TEST_F(AssignSharingsTest, ProductIsResharedBeforeItsRowsAreRepeated) {
  const ValueId product = program_.AddProducts({{AddValue(), AddValue()}});
  ExpectWordsPerRow(AddSquareSum(program_.AddRows({{product, 4 * kShape.row_count, 0, 1, 4}})), 3);
}

TEST_F(AssignSharingsTest, ProductWithAConstantIsLocal) {
  const ValueId constant = program_.AddConstant(kArithmetic, kShape, program_.DrawRows(kShape.row_count, 20));
  ExpectWordsPerRow(AddSquareSum(program_.AddProducts({{AddValue(), constant}})), 0);
}

TEST_F(AssignSharingsTest, CountingBitsSendsOneWord) {
  ExpectWordsPerRow(
      program_.AddRowSum(program_.AddArithmetic(program_.AddRandomInput(kBoolean, kShape, 1), false)), 1);
}

TEST_F(AssignSharingsTest, SingleMaskedSumSendsTwoWords) {
  ExpectWordsPerRow(
      program_.AddRowSum(program_.AddMask(program_.AddRandomInput(kBoolean, kShape, 1), AddValue())), 2);
}

TEST_F(AssignSharingsTest, MaskedSumsShareOneConversion) {
  const ValueId bit = program_.AddRandomInput(kBoolean, kShape, 1);
  const ValueId first = program_.AddRowSum(program_.AddMask(bit, AddValue()));
  const ValueId second = program_.AddRowSum(program_.AddMask(bit, AddValue()));
  ExpectWordsPerRow(program_.AddLinear({{1, first}, {1, second}}), 3);
}

TEST_F(AssignSharingsTest, MaskedValueIsLeftWithThePairOfItsOtherTerm) {
  const ValueId masked = program_.AddMask(program_.AddRandomInput(kBoolean, kShape, 1), AddValue());
  const ValueId permuted = program_.AddPermute(AddPermutation(1), AddValue());
  ExpectWordsPerRow(AddSquareSum(program_.AddLinear({{1, masked}, {1, permuted}})), 2 + 1 + 2);
}

TEST_F(AssignSharingsTest, ProductMovesToAPairBeforeItIsPadded) {
  const ValueId product = program_.AddProducts({{AddValue(), AddValue()}});
  const ValueId padded = program_.AddRows({{product, kShape.row_count}, {std::nullopt, kShape.row_count}});
  const ValueId permutation =
      program_.AddRandomInput(kPermutation, {kShape.partition_count, 2 * kShape.row_count}, 0, 0);
  ExpectWordsPerRow(program_.AddRowSum(program_.AddPrefixSum(program_.AddPermute(permutation, padded))),
                    1 + 2);
}

TEST_F(AssignSharingsTest, XorOfMaskedPlanesMovesToAPairOnce) {
  std::vector<ValueId> masked(2);
  for (ValueId& value : masked) {
    const ValueId bit = program_.AddRandomInput(kBoolean, kShape, 1);
    value = program_.AddMask(bit, program_.AddRandomInput(kBoolean, kShape, kRingWidth));
  }
  const ValueId sums =
      program_.AddPrefixSum(program_.AddPermute(AddPermutation(std::nullopt), program_.AddXor(masked)));
  ExpectWordsPerRow(program_.AddRows({{sums, 1, kShape.row_count - 1}}), 1 + 2);
}

TEST_F(AssignSharingsTest, PermutationSendsFourWordsEvenlyOverAllLinks) {
  ExpectWordsPerRow(AddSquareSum(program_.AddPermute(AddPermutation(std::nullopt), AddValue())), 4);
  const double link_share = static_cast<double>(cost_.total_bytes - cost_.input_bytes) / 6;
  for (int sender = 0; sender < kPartyCount; ++sender) {
    EXPECT_NEAR(cost_.link_bytes[sender][GetNextParty(sender)], link_share, link_share / 100);
    EXPECT_NEAR(cost_.link_bytes[sender][GetPreviousParty(sender)], link_share, link_share / 100);
  }
}

TEST_F(AssignSharingsTest, PermutationOfAComputingPartySendsThreeWords) {
  ExpectWordsPerRow(AddSquareSum(program_.AddPermute(AddPermutation(1), AddValue())), 3);
}

// One word for each permutation, then two words for each of the n / 4 groups.
TEST_F(AssignSharingsTest, GroupedSumStaysInTwoPartyShares) {
  const size_t group_count = kShape.row_count / 4;
  const ValueId sums = program_.AddPrefixSum(program_.AddPermute(AddPermutation(0), AddValue()));
  const ValueId ends = program_.AddRows({{program_.AddPermute(AddPermutation(0), sums), group_count}});
  const ValueId starts = program_.AddRows({{std::nullopt, 1}, {ends, group_count - 1}});
  ExpectWordsPerRow(AddSquareSum(program_.AddLinear({{1, ends}, {-1, starts}})), 2.5);
}

TEST_F(AssignSharingsTest, TransposedChainStaysInTwoPartyShares) {
  const ValueId sums = program_.AddPrefixSum(program_.AddPermute(AddPermutation(2), AddValue(), true));
  ExpectWordsPerRow(AddSquareSum(program_.AddPermute(AddPermutation(2), sums, true)), 4);
}

TEST_F(AssignSharingsTest, ValueThatOnePartyKnowsSendsOneWord) {
  const ValueId bit = program_.AddPermute(AddPermutation(1), program_.AddRandomInput(kBoolean, kShape, 1, 1));
  const ValueId masked = program_.AddMask(bit, program_.AddRandomInput(kArithmetic, kShape, 30, 1));
  const ValueId complement = program_.AddLinear({{-1, masked}}, 5);
  ExpectWordsPerRow(
      program_.AddRowSum(program_.AddProducts({{masked, AddValue()}, {complement, AddValue()}})), 1);
}

TEST_F(AssignSharingsTest, ValuesOfTwoPartiesAreNotKnownToEither) {
  const ValueId value = program_.AddRandomInput(kArithmetic, kShape, 30, 0);
  ExpectWordsPerRow(AddSquareSum(program_.AddPermute(AddPermutation(1), value)), 3);
}

TEST_F(AssignSharingsTest, PlacementThatOnePartyKnowsIsLikeItsInput) {
  const ValueId placement =
      program_.AddPlacement(program_.AddInput(kArithmetic, kShape, program_.DrawPermutation(kShape), 0, 2));
  ExpectWordsPerRow(AddSquareSum(program_.AddPermute(placement, AddValue())), 3 + 10.0 / kRingWidth);
}

}  // namespace
}  // namespace tercet
