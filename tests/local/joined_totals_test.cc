// A join of two totals by one key, whose key lists differ, runs in the groups of one of them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "mpc/program.h"
#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/bank_federation.h"
#include "tests/local/support/batch_inputs.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

void ExpectReferenceAnswer(const std::string& query, bool is_hybrid) {
  const std::string sql = fmt::format(
      "WITH a AS (SELECT borrower, sum(amount) AS debt FROM loans WHERE bank <= 4 GROUP BY ALL), "
      "b AS (SELECT borrower, max(amount) AS high FROM loans WHERE bank > 4 AND stage = 1 GROUP BY ALL) {}",
      query);
  BankData& data = GetBankData(11);
  const BatchPlan plan =
      CompileBatch(data.GetCatalog(is_hybrid), {{"query", sql}}, {.recipient = "c", .partition_rows = 2000});
  const QueryPlan& compiled = plan.queries.front();
  ASSERT_EQ(compiled.refusal, std::nullopt);
  const HarnessResult run = RunProgram(plan.program, BatchInputs(data.GetFederation(), plan).GetProvider());
  if (is_hybrid) {
    EXPECT_THAT(compiled.steps, testing::Contains(testing::HasSubstr("to the groups of the other")));
  }
  const Answer answer = DecodeAnswer(compiled.columns, run.outputs.at(compiled.output));
  ASSERT_EQ(answer.error, std::nullopt);
  EXPECT_TRUE(CompareRows(answer.rows, data.QueryReference(sql), /*is_ordered=*/false));
}

// Only the first join equates the key, so only it may drop the keys that one input lacks.
TEST(JoinedTotalsByOtherColumnsTest, KeepsTheKeysThatOneInputLacks) {
  for (const char* join :
       {"JOIN b ON debt = high", "SEMI JOIN b ON a.borrower = b.borrower + 1 AND high < debt",
        "ANTI JOIN b ON debt = high"}) {
    const std::string query = fmt::format(
        "SELECT count(*), sum(debt) FROM a JOIN b ON a.borrower = b.borrower AND high < debt "
        "UNION ALL SELECT count(*), sum(debt) FROM a {}",
        join);
    SCOPED_TRACE(query);
    for (const bool is_hybrid : {true, false}) ExpectReferenceAnswer(query, is_hybrid);
  }
}

class JoinedTotalsTest : public testing::TestWithParam<std::tuple<const char*, bool>> {};

TEST_P(JoinedTotalsTest, AnswerEqualsReference) {
  const auto [query, is_hybrid] = GetParam();
  ExpectReferenceAnswer(query, is_hybrid);
}

INSTANTIATE_TEST_SUITE_P(
    JoinTypes, JoinedTotalsTest,
    testing::Combine(testing::Values("FROM a JOIN b ON a.borrower IS NOT DISTINCT FROM b.borrower",
                                     "FROM b LEFT JOIN a ON a.borrower = b.borrower",
                                     "FROM a ANTI JOIN b ON a.borrower = b.borrower AND high > debt",
                                     "SELECT count(*), sum(debt * high) FROM a LEFT JOIN b USING (borrower)"),
                     testing::Bool()));

}  // namespace
}  // namespace tercet
