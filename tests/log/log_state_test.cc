#include "log/log_state.h"

#include <gmock/gmock.h>

#include "common/crypto.h"
#include "log/approval_rules.h"
#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using Kind = QueryOutcome::Kind;

constexpr const char* kSql = "SELECT sum(amount) FROM loans, rates";
constexpr const char* kApplied = "applied";

// Snapshots 1 and 2 are the loans of bank1 and bank2, and snapshot 3 is the public table. Both banks approve.
class LogStateTest : public testing::Test {
 protected:
  LogStateTest() {
    ApplyRecord("bank1", SnapshotRecord{"first", "policy", "loans"});
    ApplyRecord("bank2", SnapshotRecord{"first", "policy", "loans"});
    ApplyRecord(
        "office",
        SnapshotRecord{"first", "policy", "rates", {}, std::vector<SqlRow>{{BigInt(1), 0.5, "EUR", {}}}});
    for (const char* owner : {"bank1", "bank2"}) ApplyRecord(owner, MakeApproval());
  }

  // Returns the rejection, or kApplied.
  std::string ApplyStatement(const Statement& statement) {
    state_.ApplyEntry(MakeNextEntry({state_.GetIndex()}, 0, statement));
    return state_.GetRejection(statement.ComputeId()).value_or(kApplied);
  }
  std::string ApplyRecord(const std::string& author, const Record& record) {
    return ApplyStatement({author, SerializeRecord(record)});
  }

  static ApprovalRecord MakeApproval(const SnapshotVersions& required_versions = {}) {
    return {"policy", "office", {{"total", ComputeSha256Hex(kSql), required_versions}}};
  }
  BatchRecord MakeBatch(const std::string& batch_id, uint64_t hash_seed = 7) const {
    return {batch_id,
            "",
            "policy",
            "office",
            hash_seed,
            state_.GetLatestVersions("policy"),
            {{"total", kSql, {}, {"loans", "rates"}}}};
  }
  std::string ConfirmOutput(const std::string& party, const std::string& attempt_id) {
    return ApplyRecord(party, OutputRecord{"night", {{0, attempt_id}}});
  }
  const QueryOutcome& GetOutcome() const { return state_.GetBatches().at("night").outcomes.at(0); }

  LogState state_{kLogParties};
};

TEST_F(LogStateTest, KeepsPublicRowsExactly) {
  EXPECT_EQ(state_.GetSnapshots().at(3).record->public_rows,
            (std::vector<SqlRow>{{BigInt(1), 0.5, "EUR", {}}}));
}

TEST_F(LogStateTest, AcceptsEachBatchIdOnce) {
  EXPECT_EQ(ApplyRecord("bank3", MakeBatch("night")), kApplied);
  EXPECT_THAT(ApplyRecord("bank1", MakeBatch("night")), HasSubstr("exists"));
  EXPECT_EQ(state_.GetBatches().at("night").submitter, "bank3");
}

TEST_F(LogStateTest, AnApprovalCoversOneTextRecipientAndPolicy) {
  BatchRecord batch = MakeBatch("night");
  batch.queries[0].sql += " ";
  EXPECT_THAT(ApplyRecord("office", batch), HasSubstr("bank1 has not approved"));
  batch = MakeBatch("night");
  batch.recipient = "bank3";
  EXPECT_THAT(ApplyRecord("office", batch), HasSubstr("bank1 has not approved"));
  batch = MakeBatch("night");
  batch.policy_hash = "other policy";
  EXPECT_THAT(ApplyRecord("office", batch), HasSubstr("another policy"));
  EXPECT_THAT(ListObjections(state_, batch, batch.queries[0], 0),
              testing::ElementsAre(testing::Key("bank1"), testing::Key("bank2")));
}

TEST_F(LogStateTest, ARevocationAffectsOnlyItsAuthorAndLaterBatches) {
  const RevocationRecord revocation{"office", {ComputeSha256Hex(kSql)}};
  ApplyRecord("office", revocation);
  EXPECT_EQ(ApplyRecord("office", MakeBatch("night")), kApplied);
  ApplyRecord("bank2", revocation);
  EXPECT_THAT(ApplyRecord("office", MakeBatch("later")), HasSubstr("bank2 has not approved"));
  EXPECT_EQ(GetOutcome().kind, Kind::kPending);
}

