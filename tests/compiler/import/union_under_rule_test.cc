// The groups of a union that have no row of the table with the disclosure rule.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/duckdb.h"
#include "common/error.h"
#include "compiler/import/importer.h"
#include "plan/sql_printer.h"

namespace tercet {
namespace {

// Each aggregate of `loans` needs three customers. Customers 0 to 19 have a loan, and 0 to 39 four deposits.
class UnionUnderRuleTest : public testing::Test {
 protected:
  UnionUnderRuleTest() {
    catalog_.federation.recipients = {"office"};
    AddTable("loans", "range AS customer, 'mortgage' AS product, 'L' AS code, 1 AS amount FROM range(20)")
        .disclosure_rules = {{.column = 0, .min_count = 3, .max_percent = 60}};
    AddTable("deposits", "range % 40 AS customer, 'savings' AS product, 10 AS amount FROM range(160)");
    AddTable("cards", "range::INTEGER AS holder, 'gold' AS product, 100 AS amount FROM range(40)");
    AddTable("fees", "'fee' AS product, 'F' AS code, 1000 AS amount");
    AddTable("register", "range AS customer, range % 2 AS sector FROM range(40)");
    AddTable("targets", "1 AS sector, 5 AS amount").owners = {"office"};
    catalog_.federation.tables.at("loans").columns[2].domain_values = SqlRow{std::string("L")};
    catalog_.federation.tables.at("fees").columns[1].domain_values = SqlRow{std::string("F")};
  }

  // In `sql`, {0} is a join with the register, and {1} the joined loans as the first input of a union.
  static std::string ExpandSql(const char* sql) {
    return fmt::format(fmt::runtime(sql), "JOIN register USING (customer)",
                       "SELECT sector, product, amount FROM loans JOIN register USING (customer) UNION ALL");
  }
  std::vector<SqlRow> QueryUnderRule(const char* sql) {
    PublicDatabase database(catalog_);
    return connection_.QueryRows(PrintPlan(ImportQuery(database, catalog_, ExpandSql(sql)).root)).rows;
  }
  void ExpectAllGroups(const char* sql) {
    EXPECT_THAT(QueryUnderRule(sql),
                testing::UnorderedElementsAreArray(connection_.QueryRows(ExpandSql(sql)).rows))
        << sql;
  }

 private:
  TableDefinition& AddTable(const std::string& name, const std::string& select_list) {
    const RowSet rows = connection_.QueryRows("SELECT " + select_list);
    connection_.CreateTable(name, rows);
    TableDefinition& table = catalog_.federation.tables[name];
    table.name = name;
    table.owners = {"bank"};
    for (size_t index = 0; index < rows.column_names.size(); ++index)
      table.columns.push_back({rows.column_names[index], rows.column_types[index], /*is_nullable=*/false});
    return table;
  }

