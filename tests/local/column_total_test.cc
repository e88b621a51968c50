// Rings that are sized by the manifests' bounds on the totals of columns.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

TEST(ColumnTotalTest, SumsOfExtremeValuesAreExactOnBothSidesOfTheBound) {
  const std::string sql = "SELECT min(total) FROM (SELECT sum(amount) AS total FROM t GROUP BY id)";
  std::vector<uint64_t> byte_counts;
  for (const int row_count : {15, 17, 250}) {
    TestFederation federation(MakeFederation("CREATE TABLE t (id INTEGER, amount BIGINT);",
                                             "[tables.t]\nowners = [\"a\", \"b\"]\n"));
    for (const char* owner : {"a", "b"})
      federation.AddQuery("t", owner, fmt::format("SELECT 1, {} FROM range({})", -INT64_MAX, row_count));
    const Catalog& catalog = federation.GetCatalog();
    EXPECT_EQ(catalog.manifests.at("t").at("a").columns[1].has_small_total, row_count < 16);
    EXPECT_EQ(RunSqlBatch(federation, catalog, {sql}, {}).front().answer.rows.rows,
              std::vector<SqlRow>{{BigInt(BigInt(-INT64_MAX) * 2 * row_count)}});
    byte_counts.push_back(CompileBatch(catalog, {{"total", sql}}, {.recipient = "a"}).cost.bytes);
  }
  EXPECT_LT(byte_counts[0], byte_counts[1]);
  EXPECT_EQ(byte_counts[1], byte_counts[2]);
}

}  // namespace
}  // namespace tercet
