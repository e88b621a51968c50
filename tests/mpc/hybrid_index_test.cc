#include "mpc/hybrid_index.h"

#include <gtest/gtest.h>

#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

TEST(HybridIndexTest, GroupsEqualKeysAcrossParts) {
  const ClearIndex index = ComputeClearIndex({{MakeColumn({7, 3, 0}, 4)}, {MakeColumn({3, 9, 0}, 4)}});
  EXPECT_EQ(GetColumnValues(index.sort), (std::vector<BigInt>{2, 5, 1, 3, 0, 4}));
  EXPECT_EQ(GetColumnValues(index.is_group_end), (std::vector<BigInt>{0, 1, 0, 1, 1, 1}));
  EXPECT_EQ(GetColumnValues(index.compaction), (std::vector<BigInt>{1, 3, 4, 5, 0, 2}));
}

TEST(HybridIndexTest, SortsWideCompositeKeysStably) {
  CheckedProgram random(1);
  std::vector<std::vector<ClearColumn>> parts;
  std::vector<std::pair<BigInt, BigInt>> keys;
  for (const size_t row_count : {1, 500, 1300}) {
    std::vector<BigInt> major = random.DrawRows(row_count, 4);
    for (BigInt& value : major) value = (value / 4 << 130) + value % 4;
    const std::vector<BigInt> minor = random.DrawRows(row_count, 64);
    parts.push_back({MakeColumn(major, 140), MakeColumn(minor, 64)});
    for (size_t row = 0; row < row_count; ++row) keys.emplace_back(major[row], minor[row]);
  }
  Permutation order = MakeIdentityPermutation(keys.size());
  std::ranges::stable_sort(order, [&](uint32_t left, uint32_t right) { return keys[left] < keys[right]; });
  const ClearIndex index = ComputeClearIndex(parts);
  EXPECT_EQ(index.sort.limbs, std::vector<uint64_t>(order.begin(), order.end()));
  for (size_t row = 0; row < keys.size(); ++row) {
    EXPECT_EQ(index.is_group_end.limbs[row] == 1,
              row + 1 == keys.size() || keys[order[row]] != keys[order[row + 1]]);
  }
}

}  // namespace
}  // namespace tercet
