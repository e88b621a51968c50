// Which of several tied rows a subquery's LIMIT keeps must not show more than the answer's columns (I5).
#include <gtest/gtest.h>

#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

// Each of the owners a and b has one row, whose id and amount are `first_row` and `second_row`.
std::vector<SqlRow> RunOnTwoRows(const std::string& sql, const std::string& first_row,
                                 const std::string& second_row) {
  TestFederation federation(
      MakeFederation("CREATE TABLE t (bank INTEGER, id INTEGER, amount BIGINT);",
                     "[tables.t]\nowners = ['a', 'b']\nallow_row_level_release = true\nowner_column = { name "
                     "= 'bank', values = { a = 1, b = 2 } }\n"));
  federation.AddQuery("t", "a", "SELECT 1, " + first_row);
  federation.AddQuery("t", "b", "SELECT 2, " + second_row);
  return RunSqlBatch(federation, federation.GetCatalog(), {sql}, {}).front().answer.rows.rows;
}

TEST(LimitTiesTest, OutputsPrecedeTheOperandsOfAnOutputThatCanFail) {
  const std::string sql =
      "SELECT id, (amount // 1000)::TINYINT FROM (SELECT amount, min(id) AS id FROM t GROUP BY 1 LIMIT 1)";
  const std::vector<SqlRow> expected = {{BigInt(7), BigInt(5)}};
  EXPECT_EQ(RunOnTwoRows(sql, "7, 5001", "8, 5002"), expected);
  EXPECT_EQ(RunOnTwoRows(sql, "7, 5002", "8, 5001"), expected);
}

TEST(LimitTiesTest, OwnerColumnComesLast) {
  const std::string sql = "SELECT sum(amount) FILTER (bank < id) FROM (SELECT * FROM t LIMIT 1)";
  const std::vector<SqlRow> expected = {{BigInt(100)}};
  EXPECT_EQ(RunOnTwoRows(sql, "7, 100", "7, 200"), expected);
  EXPECT_EQ(RunOnTwoRows(sql, "7, 200", "7, 100"), expected);
}

}  // namespace
}  // namespace tercet