TEST_F(LogStateTest, ARepeatedApprovalStatementDoesNotUndoARevocation) {
  const Statement approval{"bank1", SerializeRecord(MakeApproval())};
  ApplyStatement(approval);
  ApplyRecord("bank1", RevocationRecord{"office", {ComputeSha256Hex(kSql)}});
  ApplyStatement(approval);
  EXPECT_THAT(ApplyRecord("office", MakeBatch("night")), HasSubstr("bank1 has not approved"));
}

TEST_F(LogStateTest, ADelayedDecisionDoesNotOverrideALaterOne) {
  const auto approve = [&](uint64_t base_index) {
    ApprovalRecord approval = MakeApproval();
    approval.base_index = base_index;
    return ApplyRecord("bank1", approval);
  };
  const auto revoke = [&](uint64_t base_index) {
    ApplyRecord("bank1", RevocationRecord{"office", {ComputeSha256Hex(kSql)}, base_index});
  };
  const auto is_approved = [&] {
    return state_.GetApprovals().HasApproval("bank1", ComputeSha256Hex(kSql), "office");
  };
  approve(5);
  revoke(5);
  EXPECT_THAT(approve(4), HasSubstr("revoked"));
  EXPECT_THAT(approve(5), HasSubstr("revoked"));
  EXPECT_FALSE(is_approved());
  EXPECT_EQ(approve(7), kApplied);
  revoke(5);
  EXPECT_TRUE(is_approved());
}

TEST_F(LogStateTest, ADelayedSnapshotDoesNotBecomeTheLatest) {
  EXPECT_EQ(ApplyRecord("bank1", SnapshotRecord{"new", "policy", "loans", {}, {}, 5}), kApplied);
  EXPECT_THAT(ApplyRecord("bank1", SnapshotRecord{"old", "policy", "loans", {}, {}, 5}),
              HasSubstr("at the same time"));
  EXPECT_EQ(state_.GetLatestVersions("policy").at("loans").at("bank1"), 6);
  EXPECT_EQ(ApplyRecord("bank2", SnapshotRecord{"new", "policy", "loans", {}, {}, 5}), kApplied);
}

TEST_F(LogStateTest, AnApprovalCanRequireAnotherOwnersVersion) {
  ApplyRecord("bank1", MakeApproval({{"loans", {{"bank2", 2}}}}));
  ApplyRecord("bank2", SnapshotRecord{"second", "policy", "loans", {}, {}, state_.GetIndex()});
  BatchRecord batch = MakeBatch("night");
  EXPECT_THAT(ApplyRecord("office", batch), HasSubstr("bank1 has not approved"));
  batch.versions["loans"]["bank2"] = 2;
  EXPECT_THAT(ApplyRecord("office", batch), HasSubstr("bank2 has not approved"));
  ApplyRecord("bank2", MakeApproval({{"loans", {{"bank2", 2}}}}));
  EXPECT_EQ(ApplyRecord("office", batch), kApplied);
}

TEST_F(LogStateTest, RejectsAVersionOfAnotherOwner) {
  BatchRecord batch = MakeBatch("night");
  batch.versions["loans"]["bank1"] = 2;
  EXPECT_THAT(ApplyRecord("office", batch), HasSubstr("bank1 has no snapshot 2"));
}

TEST_F(LogStateTest, APinnedSnapshotCannotBeDroppedUntilItsBatchFinishes) {
  const BatchRecord later_batch = MakeBatch("later");
  ApplyRecord("office", MakeBatch("night"));
  EXPECT_THAT(ApplyRecord("bank1", DropRecord{"first"}), HasSubstr("pinned by the unfinished batch night"));
  ApplyRecord("office", TerminationRecord{"night", {0}});
  EXPECT_EQ(ApplyRecord("bank1", DropRecord{"first"}), kApplied);
  EXPECT_FALSE(state_.GetSnapshots().at(2).is_dropped);
  EXPECT_THAT(ApplyRecord("office", later_batch), HasSubstr("snapshot 1 was dropped"));
}

