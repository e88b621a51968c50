// Groups rows twice by one key that a computing party knows.
#include <gmock/gmock.h>

#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

TEST(RegroupingTest, TheOrderOfAnEarlierGroupingOverflowsNoSubpartition) {
  const SqlDataSet data_set =
      LoadSqlDataSet(TERCET_SOURCE_DIRECTORY "/tests/local/regrouping/federation.toml",
                     TERCET_SOURCE_DIRECTORY "/tests/local/regrouping/data.sql");
  const std::string sql =
      "SELECT count(*) FROM register r WHERE EXISTS (FROM register m JOIN events USING (id) "
      "WHERE m.group_id = r.group_id AND m.id <> r.id)";
  const CompileOptions options{
      .recipient = "regulator", .partition_rows = 2048, .forced_method = "known_key_join"};
  TestFederation federation(data_set.catalog.federation);
  AddSnapshots(data_set, federation);
  EXPECT_THAT(CompileBatch(federation.GetCatalog(), {{"query", sql}}, options).queries.front().steps,
              testing::Contains(testing::HasSubstr("from the keys that it knows")).Times(2));
  const SqlResult result = RunSqlBatch(federation, federation.GetCatalog(), {sql}, options).front();
  ASSERT_EQ(result.answer.error, std::nullopt);
  EXPECT_TRUE(CompareRows(result.answer.rows, DuckDbConnection(data_set.reference).QueryRows(sql), true));
}

}  // namespace
}  // namespace tercet
