#include <gtest/gtest.h>

#include "tests/compiler/support/plan_outline.h"

namespace tercet {
namespace {

TEST(JoinPartitionTotalsTest, JoinsTotalsOfFewPartitions) {
  const std::string sql = "SELECT days, sum(days) OVER (PARTITION BY diagnosis) FROM visits";
  EXPECT_EQ(OptimizeToOutline(sql), "InnerJoin([visits], Aggregate([visits]))");
  EXPECT_EQ(OptimizeToOutline(sql, {"join_partition_totals"}), "Window([visits])");
}

TEST(JoinPartitionTotalsTest, SkipsRunningTotal) {
  const std::string sql = "SELECT days, sum(days) OVER (PARTITION BY diagnosis ORDER BY days) FROM visits";
  EXPECT_EQ(OptimizeToOutline(sql), "Window([visits])");
}

TEST(JoinPartitionTotalsTest, SkipsManyPartitions) {
  const std::string sql = "SELECT days, sum(days) OVER (PARTITION BY patient_id) FROM visits";
  EXPECT_EQ(OptimizeToOutline(sql), "Window([visits])");
}

}  // namespace
}  // namespace tercet
