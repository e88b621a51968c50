// Forces each method in turn, wherever it applies, and compares the answers with
// DuckDB's.
#include <gmock/gmock.h>

#include <algorithm>

#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

constexpr const char* kLookup =
    "SELECT c.supervisory_rating, c.is_on_watch_list, count(*), sum(l.undrawn_amount) FROM loans l "
    "LEFT JOIN counterparties c USING (counterparty_id) WHERE l.days_past_due > 0 GROUP BY ALL";
constexpr const char* kExtremes =
    "SELECT c.sector, min(l.interest_rate), max(l.maturity_date), max(l.product_type), "
    "bool_and(l.days_past_due = 0) FROM loans l "
    "JOIN counterparties c USING (counterparty_id) WHERE l.currency <> c.domestic_currency GROUP BY ALL";
constexpr const char* kComputedGroups =
    "SELECT sign(total), lender_count, count(*), sum(total), min(total) FROM (SELECT sum(mark_to_market) AS "
    "total, count(DISTINCT bank_id) AS lender_count "
    "FROM trades WHERE is_cleared GROUP BY counterparty_id) GROUP BY ALL";
constexpr const char* kCounts =
    "SELECT c.supervisory_rating, c.is_on_watch_list, count(*), count(total), bool_or(total > 1e6), "
    "bool_and(total > 1e3) FROM (SELECT counterparty_id, sum(undrawn_amount) AS total FROM loans GROUP BY "
    "ALL) LEFT JOIN counterparties c USING (counterparty_id) GROUP BY ALL";
// Each aggregate runs on an index of its own key lists, and returns to the index of all three tables.
constexpr const char* kAggregatesOfFewerKeyLists =
    "SELECT sector, count(*), sum(lent), sum(traded), max(delay) FROM (SELECT counterparty_id, "
    "sum(undrawn_amount) AS lent, max(days_past_due) AS delay FROM loans GROUP BY ALL HAVING count(*) > 2) "
    "LEFT JOIN (SELECT counterparty_id, sum(mark_to_market) AS traded FROM trades WHERE is_cleared GROUP BY "
    "ALL) USING (counterparty_id) RIGHT JOIN counterparties USING (counterparty_id) GROUP BY ALL";
constexpr const char* kNoRows =
    "SELECT c.sector, count(*), max(l.interest_rate) FROM loans l JOIN counterparties c USING "
    "(counterparty_id) WHERE l.impairment_amount < 0 GROUP BY ALL";
// The inner aggregate returns its groups to the owners' rows.
constexpr const char* kNestedKeys =
    "SELECT c.sector, sum(loan_ids), sum(peak) FROM (SELECT counterparty_id, count(*) AS loan_ids, "
    "max(total) AS peak FROM "
    "(SELECT counterparty_id, loan_id // 50, sum(collateral_value) AS total FROM loans WHERE days_past_due = "
    "0 GROUP BY ALL HAVING count(*) < 3) GROUP BY ALL) "
    "JOIN counterparties c USING (counterparty_id) GROUP BY ALL";
constexpr const char* kKeyAndComputedGroup =
    "SELECT max(total), count(*) FROM (SELECT sum(a.total) AS total FROM (SELECT bank_id, counterparty_id, "
    "sum(outstanding_amount) AS total FROM loans GROUP BY ALL) a "
    "JOIN (SELECT counterparty_id, max(notional_amount) AS largest FROM trades GROUP BY ALL) b USING "
    "(counterparty_id) GROUP BY counterparty_id, a.total > b.largest)";
constexpr const char* kRowLevelJoin =
    "SELECT count(*), sum(l.interest_rate) FROM loans l JOIN (SELECT counterparty_id, max(trade_date) AS "
    "traded_on FROM trades GROUP BY ALL) t "
    "USING (counterparty_id) WHERE (l.origination_date - t.traded_on) % 2 = 0";
// Each key has many runs, and one key is NULL.
constexpr const char* kRowLevelJoinAndGroups =
    "SELECT part, count(*), sum(interest_rate), max(origination_date - traded_on) FROM "
    "(SELECT *, nullif(days_past_due, 0) AS part FROM loans) l LEFT JOIN "
    "(SELECT dayofyear(trade_date)::INT AS part, max(trade_date) AS traded_on FROM trades GROUP BY ALL) "
    "USING (part) WHERE coalesce(origination_date - traded_on, 0) % 2 = 0 GROUP BY part";
constexpr const char* kSmallJoin =
    "SELECT currency, a.total, b.total FROM (SELECT currency, sum(outstanding_amount) AS total FROM loans "
    "GROUP BY ALL) a "
    "LEFT JOIN (SELECT currency, sum(notional_amount) AS total FROM trades WHERE currency <> 'JPY' GROUP BY "
    "ALL) b USING (currency)";

// The office knows the keys of both sides under either policy. Some are NULL, and some have no match.
constexpr const char* kRegisterGroups =
    "WITH members AS (SELECT counterparty_id, sector, if(is_on_watch_list, NULL, parent_id) AS parent FROM "
    "counterparties) "
    "SELECT sector, count(*), count(total), sum(total) FROM members LEFT JOIN (SELECT parent, "
    "sum(undrawn_amount) AS total FROM loans JOIN members USING (counterparty_id) "
    "WHERE days_past_due > 90 GROUP BY ALL HAVING count(*) > 3) USING (parent) GROUP BY ALL";

// One block per season, with gaps and NULLs.
const std::string kSeries =
    "WITH series AS (SELECT counterparty_id, season, amount * season AS total, nullif(id % (40 * season), id "
    "% 40) AS delay FROM (SELECT counterparty_id, sum(outstanding_amount) AS amount, max(loan_id % 1000) AS "
    "id FROM loans GROUP BY ALL), (VALUES (1), (2), (3), (4), (5)) seasons(season) WHERE id % (season + 1) > "
    "0) ";

