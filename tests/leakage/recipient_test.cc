// The recipient receives nothing beyond the answer (I5, I6): two data sets with one answer give it the same
// opened bits, and shares of one distribution.
#include <gmock/gmock.h>

#include "plan/answer.h"
#include "tests/leakage/support/local_workload.h"
#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

// Both data sets have the same customers at each owner. Every query of kHiddenValues has one answer on both.
const DataSet kFirstData = {{"office", "c1,RETAIL\nc2,TRADE\n"},
                            {"north", "c1,EU,10,100,1\nc2,US,20,7,x\nc3,EU,90,1,1\n"},
                            {"south", "c2,EU,30,1,1\nc4,US,200,2,1\n"},
                            {"west", "c4,US,100,3,1\nc5,US,70,4,1\n"}};
const DataSet kSecondData = {{"office", "c1,RETAIL\nc2,TRADE\n"},
                             {"north", "c1,EU,250,5,1\nc2,US,3,8,1\nc3,EU,9,2,1\n"},
                             {"south", "c2,EU,1,2,1\nc4,US,20,3,1\n"},
                             {"west", "c4,US,457,4,y\nc5,US,300,101,1\n"}};

struct HiddenValue {
  std::string name;
  std::string sql;
  std::string leaking_sql;  // also releases the value that `sql` hides
};

const std::string kTotals =
    "(SELECT customer_id, sum(amount) AS total, sum(quantity) AS units FROM sales GROUP BY customer_id)";

const std::vector<HiddenValue> kHiddenValues = {
    {"operands of a ratio",  // 130 / 520 and 260 / 1040
     "SELECT sum(amount) FILTER (region = 'EU') / sum(amount) FROM sales",
     "SELECT sum(amount) FILTER (region = 'EU') / sum(amount), sum(amount) FROM sales"},
    {"digits that ROUND removes from a DOUBLE",  // 118 / 7 and 125 / 7
     "SELECT round(avg(quantity), -1) FROM sales", "SELECT avg(quantity) FROM sales"},
    {"digits that ROUND removes from a DECIMAL",  // 520 and 1040
     "SELECT round(sum(amount), -3) FROM sales", "SELECT sum(amount) FROM sales"},
    {"rows that HAVING removes", "SELECT total FROM " + kTotals + " WHERE total BETWEEN 290 AND 310",
     "SELECT total, total BETWEEN 290 AND 310 FROM " + kTotals},
    {"rows that LIMIT removes",
     "SELECT customer_id FROM " + kTotals + " WHERE units < 100 ORDER BY total DESC LIMIT 1",
     "SELECT customer_id FROM " + kTotals + " WHERE units < 100 ORDER BY total DESC LIMIT 2"},
    {"positions of padding",  // the first customer, and the last
     "SELECT units >= 100 FROM " + kTotals + " WHERE units >= 100",
     "SELECT CASE WHEN units >= 100 THEN true END FROM " + kTotals + " ORDER BY customer_id"},
    {"the order of rows without ORDER BY", "SELECT units >= 100 FROM " + kTotals,
     "SELECT units >= 100 FROM " + kTotals + " ORDER BY customer_id"},
    {"the order of ties", "SELECT units >= 100 FROM " + kTotals + " ORDER BY total > 0",
     "SELECT units >= 100 FROM " + kTotals + " ORDER BY total > 0, customer_id"},
    {"the payload of NULL", "SELECT sum(amount) + CASE WHEN count(*) > 100 THEN 0 END FROM sales",
     "SELECT sum(amount), CASE WHEN count(*) > 100 THEN 0 END FROM sales"},
    {"the payload of an error, and its row and owner",
     "SELECT customer_id, sum(amount), sum(CAST(note AS INTEGER)) FROM sales GROUP BY customer_id",
     "SELECT customer_id, sum(amount), sum(TRY_CAST(note AS INTEGER)) FROM sales GROUP BY customer_id"},
    {"the rows of an overflow on shares", "SELECT total, CAST(units * 2 AS TINYINT) FROM " + kTotals,
     "SELECT total, TRY_CAST(units * 2 AS TINYINT) FROM " + kTotals}};

class RecipientTest : public testing::TestWithParam<Policy> {
 protected:
  BatchPlan CompileCases(std::string HiddenValue::* sql, std::optional<uint64_t> row_bound) const {
    std::vector<QueryText> queries;
    queries.reserve(kHiddenValues.size());
    for (const HiddenValue& hidden : kHiddenValues) queries.push_back({hidden.name, hidden.*sql});
    return CompileQueries(GetParam(), queries, row_bound, {.recipient = "office", .partition_rows = 300});
  }

  // The queries whose opened outputs differ in any bit, those of padding rows included.
  std::vector<std::string> ListDifferentOutputs(const BatchPlan& plan) const {
    const HarnessResult first = RunProgram(plan.program, ComputeInputs(plan, kFirstData), {.seed = 1});
    const HarnessResult second = RunProgram(plan.program, ComputeInputs(plan, kSecondData), {.seed = 2});
    std::vector<std::string> names;
    for (const QueryPlan& query : plan.queries) {
      const Answer answer = DecodeAnswer(query.columns, first.outputs[query.output]);
      EXPECT_TRUE(answer.error || !answer.rows.rows.empty()) << query.name;
      if (first.outputs[query.output].limbs != second.outputs[query.output].limbs)
        names.push_back(query.name);
    }
    return names;
  }
};

TEST_P(RecipientTest, EqualAnswersOpenToEqualBits) {
  EXPECT_THAT(ListDifferentOutputs(CompileCases(&HiddenValue::sql, std::nullopt)), testing::IsEmpty());
}

TEST_P(RecipientTest, DetectsEachPlantedRelease) {
  EXPECT_THAT(ListDifferentOutputs(CompileCases(&HiddenValue::leaking_sql, kMaxOwnerRowCount)),
              testing::SizeIs(kHiddenValues.size()));
}

TEST_P(RecipientTest, TheViewOfARecipientThatComputesDependsOnlyOnTheAnswers) {
  const BatchPlan plan = CompileCases(&HiddenValue::sql, 3);
  EXPECT_EQ(FindViewDifference(plan.program, ComputeInputs(plan, kFirstData),
                               ComputeInputs(plan, kSecondData), {.observer = 0, .is_recipient = true}),
            std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(BothPolicies, RecipientTest, testing::Values(Policy::kHybrid, Policy::kStrict),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet
