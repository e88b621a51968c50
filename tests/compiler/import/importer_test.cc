#include "compiler/import/importer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "common/error.h"
#include "plan/plan_formatter.h"
#include "plan/plan_rewriting.h"
#include "tests/compiler/support/sql_corpus.h"

namespace tercet {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::ThrowsMessage;

std::string RepeatText(const std::string& text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

class ImporterTest : public ::testing::Test {
 protected:
  Query ImportSql(const std::string& sql) { return ImportQuery(database_, catalog_, sql); }

  // The lines of the formatted plan that start with `prefix`, inputs first.
  std::vector<std::string> ListOperators(const std::string& sql, std::string_view prefix) {
    const PlanPtr plan = ImportSql(sql).root;
    const ColumnNames names = InferColumnNames(plan, catalog_.federation);
    std::vector<std::string> lines;
    for (const PlanPtr& node : ListNodes(plan)) lines.push_back(FormatNode(node, names));
    std::erase_if(lines, [prefix](const std::string& line) { return !line.starts_with(prefix); });
    return lines;
  }

  void ExpectRefusal(const std::string& sql, const std::string& message) {
    EXPECT_THAT([&] { ImportSql(sql); }, ThrowsMessage<UserError>(HasSubstr(message)));
  }

  const Catalog& catalog_ = GetSqlDataSet("clinics").catalog;
  PublicDatabase database_{catalog_};
};

TEST_F(ImporterTest, NamesColumnsAsDuckDbDoes) {
  EXPECT_THAT(
      ImportSql("SELECT days, sum(cost) AS \"Total\", count(*), days FROM visits GROUP BY 1").column_names,
      ElementsAre("days", "Total", "count_star()", "days_1"));
}

TEST_F(ImporterTest, ListsReadColumnsFromTheText) {
  const auto list_columns = [&](const std::string& sql) {
    return BindQuery(database_, catalog_.federation, sql).read_columns;
  };
  EXPECT_EQ(list_columns("WITH copy AS (FROM visits) SELECT sum(cost) FROM copy WHERE days > 1"),
            (ScannedColumns{{"visits", {4, 5}}}));
  EXPECT_EQ(list_columns("SELECT count(*) FROM (FROM recalls UNION ALL FROM recalls)"),
            (ScannedColumns{{"recalls", {}}}));
  EXPECT_EQ(list_columns("SELECT count(*) FROM (FROM recalls UNION FROM recalls)"),
            (ScannedColumns{{"recalls", {0, 1}}}));
  EXPECT_EQ(list_columns("SELECT count(*) FROM recalls r WHERE EXISTS "
                         "(SELECT 1 FROM patients p WHERE p.parent_id = r.patient_id)"),
            (ScannedColumns{{"patients", {5}}, {"recalls", {0}}}));
  EXPECT_EQ(list_columns("WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r "
                         "WHERE n < (SELECT max(severity) FROM diagnoses)) SELECT max(n) FROM r"),
            (ScannedColumns{{"diagnoses", {2}}}));
}

TEST_F(ImporterTest, BindsTheTypesOfTheAnswer) {
  const std::string sql = "SELECT NULL, [1], INTERVAL 1 DAY, 1.5, 1::HUGEINT, 1::FLOAT";
  EXPECT_TRUE(std::ranges::equal(BindQuery(database_, catalog_.federation, sql).column_types,
                                 ImportSql(sql).root->columns, {}, {}, &PlanColumn::type));
}

TEST_F(ImporterTest, AcceptsAFileAsEditorsSaveIt) {
  EXPECT_THAT(
      ImportSql("\xEF\xBB\xBF-- Größe\r\nselect COUNT(*) AS n\r\nFROM Visits;;\r\n-- end").column_names,
      ElementsAre("n"));
  ExpectRefusal("SELECT 'Gr\xF6\xDF'", "UTF-8");
  ExpectRefusal(std::string("S\0E\0", 4), "UTF-8");
}

TEST_F(ImporterTest, NamesANonAsciiFormatSpecifier) {
  ExpectRefusal("SELECT strftime(admitted, '%é') FROM visits",
                "a non-ASCII character after % in a format string");
  ExpectRefusal("SELECT strptime('1', '%é')", "a non-ASCII character after % in a format string");
  EXPECT_NO_THROW(ImportSql("SELECT strftime(admitted, '%Yé') FROM visits"));
}

TEST_F(ImporterTest, FoldsConstants) {
  EXPECT_THAT(
      ListOperators(
          "FROM visits WHERE admitted < (DATE '2024-01-31' + INTERVAL 1 MONTH)::DATE AND days > 2 * 3",
          "Filter"),
      ElementsAre("Filter (visits.admitted < DATE '2024-02-29') AND (visits.days > 6)"));
}

TEST_F(ImporterTest, MergesOrderAndLimitIntoOneSort) {
  EXPECT_THAT(ListOperators(
                  "SELECT days + 1 FROM (FROM visits ORDER BY days DESC LIMIT 10 OFFSET 1) LIMIT 20 OFFSET 2",
                  "Sort"),
              ElementsAre("Sort ORDER BY visits.days DESC LIMIT 8 OFFSET 3"));
  EXPECT_THAT(ListOperators("SELECT count(*) FROM (FROM visits ORDER BY days)", "Sort"), IsEmpty());
}

TEST_F(ImporterTest, TurnsExistsIntoSemiAndAntiJoinsWithoutCopyingTheOuterSide) {
  const std::string sql =
      "SELECT count(*) FROM visits v WHERE EXISTS (FROM prescriptions r WHERE r.patient_id = v.patient_id "
      "AND dose > days) "
      "AND NOT EXISTS (FROM patients p WHERE p.patient_id = v.patient_id AND weight > 70)";
  EXPECT_THAT(ListOperators(sql, "Join"),
              ElementsAre("Join semi ON (prescriptions.patient_id = visits.patient_id) AND "
                          "(prescriptions.dose > visits.days)",
                          "Join anti ON patients.patient_id = visits.patient_id"));
  EXPECT_EQ(ListOperators(sql, "Scan").size(), 3);
}

TEST_F(ImporterTest, TurnsACorrelatedAggregateIntoOneLeftJoin) {
  for (const std::string value : {"count(*)", "sum(cost)", "coalesce(max(days), 0) + birth_year"}) {
    const std::string sql =
        "SELECT (SELECT " + value + " FROM visits v WHERE v.patient_id = p.patient_id) FROM patients p";
    EXPECT_THAT(ListOperators(sql, "Join"),
                ElementsAre("Join left ON patients.patient_id = visits.patient_id"));
    EXPECT_EQ(ListOperators(sql, "Aggregate").size(), 1);
  }
}

TEST_F(ImporterTest, NeedsNoRowCountCheckForLimitOne) {
  const std::string sql =
      "SELECT (SELECT cost FROM visits v WHERE v.patient_id = p.patient_id ORDER BY days LIMIT 1) FROM "
      "patients p";
  EXPECT_THAT(ListOperators(sql, "Window"),
              ElementsAre(HasSubstr("PARTITION BY visits.patient_id ORDER BY visits.days")));
  EXPECT_THAT(ListOperators(sql, "Aggregate"), IsEmpty());
}

TEST_F(ImporterTest, CopiesTheOuterSideForAnInequalityBelowAnAggregate) {
  EXPECT_THAT(ListOperators("SELECT (SELECT max(cost) FROM visits WHERE days < birth_year) FROM patients",
                            "Aggregate"),
              ::testing::Contains("Aggregate GROUP BY patients.birth_year"));
}

TEST_F(ImporterTest, JoinsAnUngroupedAggregateDirectly) {
  const std::string sql = "SELECT days FROM visits WHERE days > (SELECT avg(dose) FROM prescriptions)";
  EXPECT_THAT(ListOperators(sql, "Join"), ElementsAre("Join inner ON TRUE"));
  EXPECT_THAT(ListOperators(sql, "Aggregate"), ElementsAre("Aggregate avg(prescriptions.dose)"));
}

TEST_F(ImporterTest, ReaggregatesCoarserGroupingSetsOnlyForDecomposableCalls) {
  EXPECT_THAT(ListOperators("SELECT count(*) FROM visits GROUP BY ROLLUP (site)", "Aggregate"),
              ElementsAre("Aggregate count(*) GROUP BY visits.site", "Aggregate sum(count(*))"));
  EXPECT_THAT(ListOperators("SELECT count(DISTINCT days) FROM visits GROUP BY ROLLUP (site)", "Aggregate"),
              ::testing::Each(Not(HasSubstr("sum"))));
}

TEST_F(ImporterTest, AcceptsLongListsAndManySubqueries) {
  EXPECT_NO_THROW(
      ImportSql("SELECT count(*) FROM visits WHERE days IN (0" + RepeatText(", 12345", 20'000) + ")"));
  EXPECT_NO_THROW(ImportSql("SELECT 1" +
                            RepeatText(", (SELECT max(cost) FROM visits WHERE days < birth_year)", 40) +
                            " FROM patients"));
}

TEST_F(ImporterTest, RefusesOversizedQueries) {
  ExpectRefusal("SELECT 1" + std::string(300'000, ' '), "above the limit of 262144");
  ExpectRefusal("SELECT 1" + RepeatText(" + 1", 250), "nested more than 200 levels");
  ExpectRefusal("SELECT 1" + RepeatText(" + 1", 50'000), "nested more than 200 levels");
  ExpectRefusal("SELECT " + std::string(50'000, '(') + "1" + std::string(50'000, ')'),
                "nested more than 200 levels");
  ExpectRefusal("SELECT 1" + RepeatText(", 1", 500), "more than 500 expressions in one select list");
  ExpectRefusal("FROM visits" + RepeatText(", visits", 65), "more than 64 joins");
  ExpectRefusal("SELECT 1" + RepeatText(", rank() OVER ()", 201), "more than 200 window function calls");
  ExpectRefusal(RepeatText("FROM (", 64) + "FROM visits" + RepeatText(")", 64),
                "more than 64 levels of nested SELECT");
  ExpectRefusal("SELECT 1 FROM visits GROUP BY CUBE (days" + RepeatText(", days", 8) + ")",
                "more than 256 grouping sets");
  std::string sums = "SELECT greatest(0";
  for (int index = 0; index <= 1000; ++index) sums += fmt::format(", sum(days + {})", index);
  ExpectRefusal(sums + ") FROM visits", "more than 1000 aggregate calls");
  ExpectRefusal("SELECT 1" + RepeatText(", (SELECT 1)", 301),
                "more than 300 table references and subqueries");
  ExpectRefusal("SELECT " + RepeatText("nullif(", 40) + "days" + RepeatText(", 1)", 40) + " FROM visits",
                "expression nodes");
  std::string aliases = "SELECT days AS a0";
  std::string ctes = "WITH t0 AS (FROM recalls)";
  for (int level = 1; level < 40; ++level) {
    aliases += fmt::format(", a{0} + a{0} AS a{1}", level - 1, level);
    ctes += fmt::format(", t{1} AS (FROM t{0} UNION ALL FROM t{0})", level - 1, level);
  }
  ExpectRefusal(aliases + " FROM visits", "expression nodes");
  ExpectRefusal(ctes + " FROM t39", "more than 4000 operators");
}

}  // namespace
}  // namespace tercet