TEST_F(LogStateTest, TheEarlierOfAnAbandonmentAndItsSnapshotWins) {
  ApplyRecord("bank1", DropRecord{"first", /*is_abandonment=*/true});
  EXPECT_FALSE(state_.GetSnapshots().at(1).is_dropped);
  ApplyRecord("bank1", DropRecord{"second", /*is_abandonment=*/true});
  EXPECT_THAT(ApplyRecord("bank1", SnapshotRecord{"second", "policy", "loans"}), HasSubstr("abandoned"));
}

TEST_F(LogStateTest, CommitsAnOutputOnlyWhenAllPartiesHoldTheSameAttempt) {
  ApplyRecord("office", MakeBatch("night"));
  ConfirmOutput("office", "a");
  ConfirmOutput("bank2", "a");
  EXPECT_THAT(ConfirmOutput("bank1", "a"), HasSubstr("not a computing party"));
  ConfirmOutput("bank3", "b");
  ConfirmOutput("office", "b");
  ConfirmOutput("bank3", "a");
  EXPECT_EQ(GetOutcome().kind, Kind::kPending);
  ConfirmOutput("office", "a");
  EXPECT_EQ(GetOutcome().kind, Kind::kCommitted);

  for (const std::string& party : kLogParties) ConfirmOutput(party, "c");
  ApplyRecord("office", TerminationRecord{"night", {0}});
  EXPECT_EQ(GetOutcome().kind, Kind::kCommitted);
  EXPECT_EQ(GetOutcome().GetAttemptId(), "a");
  EXPECT_TRUE(state_.GetUnfinishedBatchIds().empty());
}

TEST_F(LogStateTest, ACancellationBeforeTheThirdConfirmationWins) {
  ApplyRecord("bank3", MakeBatch("night"));
  ConfirmOutput("office", "a");
  ConfirmOutput("bank2", "a");
  EXPECT_THAT(ApplyRecord("bank1", TerminationRecord{"night", {0}}),
              HasSubstr("only the submitter or the recipient"));
  EXPECT_THAT(ApplyRecord("outsider", TerminationRecord{"night", {0}, "failure"}),
              HasSubstr("takes no part"));
  EXPECT_THAT(ApplyRecord("bank3", TerminationRecord{"night", {0, 1}}), HasSubstr("no query with index 1"));
  EXPECT_EQ(GetOutcome().kind, Kind::kPending);
  ApplyRecord("bank3", TerminationRecord{"night", {0}});
  ConfirmOutput("bank3", "a");
  EXPECT_EQ(GetOutcome().kind, Kind::kCancelled);
}

TEST_F(LogStateTest, KeepsTheHashSeedUntilTheRecipientReportsAnOverflow) {
  EXPECT_EQ(state_.GetHashSeed(), std::nullopt);
  ApplyRecord("office", MakeBatch("night", 7));
  ApplyRecord("office", MakeBatch("concurrent", 8));
  EXPECT_THAT(ApplyRecord("bank1", OverflowRecord{"night"}), HasSubstr("recipient"));
  EXPECT_EQ(state_.GetHashSeed(), 7);
  EXPECT_FALSE(state_.HasRetiredHashSeed());
  ApplyRecord("office", OverflowRecord{"night"});
  EXPECT_TRUE(state_.HasRetiredHashSeed());
  ApplyRecord("office", MakeBatch("stale", 7));
  EXPECT_EQ(state_.GetHashSeed(), std::nullopt);
  ApplyRecord("office", MakeBatch("next", 9));
  EXPECT_EQ(state_.GetHashSeed(), 9);
}

TEST_F(LogStateTest, StopsAtAnEntryThatItCannotRead) {
  const uint64_t index = state_.GetIndex();
  for (const char* text : {"{", R"({"format": 2})", R"({"format": 1, "type": "later", "body": {}})",
                           R"({"format": 1, "type": "drop", "body": {}})"}) {
    EXPECT_THROW(ApplyStatement({"bank1", text}), EnvironmentError);
  }
  EXPECT_EQ(state_.GetIndex(), index);
}

}  // namespace
}  // namespace tercet
