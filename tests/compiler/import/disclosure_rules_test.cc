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

TEST(DisclosureRulesTest, AUnionDoesNotShowAbsenceThroughACopyOfTheColumn) {
  for (const std::string rows :
       {"SELECT bank_id + 0 AS k FROM loans WHERE bank_id > 1",
        "SELECT range AS k FROM loans JOIN range(99) ON bank_id + 0 = range WHERE range > 1",
        "SELECT range AS k FROM loans, range(2, 99) WHERE bank_id - range = 0"}) {
    EXPECT_THAT(QueryUnderRule("SELECT k, count(*) FROM (" + rows +
                               " UNION ALL SELECT bank_id FROM trades) GROUP BY k"),
                IsEmpty())
        << rows;
  }
}

TEST(DisclosureRulesTest, AUnionKeepsGroupsThatAConstantKeySeparatesFromTheTable) {
  EXPECT_THAT(
      QueryUnderRule(
          "SELECT kind, count(*) FROM (SELECT 'loan' AS kind FROM loans JOIN range(99) ON bank_id = range "
          "UNION ALL SELECT 'trade' FROM trades) GROUP BY kind"),
      testing::SizeIs(2));
}

TEST(DisclosureRulesTest, AConstantForOtherContributorsDoesNotHideASingleOne) {
  for (const std::string value :
       {"CASE WHEN bank_id = range THEN outstanding_amount ELSE 1000000 END",
        "CASE WHEN bank_id <> range THEN 1000000 ELSE outstanding_amount END",
        "1000000 + (bank_id = range)::INTEGER * outstanding_amount::DECIMAL(20, 2)"}) {
    EXPECT_THAT(QueryUnderRule("SELECT range, sum(" + value + ") FROM loans, range(1, 4) GROUP BY range"),
                IsEmpty())
        << value;
  }
  EXPECT_THAT(QueryUnderRule("SELECT sum(CASE WHEN bank_id <= 3 THEN outstanding_amount ELSE 0 END), "
                             "count(DISTINCT bank_id), sum(least(outstanding_amount, 1)) FROM loans"),
              testing::SizeIs(1));
}

TEST(DisclosureRulesTest, CountsTheBranchesOfACaseInASubquery) {
  EXPECT_THAT(
      QueryUnderRule("SELECT sum(x) FROM (SELECT if(bank_id = 1, outstanding_amount, 1) AS x FROM loans)"),
      IsEmpty());
  EXPECT_THAT(QueryUnderRule("SELECT k, sum(x) FROM (SELECT loan_id % 1 AS k, if(bank_id <= 3, "
                             "outstanding_amount, 0) AS x FROM loans) GROUP BY k"),
              testing::SizeIs(1));
}

TEST(DisclosureRulesTest, CountsTheContributorsThatAJoinSelects) {
  const auto make_sql = [](const std::string& condition) {
    return "SELECT sum(outstanding_amount), sum(outstanding_amount) FILTER (" + condition + ") FROM loans";
  };
  for (const char* condition : {"NOT EXISTS (FROM range({}) WHERE range = bank_id)",
                                "bank_id NOT IN (SELECT DISTINCT range FROM range({}), fx_rates)",
                                "(SELECT max(range) FROM range({}) WHERE range = bank_id) IS NULL"}) {
    EXPECT_THAT(QueryUnderRule(make_sql(fmt::format(fmt::runtime(condition), 2))), IsEmpty()) << condition;
    EXPECT_THAT(QueryUnderRule(make_sql(fmt::format(fmt::runtime(condition), 4))), testing::SizeIs(1))
        << condition;
  }
}

TEST(DisclosureRulesTest, RefusesAnArgumentThatAnInnerFilterOrConstantRowsSelect) {
  for (const std::string sql :
       {"SELECT sum(x) FROM (SELECT sum(outstanding_amount) FILTER (bank_id <> 1) AS x FROM loans GROUP BY "
        "bank_id)",
        ("SELECT sum(x) FROM (SELECT count(eur_rate) AS x FROM loans l LEFT JOIN fx_rates r ON l.currency = "
         "r.currency AND bank_id <> 1 GROUP BY bank_id)"),
        "SELECT sum(x) FROM (SELECT count(*) FILTER (bank_id <> 1) AS x FROM loans GROUP BY bank_id)",
        "SELECT sum(x) FROM (SELECT count(nullif(bank_id, 1)) AS x FROM loans GROUP BY bank_id)",
        "SELECT sum(outstanding_amount * coalesce(k, 1)) FROM loans LEFT JOIN (VALUES (1, 2)) v(b, k) ON "
        "bank_id = b",
        "SELECT sum(outstanding_amount * k) FROM loans, (VALUES (1, 2), (2, 1), (3, 1)) v(b, k) WHERE "
        "bank_id = b"}) {
    EXPECT_THAT([&] { QueryUnderRule(sql); },
                testing::ThrowsMessage<UserError>(HasSubstr("computed from that column")))
        << sql;
  }
}

