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
  explicit ApprovalRulesTest(int format = kRecordFormat) : format_(format) {
    DeliverAll("2027-01-01");
    for (const char* owner : {"office", "bank1", "bank2"}) ApproveQueries(owner);
  }

  std::string ApplyText(const std::string& author, const std::string& text) {
    const Statement statement{author, text};
    state_.ApplyEntry(MakeNextEntry({state_.GetIndex()}, unix_time_, statement));
    return state_.GetRejection(statement.ComputeId()).value_or(kAccepted);
  }
  std::string ApplyRecord(const std::string& author, const Record& record) {
    nlohmann::json document = nlohmann::json::parse(SerializeRecord(record));
    document["format"] = format_;
    return ApplyText(author, document.dump());
  }
  uint64_t DeliverTable(const std::string& owner, const std::string& table,
                        const std::string& date = "2027-01-01") {
    SnapshotRecord record{std::to_string(state_.GetIndex()), "policy", table};
    record.base_index = state_.GetIndex();
    record.business_date = date;
    if (table == "rates") record.public_rows = {{record.snapshot_id}};  // other rows each time
    ApplyRecord(owner, record);
    return state_.GetSnapshots().rbegin()->first;
  }
  void DeliverAll(const std::string& date) {
    for (const char* owner : {"bank1", "bank2"}) DeliverTable(owner, "loans", date);
    for (const char* table : {"registry", "rates"}) DeliverTable("office", table, date);
  }
  ApprovalRecord MakeApproval(ApprovalTerms terms = {}) const {
    terms.changing_tables = changing_tables_;
    const std::vector<ApprovedQuery> queries = {
        {"total", ComputeSha256Hex(kSql)},
        {"total", ComputeSha256Hex(kVariantSql)},
        {.name = "overdue", .sql_hash = kTemplate.ComputeId(), .query_template = kTemplate}};
    return {"policy", "office", queries, state_.GetIndex(), terms};
  }
  void ApproveQueries(const std::string& owner, const ApprovalTerms& terms = {}) {
    ApplyRecord(owner, MakeApproval(terms));
  }
  void DropSnapshot(const std::string& owner, uint64_t version, bool is_pruning) {
    const std::string& snapshot_id = state_.GetSnapshots().at(version).record->snapshot_id;
    ASSERT_EQ(ApplyRecord(owner, DropRecord{.snapshot_id = snapshot_id, .is_pruning = is_pruning}),
              kAccepted);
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
  const int format_;
  std::set<std::string> changing_tables_ = {kAllTables};  // of each approval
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

TEST_F(ApprovalRulesTest, ATableThatAnEarlierRunDidNotListIsComparedByTheVersionOfItsBatch) {
  BatchRecord batch = MakeBatch();
  std::erase(batch.queries[0].tables, "rates");
  ASSERT_EQ(SubmitBatch(batch), kAccepted);
  EXPECT_EQ(SubmitBatch(), kAccepted);
  DeliverTable("office", "rates");
  EXPECT_THAT(SubmitBatch(), HasSubstr("another snapshot of rates"));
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

TEST_F(ApprovalRulesTest, ARunWithoutTheGuardNeedsTheTermOfEachOwnerButTheRecipient) {
  BatchRecord batch = MakeBatch();
  nlohmann::json earlier_record = nlohmann::json::parse(SerializeRecord(batch));
  earlier_record["format"] = 3;
  EXPECT_THAT(ApplyText("office", earlier_record.dump()), HasSubstr("--allow-detail"));
  batch.queries[0].allows_detail = true;
  ApproveQueries("bank1", {.allows_detail = true});
  EXPECT_THAT(SubmitBatch(batch), HasSubstr("bank2 has not approved query total for detail"));
  ApproveQueries("bank2", {.allows_detail = true});
  EXPECT_EQ(SubmitBatch(batch), kAccepted);
  ApproveQueries("bank1");
  batch.batch_id = "repetition";
  EXPECT_THAT(SubmitBatch(batch), HasSubstr("bank1 has not approved query total for detail"));
}

TEST_F(ApprovalRulesTest, OnlyANamedTableOfTheRecipientChangesWithoutANewApproval) {
  changing_tables_ = {"rates"};
  ApproveQueries("bank1");
  DeliverAll("2027-01-02");
  ASSERT_EQ(SubmitBatch(), kAccepted);
  for (const char* owner : {"bank1", "bank2"}) DeliverTable(owner, "loans", "2027-01-03");
  DeliverTable("office", "rates", "2027-01-03");
  EXPECT_EQ(SubmitBatch(), kAccepted);
  ApproveQueries("bank1");  // too early to count
  for (const char* date : {"2027-01-04", "2027-01-05"}) {
    DeliverAll(date);
    EXPECT_THAT(SubmitBatch(),
                HasSubstr("bank1 has not approved query total for another snapshot of registry"));
    ApproveQueries("bank1");
    EXPECT_EQ(SubmitBatch(), kAccepted);
  }
}

class Format3ApprovalRulesTest : public ApprovalRulesTest {
 protected:
  Format3ApprovalRulesTest() : ApprovalRulesTest(/*format=*/3) {}
};

TEST_F(Format3ApprovalRulesTest, ABatchRunsWithoutTheGuardAndTheTerm) {
  ASSERT_EQ(SubmitBatch(), kAccepted);
  EXPECT_TRUE(state_.GetBatchSequence().back()->record->queries[0].allows_detail);
}

TEST_F(Format3ApprovalRulesTest, TheRecipientsTablesChangeWithEachDelivery) {
  changing_tables_.clear();
  ApproveQueries("bank1");
  ASSERT_EQ(SubmitBatch(), kAccepted);
  DeliverAll("2027-01-02");
  EXPECT_EQ(SubmitBatch(), kAccepted);
}

TEST_F(Format3ApprovalRulesTest, ABatchNeedsNoTermForLateOwnersOrFeedback) {
  const auto submit_without_later_keys = [&](const BatchRecord& batch) {
    nlohmann::json document = nlohmann::json::parse(SerializeRecord(batch));
    document["format"] = format_;
    for (const char* key : {"omitted_owners", "stale_parts", "has_replaced_party"})
      EXPECT_EQ(document["body"].erase(key), 1U);
    for (const char* key : {"allows_detail", "feedback_recipients", "has_few_owners"})
      EXPECT_EQ(document["body"]["queries"][0].erase(key), 1U);
    return ApplyText("office", document.dump());
  };
  ApproveQueries("bank1", {.absent_owners = {"bank2"}});
  EXPECT_EQ(submit_without_later_keys(MakeBatchWithoutBank2()), kAccepted);
  DeliverAll("2027-01-02");
  BatchRecord batch_of_earlier_deliveries = MakeBatch();
  batch_of_earlier_deliveries.business_date = "2027-01-03";
  EXPECT_EQ(submit_without_later_keys(batch_of_earlier_deliveries), kAccepted);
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

TEST_F(ApprovalRulesTest, OneConsentPermitsOneAnswerOnAnyDateUntilThatRunIsCancelled) {
  SubmitBatch(MakeBatch("2027-01-01"));
  DeliverAll("2027-01-02");
  SubmitBatch(MakeBatch("2027-01-02"));
  for (const char* date : {"2027-01-01", "2027-01-02"}) DeliverTable("office", "registry", date);
  for (const char* owner : {"bank1", "bank2"}) ApproveQueries(owner);
  const BatchRecord batch = MakeBatch("2027-01-01");
  EXPECT_EQ(SubmitBatch(batch), kAccepted);
  EXPECT_THAT(SubmitBatch(MakeBatch("2027-01-02")), HasSubstr("second answer"));
  ApplyRecord("office", TerminationRecord{batch.batch_id, {0}});
  EXPECT_EQ(SubmitBatch(MakeBatch("2027-01-02")), kAccepted);
  EXPECT_THAT(SubmitBatch(MakeBatch("2027-01-01")), HasSubstr("second answer"));
}

TEST_F(ApprovalRulesTest, ANewNightDoesNotUseAConsent) {
  SubmitBatch(MakeBatch("2027-01-01"));
  DeliverTable("office", "registry");
  for (const char* owner : {"bank1", "bank2"}) ApproveQueries(owner);
  DeliverAll("2027-01-02");
  EXPECT_EQ(SubmitBatch(), kAccepted);
  EXPECT_EQ(SubmitBatch(MakeBatch("2027-01-01")), kAccepted);
}

TEST_F(ApprovalRulesTest, OneConsentToAnAbsencePermitsOneAnswer) {
  ApproveQueries("bank1", {.absent_owners = {"bank2"}});
  EXPECT_EQ(SubmitBatch(MakeBatchWithoutBank2()), kAccepted);
  DeliverAll("2027-01-02");
  EXPECT_EQ(SubmitBatch(MakeBatchWithoutBank2()), kAccepted);
  ApproveQueries("bank2");
  EXPECT_EQ(SubmitBatch(MakeBatch("2027-01-01")), kAccepted);
  EXPECT_THAT(SubmitBatch(MakeBatch("2027-01-02")), HasSubstr("with and without"));
}

TEST_F(ApprovalRulesTest, AnApprovalThatAnnouncedNoSecondAnswerPermitsNone) {
  ApproveQueries("bank1", {.allows_changed_inputs = true, .absent_owners = {"bank2"}});
  SubmitBatch();
  DeliverTable("office", "registry");
  ApprovalRecord record = MakeApproval();
  for (ApprovedQuery& query : record.queries)
    query.consents_to_changed_inputs = query.consents_to_absence = false;
  ApplyRecord("bank2", record);
  EXPECT_THAT(SubmitBatch(), AllOf(HasSubstr("bank2"), HasSubstr("second answer")));
  EXPECT_THAT(SubmitBatch(MakeBatchWithoutBank2()), HasSubstr("with and without"));
}

TEST_F(ApprovalRulesTest, ARetriedApprovalIsNoFurtherConsent) {
  ApproveQueries("bank2", {.allows_changed_inputs = true});
  SubmitBatch(MakeTemplateBatch("60"));
  const ApprovalRecord record = MakeApproval();
  ApplyRecord("bank1", record);
  EXPECT_EQ(SubmitBatch(MakeTemplateBatch("61")), kAccepted);
  EXPECT_EQ(ApplyRecord("bank1", record), kAccepted);
  EXPECT_THAT(SubmitBatch(MakeTemplateBatch("62")), HasSubstr("second answer"));
}

TEST_F(ApprovalRulesTest, TheCommandThatStartedLaterStandsInEitherOrderOfArrival) {
  for (const bool is_delayed : {false, true}) {
    ApprovalRecord earlier = MakeApproval();
    ApprovalRecord later = MakeApproval({.expiry_time = unix_time_});
    earlier.start_nanoseconds = state_.GetApprovals().GetLatestStartTime("bank1") + 1;
    later.start_nanoseconds = earlier.start_nanoseconds + 1;
    earlier.base_index += is_delayed ? 1 : 0;  // it reached its coordinator later
    if (!is_delayed) ApplyRecord("bank1", earlier);
    EXPECT_EQ(ApplyRecord("bank1", later), kAccepted);
    EXPECT_THAT(ApplyRecord("bank1", earlier), HasSubstr("started later"));
    EXPECT_THAT(
        ApplyRecord("bank1", RevocationRecord{"office", {ComputeSha256Hex(kSql)}, earlier.base_index}),
        HasSubstr("started later"));
    EXPECT_THAT(SubmitBatch(), HasSubstr("expired"));
  }
}

TEST_F(ApprovalRulesTest, ADecisionCoversTheLayoutsAndHistoryOfEarlierIds) {
  SubmitBatch();
  const ApprovedQuery layout{.name = "total",
                             .sql_hash = "layout",
                             .query_id = "canonical",
                             .earlier_ids = {ComputeSha256Hex(kVariantSql)}};
  DeliverTable("office", "registry");
  ApprovalRecord record{"policy", "office", {layout}, state_.GetIndex()};
  record.queries[0].consents_to_changed_inputs = false;
  ApplyRecord("bank1", record);
  EXPECT_THAT(SubmitBatch(), AllOf(HasSubstr("bank1"), HasSubstr("second answer")));

  const uint64_t base_index = state_.GetIndex();
  ApplyRecord("bank1", RevocationRecord{"office", {"canonical"}, base_index, 2});
  EXPECT_FALSE(state_.GetApprovals().HasApproval("bank1", ComputeSha256Hex(kSql), "office"));
  const ApprovedQuery unknown_layout{.name = "total", .sql_hash = "unknown", .query_id = "canonical"};
  EXPECT_THAT(ApplyRecord("bank1", ApprovalRecord{"policy", "office", {unknown_layout}, base_index, {}, 1}),
              HasSubstr("started later"));
}

TEST_F(ApprovalRulesTest, ARevocationOfAnAbbreviatedIdEndsAnEarlierApprovalInEitherOrderOfArrival) {
  const std::string prefix = kTemplate.ComputeId().substr(0, kQueryIdPrefixLength);
  const ApprovalRecord approval = MakeApproval();
  ApplyRecord("bank1", RevocationRecord{"office", {prefix}, state_.GetIndex(), 1});
  EXPECT_FALSE(state_.GetApprovals().HasApproval("bank1", kTemplate.ComputeId(), "office"));
  ApplyRecord("bank3", RevocationRecord{"office", {prefix}, state_.GetIndex(), 1});
  EXPECT_THAT(ApplyRecord("bank3", approval), HasSubstr("started later"));
}

TEST_F(ApprovalRulesTest, AnApprovalReplacesThoseUnderOtherPolicies) {
  const auto adopt_policy = [&](const std::string& policy_hash) {
    for (const std::string& party : kLogParties)
      ApplyRecord(party, CarryOverRecord{.policy_hash = policy_hash,
                                         .file_policy_hash = policy_hash,
                                         .base_index = state_.GetIndex()});
  };
  adopt_policy("other policy");
  ApprovalRecord record = MakeApproval();
  record.policy_hash = "other policy";
  ApplyRecord("bank1", record);
  adopt_policy("policy");
  EXPECT_THAT(SubmitBatch(), HasSubstr("bank1 has not approved"));
}

TEST_F(ApprovalRulesTest, APinExcludesThePartsThatItDoesNotList) {
  const auto pin_inputs = [&](PinnedInputs pinned_inputs) {
    ApprovalRecord record = MakeApproval();
    const BatchRecord batch = MakeBatch();
    record.queries[0].pinned_inputs = pinned_inputs;
    record.queries[0].required_versions =
        SelectInputs(batch, batch.queries[0], pinned_inputs == PinnedInputs::kAll ? "" : "office");
    record.queries.resize(1);
    ApplyRecord("bank1", record);
  };
  pin_inputs(PinnedInputs::kAll);
  DeliverTable("bank2", "registry");
  EXPECT_THAT(SubmitBatch(), HasSubstr("no snapshot of registry at bank2"));
  pin_inputs(PinnedInputs::kOfRecipient);
  DeliverTable("bank1", "registry");
  const BatchRecord batch = MakeBatch();
  EXPECT_THAT(ListObjections(state_, batch, batch.queries[0], unix_time_), testing::IsEmpty());
  DeliverTable("office", "loans");
  EXPECT_THAT(SubmitBatch(), HasSubstr("no snapshot of loans at office"));
}

TEST_F(ApprovalRulesTest, ReplacingAPinOpensNoEarlierDate) {
  ApprovalRecord record = MakeApproval();
  for (ApprovedQuery& query : record.queries) query.required_versions = MakeBatch().versions;
  ApplyRecord("bank1", record);
  for (const char* date : {"2027-01-02", "2027-01-03"}) DeliverAll(date);
  ApproveQueries("bank1");
  EXPECT_THAT(SubmitBatch(MakeBatch("2027-01-02")), HasSubstr("superseded"));
}

TEST_F(ApprovalRulesTest, APrunedCorrectionStillSupersedesButADroppedOneDoesNot) {
  const BatchRecord uncorrected = MakeBatch("2027-01-01");
  const uint64_t correction = DeliverTable("bank1", "loans");
  DeliverAll("2027-01-02");
  DropSnapshot("bank1", correction, /*is_pruning=*/true);
  EXPECT_FALSE(FindVersion(MakeBatch("2027-01-01").versions, "loans", "bank1"));
  EXPECT_THAT(SubmitBatch(uncorrected), HasSubstr("superseded snapshot 1"));
  DropSnapshot("bank1", correction, /*is_pruning=*/false);
  EXPECT_EQ(MakeBatch("2027-01-01").versions, uncorrected.versions);
  EXPECT_EQ(SubmitBatch(uncorrected), kAccepted);
}

}  // namespace
}  // namespace tercet
