#include <gtest/gtest.h>

#include "tests/compiler/support/plan_outline.h"

namespace tercet {
namespace {

TEST(DeferLookupsTest, JoinsAfterRankFilter) {
  const std::string sql = "SELECT days, total FROM (SELECT *, sum(days) OVER (PARTITION BY diagnosis) total FROM "
"visits) QUALIFY rank() OVER (PARTITION BY diagnosis ORDER BY days) = 1";
  EXPECT_EQ(OptimizeToOutline(sql), "");
  EXPECT_EQ(OptimizeToOutline(sql, {"defer_lookups"}), "");
}

TEST(DeferLookupsTest, SkipsWindowThatReadsTheLookup) {
  const std::string sql = "SELECT rank() OVER (ORDER BY total) FROM (SELECT sum(days) OVER (PARTITION BY diagnosis) "
"total FROM visits)";
  EXPECT_EQ(OptimizeToOutline(sql), "");
}

}  // namespace
}  // namespace tercet
