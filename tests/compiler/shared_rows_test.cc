// Reports on a large table and a register must share rows per key, and not per row of the table.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "compiler/compiler.h"
#include "tests/compiler/support/large_catalog.h"

namespace tercet {
namespace {

uint64_t CountSharedRows(const std::string& select_list, const std::string& clauses = "GROUP BY sector") {
  const std::string sql =
      "SELECT " + select_list + " FROM loans JOIN counterparties USING (counterparty_id) " + clauses;
  Catalog catalog = MakeLargeCatalog();
  catalog.federation.tables.at("loans").allow_row_level_release = true;
  const QueryPlan plan = CompileBatch(catalog, {{"query", sql}}, {.recipient = "office"}).queries.front();
  EXPECT_EQ(plan.refusal, std::nullopt) << sql;
  return plan.cost.shared_rows;
}

TEST(SharedRowsTest, OwnersPreaggregateSelectionsAndMixedProducts) {
  const uint64_t key_count = CountSharedRows("count(*)");
  for (const char* call :
       {"arg_max(loan_id, interest_rate)", "arg_min(parent_id, maturity_date), count(*)",
        "first(product_type ORDER BY origination_date DESC)", "mode(product_type), avg(interest_rate)",
        "sum(outstanding_amount * (days_past_due - length(parent_id)))",
        "stddev(days_past_due - length(parent_id))", "sum(power(days_past_due - length(parent_id), 2))",
        "stddev(interest_rate / length(parent_id))", "corr(interest_rate, ln(1 + length(parent_id)))"})
    EXPECT_LE(CountSharedRows(call), 2 * key_count) << call;
}

TEST(SharedRowsTest, OwnersGroupByAGuardedDistinctArgument) {
  EXPECT_LE(CountSharedRows("count(DISTINCT CASE WHEN outstanding_amount > 100 THEN "
                            "try_cast(loans.counterparty_id AS BIGINT) + 1 END)"),
            4 * CountSharedRows("count(*)"));
}

TEST(SharedRowsTest, OwnersPreaggregateBesideARepeatedFloatingPointTotal) {
  const std::string sql =
      "WITH w AS (SELECT sum(outstanding_amount / 1000) OVER (PARTITION BY currency) total FROM loans) "
      "SELECT count(*) FROM w WHERE total = (SELECT max(total) FROM w)";
  const QueryPlan plan =
      CompileBatch(MakeLargeCatalog(), {{"query", sql}}, {.recipient = "office"}).queries.front();
  EXPECT_EQ(plan.refusal, std::nullopt);
  EXPECT_LE(plan.cost.shared_rows, 1000);
}

TEST(SharedRowsTest, ARepeatedFloatingPointAggregateIsJoinedWithoutASort) {
  const std::string sql =
      "WITH e AS (SELECT counterparty_id, sum(outstanding_amount / 1000) total FROM loans GROUP BY 1) "
      "SELECT sector, count(*) FROM e JOIN counterparties USING (counterparty_id) "
      "WHERE total > (SELECT avg(total) FROM e) GROUP BY 1";
  const QueryPlan plan =
      CompileBatch(MakeLargeCatalog(), {{"query", sql}}, {.recipient = "office"}).queries.front();
  EXPECT_EQ(plan.refusal, std::nullopt);
  EXPECT_THAT(plan.steps, ::testing::Contains(::testing::ContainsRegex("join on the .* key index")));
}

TEST(SharedRowsTest, OwnersJoinPublicRowsOnAConditionThatCanFail) {
  const std::string dates = "generate_series(DATE '2026-01-01', DATE '2026-03-01', INTERVAL 1 MONTH) s(day) ";
  for (const std::string& join :
       {"JOIN " + dates + "ON", "LEFT JOIN " + dates + "ON", ", " + dates + "WHERE"}) {
    EXPECT_LE(CountSharedRows("count(*)", join + " origination_date <= day AND (maturity_date IS NULL OR "
                                                 "maturity_date > day) GROUP BY sector, day"),
              8 * CountSharedRows("count(*)"))
        << join;
  }
}

TEST(SharedRowsTest, OwnersKeepTheirFirstRowsBelowALookup) {
  EXPECT_LE(
      CountSharedRows(
          "sector, loan_id",
          "QUALIFY row_number() OVER (PARTITION BY sector ORDER BY interest_rate, bank_id, loan_id) = 1"),
      2 * CountSharedRows("count(*)"));
}

TEST(SharedRowsTest, OwnersEnumerateAnAttributeOfAFormulaThatCanFail) {
  EXPECT_LE(CountSharedRows("sum(greatest(outstanding_amount - collateral_value * loss_given_default, 0) * "
                            "default_probability)",
                            "JOIN stress_scenarios USING (sector, supervisory_rating) GROUP BY scenario"),
            2 * CountSharedRows("count(*)"));
}

}  // namespace
}  // namespace tercet