  DuckDbConnection connection_{DuckDbDatabase()};
  Catalog catalog_;
};

TEST_F(UnionUnderRuleTest, CountsEntitiesThatTheUnionOmits) {
  for (const std::string input :
       {"SELECT sector, product, amount FROM deposits {0}", "SELECT 1, product, amount FROM deposits",
        "SELECT sector, product, amount FROM cards JOIN register ON holder = customer",
        "SELECT sector, product, amount FROM register RIGHT JOIN deposits USING (customer)",
        "SELECT 1, product, sum(amount) FROM deposits GROUP BY customer, product",
        "SELECT 1, product, amount FROM (FROM deposits UNION ALL FROM deposits) WHERE amount > 0"})
    ExpectAllGroups(("SELECT sector, product, sum(amount) FROM ({1} " + input + ") GROUP BY ALL").c_str());
  ExpectAllGroups(
      "SELECT product, sum(amount) FROM (SELECT customer, product, amount FROM loans {0} UNION ALL SELECT "
      "NULL, "
      "product, amount FROM deposits UNION ALL FROM cards) GROUP BY ALL");
  ExpectAllGroups(
      "SELECT product, sum(amount) FROM (SELECT product, amount FROM (SELECT customer, product, amount FROM "
      "loans UNION ALL FROM cards) {0} UNION ALL SELECT product, amount FROM deposits) GROUP BY ALL");
}

TEST_F(UnionUnderRuleTest, KeepsGroupsAboveTotalsOrFunctionsOfTheColumn) {
  for (const char* sql : {"SELECT product, avg(total) FROM (SELECT product, sum(amount) AS total FROM {} "
                          "GROUP BY customer, 1) GROUP BY 1",
                          "SELECT sector, product, count(*) FROM (SELECT DISTINCT customer, product FROM {}) "
                          "{{0}} GROUP BY ALL",
                          "SELECT customer % 2, product, sum(amount) FROM {} GROUP BY ALL"})
    ExpectAllGroups(fmt::format(fmt::runtime(sql),
                                "(SELECT customer, product, amount FROM loans UNION ALL FROM deposits)")
                        .c_str());
}

TEST_F(UnionUnderRuleTest, KeepsGroupsThatConstantsOrDomainsSeparate) {
  ExpectAllGroups(
      "SELECT lower(code), count(*) FROM (SELECT code FROM loans {0} UNION ALL SELECT code FROM fees) GROUP "
      "BY 1");
  ExpectAllGroups(
      "SELECT kind, sum(amount) FROM (SELECT 'loan' AS kind, amount FROM loans UNION ALL SELECT 'target', "
      "amount "
      "FROM targets UNION ALL SELECT 'limit', 9) GROUP BY 1");
  ExpectAllGroups(
      "SELECT kind, count(*) FROM (SELECT kind FROM (SELECT customer, 1 AS kind, amount FROM loans UNION ALL "
      "SELECT "
      "customer, 2, amount FROM deposits) GROUP BY customer, kind HAVING sum(amount) > 0) GROUP BY 1");
}

TEST_F(UnionUnderRuleTest, AnExclusionSelectsNoContributor) {
  for (const std::string condition : {"customer <> 0", "customer IS NOT NULL", "customer NOT IN (1, 2)"})
    ExpectAllGroups(("SELECT product, count(*) FROM (SELECT product FROM loans WHERE " + condition +
                     " UNION ALL SELECT product FROM fees) GROUP BY 1")
                        .c_str());
}

TEST_F(UnionUnderRuleTest, RefusesAnInputWithoutEntities) {
  for (const std::string input :
       {"SELECT 1, product, amount FROM fees", "SELECT holder, 'card', amount FROM cards",
        "SELECT sector, product, sum(amount) FROM deposits {0} GROUP BY ALL"}) {
    const std::string sql = "SELECT sector, product, sum(amount) FROM ({1} " + input + ") GROUP BY ALL";
    EXPECT_THAT([&] { QueryUnderRule(sql.c_str()); },
                testing::ThrowsMessage<UserError>(testing::HasSubstr("select that column in each input")))
        << input;
  }
}

TEST_F(UnionUnderRuleTest, RemovesGroupsThatShowAnAbsentContributor) {
  for (const char* sql :
       {"SELECT k FROM (SELECT customer + 0 AS k FROM loans UNION ALL SELECT customer FROM deposits) GROUP "
        "BY k",
        "SELECT customer + 0 FROM {} GROUP BY 1",
        "SELECT customer + 0 FROM (SELECT DISTINCT customer FROM {}) GROUP BY 1",
        "SELECT n FROM (SELECT count(*) AS n FROM {} WHERE customer >= 19 GROUP BY customer) GROUP BY n",
        "SELECT customer % 2 FROM (SELECT customer FROM {} GROUP BY 1 HAVING min(kind) = 2) GROUP BY 1",
        "SELECT kind FROM range(17, 23) LEFT JOIN {} ON customer = range AND kind = 1 AND range > 18 GROUP "
        "BY 1"}) {
    const std::string rows =
        "(SELECT customer, 1 AS kind FROM loans UNION ALL SELECT customer, 2 FROM deposits)";
    EXPECT_THAT(QueryUnderRule(fmt::format(fmt::runtime(sql), rows).c_str()), testing::IsEmpty()) << sql;
  }
}

}  // namespace
}  // namespace tercet
