#include "compiler/import/disclosure_rules.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/error.h"
#include "compiler/import/importer.h"
#include "plan/sql_printer.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

// The rows of `sql` if three banks must contribute to each aggregate of `loans`.
std::vector<SqlRow> QueryUnderRule(const std::string& sql) {
  const SqlDataSet& data_set = GetSqlDataSet("nightly");
  Catalog catalog = data_set.catalog;
  catalog.federation.tables.at("loans").disclosure_rules = {{.column = 0, .min_count = 3}};  // bank_id
  PublicDatabase database(catalog);
  return DuckDbConnection(data_set.reference)
      .QueryRows(PrintPlan(ImportQuery(database, catalog, sql).root))
      .rows;
}

TEST(DisclosureRulesTest, RowsWithoutAMatchTellNothingAboutOneContributor) {
  const std::string counts = "(SELECT bank_id, count(*) AS n FROM loans GROUP BY 1) counts";
  const std::string joined = " FROM range(200) LEFT JOIN " + counts + " ON bank_id = 1 AND n <= range";
  for (const std::string& sql : {
           "SELECT count(*)" + joined + " WHERE bank_id IS NULL",
           "SELECT range, count(n)" + joined + " GROUP BY range",
           "SELECT count(*) FILTER (bank_id IS NULL) FROM range(200) FULL JOIN " + counts +
               " ON bank_id = 1 AND n <= range",
           "SELECT count(*) FROM (SELECT 1::SMALLINT, range FROM range(200) EXCEPT SELECT bank_id, range "
           "FROM range(200), " +
               counts + " WHERE n <= range)",
           "SELECT n, count(*) FROM (SELECT range AS n FROM range(200) UNION ALL SELECT n FROM " + counts +
               " WHERE bank_id = 1) GROUP BY n",
           std::string("SELECT bank_id FROM trades EXCEPT SELECT bank_id FROM loans WHERE bank_id > 1"),
       }) {
    EXPECT_THAT(QueryUnderRule(sql), IsEmpty()) << sql;
  }
}

TEST(DisclosureRulesTest, KeepsGroupsWithEnoughContributors) {
  EXPECT_EQ(
      QueryUnderRule("SELECT count(*), count(loan_id), sum(outstanding_amount) FROM counterparties LEFT "
                     "JOIN loans USING (counterparty_id)")
          .size(),
      1);
  EXPECT_EQ(
      QueryUnderRule("SELECT kind, sum(amount) FROM (SELECT 1 AS kind, outstanding_amount AS amount FROM "
                     "loans UNION ALL SELECT 2, notional_amount FROM trades) GROUP BY kind")
          .size(),
      2);
}

TEST(DisclosureRulesTest, ARemovedCorrelatedCountIsNull) {
  EXPECT_THAT(QueryUnderRule("SELECT (SELECT count(*) FROM loans WHERE bank_id = range) FROM range(1, 4)"),
              testing::AllOf(testing::SizeIs(3), Each(SqlRow{SqlValue()})));
}

TEST(DisclosureRulesTest, RefusesEveryAggregateWithSeveralGroupingSets) {
  for (const std::string grouping : {"ROLLUP (currency)", "CUBE (currency, product_type)", "ROLLUP (bank_id)",
                                     "GROUPING SETS ((currency), (product_type))"}) {
    for (const std::string call : {"count(*)", "count(DISTINCT counterparty_id)", "median(interest_rate)"}) {
      EXPECT_THAT([&] { QueryUnderRule(fmt::format("SELECT {} FROM loans GROUP BY {}", call, grouping)); },
                  testing::ThrowsMessage<UserError>(HasSubstr("run each level as a query")))
          << call << " per " << grouping;
    }
  }
}

}  // namespace
}  // namespace tercet
