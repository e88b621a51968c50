#include "log/approval_rules.h"

#include <gmock/gmock.h>

#include "common/crypto.h"
#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using testing::HasSubstr;

const std::string kSql = "SELECT sum(amount) FROM loans, registry, rates";
const std::string kVariantSql = "/* normalized */ " + kSql;
const QueryTemplate kTemplate{
    {kSql + " WHERE days > ", ""}, {"days"}, {{"days", {"INTEGER", {"30", "90"}, true}}}};
constexpr const char* kAccepted = "accepted";

// The office receives the answers, owns the registry and publishes the rates. Two banks own the loans.
class ApprovalRulesTest : public testing::Test {
 protected:
  ApprovalRulesTest() {
    DeliverAll("2027-01-01");
    for (const char* owner : {"office", "bank1", "bank2"}) ApproveQueries(owner);
  }

  std::string ApplyText(const std::string& author, const std::string& text) {
    const Statement statement{author, text};
    state_.ApplyEntry(MakeNextEntry({state_.GetIndex()}, unix_time_, statement));
    return state_.GetRejection(statement.ComputeId()).value_or(kAccepted);
  }
  std::string ApplyRecord(const std::string& author, const Record& record) {
    return ApplyText(author, SerializeRecord(record));
  }
  uint64_t DeliverTable(const std::string& owner, const std::string& table,
                        const std::string& date = "2027-01-01") {
    SnapshotRecord record{std::to_string(state_.GetIndex()), "policy", table};
    record.base_index = state_.GetIndex();
    record.business_date = date;
    if (table == "rates") record.public_rows.emplace();
    ApplyRecord(owner, record);
    return state_.GetSnapshots().rbegin()->first;
  }
  void DeliverAll(const std::string& date) {
    for (const char* owner : {"bank1", "bank2"}) DeliverTable(owner, "loans", date);
    for (const char* table : {"registry", "rates"}) DeliverTable("office", table, date);
  }
  void ApproveQueries(const std::string& owner, const ApprovalTerms& terms = {}) {
    const std::vector<ApprovedQuery> queries = {
        {"total", ComputeSha256Hex(kSql)},
        {"total", ComputeSha256Hex(kVariantSql)},
        {.name = "overdue", .sql_hash = kTemplate.ComputeId(), .query_template = kTemplate}};
    ApplyRecord(owner, ApprovalRecord{"policy", "office", queries, state_.GetIndex(), terms});
  }
  BatchRecord MakeBatch(const std::string& date = "") const {
    return {.batch_id = std::to_string(state_.GetIndex()),
            .policy_hash = "policy",
            .recipient = "office",
            .versions = state_.GetLatestVersions("policy", date),
            .queries = {{"total", kSql, {}, {"loans", "rates", "registry"}}},
            .business_date = date};
  }
  BatchRecord MakeTemplateBatch(const std::string& days) const {
    BatchRecord batch = MakeBatch();
    batch.queries[0].sql = kTemplate.fragments[0] + "CAST('" + days + "' AS INTEGER)";
    batch.queries[0].template_id = kTemplate.ComputeId();
    batch.queries[0].arguments = {{"days", days}};
    return batch;
  }
  BatchRecord MakeBatchWithoutBank2() const {
    BatchRecord batch = MakeBatch();
    batch.versions["loans"].erase("bank2");
    batch.absent_owners = batch.queries[0].absent_owners = {"bank2"};
    return batch;
  }
  std::string SubmitBatch(const BatchRecord& batch) { return ApplyRecord("office", batch); }
  std::string SubmitBatch() { return SubmitBatch(MakeBatch()); }

  int64_t unix_time_ = 100;
  LogState state_{kLogParties};
};

TEST_F(ApprovalRulesTest, NewNightsRerunsAndCorrectionsNeedNoApproval) {
  EXPECT_EQ(SubmitBatch(), kAccepted);
  EXPECT_EQ(SubmitBatch(), kAccepted);
  DeliverTable("bank1", "loans");
  EXPECT_EQ(SubmitBatch(), kAccepted);
  DeliverAll("2027-01-02");
  EXPECT_EQ(SubmitBatch(), kAccepted);
}

TEST_F(ApprovalRulesTest, EachChangeOfTheRecipientsInputsNeedsEachOwnersConsent) {
  SubmitBatch();
  for (const char* table : {"registry", "rates"}) {
    ApproveQueries("bank1");  // too early to count
    DeliverTable("office", table);
    EXPECT_THAT(SubmitBatch(), AllOf(HasSubstr("bank1"), HasSubstr(table)));
    BatchRecord variant = MakeBatch();
    variant.queries[0].sql = kVariantSql;
    EXPECT_THAT(SubmitBatch(variant), HasSubstr("second answer"));
    ApproveQueries("bank1");
    EXPECT_THAT(SubmitBatch(), HasSubstr("bank2"));
    DeliverTable("bank2", "loans");
    EXPECT_EQ(SubmitBatch(), kAccepted);
  }
}

TEST_F(ApprovalRulesTest, AnOwnersPublicTableIsNoNewDelivery) {
  const auto submit_with_new_rates = [&] {
    const uint64_t version = DeliverTable("bank1", "rates");
    BatchRecord batch = MakeBatch();
    batch.versions["rates"] = {{"bank1", version}};
    return SubmitBatch(batch);
  };
  EXPECT_EQ(submit_with_new_rates(), kAccepted);
  EXPECT_EQ(submit_with_new_rates(), kAccepted);
  DeliverTable("office", "registry");
  DeliverTable("bank2", "loans");
  EXPECT_THAT(submit_with_new_rates(), AllOf(HasSubstr("bank1"), HasSubstr("second answer")));
}