TEST(DisclosureRulesTest, RefusesAnArgumentThatIsComputedFromTheColumn) {
  for (const std::string sql :
       {"SELECT sum(1000000 + outstanding_amount * (1 - sign(bank_id - 1))) FROM loans",
        "SELECT sum(x) FROM (SELECT if(bank_id = 1, outstanding_amount, 1) AS x FROM loans) "
        "WHERE x > 0"}) {
    EXPECT_THAT([&] { QueryUnderRule(sql); },
                testing::ThrowsMessage<UserError>(HasSubstr("computed from that column")))
        << sql;
  }
}

void ExpectRefusal(const std::string& sql, const std::string& cause) {
  EXPECT_THAT([&] { QueryUnderRule(sql); }, testing::ThrowsMessage<UserError>(HasSubstr(cause))) << sql;
}

TEST(DisclosureRulesTest, RefusesGroupsThatDifferByAChosenContributor) {
  for (const std::string condition :
       {"bank_id <> k", "NOT bank_id = k", "bank_id <= k", "bank_id NOT IN (k, 0)", "bank_id - k <> 0",
        "(bank_id + k) // 9 = 0", "bank_id = k OR bank_id < 4", "loan_id IS DISTINCT FROM k",
        "counterparty_id <> k::VARCHAR", "counterparty_id < k::VARCHAR", "nullif(bank_id, k) IS NOT NULL",
        "NOT EXISTS (FROM range(9) t(j) WHERE j = k AND j = bank_id)"}) {
    for (const std::string series : {"range(7) t(k)", "(SELECT 0 AS k UNION ALL SELECT 1)",
                                     "(SELECT DISTINCT bank_id AS k FROM trades)"})
      ExpectRefusal(fmt::format("SELECT k, sum(outstanding_amount) FROM loans, {} WHERE {} GROUP BY k",
                                series, condition),
                    "overlapping groups");
  }
  for (const std::string sql :
       {"SELECT k, sum(outstanding_amount) FILTER (bank_id <= k) FROM loans, range(7) t(k) GROUP BY k",
        "SELECT k, bank_id = k, sum(outstanding_amount) FROM loans, range(7) t(k) GROUP BY ALL",
        "SELECT k, sign(bank_id - k), sum(outstanding_amount) FROM loans, range(7) t(k) GROUP BY ALL",

        "SELECT tag, count(*) FROM loans JOIN (VALUES (0, 'a'), (1, 'b')) t(k, tag) ON bank_id <> k GROUP BY "
        "1",
        "SELECT k, count(*) FROM loans, range(7) s(j), range(7) t(k) WHERE bank_id = j AND j <> k GROUP BY k",
        "SELECT k, count(nullif(bank_id, k)), count(1 // (bank_id - k)) FROM loans, range(7) t(k) GROUP BY "
        "k"})
    ExpectRefusal(sql, "overlapping groups");
}

TEST(DisclosureRulesTest, RefusesASeriesThatSwitchesATestOfTheContributor) {
  for (const std::string rows :
       {"(SELECT unnest([0, CASE WHEN bank_id = 1 THEN 2 ELSE 1 END]) AS k FROM loans)",
        "(SELECT CASE WHEN j = 0 THEN 0 WHEN bank_id = 1 THEN 2 ELSE 1 END AS k FROM loans, range(2) t(j))",
        "loans, range(2) t(k) WHERE k = 0 OR bank_id <> 1",
        "loans, range(2) t(k) WHERE NOT (k = 1 AND bank_id = 1)",
        "(SELECT k, k = 0 OR bank_id <> 1 AS is_kept FROM loans, range(2) t(k)) WHERE is_kept"})
    ExpectRefusal("SELECT k, count(*) FROM " + rows + " GROUP BY k", "overlapping groups");
  for (const std::string rows :
       {"(SELECT unnest(['all', currency]) AS k FROM loans WHERE bank_id <> 1)",
        "loans, range(2) t(k) WHERE k = 0 AND bank_id <> 1",
        "(SELECT if(bank_id <= 3, -1, low) AS k FROM loans JOIN (VALUES (0, 9), (10, 9999)) t(low, high) ON "
        "days_past_due BETWEEN low AND high)"})
    EXPECT_THAT(QueryUnderRule("SELECT k, count(*) FROM " + rows + " GROUP BY k"), testing::Not(IsEmpty()))
        << rows;
}

