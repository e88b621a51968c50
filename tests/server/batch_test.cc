// Approval, acceptance, release and cancellation, without faults.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/threads.h"
#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::Optional;
using testing::ThrowsMessage;

class BatchTest : public testing::Test {
 protected:
  BatchTest() { deployment_.AddDefaultSnapshots(); }

  TestDeployment deployment_;
  Client& office_ = deployment_.GetClient("office");
};

TEST_F(BatchTest, ReleasesOnlyToARecipientThatNeitherComputesNorOwnsData) {
  deployment_.ApproveAtAllOwners({kTotalQuery}, "auditor");
  deployment_.GetClient("west").Submit({"night", {kTotalQuery}, "auditor"});
  Client analyst(deployment_.GetUserConfigPath("auditor", Role::kAnalyst));
  EXPECT_EQ(FetchCsv(analyst, "night", "total"), kTotalAnswer);
  const BatchStatus status = office_.WaitForBatch("night");
  EXPECT_EQ(status.queries.at(0).state, QueryState::kReleased);
  EXPECT_GT(status.rounds, 0);
  EXPECT_THAT([&] { office_.Fetch("night", "total"); },
              ThrowsMessage<UserError>(HasSubstr("only users of auditor")));

  std::multiset<std::string> senders;
  for (const auto& message : deployment_.ListDataMessages()) {
    EXPECT_EQ(message.key.recipient == "auditor", message.key.egress_class == EgressClass::kOutputShares);
    if (message.key.recipient == "auditor") senders.insert(message.sender);
  }
  EXPECT_THAT(senders, testing::ElementsAre("north", "office", "south"));
  EXPECT_THAT(deployment_.GetClient("north").Audit().egress,
              testing::Contains(testing::FieldsAre("coordinator", "night", "output_shares", "total",
                                                   "auditor", 1, testing::Gt(0),
                                                   testing::ElementsAre("total"), "approved recipient")));
}

TEST_F(BatchTest, RefusesEachQueryWithItsCauseAndRunsTheOthers) {
  deployment_.ApproveAtAllOwners({kTotalQuery});
  deployment_.GetClient("north").Approve({{kCountQuery}});
  deployment_.GetClient("south").AddSnapshot({"refunds"});
  const BatchStatus status = office_.Submit({"night",
                                             {kCountQuery,
                                              {"unknown", "SELECT missing_column FROM sales"},
                                              kTotalQuery,
                                              {"late", "SELECT sum(amount) FROM refunds"},
                                              {"latin1", "SELECT 'caf\xe9'"}}});
  EXPECT_THAT(status.queries.at(0).error, Optional(HasSubstr("not approved by south, west")));
  EXPECT_THAT(status.queries.at(1).error, Optional(HasSubstr("missing_column")));
  EXPECT_THAT(status.queries.at(3).error, Optional(AllOf(HasSubstr("west"), HasSubstr("refunds"))));
  EXPECT_THAT(status.queries.at(4).error, Optional(HasSubstr("UTF-8")));
  EXPECT_EQ(std::ranges::count(status.queries, QueryState::kRefused, &QueryStatus::state), 4);
  EXPECT_EQ(FetchCsv(office_, "night", "total"), kTotalAnswer);
  EXPECT_THAT([&] { office_.Fetch("night", "count"); }, ThrowsMessage<UserError>(HasSubstr("not approved")));
}

TEST_F(BatchTest, ARepeatedSubmissionIsTheSameBatchOnTheSameSnapshots) {
  deployment_.ApproveAtAllOwners({kTotalQuery});
  std::array<BatchStatus, 3> statuses;
  RunInParallel(statuses.size(),
                [&](size_t index) { statuses[index] = office_.Submit({"night", {kTotalQuery}}); });
  const uint64_t old_version = statuses[0].versions.at("sales").at("west");
  deployment_.AddSales("west", "1,EU,1000\n");
  for (const BatchStatus& status : statuses)
    EXPECT_EQ(status.log_index, office_.Submit({"night", {kTotalQuery}, "office"}).log_index);
  EXPECT_THAT([&] { office_.Submit({"night", {kCountQuery}}); },
              ThrowsMessage<UserError>(HasSubstr("another batch ID")));
  EXPECT_EQ(FetchCsv(office_, "night", "total"), kTotalAnswer);

  office_.Submit({"latest", {kTotalQuery}});
  office_.Submit({"pinned", {kTotalQuery}, "", {{"sales", {{"west", old_version}}}}});
  EXPECT_EQ(FetchCsv(office_, "latest", "total"), "region,total\nEU,1011.50\nUS,22.00\n");
  EXPECT_EQ(FetchCsv(office_, "pinned", "total"), kTotalAnswer);
}

TEST_F(BatchTest, AnApprovalEndsWithItsRevocationOrItsPinnedInputs) {
  Client& west = deployment_.GetClient("west");
  const auto get_refusal = [&](const std::string& batch_id) {
    return office_.Submit({batch_id, {kCountQuery}}).queries.at(0).error;
  };
  deployment_.ApproveAtAllOwners({kCountQuery});
  EXPECT_THAT(west.Revoke({.queries = {kCountQuery, kTotalQuery}}).unapproved_names,
              testing::ElementsAre("total"));
  const ApprovalReport report = west.Approve({.queries = {kCountQuery}, .is_dry_run = true}).at(0);
  EXPECT_TRUE(report.is_required);
  EXPECT_THAT(report.disclosures, Not(testing::IsEmpty()));
  EXPECT_THAT(report.inputs.at("sales"), testing::SizeIs(3));
  EXPECT_THAT(get_refusal("revoked"), Optional(HasSubstr("not approved by west ")));

  west.Approve({.queries = {kCountQuery}, .pinned_inputs = PinnedInputs::kAll});
  EXPECT_EQ(get_refusal("pinned"), std::nullopt);
  deployment_.AddSales("north", "");
  EXPECT_THAT(get_refusal("changed"), Optional(HasSubstr("not approved by west ")));
  EXPECT_EQ(FetchCsv(office_, "pinned", "count"), "sale_count\n6\n");
}