TEST_F(ApprovalRulesTest, AnOlderRecordFormatDoesNotEvadeTheRules) {
  SubmitBatch();
  DeliverTable("office", "registry");
  nlohmann::json record = nlohmann::json::parse(SerializeRecord(MakeBatch()));
  record["format"] = 1;
  EXPECT_THAT(ApplyText("office", record.dump()), HasSubstr("second answer"));
}

TEST_F(ApprovalRulesTest, ARunWithoutAnAnswerDoesNotCount) {
  const BatchRecord batch = MakeBatch();
  SubmitBatch(batch);
  ApplyRecord("office", TerminationRecord{batch.batch_id, {0}});
  DeliverTable("office", "registry");
  EXPECT_EQ(SubmitBatch(), kAccepted);
}

TEST_F(ApprovalRulesTest, ASupersededSnapshotNeedsConsentUnlessTheRunIsARepetition) {
  BatchRecord batch = MakeBatch();
  DeliverTable("bank1", "loans");
  EXPECT_THAT(SubmitBatch(batch), HasSubstr("superseded snapshot 1"));
  ApproveQueries("bank1", {.superseded_versions = {1}});
  EXPECT_EQ(SubmitBatch(batch), kAccepted);
  ApproveQueries("bank1");
  batch.batch_id = "repetition";
  EXPECT_EQ(SubmitBatch(batch), kAccepted);
}

TEST_F(ApprovalRulesTest, AnEarlierDateStaysOpenToTheApprovalsThatPrecededTheNext) {
  DeliverAll("2027-01-02");
  const uint64_t correction = DeliverTable("bank1", "loans", "2027-01-01");
  EXPECT_NE(MakeBatch().versions["loans"]["bank1"], correction);
  EXPECT_EQ(MakeBatch("2027-01-01").versions["loans"]["bank1"], correction);
  EXPECT_EQ(SubmitBatch(MakeBatch("2027-01-01")), kAccepted);
  BatchRecord uncorrected = MakeBatch("2027-01-01");
  uncorrected.versions["loans"]["bank1"] = 1;
  EXPECT_THAT(SubmitBatch(uncorrected), HasSubstr("superseded"));

  DeliverAll("2027-01-03");
  ApplyRecord("bank1", RevocationRecord{"office", {ComputeSha256Hex(kSql)}, state_.GetIndex()});
  ApproveQueries("bank1");
  EXPECT_THAT(SubmitBatch(MakeBatch("2027-01-02")), HasSubstr("superseded"));
}

TEST_F(ApprovalRulesTest, ArgumentsAreInputsOfTheRecipient) {
  EXPECT_THAT(SubmitBatch(MakeTemplateBatch("100")), HasSubstr("between 30 and 90"));
  BatchRecord altered = MakeTemplateBatch("60");
  altered.queries[0].sql += " AND id = 7";
  EXPECT_THAT(SubmitBatch(altered), HasSubstr("differs from the approved template"));
  BatchRecord doubled = MakeTemplateBatch("60");
  doubled.queries.push_back(MakeTemplateBatch("61").queries[0]);
  EXPECT_THAT(SubmitBatch(doubled), HasSubstr("two sets of arguments"));

  EXPECT_EQ(SubmitBatch(MakeTemplateBatch("60")), kAccepted);
  EXPECT_THAT(SubmitBatch(MakeTemplateBatch("61")), HasSubstr("other arguments"));
  for (const char* owner : {"bank1", "bank2"}) ApproveQueries(owner, {.allows_changed_inputs = true});
  for (const char* days : {"61", "62"}) EXPECT_EQ(SubmitBatch(MakeTemplateBatch(days)), kAccepted);
}

TEST_F(ApprovalRulesTest, AnAbsenceNeedsTheOthersConsentAndBothAnswersNeedTheAbsentOwners) {
  EXPECT_THAT(SubmitBatch(MakeBatchWithoutBank2()), HasSubstr("--allow-absent bank2"));
  ApproveQueries("bank1", {.absent_owners = {"bank2"}});
  EXPECT_EQ(SubmitBatch(MakeBatchWithoutBank2()), kAccepted);
  EXPECT_THAT(SubmitBatch(), AllOf(HasSubstr("bank2"), HasSubstr("with and without")));
  ApproveQueries("bank2");
  EXPECT_EQ(SubmitBatch(), kAccepted);

  DeliverTable("bank1", "loans");
  EXPECT_EQ(SubmitBatch(), kAccepted);
  EXPECT_THAT(SubmitBatch(MakeBatchWithoutBank2()), HasSubstr("with and without"));
}

TEST_F(ApprovalRulesTest, AnApprovalExpires) {
  ApproveQueries("bank2", {.expiry_time = unix_time_ + 1});
  EXPECT_EQ(SubmitBatch(), kAccepted);
  ++unix_time_;
  EXPECT_THAT(SubmitBatch(), HasSubstr("expired"));
}

TEST_F(ApprovalRulesTest, OnlyItsOrganizationCanUseAQualifiedBatchId) {
  BatchRecord batch = MakeBatch();
  batch.batch_id = QualifyBatchId("night", "office");
  EXPECT_THAT(ApplyRecord("bank1", batch), HasSubstr("belongs to another organization"));
  EXPECT_EQ(SubmitBatch(batch), kAccepted);
}

TEST_F(ApprovalRulesTest, AnOwnerThatHasLeftCannotBeSubtracted) {
  SubmitBatch();
  const auto submit_without_bank2 = [&] {
    BatchRecord batch = MakeBatch();
    batch.versions["loans"].erase("bank2");
    return SubmitBatch(batch);
  };
  EXPECT_THAT(submit_without_bank2(), HasSubstr("with and without"));
  DeliverTable("bank1", "loans");
  EXPECT_EQ(submit_without_bank2(), kAccepted);
}

}  // namespace
}  // namespace tercet