TEST(DisclosureRulesTest, KeepsBandsScenariosAndPairsOfContributors) {
  for (const std::string sql :
       {"SELECT k, count(*) FROM loans, range(0, 60, 30) t(k) WHERE days_past_due >= k GROUP BY k",
        ("SELECT scenario, count(*) FROM loans JOIN counterparties USING (counterparty_id) JOIN "
         "stress_scenarios USING (sector) WHERE outstanding_amount * default_probability > 1 GROUP BY 1"),
        ("SELECT sector, count(*) FROM loans JOIN counterparties USING (counterparty_id) WHERE currency <> "
         "domestic_currency GROUP BY 1"),
        "SELECT b.currency, count(*) FROM loans a JOIN loans b ON a.bank_id < b.bank_id GROUP BY 1",
        "SELECT asset_class, count(*) FROM loans l JOIN trades t ON l.bank_id <> t.bank_id GROUP BY 1",
        "SELECT sum(outstanding_amount) FILTER (bank_id <= 3) / sum(outstanding_amount) FROM loans",
        "SELECT currency, count(*) / (SELECT count(*) FROM loans) FROM loans GROUP BY 1",
        "WITH t AS (FROM loans WHERE bank_id > 1) SELECT count(*) / (SELECT count(*) FROM t) FROM t",
        "SELECT sum(ln(outstanding_amount)) FROM loans JOIN bank_capital USING (bank_id)",
        "SELECT sum(ln(outstanding_amount)) FROM loans WHERE bank_id <> 1 AND loan_id NOT IN (1, 2)",
        "SELECT sum(TRY_CAST(outstanding_amount AS INTEGER)) FROM loans WHERE bank_id > 1"})
    EXPECT_THAT(QueryUnderRule(sql), testing::Not(IsEmpty())) << sql;
}

TEST(DisclosureRulesTest, RefusesOverlapsThatEqualitiesForm) {
  for (const std::string rows :
       {"loans, range(3) s(j), range(3) t(k) WHERE bank_id = k + j",
        "(FROM loans, range(7) t(k)) LEFT JOIN range(7) s(j) ON j = k AND j = bank_id WHERE j IS NULL",
        "loans, (SELECT count(*) AS k FROM counterparties GROUP BY sector) WHERE bank_id <> k",
        "loans, (SELECT days_past_due AS k FROM loans) WHERE bank_id <> k"})
    ExpectRefusal("SELECT k, count(*) FROM " + rows + " GROUP BY k", "overlapping groups");
}

TEST(DisclosureRulesTest, UnionsPivotsAndUnrelatedSubqueriesFormNoOverlap) {
  for (const std::string sql :
       {("SELECT currency, count(*) FROM (SELECT currency FROM loans UNION ALL SELECT currency FROM trades) "
         "WHERE currency <> 'USD' GROUP BY 1"),
        "SELECT k, count(*) FILTER (currency = k) FROM loans, (VALUES ('EUR'), ('USD')) t(k) GROUP BY k",
        "SELECT k, count(*) FROM loans, range(2) t(k) WHERE bank_id NOT IN (FROM range(2)) GROUP BY k"})
    EXPECT_THAT(QueryUnderRule(sql), testing::Not(IsEmpty())) << sql;
}

TEST(DisclosureRulesTest, AcceptsOnlyDisjointBandsOfAChosenColumn) {
  const std::string sql =
      "SELECT low, count(*) FROM loans JOIN (SELECT counterparty_id, length(sector) AS n FROM "
      "counterparties) USING (counterparty_id) JOIN ";
  Catalog catalog = GetSqlDataSet("nightly").catalog;
  TableDefinition& loans = catalog.federation.tables.at("loans");
  const auto column = std::ranges::find(loans.columns, "counterparty_id", &ColumnDefinition::name);
  loans.disclosure_rules = {{.column = static_cast<size_t>(column - loans.columns.begin()), .min_count = 3}};
  PublicDatabase database(catalog);
  for (const char* bands :
       {"(VALUES (0, 3), (4, 99)) t(low, high) ON n BETWEEN low AND high",
        "(VALUES (0, 4), (4, NULL)) t(low, high) ON n >= low AND (high IS NULL OR n < high)",
        "range(0, 40, 4) t(low) ON n >= low AND n < low + 4"})
    EXPECT_NO_THROW(ImportQuery(database, catalog, sql + bands + " GROUP BY 1")) << bands;
  for (const char* bands : {"(VALUES (0, 9), (1, 9)) t(low, high) ON n BETWEEN low AND high",
                            "(VALUES (0, 3), (4, 99)) t(low, high) ON n NOT BETWEEN low AND high",
                            "range(40) t(low) ON n >= low AND n < low + 4", "range(40) t(low) ON n >= low"}) {
    EXPECT_THAT([&] { ImportQuery(database, catalog, sql + bands + " GROUP BY 1"); },
                testing::ThrowsMessage<UserError>(HasSubstr("overlapping groups")))
        << bands;
  }
}

