#include <gtest/gtest.h>

#include "tests/compiler/support/plan_outline.h"

namespace tercet {
namespace {

TEST(LimitRankedRowsTest, LimitsInputOfRowNumber) {
  const std::string sql = "SELECT days, row_number() OVER (ORDER BY days DESC) n FROM visits QUALIFY n <= 3";
  EXPECT_EQ(OptimizeToOutline(sql), "");
  EXPECT_EQ(OptimizeToOutline(sql, {"limit_ranked_rows"}), "");
}

TEST(LimitRankedRowsTest, SkipsRankWithTies) {
  const std::string sql = "SELECT days, rank() OVER (ORDER BY days) n FROM visits QUALIFY n <= 3";
  EXPECT_EQ(OptimizeToOutline(sql), "");
}

}  // namespace
}  // namespace tercet