TEST_F(BatchTest, AnApprovalMayPrecedeTheSnapshots) {
  const QueryText query{"refunds", "SELECT sum(amount) AS total FROM refunds"};
  deployment_.ApproveAtAllOwners({query});
  deployment_.GetClient("south").AddSnapshot({"refunds"});
  deployment_.GetClient("west").AddSnapshot(
      {"refunds", {deployment_.WriteInputFile("refunds.csv", "amount\n5\n")}});
  office_.Submit({"night", {query}});
  EXPECT_EQ(FetchCsv(office_, "night", "refunds"), "total\n5.00\n");
}

TEST_F(BatchTest, ASecretErrorFailsOneQueryAtTheRecipientOnly) {
  const QueryText overflow{"overflow", "SELECT sum(CAST(amount AS TINYINT)) FROM sales"};
  deployment_.AddSales("west", "1,EU,100\n2,US,7654321.09\n");
  deployment_.ApproveAtAllOwners({overflow, kCountQuery});
  office_.Submit({"night", {overflow, kCountQuery}});
  EXPECT_EQ(FetchCsv(office_, "night", "count"), "sale_count\n6\n");
  EXPECT_EQ(office_.GetStatus("night").queries.at(0).state, QueryState::kFailed);
  EXPECT_THROW(office_.Fetch("night", "overflow"), UserError);
  EXPECT_EQ(deployment_.GetClient("north").WaitForBatch("night").queries.at(0).state, QueryState::kReleased);
  EXPECT_TRUE(deployment_.HasSentText("TINYINT"));
  EXPECT_FALSE(deployment_.HasSentText("7654321"));
}

TEST_F(BatchTest, ACancellationThatRacesTheReleaseGivesOneOutcome) {
  deployment_.ApproveAtAllOwners({kTotalQuery}, "auditor");
  Client& auditor = deployment_.GetClient("auditor");
  // The cancellation starts ever later: at once, then when one, two and three parties have stored the output.
  for (size_t stored_count = 0; stored_count <= 3; ++stored_count) {
    const std::string batch_id = fmt::format("race{}", stored_count);
    const std::string prefix =
        fmt::format("{}-", office_.Submit({batch_id, {kTotalQuery}, "auditor"}).log_index);
    const auto has_output = [&](const char* node) {
      return std::ranges::any_of(deployment_.ListStateFiles(node, "outputs"),
                                 [&](const auto& name) { return name.starts_with(prefix); });
    };
    ASSERT_TRUE(WaitUntil([&] {
      return std::cmp_greater_equal(
          std::ranges::count_if(std::array{"office/coordinator", "north/coordinator", "south/coordinator"},
                                has_output),
          stored_count);
    }));
    const QueryState state = office_.Cancel(batch_id, {}).queries.at(0).state;
    EXPECT_EQ(auditor.WaitForBatch(batch_id).queries.at(0).state, state);
    const bool has_received_shares =
        std::ranges::any_of(deployment_.ListDataMessages(), [&](const auto& message) {
          return message.key.batch_id == batch_id && message.key.recipient == "auditor";
        });
    EXPECT_EQ(state, has_received_shares ? QueryState::kReleased : QueryState::kCancelled);
  }
}

TEST_F(BatchTest, ChecksRolesAndRequests) {
  Client analyst(deployment_.GetUserConfigPath("west", Role::kAnalyst));
  EXPECT_THROW(analyst.Approve({{kTotalQuery}}), UserError);
  EXPECT_THROW(analyst.Revoke({.queries = {kTotalQuery}}), UserError);
  EXPECT_THROW(analyst.AddSnapshot({"sales"}), UserError);
  EXPECT_THROW(analyst.DropSnapshot(analyst.ListSnapshots().back().version), UserError);
  EXPECT_THROW(analyst.Audit(), UserError);
  EXPECT_THAT([&] { analyst.Submit({"night", {kTotalQuery}, "west"}); },
              ThrowsMessage<UserError>(HasSubstr("may not receive")));
  EXPECT_THAT([&] { analyst.Submit({"../night", {kTotalQuery}}); },
              ThrowsMessage<UserError>(HasSubstr("batch ID")));
  EXPECT_THAT([&] { analyst.Submit({"night", {{"../total", "SELECT 1"}}}); },
              ThrowsMessage<UserError>(HasSubstr("query name")));
  EXPECT_THAT([&] { analyst.Submit({"night", {kTotalQuery, kTotalQuery}}); },
              ThrowsMessage<UserError>(HasSubstr("two queries")));
  EXPECT_THAT([&] { analyst.GetStatus("night"); }, ThrowsMessage<UserError>(HasSubstr("no batch night")));
  EXPECT_THAT(analyst.Diagnose(), testing::Each(testing::Field(&Diagnosis::is_healthy, true)));
}

}  // namespace
}  // namespace tercet