TEST(DisclosureRulesTest, CountsPlaceholderTestsAndDisjointRangesSelectNoContributor) {
  const std::string ranges =
      "SELECT count(*) FROM loans WHERE bank_id <= 3 UNION ALL SELECT count(*) FROM loans WHERE bank_id ";
  EXPECT_THAT(QueryUnderRule(ranges + "> 3"), testing::SizeIs(2));
  ExpectRefusal(ranges + ">= 3", "two occurrences");
  const std::string logarithms = "SELECT avg(ln(1 + abs(outstanding_amount))) FROM loans WHERE bank_id > ";
  EXPECT_THAT(QueryUnderRule(logarithms + "0"), testing::SizeIs(1));
  ExpectRefusal(logarithms + "5", "TRY_CAST");
  EXPECT_THAT(
      QueryUnderRule(
          "SELECT avg(ln(n)) FROM (SELECT count(loan_id) AS n FROM loans GROUP BY bank_id HAVING n > 1)"),
      testing::SizeIs(1));
}

TEST(DisclosureRulesTest, RemovesARowWhoseCallsDifferByOneContributor) {
  for (const std::string sql :
       {"SELECT sum(outstanding_amount) - sum(outstanding_amount) FILTER (bank_id <> 1) FROM loans",
        "SELECT count(*) FILTER (bank_id <= 3), count(*) FILTER (bank_id <= 4) FROM loans",
        "SELECT k, sum(if(bank_id <> k, outstanding_amount, 0)) FROM loans, range(1, 7) t(k) GROUP BY k",
        "SELECT sum(if(bank_id <= 3, if(bank_id IN (3, 4, 5), outstanding_amount, 1), 1)) FROM loans"})
    EXPECT_THAT(QueryUnderRule(sql), IsEmpty()) << sql;
}

// In the view t, only bank 1 has a nonzero `late`, a NULL `paid`, the `name` X, and more than 1 of `days`.
// The others have paid their `amount`.
std::vector<SqlRow> QueryWithOneLateBank(const std::string& sql, DisclosureRule rule = {0, 3}) {
  const SqlDataSet& data_set = GetSqlDataSet("nightly");
  Catalog catalog = data_set.catalog;
  catalog.federation.tables.at("loans").disclosure_rules = {rule};
  PublicDatabase database(catalog);
  DuckDbConnection reference(data_set.reference);
  reference.QueryRows(R"(
      CREATE TEMP TABLE loans AS
      SELECT * REPLACE (100::DECIMAL(18,2) AS outstanding_amount, if(bank_id = 1, 7, 0)::DECIMAL(18,2) AS impairment_amount,
                        if(bank_id = 1, NULL, 100)::DECIMAL(18,2) AS collateral_value,
                        if(bank_id = 1, 'X', 'Y') AS product_type, if(bank_id = 1, 1000000, 1) AS days_past_due,
                        row_number() OVER () AS loan_id)
      FROM loans)");
  const std::string view =
      "WITH t AS (SELECT bank_id, loan_id, outstanding_amount AS amount, impairment_amount AS late, "
      "collateral_value AS paid, product_type AS name, days_past_due AS days, origination_date AS opened "
      "FROM loans WHERE loan_id >= 0) ";
  return reference.QueryRows(PrintPlan(ImportQuery(database, catalog, view + sql).root)).rows;
}

