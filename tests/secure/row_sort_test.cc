#include "secure/row_sort.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "secure/grouping.h"
#include "tests/mpc/support/three_party_harness.h"

namespace tercet {
namespace {

constexpr size_t kKeyWidth = 8;
constexpr size_t kValueWidth = 24;
constexpr Shape kShape{5, 40};
constexpr size_t kRowCount = 200;
constexpr int kMaxKey = (1 << kKeyWidth) - 1;

enum class Keys { kRandom, kAscending, kDescending, kAllMinimal, kAllMaximal, kOneHeavy, kOnePerPartition };

int GenerateKey(Keys keys, size_t row, std::mt19937& random) {
  switch (keys) {
    case Keys::kRandom:
      return static_cast<int>(random() % (kMaxKey + 1));
    case Keys::kAscending:
      return static_cast<int>(row / 7);
    case Keys::kDescending:
      return static_cast<int>(kMaxKey - row);
    case Keys::kAllMinimal:
      return 0;
    case Keys::kAllMaximal:
      return kMaxKey;
    case Keys::kOneHeavy:
      return random() % 4 == 0 ? static_cast<int>(random() % 20) : 10;
    case Keys::kOnePerPartition:
      // The small keys of all partitions are dealt to the same partition: the largest displacement.
      return row % kShape.row_count == 3 ? 0 : 1;
  }
  return 0;
}

// A table of several partitions, whose values are its row numbers, from 1.
class TableScopeTest : public testing::TestWithParam<Keys> {
 protected:
  TableScopeTest()
      : key_(builder_.AddInput(0, std::nullopt, ShareKind::kBoolean, kShape, kKeyWidth)),
        bits_(builder_.AddInput(1, std::nullopt, ShareKind::kBoolean, kShape, kValueWidth)),
        numbers_(builder_.AddArithmetic(bits_, false)) {
    std::mt19937 random(1);
    for (size_t row = 0; row < kRowCount; ++row) {
      keys_.emplace_back(GenerateKey(GetParam(), row, random));
      values_.emplace_back(row + 1);
    }
  }

  // Opens `values` from one run, and so from one sort.
  std::vector<std::vector<BigInt>> Open(std::vector<ValueId> values) {
    for (ValueId& value : values) {
      if (builder_.GetKind(value) == ShareKind::kArithmetic) {
        value = RowOperations(builder_, kShape)
                    .GetBits(MakeArithmeticValue(value, kBigintType, {0, (1 << kValueWidth) - 1}));
      }
      value = builder_.AddExchange(value, 1);
    }
    const InputProvider provide = [&](size_t input_id, size_t partition, const Operation& input) {
      const auto first =
          (input_id == 0 ? keys_ : values_).begin() + static_cast<ptrdiff_t>(partition * kShape.row_count);
      return MakeColumn({first, first + kShape.row_count}, input.bit_width);
    };
    std::vector<std::vector<BigInt>> columns;
    for (const auto& output : RunProgram(builder_.Finish(values), provide).outputs)
      columns.push_back(GetColumnValues(output));
    return columns;
  }

  const BigInt& GetKey(const BigInt& row_number) const { return keys_.at(row_number.get_ui() - 1); }
  Grouping GroupByKey() { return Grouping::SortByKey(builder_, key_, {}, RowScope::kTable); }

