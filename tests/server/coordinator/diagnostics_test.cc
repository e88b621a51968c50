#include "server/coordinator/diagnostics.h"

#include <gtest/gtest.h>

#include "server/api/node_report.h"

namespace tercet {
namespace {

TEST(FindNodeProblemTest, ReportsAClockSkewOfMoreThanAMinute) {
  const NodeDescription node{TERCET_VERSION, "hash", 1000};
  EXPECT_EQ(FindNodeProblem(node, "hash", 940), std::nullopt);
  EXPECT_EQ(FindNodeProblem(node, "hash", 1060), std::nullopt);
  EXPECT_EQ(FindNodeProblem(node, "hash", 939), "its clock differs by 61 s from this coordinator's");
  EXPECT_EQ(FindNodeProblem(node, "hash", 1061), "its clock differs by -61 s from this coordinator's");
}

TEST(FindNodeProblemTest, ReportsAFullDisk) {
  // procfs reports no available space.
  const NodeDescription node{TERCET_VERSION, "hash", 1000, IsDiskAlmostFull("/proc")};
  EXPECT_EQ(FindNodeProblem(node, "hash", 1000), "its state_directory has less than 256 MiB free");
}

}  // namespace
}  // namespace tercet
