#include "log/entry.h"

#include <gmock/gmock.h>

#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

class EntryTest : public testing::Test {
 protected:
  Identity IssueCoordinator(const std::string& organization) const {
    return network_.IssueIdentity(organization, Role::kCoordinator, "coordinator");
  }

  TestNetwork network_{kLogOrganizations};
  std::vector<TrustStore> trust_stores_ = {network_.GetTrustStore()};
};

TEST_F(EntryTest, AStatementIsValidOnlyForItsTextAndAuthor) {
  const Statement statement = SignStatement(IssueCoordinator("bank1"), "text");
  EXPECT_NO_THROW(VerifyStatement(statement, trust_stores_));
  EXPECT_THROW(VerifyStatement({"bank1", "other text", statement.signature}, trust_stores_), UserError);
  EXPECT_THROW(VerifyStatement({"bank2", "text", statement.signature}, trust_stores_), UserError);
}

TEST_F(EntryTest, OnlyACoordinatorSignsStatements) {
  for (const Role role : {Role::kWorker, Role::kOwner, Role::kAnalyst}) {
    EXPECT_THROW(
        VerifyStatement(SignStatement(network_.IssueIdentity("bank1", role, "name"), "text"), trust_stores_),
        UserError);
  }
}

TEST_F(EntryTest, TheChainCoversEveryFieldAndTheOrder) {
  const LogEntry first = MakeNextEntry({}, 100, {"bank1", "first", "signature"});
  const LogEntry second = MakeNextEntry(first.position, 101, {"bank2", "second", "signature"});
  EXPECT_EQ(VerifyChain({}, std::vector{first, second}), second.position);
  EXPECT_THROW(VerifyChain({}, std::vector{second}), EnvironmentError);
  std::vector<LogEntry> changed(4, first);
  changed[0].unix_time = 99;
  changed[1].statement.author = "bank3";
  changed[2].statement.text = "changed";
  changed[3].statement.signature = "changed";
  for (const LogEntry& entry : changed)
    EXPECT_THROW(VerifyChain({}, std::vector{entry, second}), EnvironmentError);
}

TEST_F(EntryTest, ACertificateNeedsAllThreePartiesInOneEpoch) {
  const LogPosition position{7, "hash"};
  CommitCertificate certificate{2, position};
  for (size_t party = 0; party < 3; ++party)
    certificate.signatures[party] = SignPosition(IssueCoordinator(kLogParties[party]), 2, position);
  EXPECT_NO_THROW(VerifyCommitCertificate(certificate, kLogParties, trust_stores_));
  for (const std::string& signature :
       {std::string(), certificate.signatures[0], SignPosition(IssueCoordinator("bank1"), 2, position),
        SignPosition(IssueCoordinator("bank3"), 1, position),
        SignPosition(IssueCoordinator("bank3"), 2, {7, "other hash"})}) {
    CommitCertificate invalid = certificate;
    invalid.signatures[2] = signature;
    EXPECT_THROW(VerifyCommitCertificate(invalid, kLogParties, trust_stores_), UserError);
  }
}

}  // namespace
}  // namespace tercet
