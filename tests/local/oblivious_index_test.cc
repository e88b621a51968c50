// Compares the answers of oblivious indexes with DuckDB's, under random alternatives of the key decisions.
#include <gmock/gmock.h>

#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

// Runs `sql`, which has a total order, without annotations and with the first decision seed whose plan has a
// step with `expected_step`.
void CheckAnswer(const SqlDataSet& data_set, const std::string& recipient, const std::string& sql,
                 const std::string& expected_step) {
  SCOPED_TRACE(sql);
  TestFederation federation(data_set.catalog.federation);
  AddSnapshots(data_set, federation);
  Catalog catalog = federation.GetCatalog();
  for (auto& [name, table] : catalog.federation.tables) {
    for (ColumnDefinition& column : table.columns) column.visible_to.clear();
  }
  DuckDbConnection reference(data_set.reference);
  for (const uint64_t partition_rows : {32768, 900}) {
    CompileOptions options{
        .recipient = recipient, .hash_seed = 7, .partition_rows = partition_rows, .decision_seed = 0};
    while (!testing::Value(CompileBatch(catalog, {{"query", sql}}, options).queries[0].steps,
                           testing::Contains(testing::HasSubstr(expected_step))))
      ASSERT_LT(++*options.decision_seed, 64);
    const SqlResult result = RunSqlBatch(federation, catalog, {sql}, options).front();
    ASSERT_EQ(result.answer.error, std::nullopt);
    EXPECT_TRUE(CompareRows(result.answer.rows, reference.QueryRows(sql), true));
  }
}

TEST(ObliviousIndexSqlTest, ExtendsTheIndexOfANullablePrefix) {
  CheckAnswer(LoadSqlDataSet(TERCET_SOURCE_DIRECTORY "/tests/local/composite_key/federation.toml",
                             TERCET_SOURCE_DIRECTORY "/tests/local/composite_key/data.sql"),
              "regulator",
              "SELECT subscriber, hour, sum(seconds), max(seconds) FROM calls WHERE seconds % 3 > 0 GROUP BY "
              "ALL HAVING count(*) > 1 ORDER BY ALL",
              "extend the order of the first column");
}

TEST(ObliviousIndexSqlTest, LaysOutAUnionOnTheKeyListsOfItsTables) {
  const std::string positions =
      "WITH positions AS (SELECT counterparty_id, currency, outstanding_amount AS amount FROM loans WHERE "
      "days_past_due = 0 UNION ALL SELECT counterparty_id, currency, mark_to_market FROM trades) ";
  CheckAnswer(GetSqlDataSet("nightly"), "office",
              positions +
                  "SELECT sector, count(*), count(DISTINCT counterparty_id), sum(amount) FROM positions LEFT "
                  "JOIN counterparties USING (counterparty_id) GROUP BY ALL ORDER BY ALL",
              "in 12 blocks");
  CheckAnswer(GetSqlDataSet("nightly"), "office",
              positions +
                  "SELECT currency, count(*), sum(total) FROM (SELECT currency, sum(amount) AS total FROM "
                  "positions GROUP BY counterparty_id, currency HAVING total > 0) GROUP BY ALL ORDER BY ALL",
              "extend the order of the first column");
}

TEST(ObliviousIndexSqlTest, TransfersStringsAndNarrowFactors) {
  for (const char* sql :
       {"SELECT count(parent_id), count(*) FILTER (coalesce(parent_id, 'M') < l.counterparty_id) FROM loans "
        "l LEFT JOIN counterparties c ON l.counterparty_id = c.counterparty_id AND NOT is_on_watch_list",
        "SELECT count(*), sum(outstanding_amount), sum(mark_to_market) FROM loans JOIN trades USING "
        "(counterparty_id)"})
    CheckAnswer(GetSqlDataSet("nightly"), "office", sql, "join on the oblivious key index");
}

TEST(ObliviousIndexSqlTest, TestsConditionsOfAnOwnerGroupingByScan) {
  CheckAnswer(GetSqlDataSet("nightly"), "office",
              "SELECT parent_id, bool_or(days_past_due > 90), bool_and(interest_rate > 3), "
              "sum(undrawn_amount) FROM loans JOIN counterparties USING (counterparty_id) WHERE "
              "days_past_due > 0 AND NOT is_on_watch_list GROUP BY ALL ORDER BY ALL",
              "segmented OR");
}

}  // namespace
}  // namespace tercet
