#include <gtest/gtest.h>

#include "mpc/protocols/sort_plan.h"
#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

// Sorts keys with many ties, and outputs the first rows of a payload, which shows stability.
void AddSortedPayload(CheckedProgram& program, Shape shape, size_t key_width, std::optional<size_t> limit) {
  const ValueId permutation = program.AddSort(program.AddRandomInput(kBoolean, shape, key_width), limit);
  const ValueId sorted = program.AddPermute(permutation, program.AddRandomInput(kBoolean, shape, 30));
  program.AddOutput(program.AddRows({{sorted, std::min(limit.value_or(SIZE_MAX), shape.row_count)}}));
}

bool HasComparisonSort(const CheckedProgram& program) {
  return std::ranges::any_of(program.Finish().operations, &Operation::Is<operation::Sort>);
}

TEST(SortTest, SortsStably) {
  for (const size_t row_count : {1, 2, 3, 65, 700}) {
    for (const size_t key_width : {1, 2, 5, 64, 300}) {
      SCOPED_TRACE(testing::Message() << row_count << " rows, " << key_width << " bits");
      CheckedProgram program(row_count + key_width);
      AddSortedPayload(program, {2, row_count}, key_width, std::nullopt);
      program.ExpectCorrectRun();
    }
  }
}

TEST(SortTest, SortsManyPartitionsOfEncodedKeys) {
  CheckedProgram program(1);
  AddSortedPayload(program, {64, 1500}, 250, std::nullopt);
  program.ExpectCorrectRun();
}

TEST(SortPlanTest, EncodesKeysOnlyInLargeFullSortsThatFitInMemory) {
  const auto has_encoder = [](Shape shape, size_t limit) {
    return SortPlan(110, {.parameters = operation::Sort{limit, 1}, .shape = shape}).GetEncoder() != nullptr;
  };
  EXPECT_FALSE(has_encoder({1, 20000}, 20000));
  EXPECT_TRUE(has_encoder({1, 200000}, 200000));
  EXPECT_TRUE(has_encoder({64, 1500}, 1500));
  EXPECT_FALSE(has_encoder({64, 100000}, 10));
  EXPECT_FALSE(has_encoder({1, 4000000}, 4000000));
}

TEST(SortPlanTest, ChoosesDeepComparatorsOnlyForLargePasses) {
  const SortPlan plan(73, {.parameters = operation::Sort{140000, 1}, .shape = {400, 140000}});
  EXPECT_EQ(plan.ChooseComparator(140000).GetSumCounts().size(), 19);
  EXPECT_LE(plan.ChooseComparator(10000).GetSumCounts().size(), 10);
}

TEST(SortTest, ChoosesRadixSortForShortKeysOnly) {
  for (const size_t key_width : {9, 90}) {
    CheckedProgram program(key_width);
    AddSortedPayload(program, {1, 10000}, key_width, std::nullopt);
    EXPECT_EQ(HasComparisonSort(program), key_width == 90);
    program.ExpectCorrectRun();
  }
}

// The declared cost estimates the mean over shuffles.
TEST(SortTest, MeasuredCostIsNearTheDeclaredCost) {
  constexpr int kRunCount = 8;
  for (const std::optional<size_t> limit : std::vector<std::optional<size_t>>{std::nullopt, 100, 3000}) {
    CheckedProgram program(limit.value_or(0));
    AddSortedPayload(program, {1, 20000}, 91, limit);
    ASSERT_TRUE(HasComparisonSort(program));
    const ProgramCost declared = ComputeProgramCost(program.Finish());
    double byte_ratio = 0;
    double round_ratio = 0;
    for (int run = 0; run < kRunCount; ++run) {
      const ProgramCost measured = program.ExpectCorrectRun();
      byte_ratio += static_cast<double>(measured.total_bytes) / declared.total_bytes / kRunCount;
      round_ratio += static_cast<double>(measured.round_count) / declared.round_count / kRunCount;
    }
    EXPECT_NEAR(byte_ratio, 1, 0.25);
    EXPECT_NEAR(round_ratio, 1, 0.25);
  }
}

// Runs the sorter on a random order, checks the result, and returns the number of comparisons.
size_t CountComparisons(const SortParameters& parameters, uint64_t seed) {
  Permutation keys = MakeIdentityPermutation(parameters.row_count);
  std::ranges::shuffle(keys, std::mt19937_64(seed));
  size_t comparison_count = 0;
  SampleSorter sorter(parameters);
  while (!sorter.IsDone()) {
    const auto [left_rows, right_rows] = sorter.PlanPass();
    std::vector<uint64_t> is_less(left_rows.size() / 64 + 1);
    for (size_t i = 0; i < left_rows.size(); ++i)
      is_less[i / 64] |= uint64_t{keys[left_rows[i]] < keys[right_rows[i]]} << i % 64;
    sorter.ApplyPass(is_less.data());
    comparison_count += left_rows.size();
  }
  EXPECT_TRUE(IsPermutation(sorter.GetOrder()));
  Permutation sorted = ComposePermutations(keys, sorter.GetOrder());
  sorted.resize(parameters.limit);
  std::ranges::sort(std::span(sorted).first(parameters.offset));
  EXPECT_EQ(sorted, MakeIdentityPermutation(parameters.limit));
  return comparison_count;
}

TEST(SampleSorterTest, OrdersThePrefixForAnyLimitAndBudget) {
  std::mt19937_64 random(1);
  for (uint64_t seed = 0; seed < 500; ++seed) {
    const size_t row_count = 1 + random() % (seed % 2 == 0 ? 20 : 2000);
    CountComparisons({row_count, random() % (row_count + 1), random() % (size_t{1} << seed % 16)}, seed);
  }
}

TEST(SampleSorterTest, NeedsFewComparisons) {
  EXPECT_LT(CountComparisons({30000, 30000, 15000}, 1), 30000 * 17);
  EXPECT_LT(CountComparisons({30000, 100, 15000}, 1), 30000 * 2);
  EXPECT_LT(CountComparisons({.row_count = 30000, .limit = 9005, .pass_budget = 1000, .offset = 9000}, 1),
            30000 * 3);
}

}  // namespace
}  // namespace tercet