TEST(DisclosureRulesTest, AKnownTermHidesNoContributor) {
  for (const std::string sql :
       {"SELECT sum(late + 1) - count(*) FROM t", "SELECT avg(1 + late) FROM t",
        "SELECT sum(late + amount) - sum(amount) FROM t", "SELECT sum((late + 1) * amount) FROM t",
        "SELECT sum(greatest(late, 1)) FROM t", "SELECT sum(greatest(days, 5)) FROM t",
        "SELECT sum(if(days > 5, days, 1)) FROM t", "SELECT sum(exp(late)) FROM t",
        "SELECT sum(1 + amount - coalesce(paid, 0)) FROM t", "SELECT stddev(late + 1) FROM t",
        "SELECT sum(x) FROM (SELECT late + 1 AS x FROM t) WHERE x > 0",
        "SELECT sum(x) FROM (SELECT sum(late) + 1 AS x FROM t GROUP BY bank_id)"})
    EXPECT_THAT(QueryWithOneLateBank(sql), IsEmpty()) << sql;
  for (const std::string sql :
       {"SELECT sum(x) FROM (SELECT sum(late + 1) AS x FROM t GROUP BY bank_id)",
        "SELECT sum(x) FROM (SELECT late + 1 AS x FROM t UNION ALL SELECT notional_amount FROM trades)"}) {
    EXPECT_THAT([&] { QueryWithOneLateBank(sql); },
                testing::ThrowsMessage<UserError>(HasSubstr("a constant")))
        << sql;
  }
  EXPECT_THAT(QueryWithOneLateBank("SELECT sum(amount + 1), avg(amount * (days + 1)), count(*) FROM t"),
              testing::SizeIs(1));
  const DisclosureRule dominance{.column = 0, .max_percent = 80};
  EXPECT_THAT(QueryWithOneLateBank("SELECT sum(days + 1000000000) FROM t", dominance), IsEmpty());
  EXPECT_THAT(QueryWithOneLateBank("SELECT sum(amount + 1000000000) FROM t", dominance), testing::SizeIs(1));
}

TEST(DisclosureRulesTest, NoDifferenceOfSumsRestsOnOneContributor) {
  for (const std::string sql :
       {"SELECT sum(amount), sum(paid) FROM t", "SELECT sum(amount), sum(amount) FILTER (name <> 'X') FROM t",
        "SELECT count(*), count_if(name = 'Y') FROM t",
        "SELECT sum(amount), sum(x) FROM (SELECT amount, if(name <> 'X', amount, NULL) AS x FROM t)",
        "SELECT sum(amount), sum(amount * if(name <> 'X', 1, 0)) FROM t",
        "SELECT sum(amount), sum(x) FROM (SELECT amount, if(loan_id <> 1, amount, NULL) AS x FROM t)",
        ("SELECT sum(x), sum(y) FROM (SELECT sum(amount) AS x, sum(amount) FILTER (name <> 'X') AS y FROM t "
         "GROUP BY bank_id)")})
    EXPECT_THAT(QueryWithOneLateBank(sql), IsEmpty()) << sql;
  EXPECT_THAT(
      QueryWithOneLateBank("SELECT sum(amount), sum(amount) FILTER (loan_id % 2 = 0), sum(days) FROM t"),
      testing::SizeIs(1));
}

// The total of `argument` beside a count and a sum: directly, of subtotals, and of a union.
std::vector<std::string> ListTotalQueries(const std::string& argument) {
  const std::string totals = "SELECT count(*), sum(x), sum(y) FROM ";
  return {
      totals + "(SELECT " + argument + " AS x, amount AS y FROM t)",
      totals + "(SELECT sum(" + argument + ") AS x, sum(amount) AS y FROM t GROUP BY bank_id)",
      totals + "(SELECT sum(x) AS x, sum(y) AS y FROM (SELECT bank_id, sum(" + argument +
          ") AS x, sum(amount) AS y FROM t GROUP BY bank_id, loan_id % 2) GROUP BY bank_id)",
      totals + "(SELECT " + argument + " AS x, amount AS y FROM t UNION ALL SELECT 0, 0)",
  };
}

TEST(DisclosureRulesTest, NoFunctionHidesTheDifferenceOfTwoColumns) {
  for (const char* argument :
       {"2e0 * amount * (1e0 + amount - coalesce(paid, 0))", "paid * 100 / 1000", "round(paid / 1000, 3)",
        "exp(paid / 50)", "paid / amount", "2 * paid * 3 * (days >= 0)::INTEGER"}) {
    for (const std::string& sql : ListTotalQueries(argument))
      EXPECT_THAT(QueryWithOneLateBank(sql), IsEmpty()) << sql;
  }
  EXPECT_THAT(QueryWithOneLateBank("SELECT sum(paid * k), sum(amount) FROM t, range(2, 3) r(k)"), IsEmpty());
  EXPECT_THAT(QueryWithOneLateBank("SELECT sum(2e0 * amount * days), sum(amount) FROM t"), IsEmpty());
}

