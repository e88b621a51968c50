// Each organization checks for itself: who is calling, and whether a batch matches its own policy and plan.
#include <gmock/gmock.h>

#include "common/build_id.h"
#include "common/crypto.h"
#include "server/api/user_protocol.h"
#include "server/api/worker_protocol.h"
#include "server/coordinator/outputs/release_protocol.h"
#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::Optional;
using testing::ThrowsMessage;

class EnforcementTest : public testing::Test {
 protected:
  EnforcementTest() { deployment_.AddDefaultSnapshots(); }

  // A caller with the credentials of a node of this deployment.
  std::unique_ptr<Transport> MakeCaller(const std::string& node) {
    const Identity identity(LoadCredentials(deployment_.GetNodeConfig(node).credentials));
    return std::make_unique<Transport>(TransportOptions{identity, TrustStore(office_.GetFederation())});
  }
  std::unique_ptr<Transport> MakeCaller(const std::string& organization, Role role) {
    const ClientConfig config = LoadClientConfig(deployment_.GetUserConfigPath(organization, role));
    return std::make_unique<Transport>(MakeTransportOptions(config, office_.GetFederation()));
  }
  Endpoint GetEndpoint(const std::string& node) {
    const NodeConfig& config = deployment_.GetNodeConfig(node);
    return {config.organization, config.listen_address};
  }

  // Logs `batch` in the name of auditor, without its coordinator's checks.
  void ProposeBatch(const BatchRecord& batch) {
    const std::unique_ptr<Transport> caller = MakeCaller("auditor/coordinator");
    const Statement statement = SignStatement(caller->GetIdentity(), SerializeRecord(batch));
    caller->Call(GetEndpoint("office/coordinator"), kProposeStatement, EncodeBody(statement));
  }

  BatchRecord MakeBatch(const std::string& batch_id, const std::vector<std::string>& tables) {
    BatchRecord batch{
        .batch_id = batch_id, .policy_hash = office_.GetFederation().policy_hash, .recipient = "auditor"};
    for (const SnapshotInfo& snapshot : office_.ListSnapshots())
      batch.versions[snapshot.table][snapshot.owner] = snapshot.version;
    batch.queries = {{kTotalQuery.name, kTotalQuery.sql, {}, tables}};
    batch.queries[0].allows_detail = true;
    batch.plan_hash = CompileBatch(office_.GetCatalog(), {kTotalQuery}, {.recipient = "auditor"}).hash;
    batch.build_id = GetBuildId();
    return batch;
  }

  std::optional<std::string> RunProposedBatch(const BatchRecord& batch) {
    ProposeBatch(batch);
    return office_.WaitForBatch(batch.batch_id).queries.at(0).error;
  }

  TestDeployment deployment_;
  Client& office_ = deployment_.GetClient("office");
};

TEST_F(EnforcementTest, NothingLeavesForABatchThatContradictsTheOwnersView) {
  ProposeBatch(MakeBatch("unapproved", {"regions", "sales"}));
  EXPECT_THAT([&] { office_.GetStatus("unapproved"); }, ThrowsMessage<UserError>(HasSubstr("no batch")));
  EXPECT_THAT(RunProposedBatch(MakeBatch("hidden-table", {})), Optional(HasSubstr("reads other tables")));

  deployment_.ApproveAtAllOwners({kTotalQuery}, "auditor");
  BatchRecord batch = MakeBatch("other-plan", {"regions", "sales"});
  batch.plan_hash = ComputeSha256Hex("another plan");
  EXPECT_THAT(RunProposedBatch(batch), Optional(HasSubstr("plan differs")));
  batch = MakeBatch("omitted-owner", {"regions", "sales"});
  batch.versions["sales"].erase("west");
  EXPECT_THAT(RunProposedBatch(batch), Optional(HasSubstr("west")));
  batch = MakeBatch("other-recipient", {});
  batch.recipient = "south";
  EXPECT_THAT(RunProposedBatch(batch), Optional(HasSubstr("south may not receive")));
  EXPECT_THAT(deployment_.ListDataMessages(), testing::IsEmpty());

  EXPECT_EQ(RunProposedBatch(MakeBatch("valid", {"regions", "sales"})), std::nullopt);
}

TEST_F(EnforcementTest, ABatchThatAnotherBuildPlannedRunsWithANewPlan) {
  deployment_.ApproveAtAllOwners({kTotalQuery}, "auditor");
  BatchRecord batch = MakeBatch("before-upgrade", {"regions", "sales"});
  batch.build_id = TERCET_VERSION "+000000000000";
  batch.plan_hash = ComputeSha256Hex("another plan");
  EXPECT_EQ(RunProposedBatch(batch), std::nullopt);
}

