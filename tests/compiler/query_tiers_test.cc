#include "compiler/query_tiers.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr uint64_t kBytesPerRound = 22'500'000;
constexpr uint64_t kGigabyte = 1'000'000'000;

std::vector<uint32_t> AssignTiers(const std::vector<QueryCost>& costs) {
  std::vector<QueryPlan> queries = {{.refusal = "refused"}};
  for (const QueryCost& cost : costs) queries.push_back({.output = queries.size() - 1, .cost = cost});
  return AssignQueryTiers(queries, kBytesPerRound);
}

TEST(QueryTiersTest, SmallBatchHasOneTier) {
  EXPECT_THAT(AssignTiers({{.bytes = kGigabyte}, {.bytes = 2 * kGigabyte}, {.bytes = 1000}}), Each(0));
}

TEST(QueryTiersTest, CheapQueriesPrecedeExpensiveOnes) {
  EXPECT_THAT(AssignTiers({{.bytes = 500 * kGigabyte},
                           {.bytes = kGigabyte},
                           {.bytes = 20 * kGigabyte},
                           {.bytes = 2 * kGigabyte}}),
              ElementsAre(2, 0, 1, 0));
}

TEST(QueryTiersTest, QueryWhoseRoundsOutlastTheBatchPrecedesCheaperOnes) {
  std::vector<QueryCost> costs(10, {.bytes = 10 * kGigabyte, .rounds = 100});
  costs.push_back({.bytes = 20 * kGigabyte, .rounds = 3000});
  const std::vector<uint32_t> tiers = AssignTiers(costs);
  EXPECT_LT(tiers.back(), tiers[1]);
  EXPECT_EQ(tiers[5], tiers[9]);
}

}  // namespace
}  // namespace tercet
