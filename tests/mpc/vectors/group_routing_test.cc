#include "mpc/vectors/group_routing.h"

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

GroupRouting RouteKeys(const std::vector<std::string>& keys, const RoutingSubpartitions& subpartitions) {
  GroupRouting routing = RouteGroups({keys.begin(), keys.end()}, subpartitions);
  EXPECT_TRUE(IsPermutation(routing.sort));
  EXPECT_TRUE(IsPermutation(routing.compaction));
  return routing;
}

// Sums the row indexes of each group as the computing parties do: sort, prefix sum, compaction, differences.
std::map<std::string, uint64_t> SumByRouting(const std::vector<std::string>& keys,
                                             const RoutingSubpartitions& subpartitions,
                                             const GroupRouting& routing) {
  std::vector<uint64_t> prefix_sums(routing.compaction.size());
  uint64_t sum = 0;
  for (size_t row = 0; row < prefix_sums.size(); ++row) {
    if (row < routing.sort.size() && routing.sort[row] < keys.size()) sum += routing.sort[row];
    prefix_sums[row] = sum;
  }
  std::map<std::string, uint64_t> sums;
  for (size_t subpartition = 0; subpartition < subpartitions.subpartition_count; ++subpartition) {
    for (size_t group = 0; group < routing.subpartitions[subpartition].size(); ++group) {
      const size_t row = subpartition * subpartitions.subpartition_rows + group;
      const uint64_t earlier = row == 0 ? 0 : prefix_sums[routing.compaction[row - 1]];
      EXPECT_TRUE(sums.emplace(keys[routing.subpartitions[subpartition][group]],
                               prefix_sums[routing.compaction[row]] - earlier)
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
    for (const RoutingSubpartitions& subpartitions :
         {RoutingSubpartitions{1, 7, 60, true}, RoutingSubpartitions{2, 1, 200, false}}) {
      const std::vector<std::string> keys = DrawKeys(200, group_count, subpartitions.seed);
      const GroupRouting routing = RouteKeys(keys, subpartitions);
      EXPECT_FALSE(routing.has_overflow);
      EXPECT_EQ(SumByRouting(keys, subpartitions, routing), SumDirectly(keys));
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

TEST(GroupRoutingTest, SendsAGroupToTheSameSubpartitionFromEveryPartition) {
  std::map<std::string, std::set<size_t>> subpartitions_by_key;
  for (uint64_t partition = 0; partition < 4; ++partition) {
    const std::vector<std::string> keys = DrawKeys(100, 30, partition);
    const GroupRouting routing = RouteKeys(keys, {9, 5, 31, true});
    for (size_t subpartition = 0; subpartition < routing.subpartitions.size(); ++subpartition) {
      for (const uint32_t row : routing.subpartitions[subpartition])
        subpartitions_by_key[keys[row]].insert(subpartition);
    }
  }
  for (const auto& [key, subpartitions] : subpartitions_by_key) EXPECT_EQ(subpartitions.size(), 1) << key;
}

TEST(GroupRoutingTest, ReportsAnOverflowOnlyAboveTheCapacityAndKeepsItsShape) {
  const std::vector<std::string> keys = {"a", "b", "", "a", "c"};
  EXPECT_FALSE(RouteKeys(keys, {0, 1, 4, true}).has_overflow);
  const GroupRouting routing = RouteKeys(keys, {0, 1, 3, true});
  EXPECT_TRUE(routing.has_overflow);
  EXPECT_EQ(routing.sort.size(), keys.size() + 1);
  EXPECT_EQ(routing.subpartitions.front().size(), 2);
}

}  // namespace
}  // namespace tercet
