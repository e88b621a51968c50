#include "mpc/kernels/group_routing.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <string>

namespace tercet {
namespace {

std::vector<std::string> DrawKeys(size_t row_count, size_t group_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<std::string> keys(row_count);
  for (std::string& key : keys) {
    if (random() % 5 > 0) key = std::to_string(random() % group_count);
  }
  return keys;
}

GroupRouting RouteKeys(const std::vector<std::string>& keys, const RoutingCells& cells) {
  GroupRouting routing = RouteGroups({keys.begin(), keys.end()}, cells);
  EXPECT_TRUE(IsPermutation(routing.sort));
  EXPECT_TRUE(IsPermutation(routing.compaction));
  return routing;
}

// Sums the row indexes of each group as the computing parties do: sort, prefix sum, compaction, differences.
std::map<std::string, uint64_t> SumByRouting(const std::vector<std::string>& keys, const RoutingCells& cells,
                                             const GroupRouting& routing) {
  std::vector<uint64_t> prefix_sums(routing.compaction.size());
  uint64_t sum = 0;
  for (size_t row = 0; row < prefix_sums.size(); ++row) {
    if (row < routing.sort.size() && routing.sort[row] < keys.size()) sum += routing.sort[row];
    prefix_sums[row] = sum;
  }
  std::map<std::string, uint64_t> sums;
  for (size_t cell = 0; cell < cells.cell_count; ++cell) {
    for (size_t group = 0; group < routing.cells[cell].size(); ++group) {
      const size_t row = cell * cells.cell_rows + group;
      const uint64_t earlier = row == 0 ? 0 : prefix_sums[routing.compaction[row - 1]];
      EXPECT_TRUE(
          sums.emplace(keys[routing.cells[cell][group]], prefix_sums[routing.compaction[row]] - earlier)
              .second);
    }
  }
  return sums;
}

std::map<std::string, uint64_t> SumDirectly(const std::vector<std::string>& keys) {
  std::map<std::string, uint64_t> sums;
  for (size_t row = 0; row < keys.size(); ++row) {
    if (!keys[row].empty()) sums[keys[row]] += row;
  }
  return sums;
}

TEST(GroupRoutingTest, GivesTheSumOfEachGroupForAnyNumberOfGroups) {
  for (const size_t group_count : {1, 3, 40, 100'000}) {
    for (const RoutingCells& cells : {RoutingCells{1, 7, 60, true}, RoutingCells{2, 1, 200, false}}) {
      const std::vector<std::string> keys = DrawKeys(200, group_count, cells.seed);
      const GroupRouting routing = RouteKeys(keys, cells);
      EXPECT_FALSE(routing.has_overflow);
      EXPECT_EQ(SumByRouting(keys, cells, routing), SumDirectly(keys));
    }
  }
}

TEST(GroupRoutingTest, MarksTheLastSortedRowOfEachGroup) {
  const std::vector<std::string> keys = DrawKeys(100, 10, 3);
  const GroupRouting routing = RouteKeys(keys, {3, 1, 10, false});
  for (size_t row = 0; row + 1 < keys.size(); ++row) {
    const std::string& key = keys[routing.sort[row]];
    EXPECT_EQ(routing.is_group_end[row] != 0, key.empty() || key != keys[routing.sort[row + 1]]);
  }
}

TEST(GroupRoutingTest, SendsAGroupToTheSameCellFromEveryPartition) {
  std::map<std::string, std::set<size_t>> cells_by_key;
  for (uint64_t partition = 0; partition < 4; ++partition) {
    const std::vector<std::string> keys = DrawKeys(100, 30, partition);
    const GroupRouting routing = RouteKeys(keys, {9, 5, 31, true});
    for (size_t cell = 0; cell < routing.cells.size(); ++cell) {
      for (const uint32_t row : routing.cells[cell]) cells_by_key[keys[row]].insert(cell);
    }
  }
  for (const auto& [key, cells] : cells_by_key) EXPECT_EQ(cells.size(), 1) << key;
}

TEST(GroupRoutingTest, ReportsAnOverflowOnlyAboveTheCapacityAndKeepsItsShape) {
  const std::vector<std::string> keys = {"a", "b", "", "a", "c"};
  EXPECT_FALSE(RouteKeys(keys, {0, 1, 4, true}).has_overflow);
  const GroupRouting routing = RouteKeys(keys, {0, 1, 3, true});
  EXPECT_TRUE(routing.has_overflow);
  EXPECT_EQ(routing.sort.size(), keys.size() + 1);
  EXPECT_EQ(routing.cells.front().size(), 2);
}

}  // namespace
}  // namespace tercet
