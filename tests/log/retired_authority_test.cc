#include <gmock/gmock.h>

#include "common/files.h"
#include "log/records.h"
#include "log/replica.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// d has joined by a vote and replaced c. The empty replica of a, whose policy lacks d, reads the log of e.
class RetiredAuthorityTest : public testing::Test {
 protected:
  RetiredAuthorityTest() {
    PolicyRecord vote{.change_id = "change", .voters = {"a", "b", "c", "e"}};
    vote.document.organizations["d"] = {.name = "d", .ca_certificate = GetAuthority(network_, "d")};
    AppendRecord("a", vote);
    AppendRecord("d", PartyReplacement{"c", "d"});
    certificate_ = {.epoch = 1, .position = entries_.back().position};
    const ComputingParties signers = {"a", "b", "d"};
    for (size_t party = 0; party < signers.size(); ++party)
      certificate_.signatures[party] = SignPosition(IssueIdentity(signers[party]), 1, certificate_.position);
  }

  static std::string GetAuthority(const TestNetwork& network, const std::string& organization) {
    return network.GetTrustStore().GetCaCertificates().at(organization);
  }

  Identity IssueIdentity(const std::string& organization) const {
    return network_.IssueIdentity(organization, Role::kCoordinator, "coordinator");
  }

  void AppendRecord(const std::string& author, const Record& record) {
    entries_.push_back(MakeNextEntry(entries_.empty() ? LogPosition{} : entries_.back().position, 0,
                                     SignStatement(IssueIdentity(author), SerializeRecord(record))));
  }

  // Returns the committed index. `rotated_organizations` have replaced their CAs since they signed.
  uint64_t CommitEntries(const std::set<std::string>& rotated_organizations, const std::string& holder) {
    const TestNetwork rotated_network({"a", "b"});
    std::map<std::string, std::string> current_authorities;
    for (const std::string name : {"a", "b", "c", "e"}) {
      current_authorities[name] =
          GetAuthority(rotated_organizations.contains(name) ? rotated_network : network_, name);
    }
    LogContext context{IssueIdentity("a"), {TrustStore(current_authorities)}, {"a", "b", "c"}};
    for (const std::string& name : rotated_organizations)
      context.trust_stores.emplace_back(
          std::map<std::string, std::string>{{name, GetAuthority(network_, name)}});
    const TemporaryDirectory directory;
    LogReplica replica(context, directory.GetPath() / "log");
    replica.CommitEntries({}, entries_, certificate_, holder);
    return replica.GetCertificate().position.index;
  }

  TestNetwork network_{{"a", "b", "c", "d", "e"}};
  std::vector<LogEntry> entries_;
  CommitCertificate certificate_;
};

TEST_F(RetiredAuthorityTest, AcceptsStoredCertificateWithOneRetiredAuthority) {
  EXPECT_EQ(CommitEntries({"a"}, "e"), 2);
  EXPECT_EQ(CommitEntries({"b"}, "e"), 2);
}

TEST_F(RetiredAuthorityTest, RejectsCertificateWithoutCurrentAuthority) {
  const std::set<std::string> rotated_organizations = {"a", "b"};
  EXPECT_THAT([&] { CommitEntries(rotated_organizations, "e"); },
              ThrowsMessage<UserError>(HasSubstr("a signature of a is invalid")));
}

TEST_F(RetiredAuthorityTest, RejectsNewCertificateWithRetiredAuthority) {
  EXPECT_THAT([&] { CommitEntries({"b"}, ""); },
              ThrowsMessage<UserError>(HasSubstr("a signature of b is invalid")));
}

}  // namespace
}  // namespace tercet
