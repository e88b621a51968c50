// Many-to-many equi-joins that have too many pairs for a nested loop.
#include <gmock/gmock.h>

#include <format>

#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

// Joins 3,000 secret rows with themselves on `key`. The aggregate reads both sides, so no pass removes the
// join.
SqlTestCase MakeSelfJoin(const std::string& key, const std::string& join_type,
                         const std::string& condition = "TRUE") {
  return {.data_set = "clinics",
          .name = key,
          .sql = std::format(
              "WITH r AS (SELECT row_number() OVER (ORDER BY j + n) AS i FROM range(3000) s(j), (SELECT "
              "count(*) AS n FROM visits)), "
              "t AS (SELECT {} AS k, i * 7 % 101 AS v FROM r) "
              "SELECT count(*), count(b.v), sum(a.v % (b.v + 1)) FROM (FROM t WHERE {}) a {} JOIN t b "
              "ON a.k = b.k AND (a.v + b.v) % 3 = 0",
              key, condition, join_type)};
}

TEST(RankedJoinTest, MatchesDuckDbUnlessAMatchedKeyHasMoreThan32Rows) {
  const std::vector<SqlTestCase> tests = {MakeSelfJoin("nullif(i // 32, 5)", "LEFT"),
                                          MakeSelfJoin("greatest(i, 100)", "LEFT", "k > 100"),
                                          MakeSelfJoin("i // 33", "INNER")};
  const SqlDataSet& data_set = GetSqlDataSet("clinics");
  TestFederation federation(data_set.catalog.federation);
  AddSnapshots(data_set, federation);
  std::vector<std::string> queries;
  std::ranges::transform(tests, std::back_inserter(queries), &SqlTestCase::sql);
  const std::vector<SqlResult> results =
      RunSqlBatch(federation, federation.GetCatalog(), queries, {.hash_seed = 7});
  for (const SqlResult& result : results) ASSERT_EQ(result.refusal, std::nullopt);
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_EQ(results[index].answer.error, std::nullopt);
    EXPECT_TRUE(CompareWithReference(tests[index], results[index].answer.rows));
  }
  EXPECT_THAT(results[2].answer.error.value_or(""), testing::HasSubstr("more than 32 rows"));
}

}  // namespace
}  // namespace tercet
