#include "secure/equality_grouping.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tests/mpc/support/three_party_harness.h"

namespace tercet {
namespace {

constexpr size_t kRowCount = 300;

struct GroupedRows {
  std::vector<BigInt> keys;  // in the original order
  std::vector<BigInt> sorted_rows;
  std::vector<BigInt> is_group_end;
};

// Groups seeded keys of `key_width` bits. With one bit more than `short_key_width`, every short key belongs
// to exactly two keys, whatever the hash seed is.
GroupedRows GroupRandomKeys(size_t key_width, size_t short_key_width,
                            const EqualityGroupingOptions& options) {
  std::mt19937_64 random(options.hash_seed);
  std::vector<uint64_t> distinct_keys(60);
  for (uint64_t& key : distinct_keys) key = random() >> (64 - key_width);
  std::vector<BigInt> keys;
  std::vector<BigInt> row_indexes;
  for (size_t row = 0; row < kRowCount; ++row) {
    keys.emplace_back(distinct_keys[random() % distinct_keys.size()]);
    row_indexes.emplace_back(row);
  }
  ProgramBuilder builder;
  const ValueId key = builder.AddInput(0, std::nullopt, ShareKind::kBoolean, {1, kRowCount}, key_width);
  const Grouping grouping = GroupByShortKey(builder, key, short_key_width, options);
  const ValueId rows = builder.AddConstant(ShareKind::kBoolean, {1, kRowCount}, row_indexes, 16);
  const HarnessResult result =
      RunProgram(builder.Finish({grouping.Sort(rows), grouping.GetGroupEnds()}),
                 [&](size_t /*input_id*/, size_t /*partition*/, const Operation& input) {
                   return MakeColumn(keys, input.bit_width);
                 });
  return {keys, GetColumnValues(result.outputs[0]), GetColumnValues(result.outputs[1])};
}

// Each group consists of all rows of one key, in their original order.
void ExpectExactGroups(const GroupedRows& rows) {
  std::map<BigInt, std::vector<size_t>> expected;
  for (size_t row = 0; row < kRowCount; ++row) expected[rows.keys[row]].push_back(row);
  std::vector<size_t> group;
  for (size_t position = 0; position < kRowCount; ++position) {
    group.push_back(rows.sorted_rows[position].get_ui());
    if (rows.is_group_end[position] == 0) continue;
    EXPECT_EQ(group, expected.at(rows.keys[group.front()]));
    group.clear();
  }
  EXPECT_TRUE(group.empty());
}

TEST(EqualityGroupingTest, SeparatesPairsOfKeysWithOneShortKey) {
  for (const size_t short_key_width : {1, 2, 5}) {
    for (uint64_t seed = 0; seed < 4; ++seed)
      ExpectExactGroups(GroupRandomKeys(short_key_width + 1, short_key_width, {.hash_seed = seed}));
  }
}

// Of 60 keys, two collide in 12 bits for one seed in three, and three for one seed in 500.
TEST(EqualityGroupingTest, GroupsWideKeys) {
  for (uint64_t seed = 0; seed < 8; ++seed) ExpectExactGroups(GroupRandomKeys(64, 12, {.hash_seed = seed}));
  ExpectExactGroups(GroupRandomKeys(64, GetShortKeyWidth({1, kRowCount}), {}));
}

TEST(EqualityGroupingTest, OrdersGroupsByTheHighestPlane) {
  for (const auto& [key_width, short_key_width] : {std::pair<size_t, size_t>{4, 3}, {64, 40}}) {
    const GroupedRows rows = GroupRandomKeys(key_width, short_key_width, {.ordered_plane_count = 1});
    ExpectExactGroups(rows);
    EXPECT_TRUE(std::ranges::is_partitioned(rows.sorted_rows, [&](const BigInt& row) {
      return rows.keys[row.get_ui()] < GetPowerOfTwo(key_width - 1);
    }));
  }
}

TEST(EqualityGroupingTest, ShortKeysMakeTriplesImprobable) {
  for (const Shape shape : {Shape{1, 3}, Shape{1, 65535}, Shape{255, 262143}}) {
    const BigInt triple_count = BigInt(shape.GetTotalRowCount()) * shape.row_count * shape.row_count / 6;
    EXPECT_LT(triple_count << 50, GetPowerOfTwo(2 * GetShortKeyWidth(shape)));
  }
}

uint64_t DeclareGroupingBytes(Shape shape, size_t key_width, bool may_use_short_key) {
  ProgramBuilder builder;
  const ValueId key = builder.AddInput(0, std::nullopt, ShareKind::kBoolean, shape, key_width);
  const Grouping grouping =
      may_use_short_key ? GroupByEquality(builder, key, {}) : Grouping::SortByKey(builder, key);
  return ComputeProgramCost(builder.Finish({builder.AddExchange(grouping.GetGroupEnds(), 1)})).total_bytes;
}

TEST(EqualityGroupingTest, UsesShortKeysOnlyForManyRowsOfWideKeys) {
  constexpr Shape kLargeShape{100, 100000};
  EXPECT_LT(DeclareGroupingBytes(kLargeShape, 91, true),
            DeclareGroupingBytes(kLargeShape, 91, false) * 4 / 5);
  EXPECT_EQ(DeclareGroupingBytes(kLargeShape, 55, true), DeclareGroupingBytes(kLargeShape, 55, false));
  EXPECT_EQ(DeclareGroupingBytes({1, 1000}, 91, true), DeclareGroupingBytes({1, 1000}, 91, false));
}

}  // namespace
}  // namespace tercet
