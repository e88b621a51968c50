#include "secure/grouping.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "mpc/planning/radix_sort.h"
#include "tests/mpc/support/three_party_harness.h"

namespace tercet {
namespace {

constexpr size_t kKeyWidth = 5;
constexpr size_t kValueWidth = 20;

// Seeded keys with duplicates and values, grouped by an oblivious sort. The parameter is the row count.
class GroupingTest : public testing::TestWithParam<size_t> {
 protected:
  GroupingTest()
      : key_(builder_.AddInput(0, std::nullopt, ShareKind::kBoolean, {1, GetParam()}, kKeyWidth)),
        bits_(builder_.AddInput(1, std::nullopt, ShareKind::kBoolean, {1, GetParam()}, kValueWidth)),
        grouping_(Grouping::SortByKey(builder_, key_)) {
    std::mt19937 random(GetParam());
    for (size_t row = 0; row < GetParam(); ++row) {
      keys_.emplace_back(random() % 20);
      values_.emplace_back(random() % 1000);
      sums_[keys_.back()] += values_.back();
    }
  }

  std::vector<BigInt> Open(ValueId value) {
    if (builder_.GetKind(value) == ShareKind::kArithmetic) {
      value = RowOperations(builder_, builder_.GetShape(value))
                  .GetBits(MakeArithmeticValue(value, kBigintType, {0, (1 << kValueWidth) - 1}));
    }
    const InputProvider provide = [&](size_t input_id, size_t /*partition*/, const Operation& input) {
      return MakeColumn(input_id == 0 ? keys_ : values_, input.bit_width);
    };
    return GetColumnValues(RunProgram(builder_.Finish({value}), provide).outputs.front());
  }

  ValueId SumValues() { return grouping_.SumGroups(grouping_.Sort(builder_.AddArithmetic(bits_, false))); }

  ProgramBuilder builder_;
  ValueId key_;
  ValueId bits_;
  Grouping grouping_;
  std::vector<BigInt> keys_;
  std::vector<BigInt> values_;
  std::map<BigInt, BigInt> sums_;
};

TEST_P(GroupingTest, SumsEachGroupInKeyOrder) {
  const std::vector<BigInt> keys = Open(grouping_.TakeLast(grouping_.Sort(key_)));
  const std::vector<BigInt> sums = Open(SumValues());
  const std::vector<BigInt> is_group = Open(*grouping_.IsGroup().terms.begin());
  size_t row = 0;
  for (const auto& [key, sum] : sums_) {
    EXPECT_EQ(keys[row], key);
    EXPECT_EQ(sums[row], sum);
    ++row;
  }
  for (row = 0; row < GetParam(); ++row) EXPECT_EQ(is_group[row], row < sums_.size() ? 1 : 0);
}

TEST_P(GroupingTest, SpreadsEachGroupsValueToItsRows) {
  const ValueId masked = builder_.AddMask(*grouping_.IsGroup().terms.begin(), SumValues());
  const std::vector<BigInt> spread = Open(grouping_.Unsort(grouping_.SpreadGroups(masked)));
  for (size_t row = 0; row < GetParam(); ++row) EXPECT_EQ(spread[row], sums_.at(keys_[row]));
}

TEST_P(GroupingTest, GroupsASubsetOfTheRowsWithoutAnotherSort) {
  const RowSegment segment{.source = bits_, .count = (GetParam() + 1) / 2, .start = GetParam() / 4};
  const Grouping subset = grouping_.SelectRows({segment}, SIZE_MAX);
  std::map<BigInt, BigInt> expected;
  for (size_t row = segment.start; row < segment.start + segment.count; ++row)
    expected[keys_[row]] += values_[row];
  const std::vector<BigInt> sums =
      Open(subset.SumGroups(subset.Sort(builder_.AddArithmetic(builder_.AddRows({segment}), false))));
  EXPECT_EQ(std::ranges::count(Open(*subset.IsGroup().terms.begin()), 1), expected.size());
  size_t row = 0;
  for (const auto& [key, sum] : expected) EXPECT_EQ(sums[row++], sum);
}

TEST_P(GroupingTest, CompactionKeepsTheOrderOfMarkedRowsAndReversesTheOthers) {
  const ValueId is_odd = RowOperations(builder_, {1, GetParam()}).SliceBits(bits_, 0, 1);
  std::vector<BigInt> expected = values_;
  std::ranges::reverse(
      std::ranges::stable_partition(expected, [](const BigInt& value) { return value % 2 == 1; }));
  EXPECT_EQ(Open(builder_.AddPermute(BuildCompaction(builder_, is_odd), bits_)), expected);
}

TEST_P(GroupingTest, ReflectedRadixSortReversesTheRowsOfOddKeys) {
  std::vector<BigInt> expected;
  for (const auto& [key, sum] : sums_) {
    for (size_t index = 0; index < GetParam(); ++index) {
      const size_t row = key % 2 == 0 ? index : GetParam() - 1 - index;
      if (keys_[row] == key) expected.push_back(values_[row]);
    }
  }
  EXPECT_EQ(Open(builder_.AddPermute(AddReflectedRadixSort(builder_, key_), bits_)), expected);
}

INSTANTIATE_TEST_SUITE_P(RowCounts, GroupingTest, testing::Values(1, 2, 65, 700));

}  // namespace
}  // namespace tercet
