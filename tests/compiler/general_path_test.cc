// The plans of operators whose key is not the one that their rows are partitioned by.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "compiler/compiler.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// Each owner has `row_count` sales, and every other count is a tenth of that.
Catalog MakeRetailCatalog(uint64_t row_count) {
  Catalog catalog = GetSqlDataSet("retail").catalog;
  catalog.federation.tables.at("sales").allow_row_level_release = true;
  for (auto& [table, manifests] : catalog.manifests) {
    for (auto& [owner, manifest] : manifests) {
      manifest.row_bound = table == "sales" ? row_count : row_count / 10;
      std::ranges::fill(manifest.key_bounds, row_count / 10);
      for (auto& column : manifest.columns) column.has_few_values = false;
    }
  }
  return catalog;
}

BatchPlan CompileQuery(const Catalog& catalog, const std::string& sql) {
  BatchPlan plan = CompileBatch(catalog, {{"query", sql}}, {.recipient = "maker"});
  EXPECT_EQ(plan.queries.front().refusal, std::nullopt);
  return plan;
}

size_t GetLargestPartition(const BatchPlan& plan) {
  size_t row_count = 0;
  for (const Operation& operation : plan.program.operations)
    row_count = std::max(row_count, operation.shape.row_count);
  return row_count;
}

// A key that no owner knows, in one row per sale.
const std::string kSecretKeys =
    "WITH keyed AS (SELECT (s.revenue * 100)::INTEGER % p.family AS key, s.revenue FROM sales s JOIN "
    "products p USING (product)) ";

TEST(GeneralPathTest, NoTaskExceedsMaxTaskRows) {
  Catalog catalog = MakeRetailCatalog(10'000'000);
  for (const char* query :
       {"SELECT key, sum(revenue) FROM keyed GROUP BY key HAVING count(*) > 9",
        "SELECT max(total) FROM (SELECT sum(revenue) OVER (ORDER BY key) AS total FROM keyed)",
        "SELECT sum(revenue * shelf) FROM keyed JOIN products ON product = key",
        "SELECT key, sum(revenue) FROM keyed GROUP BY key ORDER BY 2 LIMIT 90000"}) {
    SCOPED_TRACE(query);
    catalog.federation.limits.max_task_rows = Limits().max_task_rows;
    EXPECT_LE(GetLargestPartition(CompileQuery(catalog, kSecretKeys + query)), Limits().max_task_rows);
    catalog.federation.limits.max_task_rows = UINT32_MAX;
    EXPECT_GT(GetLargestPartition(CompileQuery(catalog, kSecretKeys + query)), 30'000'000);
  }
}

TEST(GeneralPathTest, ChainOfJoinsOnOwnersColumnsSortsNoRows) {
  const BatchPlan plan = CompileQuery(MakeRetailCatalog(1'000'000),
                                      "SELECT count(*) FROM sales s JOIN products p USING (product) JOIN "
                                      "products r ON r.product = s.quantity "
                                      "WHERE (s.revenue + p.family + r.family) % 2 = 0");
  const std::vector<std::string>& steps = plan.queries.front().steps;
  EXPECT_THAT(steps,
              Contains(HasSubstr("through permutations that the owners supply")).Times(testing::Ge(1)));
  EXPECT_THAT(steps, Not(Contains(HasSubstr("by an oblivious sort"))));
}

TEST(GeneralPathTest, KeyThatNoOwnerKnowsIsSorted) {
  const BatchPlan plan =
      CompileQuery(MakeRetailCatalog(1'000'000),
                   kSecretKeys + "SELECT sum(revenue * shelf) FROM keyed JOIN products ON product = key");
  EXPECT_THAT(plan.queries.front().steps, Contains(HasSubstr("join by an oblivious sort")));
}

}  // namespace
}  // namespace tercet
