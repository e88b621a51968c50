// The SQL corpus also runs optimized plans in DuckDB, which reorders filters, so it cannot hold these
// queries.
#include <gmock/gmock.h>

#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

// A failed row is missing from its group's sums, so a HAVING clause must not hide its error.
TEST(DeferredErrorsTest, FailsEvenIfHavingRemovesEveryGroup) {
  const SqlDataSet& data_set = GetSqlDataSet("clinics");
  TestFederation federation(data_set.catalog.federation);
  AddSnapshots(data_set, federation);
  const std::string tail =
      "sum(v.patient_id * 100000000) FROM visits v LEFT JOIN patients USING (patient_id) GROUP BY region "
      "HAVING sum(days) < -1000000";
  const std::vector<std::string> queries = {"SELECT " + tail,
                                            "SELECT sum((v.days % 2 * 10)::TINYINT), " + tail};
  for (const SqlResult& result : RunSqlBatch(federation, federation.GetCatalog(), queries, {})) {
    ASSERT_EQ(result.refusal, std::nullopt);
    EXPECT_THAT(result.answer.error, testing::Optional(testing::HasSubstr("out of range")));
  }
}

}  // namespace
}  // namespace tercet