// Aggregates each of the window `calls` over kSeries. Their window is named w.
std::string BuildSeriesQuery(const std::string& window, const std::vector<std::string>& calls) {
  std::string columns;
  for (size_t index = 0; index < calls.size(); ++index)
    columns += ", " + calls[index] + " AS call_" + std::to_string(index);
  return kSeries + "SELECT season, sum(COLUMNS('call_')), count(COLUMNS('call_')) FROM (SELECT season" +
         columns + " FROM series WINDOW w AS (" + window + ")) GROUP BY season";
}

std::vector<std::string> ListSeriesQueries() {
  return {
      BuildSeriesQuery("PARTITION BY counterparty_id ORDER BY season",
                       {"row_number() OVER w", "dense_rank() OVER w", "ntile(2) OVER w", "lag(total) OVER w",
                        "lead(delay, 2, -1) OVER w", "lag(total, 40) OVER w", "first_value(delay) OVER w",
                        "last_value(total) OVER (w ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING)"}),
      BuildSeriesQuery("PARTITION BY counterparty_id ORDER BY season DESC",
                       {"sum(total) OVER w", "sum(total) OVER (w ROWS 2 PRECEDING)",
                        "sum(delay) OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)",
                        "count(*) OVER (w ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)", "max(delay) OVER w",
                        "min(delay) OVER (w ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING)",
                        "bool_or(delay > 30) OVER (w ROWS 1 PRECEDING)::INTEGER"}),
      BuildSeriesQuery("PARTITION BY counterparty_id, delay > 30 ORDER BY season",
                       {"row_number() OVER w", "lag(total) OVER w"})};
}

struct MethodCase {
  std::string method;
  std::string expected_step;  // in the plan of each query
  std::vector<std::string> queries;
};

void PrintTo(const MethodCase& method_case, std::ostream* stream) { *stream << method_case.method; }

class ForcedMethodTest : public testing::TestWithParam<MethodCase> {};

TEST_P(ForcedMethodTest, MatchesTheReferenceUnderBothPolicies) {
  const auto& [method, expected_step, queries] = GetParam();
  const CompileOptions options{
      .recipient = "office", .hash_seed = 5, .partition_rows = 900, .forced_method = method};
  const SqlDataSet& data_set = GetSqlDataSet("nightly");
  TestFederation federation(data_set.catalog.federation);
  AddSnapshots(data_set, federation);
  Catalog strict = federation.GetCatalog();
  for (auto& [name, table] : strict.federation.tables) {
    for (ColumnDefinition& column : table.columns) column.visible_to.clear();
  }
  for (const Catalog& catalog : {federation.GetCatalog(), strict}) {
    const std::vector<SqlResult> results = RunSqlBatch(federation, catalog, queries, options);
    for (size_t index = 0; index < queries.size(); ++index) {
      SCOPED_TRACE(queries[index]);
      const QueryPlan plan = CompileBatch(catalog, {{"query", queries[index]}}, options).queries.front();
      ASSERT_EQ(plan.refusal, std::nullopt);
      EXPECT_THAT(plan.steps, testing::Contains(testing::ContainsRegex(expected_step)));
      ASSERT_EQ(results[index].answer.error, std::nullopt);
      EXPECT_TRUE(CompareWithReference({"nightly", method, queries[index]}, results[index].answer.rows));
    }
  }
}

// join_methods_sql_test.cc has the methods for many-to-many joins and for searches.
INSTANTIATE_TEST_SUITE_P(
    Methods, ForcedMethodTest,
    testing::Values(
        MethodCase{"index_join", "join on the", {kLookup}},
        MethodCase{"secondary_key_join", "join on the .* through permutations", {kRowLevelJoin}},
        MethodCase{"key_runs", "in runs of equal", {kRowLevelJoin, kRowLevelJoinAndGroups}},
        MethodCase{"known_key_join", "grouping of both sides", {kRegisterGroups}},
        MethodCase{"broadcast_join", "by a broadcast", {kSmallJoin}},
        MethodCase{"sort_join", "join by an oblivious sort", {kLookup, kRowLevelJoin, kSmallJoin}},
        MethodCase{"nested_loop_join", "by a nested loop", {kSmallJoin}},
        MethodCase{"index_aggregate", "aggregate on the", {kKeyAndComputedGroup, kAggregatesOfFewerKeyLists}},
        MethodCase{"in_place_aggregate", "sort of each partition", {kKeyAndComputedGroup}},
        MethodCase{
            "pairwise_aggregate",
            "by pairwise tests",
            {kSeries +
             "SELECT size, count(*), sum(total), sum(delay) FROM (SELECT count(*) AS size, sum(total) AS "
             "total, max(delay) AS delay FROM series GROUP BY counterparty_id, delay // 50) GROUP BY ALL"}},
        MethodCase{"aligned_window", "across aligned blocks", ListSeriesQueries()},
        MethodCase{"indicator_aggregate", "by dot products", {kLookup}},
        MethodCase{"count_aggregate", "by counting bits", {kCounts}},
        MethodCase{"bucket_aggregate", "by buckets", {kLookup, kExtremes, kComputedGroups, kNoRows}},
        MethodCase{"secondary_key_aggregate", "aggregate on the .* through permutations", {kNestedKeys}},
        MethodCase{"sort_aggregate",
                   "aggregate .* by (an oblivious sort|permutations)",
                   {kLookup, kComputedGroups, kNestedKeys, kKeyAndComputedGroup}}),
    [](const auto& info) { return info.param.method; });

}  // namespace
}  // namespace tercet
