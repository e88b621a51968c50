// The top_n optimizer of DuckDB 1.5.1 skips row groups whose sort keys are beyond those that it has kept,
// also below operators whose other rows depend on them (journal/duckdb_optimizers.md).
#include <gmock/gmock.h>

#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using ::testing::ElementsAre;

// `large` has two row groups, and `small` has a row for each.
std::vector<SqlRow> RunAtOneOwner(const std::string& sql) {
  TestFederation federation(
      MakeFederation("CREATE TABLE large (id BIGINT, day BIGINT); CREATE TABLE small (id BIGINT);",
                     "[tables.large]\nowners = ['a']\nallow_row_level_release = true\n"
                     "[tables.small]\nowners = ['a']\nallow_row_level_release = true\n"));
  federation.AddQuery("large", "a", "SELECT range, (range + 1) % 130000 FROM range(130000)");
  federation.AddQuery("small", "a", "SELECT range FROM range(5, 130000, 125000)");
  return RunSqlBatch(federation, federation.GetCatalog(), {sql}, {}).front().answer.rows.rows;
}

TEST(TopNTest, KeepsTheMatchesOfAFullJoin) {
  EXPECT_THAT(RunAtOneOwner("SELECT large.id, small.id FROM large FULL JOIN small ON large.id = small.id "
                            "ORDER BY 1 NULLS FIRST LIMIT 1"),
              ElementsAre(SqlRow{BigInt(0), SqlValue()}));
}

TEST(TopNTest, KeepsTheInputOfAnInnerLimit) {
  EXPECT_THAT(
      RunAtOneOwner("FROM small UNION ALL (SELECT id FROM large ORDER BY day LIMIT 1) ORDER BY 1 LIMIT 1"),
      ElementsAre(SqlRow{BigInt(5)}));
}

}  // namespace
}  // namespace tercet
