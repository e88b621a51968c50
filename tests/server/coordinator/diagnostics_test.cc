#include "server/coordinator/diagnostics.h"

#include <gmock/gmock.h>

#include "common/build_id.h"
#include "server/api/node_report.h"
#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

TEST(FindNodeProblemTest, ReportsAClockSkewOfMoreThanAMinute) {
  const NodeDescription node{GetBuildId(), "hash", 1000};
  EXPECT_EQ(FindNodeProblem(node, "hash", 940), std::nullopt);
  EXPECT_EQ(FindNodeProblem(node, "hash", 1060), std::nullopt);
  EXPECT_EQ(FindNodeProblem(node, "hash", 939), "its clock differs by 61 s from this coordinator's");
  EXPECT_EQ(FindNodeProblem(node, "hash", 1061), "its clock differs by -61 s from this coordinator's");
}

TEST(FindNodeProblemTest, ReportsAnotherBuildOfTheSameVersion) {
  EXPECT_THAT(FindNodeProblem({TERCET_VERSION "+000000000000", "hash", 1000}, "hash", 1000),
              testing::Optional(testing::HasSubstr("runs version")));
}

TEST(FindNodeProblemTest, ReportsAFullDisk) {
  // procfs reports no available space.
  const NodeDescription node{GetBuildId(), "hash", 1000, IsDiskAlmostFull("/proc")};
  EXPECT_EQ(FindNodeProblem(node, "hash", 1000), "its state_directory has less than 256 MiB free");
}

TEST(DiagnoseTest, ReportsAnOrganizationThatRunsAnEarlierRelease) {
  TestDeployment deployment;
  Client& client = deployment.GetClient("office");
  const Federation federation = client.GetFederation();
  deployment.StopNode("west/coordinator");
  Transport transport(MakeTransportOptions(deployment.GetNodeConfig("west/coordinator"), federation));
  // Every release before 0.2.0 reports this version.
  ServeMethod(transport, kDescribeNode, [&](const std::string& /*filler*/) {
    return NodeDescription{"0.1.0", federation.policy_hash, std::time(nullptr)};
  });
  transport.StartServing();
  const testing::Matcher<std::vector<Diagnosis>> names_version =
      testing::Contains(testing::FieldsAre("link to west", false, testing::HasSubstr("runs version 0.1.0")));
  EXPECT_TRUE(WaitUntil([&] { return names_version.Matches(client.Diagnose()); }));
}

}  // namespace
}  // namespace tercet