// As after a takeover by a coordinator whose clock is behind.
TEST_F(EnforcementTest, ADepositThatAnApprovalOutranksIsNotConfirmed) {
  deployment_.ApproveAtAllOwners({kTotalQuery});
  deployment_.StopNode("office/coordinator");
  const std::unique_ptr<Transport> caller = MakeCaller("west", Role::kOwner);
  const auto get_outcome = [&]() -> std::string {
    try {
      const RevocationRequest request{.queries = {kTotalQuery}, .order = {.start_nanoseconds = 1}};
      CallMethod(*caller, GetEndpoint("west/coordinator"), kRevoke, request,
                 {.timeout = std::chrono::seconds(30)});
      return "revoked";
    } catch (const UserError& error) {
      return error.what();
    } catch (const EnvironmentError&) {
      return "";
    }
  };
  std::string outcome;
  ASSERT_TRUE(WaitUntil([&] { return !(outcome = get_outcome()).empty(); }));
  EXPECT_THAT(outcome, HasSubstr("this one revokes nothing"));
}

TEST_F(EnforcementTest, AnOwnerWithAnotherPolicySendsNothingUntilItAgrees) {
  deployment_.ApproveAtAllOwners({kTotalQuery});
  std::filesystem::path& path = deployment_.GetNodeConfig("west/coordinator").federation_file;
  const std::filesystem::path agreed_path = std::exchange(path, path.parent_path() / "other.toml");
  WriteFileAtomically(path, "limits.max_rounds = 5000\n" + ReadFile(agreed_path));
  deployment_.StopNode("west/coordinator");
  deployment_.StartNode("west/coordinator");
  office_.Submit({"night", {kTotalQuery}});
  const testing::Matcher<std::vector<std::string>> names_policy =
      testing::Contains(HasSubstr("another policy"));
  EXPECT_TRUE(WaitUntil(
      [&] { return names_policy.Matches(deployment_.GetClient("west").GetStatus("night").waiting_for); }));
  EXPECT_THAT(office_.Diagnose(), testing::Contains(testing::FieldsAre(
                                      "link to west", false, HasSubstr("another federation file"))));
  EXPECT_THAT(deployment_.ListDataMessages(),
              testing::Each(testing::Field(&TestDeployment::SentMessage::sender, testing::Ne("west"))));

  deployment_.StopNode("west/coordinator");
  path = agreed_path;
  deployment_.StartNode("west/coordinator");
  EXPECT_EQ(FetchCsv(office_, "night", "total"), kTotalAnswer);
}

TEST_F(EnforcementTest, OtherOrganizationsAndRolesReachNeitherSnapshotsNorAnswers) {
  deployment_.ApproveAtAllOwners({kTotalQuery}, "auditor");
  office_.Submit({"night", {kTotalQuery}, "auditor"});
  EXPECT_EQ(FetchCsv(deployment_.GetClient("auditor"), "night", "total"), kTotalAnswer);
  const OutputRequest output{"night", 0};
  const auto call = [&](const std::unique_ptr<Transport>& caller, const std::string& node, const auto& method,
                        const nlohmann::json& body) {
    caller->Call(GetEndpoint(node), method.type, EncodeBody(body));
  };
  EXPECT_NO_THROW(call(MakeCaller("west/coordinator"), "west/worker1", kGetInventory, WorkerRoster()));
  EXPECT_THROW(call(MakeCaller("west", Role::kOwner), "west/worker1", kGetInventory, WorkerRoster()),
               UserError);
  EXPECT_THROW(call(MakeCaller("west", Role::kAnalyst), "west/worker1", kRemoveUpload, "upload"), UserError);
  EXPECT_THROW(
      call(MakeCaller("auditor/worker1"), "auditor/coordinator", kFetch, FetchRequest{"night", "total"}),
      UserError);
  // The caller's own egress gate stops these, before the callee's check of the organization.
  EXPECT_THROW(call(MakeCaller("office/coordinator"), "west/worker1", kGetInventory, WorkerRoster()),
               std::exception);
  EXPECT_THROW(
      call(MakeCaller("office", Role::kOwner), "auditor/coordinator", kFetch, FetchRequest{"night", "total"}),
      std::exception);

  EXPECT_THROW(call(MakeCaller("auditor/worker1"), "north/coordinator", kReleaseOutput, output), UserError);
  EXPECT_THAT([&] { call(MakeCaller("office/coordinator"), "north/coordinator", kReleaseOutput, output); },
              ThrowsMessage<UserError>(HasSubstr("not the batch's recipient")));
  EXPECT_THAT([&] { call(MakeCaller("west/coordinator"), "north/coordinator", kRepairOutput, output); },
              ThrowsMessage<UserError>(HasSubstr("not another computing party")));
}

TEST_F(EnforcementTest, StatusDoesNotTellWhoseLocalStageIsLate) {
  deployment_.ApproveAtAllOwners({kTotalQuery});
  deployment_.StopNode("west/worker1");
  office_.Submit({"night", {kTotalQuery}});
  const testing::Matcher<std::vector<std::string>> is_anonymous =
      testing::Contains("the local stage of an owner");
  EXPECT_TRUE(WaitUntil(
      [&] { return is_anonymous.Matches(deployment_.GetClient("auditor").GetStatus("night").waiting_for); }));
}

}  // namespace
}  // namespace tercet