  ProgramBuilder builder_;
  ValueId key_;
  ValueId bits_;
  ValueId numbers_;
  std::vector<BigInt> keys_;
  std::vector<BigInt> values_;
};

TEST_P(TableScopeTest, SortIsAPermutationInKeyOrderAndUnsortItsInverse) {
  const RowSort sort(builder_, key_, RowScope::kTable);
  const auto columns =
      Open({sort.Sort(numbers_), sort.Unsort(sort.Sort(numbers_)), sort.Unsort(sort.Sort(bits_))});
  ASSERT_TRUE(std::ranges::is_permutation(columns[0], values_));
  EXPECT_TRUE(std::ranges::is_sorted(columns[0], {}, [&](const BigInt& row) { return GetKey(row); }));
  EXPECT_EQ(columns[1], values_);
  EXPECT_EQ(columns[2], values_);
}

TEST_P(TableScopeTest, EachRowGetsTheSumOfItsGroup) {
  const Grouping grouping = GroupByKey();
  const ValueId is_group = *grouping.IsGroup().terms.begin();
  const auto spread_sums = [&](ValueId value) {
    const ValueId sums = grouping.SumGroups(grouping.Sort(value));
    return grouping.Unsort(grouping.SpreadGroups(builder_.AddMask(is_group, sums)));
  };
  const auto columns = Open({spread_sums(numbers_), spread_sums(bits_), is_group});
  std::map<BigInt, std::pair<BigInt, BigInt>> expected;
  for (size_t row = 0; row < kRowCount; ++row) {
    expected[keys_[row]].first += values_[row];
    expected[keys_[row]].second ^= values_[row];
  }
  for (size_t row = 0; row < kRowCount; ++row)
    EXPECT_EQ(std::pair(columns[0][row], columns[1][row]), expected.at(keys_[row])) << "row " << row;
  EXPECT_EQ(std::ranges::count(columns[2], 1), expected.size());
}

TEST_P(TableScopeTest, ScanContinuesAcrossPartitions) {
  const Grouping grouping = GroupByKey();
  const ValueId sorted = grouping.Sort(numbers_);
  const Combiner take_earlier = [&](Shape shape, const SecretValue& earlier, const SecretValue& later) {
    return RowOperations(builder_, shape).Select(earlier.not_null, earlier, later);
  };
  const SecretValue first_rows =
      grouping.ScanGroups(MakeArithmeticValue(sorted, kBigintType, {0, kRowCount}), take_earlier);
  const auto columns = Open({sorted, RowOperations(builder_, kShape).GetArithmetic(first_rows)});
  std::map<BigInt, BigInt> expected;
  for (size_t row = 0; row < kRowCount; ++row)
    EXPECT_EQ(columns[1][row], expected.try_emplace(GetKey(columns[0][row]), columns[0][row]).first->second);
}

INSTANTIATE_TEST_SUITE_P(KeyDistributions, TableScopeTest,
                         testing::Values(Keys::kRandom, Keys::kAscending, Keys::kDescending,
                                         Keys::kAllMinimal, Keys::kAllMaximal, Keys::kOneHeavy,
                                         Keys::kOnePerPartition));

// Partitions of this size leave runs unordered in the first two steps. Wide keys need a comparison sort.
TEST(RowSortTest, SortsLargePartitionsExactly) {
  constexpr Shape kLargeShape{3, 6000};
  for (const size_t key_count : {2, 1 << 30}) {
    ProgramBuilder builder;
    const ValueId key = builder.AddInput(0, std::nullopt, ShareKind::kBoolean, kLargeShape, 120);
    const ValueId sorted = builder.AddExchange(RowSort(builder, key, RowScope::kTable).Sort(key), 1);
    std::mt19937 random(key_count);
    std::vector<BigInt> keys(kLargeShape.GetTotalRowCount());
    std::ranges::generate(keys, [&] { return random() % key_count; });
    const InputProvider provide = [&](size_t /*input_id*/, size_t partition, const Operation& input) {
      const auto first = keys.begin() + static_cast<ptrdiff_t>(partition * kLargeShape.row_count);
      return MakeColumn({first, first + kLargeShape.row_count}, input.bit_width);
    };
    const std::vector<BigInt> actual =
        GetColumnValues(RunProgram(builder.Finish({sorted}), provide).outputs.front());
    std::ranges::sort(keys);
    EXPECT_EQ(actual, keys);
  }
}

using PartitionSequenceTest = TableScopeTest;

TEST_P(PartitionSequenceTest, ShiftsAndPrefixSumsCrossPartitions) {
  for (const int64_t offset : {-200, -83, -40, -1, 0, 2, 39, 121, 1000}) {
    std::vector<BigInt> expected;
    for (int64_t row = offset + 1; expected.size() < kRowCount; ++row)
      expected.emplace_back(row >= 1 && std::cmp_less_equal(row, kRowCount) ? row : 0);
    EXPECT_EQ(Open({ShiftRows(builder_, bits_, offset, RowScope::kTable)}).front(), expected) << offset;
  }
  std::vector<BigInt> prefixes(kRowCount);
  std::partial_sum(values_.begin(), values_.end(), prefixes.begin());
  EXPECT_EQ(Open({SumPrefixes(builder_, numbers_, RowScope::kTable)}).front(), prefixes);
}

INSTANTIATE_TEST_SUITE_P(OneTable, PartitionSequenceTest, testing::Values(Keys::kRandom));

}  // namespace
}  // namespace tercet