TEST(DisclosureRulesTest, AScaledFlagHidesNoContributor) {
  for (const char* argument : {"if(name = 'X', 200, 100)", "2 * amount * (1 + (name = 'X')::INTEGER)",
                               "2 * amount * if(name <> 'X', 1, NULL)"}) {
    for (const std::string& sql : ListTotalQueries(argument))
      EXPECT_THAT(QueryWithOneLateBank(sql), IsEmpty()) << sql;
  }
}

TEST(DisclosureRulesTest, JudgesTheNullsThatRegrCountSkips) {
  for (const std::string sql :
       {"SELECT count(*), regr_count(paid, days) FROM t",
        "SELECT regr_count(amount, days), regr_count(days, nullif(days, 1000000)) FROM t"})
    EXPECT_THAT(QueryWithOneLateBank(sql), IsEmpty()) << sql;
  for (const std::string sql :
       {"SELECT count(*), regr_count(amount, days) FROM t", "SELECT regr_count(paid, days) FROM t"})
    EXPECT_THAT(QueryWithOneLateBank(sql), testing::SizeIs(1)) << sql;
}

TEST(DisclosureRulesTest, ReleasesFunctionsThatAreConstantOrVaryAmongContributors) {
  for (const char* argument :
       {"amount::DOUBLE * paid * days", "round(amount * 0.3, 2)", "floor(loan_id / 7e0)",
        "abs(amount - 1000)", "amount * if(day(opened) < 15, 0.35, 1)", "2 * amount * (1 + loan_id / 1e6)",
        "exp(loan_id / -1e6)",
        "amount * CASE WHEN name = 'X' THEN 5 WHEN day(opened) < 15 THEN 2 ELSE 3 END"}) {
    for (const std::string& sql : ListTotalQueries(argument))
      EXPECT_THAT(QueryWithOneLateBank(sql), testing::SizeIs(1)) << sql;
  }
}

TEST(DisclosureRulesTest, RefusesOccurrencesThatDifferByAChosenContributor) {
  for (const std::string sql :
       {"SELECT (SELECT count(*) FROM loans) - (SELECT count(*) FROM loans WHERE bank_id <> 1)",
        "SELECT (SELECT count(*) FROM loans) - (SELECT count(*) FROM loans WHERE counterparty_id <> 'X')",
        "SELECT count(*) FROM loans WHERE bank_id < 4 UNION ALL SELECT count(*) FROM loans WHERE bank_id < 5",
        "SELECT k, count(*) FROM (SELECT 0 k FROM loans UNION ALL SELECT 1 FROM loans WHERE bank_id > 1) "
        "GROUP BY k"})
    ExpectRefusal(sql, "two occurrences");
}

TEST(DisclosureRulesTest, RefusesAnErrorThatAChosenContributorDecides) {
  for (const std::string sql :
       {"SELECT count(if(bank_id = 1 AND days_past_due > 9, currency::INTEGER, 0)) FROM loans",
        "SELECT sum(ln(1000 - outstanding_amount)) FROM loans WHERE loan_id = 7",
        "SELECT count(*) FROM loans JOIN (VALUES (1)) t(k) ON bank_id = k WHERE sqrt(9 - days_past_due) > 0"})
    ExpectRefusal(sql, "TRY_CAST");
}

TEST(DisclosureRulesTest, RefusesAnOverflowThatAChosenContributorDecides) {
  const auto format_query = [](const std::string& call) {
    return "SELECT " + call + " FROM (SELECT *, days_past_due::BIGINT AS days FROM loans) WHERE bank_id < 6";
  };
  for (const char* call :
       {"sum(days_past_due * 2)", "count(days * if(bank_id = 1, 9000000000000000000, 1))",
        "sum(if(days > 9, 100000000000000000000000000000000000000, 0))", "var_pop(days * 1e300)"})
    ExpectRefusal(format_query(call), "wider type");
  for (const char* call : {"sum(days * 2)", "sum(days * 1e0)", "avg(interest_rate * 100)", "var_pop(days)"})
    EXPECT_THAT(QueryUnderRule(format_query(call)), testing::SizeIs(1)) << call;
  EXPECT_THAT(QueryUnderRule("SELECT sum(days_past_due * 2) FROM loans"), testing::SizeIs(1));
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
