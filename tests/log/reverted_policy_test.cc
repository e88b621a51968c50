// Snapshots of a policy that was reverted under record format 1.
#include <gmock/gmock.h>

#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using testing::ElementsAre;

// Snapshots 1 and 2 have the policy `first`, and 3 and 4 the policy `second`.
class RevertedPolicyTest : public testing::Test {
 protected:
  RevertedPolicyTest() {
    for (const char* policy_hash : {"first", "first", "second", "second"}) AddSnapshot(policy_hash, 1);
  }

  void ApplyRecord(const Record& record, int format) {
    nlohmann::json document = nlohmann::json::parse(SerializeRecord(record));
    document["format"] = format;
    const Statement statement{"bank1", document.dump()};
    state_.ApplyEntry(MakeNextEntry({state_.GetIndex()}, 0, statement));
    EXPECT_EQ(state_.GetRejection(statement.ComputeId()), std::nullopt);
  }
  void AddSnapshot(const std::string& policy_hash, int format) {
    ApplyRecord(SnapshotRecord{.snapshot_id = std::to_string(state_.GetIndex()),
                               .policy_hash = policy_hash,
                               .table = "loans",
                               .base_index = state_.GetIndex()},
                format);
  }
  std::optional<uint64_t> FindLatestVersion(const std::string& policy_hash) const {
    return FindVersion(state_.GetLatestVersions(policy_hash), "loans", "bank1");
  }

  LogState state_{kLogParties};
};

TEST_F(RevertedPolicyTest, EachPolicyKeepsItsLatestSnapshot) {
  EXPECT_EQ(FindLatestVersion("first"), 2);
  EXPECT_EQ(FindLatestVersion("second"), 4);
  EXPECT_EQ(FindLatestVersion("third"), std::nullopt);
  EXPECT_THAT(state_.ListSuccessors(1), ElementsAre(2));
  ApplyRecord(CarryOverRecord{"third", {1, 2}}, kRecordFormat);
  EXPECT_EQ(FindLatestVersion("third"), 2);
}

TEST_F(RevertedPolicyTest, APolicyThatRanAfterTheUpgradeSupersedesEarlierSnapshots) {
  ApplyRecord(CarryOverRecord{"second"}, kRecordFormat);
  EXPECT_EQ(FindLatestVersion("first"), std::nullopt);
  EXPECT_THAT(state_.ListSuccessors(2), ElementsAre(3, 4));
}

TEST_F(RevertedPolicyTest, ASnapshotOfALaterFormatSupersedesUnderEveryPolicy) {
  AddSnapshot("third", 2);
  EXPECT_EQ(FindLatestVersion("first"), std::nullopt);
}

}  // namespace
}  // namespace tercet
