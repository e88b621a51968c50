#include "compiler/passes/release_policy.h"

#include <gmock/gmock.h>

#include "common/error.h"
#include "tests/compiler/support/plan_checker.h"

namespace tercet {
namespace {

using testing::HasSubstr;

// Empty if `sql` may be released.
std::string GetRefusal(const std::string& sql, const std::string& recipient = "office") {
  PlanChecker& checker = GetPlanChecker("nightly");
  const Query query = checker.Import(sql);
  try {
    CheckReleasePolicy(query, recipient, checker.GetAnalyzer());
  } catch (const UserError& error) {
    return error.what();
  }
  return "";
}

TEST(ReleasePolicyTest, RefusesHiddenColumnWithoutAggregation) {
  EXPECT_THAT(GetRefusal("SELECT outstanding_amount + 1 AS total FROM loans LIMIT 1"),
              AllOf(HasSubstr("total"), HasSubstr("loans.outstanding_amount"),
                    HasSubstr("tables.loans.allow_row_level_release")));
  EXPECT_THAT(GetRefusal("SELECT 1 UNION ALL SELECT days_past_due FROM loans"),
              HasSubstr("loans.days_past_due"));
  EXPECT_THAT(GetRefusal("SELECT sector FROM counterparties", "bank1"), HasSubstr("counterparties.sector"));
}

TEST(ReleasePolicyTest, RefusesAggregateGroupedByUniqueKey) {
  EXPECT_THAT(GetRefusal("SELECT sum(outstanding_amount) FROM loans GROUP BY bank_id, loan_id"),
              HasSubstr("loans.outstanding_amount"));
  EXPECT_THAT(GetRefusal("SELECT max(days_past_due) FROM loans GROUP BY loan_id + 1"),
              HasSubstr("loans.days_past_due"));
  EXPECT_THAT(GetRefusal("SELECT max(a.days_past_due) FROM loans a JOIN loans b USING (bank_id, loan_id) "
                         "GROUP BY b.loan_id"),
              HasSubstr("loans.days_past_due"));
}

TEST(ReleasePolicyTest, RefusesWindowThatMovesRowByRow) {
  EXPECT_THAT(GetRefusal("SELECT lag(days_past_due) OVER () FROM loans"), HasSubstr("loans.days_past_due"));
  EXPECT_THAT(GetRefusal("SELECT sum(days_past_due) OVER (ORDER BY loan_id) FROM loans"),
              HasSubstr("loans.days_past_due"));
}

TEST(ReleasePolicyTest, AcceptsAggregatesOverSeveralRows) {
  EXPECT_EQ(GetRefusal("SELECT currency, sum(outstanding_amount) FROM loans GROUP BY currency"), "");
  EXPECT_EQ(
      GetRefusal("SELECT sum(total) FROM (SELECT sum(outstanding_amount) total FROM loans GROUP BY loan_id)"),
      "");
}

TEST(ReleasePolicyTest, AcceptsOwnPublicAnnotatedAndAllowedColumns) {
  EXPECT_EQ(GetRefusal("SELECT * FROM counterparties, fx_rates, bank_capital"), "");
  EXPECT_EQ(GetRefusal("SELECT counterparty_id FROM loans"), "");
}

}  // namespace
}  // namespace tercet
