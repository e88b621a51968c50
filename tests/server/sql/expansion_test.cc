#include "server/sql/views/expansion.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/duckdb.h"
#include "common/error.h"
#include "server/sql/query_identity.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kTables = R"sql(
CREATE TABLE loans AS SELECT range AS id, range * 10 AS amount, range % 3 AS currency,
  DATE '2027-01-01' + 100 * range::INTEGER AS opened FROM range(9);
CREATE TABLE rates AS SELECT range AS currency, range + 2 AS rate FROM range(3);
)sql";
constexpr const char* kStatements = R"sql(
CREATE MACRO net(gross, fee := 1 + 1) AS gross - fee;
CREATE MACRO doubled(a) AS 2 * net(a, fee := 0); -- a comment; with a semicolon
CREATE MACRO is_in_year(date, year) AS extract(year FROM date) = year AND date::date > DATE '2000-01-01';
CREATE MACRO to_euros(a, code) AS a * (SELECT rate FROM rates r WHERE r.currency = code);
CREATE VIEW large AS SELECT * FROM loans -- a comment
  WHERE net(amount) > 30;
CREATE VIEW "Large Totals" (code, total) AS SELECT currency, sum(amount) FROM large GROUP BY 1;
CREATE VIEW mixed AS WITH x AS (SELECT 1 AS n) SELECT n FROM x UNION ALL SELECT 2.5;
CREATE MACRO large_in(code) AS TABLE SELECT id, code AS requested FROM large WHERE currency = code;
)sql";

std::string ExpandSql(const std::string& sql, const std::string& statements = kStatements) {
  return ExpandDefinitions(sql, ApplyStatements({}, statements)).sql;
}

void ExpectRowsOfDuckDbMacros(const std::string& statements, const std::vector<std::string>& queries) {
  DuckDbConnection plain{DuckDbDatabase()};
  DuckDbConnection reference{DuckDbDatabase()};
  plain.Execute(kTables);
  reference.Execute(kTables + statements);
  for (const std::string& sql : queries) {
    const std::string expanded = ExpandSql(sql, statements);
    EXPECT_EQ(plain.QueryRows(expanded).rows, reference.QueryRows(sql).rows) << expanded;
  }
}

TEST(ExpansionTest, GivesTheRowsOfDuckDbsOwnViewsAndMacros) {
  DuckDbConnection plain{DuckDbDatabase()};
  DuckDbConnection reference{DuckDbDatabase()};
  plain.Execute(kTables);
  reference.Execute(std::string(kTables) + kStatements);
  for (const std::string sql : {
           "FROM large",
           "SELECT LARGE.id, t.total FROM rates, Large JOIN \"large totals\" t ON large.currency = code",
           "SELECT a.id FROM (large a JOIN large b ON a.id IN (b.id, 1)), mixed",
           "SELECT id FROM loans WHERE id IN (SELECT id FROM large) UNION ALL SELECT n FROM mixed",
           "(SELECT id FROM large) EXCEPT (SELECT 5)",
           "WITH x AS (FROM large) SELECT count(*) FROM x, mixed",
           "WITH RECURSIVE s(k) AS (SELECT 1 UNION ALL SELECT doubled(k) FROM s WHERE k < 9) FROM s, mixed",
           "SELECT -net(amount + 1, fee := id - 3) * 2, doubled(doubled(net([id, 2][1]))) FROM loans",
           "SELECT id FROM loans WHERE is_in_year(opened, 2028)",
           "SELECT to_euros(amount, l.currency) FROM loans l",
           "SELECT net(currency), count(*) FROM loans GROUP BY net(currency)",
           "WITH c AS (FROM large) SELECT doubled((SELECT max(id) FROM c))",
           "SELECT t.requested, u.id FROM large_in(1) t, large_in(net(4)) u",
           "SELECT net.a FROM (SELECT doubled(2)) net(a)",
           "SELECT * FROM (PIVOT large ON currency IN (0, 1) USING sum(amount) GROUP BY id)",
       }) {
    std::vector<SqlRow> rows = plain.QueryRows(ExpandSql(sql)).rows;
    EXPECT_FALSE(rows.empty()) << sql;
    EXPECT_TRUE(std::ranges::is_permutation(rows, reference.QueryRows(sql).rows)) << ExpandSql(sql);
  }
}

TEST(ExpansionTest, KeepsAValueWhereParenthesesMeanSomethingElse) {
  const std::string statements = R"sql(
CREATE MACRO two() AS 2;
CREATE MACRO label() AS 'a';
CREATE MACRO same(a) AS a;
CREATE MACRO codes() AS [0, 2];
CREATE MACRO is_among(a, list) AS a IN list;
CREATE MACRO is_not_among(a, value) AS a NOT IN (value);
CREATE MACRO no_currency() AS (SELECT l.currency FROM loans l WHERE l.id > 99);
CREATE MACRO is_large(a) AS a > 30 AND a < 70;
CREATE MACRO is_zero(a) AS a = 0;
CREATE MACRO differs(a, b) AS a IS DISTINCT FROM b;
CREATE MACRO grouped(a, b) AS TABLE SELECT count(*) FROM loans GROUP BY ROLLUP (id > a, id > b) ORDER BY 1;
CREATE MACRO minus(a) AS -a;
CREATE MACRO costs(rate) AS TABLE SELECT t.from, rate * 2 AS order, rate AS cost FROM (SELECT currency AS from, rate FROM rates) t;
CREATE MACRO before(bound) AS TABLE FROM loans WHERE opened < bound;
CREATE MACRO sorted(term) AS TABLE SELECT currency, id FROM loans ORDER BY term, id DESC LIMIT 2;
CREATE VIEW top AS SELECT id, -id AS negated FROM loans ORDER BY two(), id LIMIT 2;
)sql";
  ExpectRowsOfDuckDbMacros(
      statements,
      {
          "SELECT id FROM loans WHERE is_among(currency::VARCHAR, '1,2') ORDER BY id",
          "SELECT id FROM loans WHERE is_among(currency, [1, 2]) ORDER BY id",
          "SELECT id FROM loans WHERE currency NOT IN codes() ORDER BY id",
          "SELECT id FROM loans WHERE currency = ANY(codes()) ORDER BY id",
          "SELECT count(*) FROM loans WHERE currency NOT IN (no_currency())",
          "SELECT count(*) FROM loans WHERE is_not_among(currency, (no_currency()))",
          "SELECT two(), id FROM loans ORDER BY two(), amount DESC LIMIT 3",
          "SELECT currency, id FROM loans ORDER BY (same(two())) DESC, label(), same(-1), id LIMIT 3",
          "SELECT two(), count(*) FROM loans GROUP BY two()",
          "SELECT count(*), sum(id) FROM loans GROUP BY ROLLUP (currency, two()) ORDER BY ALL",
          "SELECT DISTINCT ON (two()) currency, id FROM loans ORDER BY amount DESC",
          "SELECT -id AS amount FROM loans ORDER BY same(amount) LIMIT 3",
          "SELECT * REPLACE (-id AS id) FROM loans ORDER BY same(id) LIMIT 3",
          "SELECT same(currency), count(*) FROM loans GROUP BY same(currency) ORDER BY same(currency)",
          "SELECT minus(2), minus(-2.5), -two(), id FROM loans WHERE NOT is_zero(id) AND is_large(amount)",
          "SELECT sum(cost) FROM costs(5)",
          "SELECT count(*) FROM before(bound => current_date + INTERVAL (20) YEAR)",
          "FROM sorted(1)",
          "SELECT minus(0.1234567890123456789), count(*) FROM loans WHERE NOT differs(currency, 1)",
          "FROM grouped(3, 3)",
          "FROM top ORDER BY id",
      });
}

TEST(ExpansionTest, GivesACallWithoutAliasNoColumnName) {
  const std::string statements =
      "CREATE MACRO same(a) AS a; CREATE VIEW ids AS SELECT same(id), -id AS id FROM loans";
  ExpectRowsOfDuckDbMacros(
      statements,
      {
          "SELECT -id AS id, same(id) FROM loans ORDER BY id",
          "SELECT DISTINCT ON (id) currency AS id, (same(l.id)) FROM loans l ORDER BY id, 2",
          "SELECT id FROM (SELECT DISTINCT same(id), amount AS id FROM loans) ORDER BY 1",
          "SELECT id FROM (SELECT DISTINCT ON (amount) same(same(id)), amount AS id FROM loans) ORDER BY 1",
          "SELECT id FROM ids ORDER BY 1",
          "SELECT count(*) FROM loans NATURAL JOIN (SELECT same(currency), 1 AS id FROM rates)",
          ("SELECT (SELECT max(rate + currency) FROM (SELECT same(currency), rate FROM rates)) FROM loans "
           "ORDER BY id"),
          "SELECT same(id) FROM loans UNION ALL BY NAME SELECT id FROM loans ORDER BY ALL",
          ("SELECT same(r.currency), id FROM loans FULL JOIN (FROM rates WHERE rate > 2) r USING (currency) "
           "ORDER BY currency, id"),
          ("SELECT r.currency, id FROM loans FULL JOIN (FROM rates WHERE rate > 2) r USING (currency) ORDER "
           "BY same(currency), id"),
          "FROM (SELECT same(id), same(id) IS NULL FROM loans GROUP BY same(id), 2) ORDER BY 1",
      });
  EXPECT_EQ(ExpandSql("SELECT same(id) FROM loans ORDER BY id", statements),
            "SELECT ((id)) FROM loans ORDER BY id");
}

TEST(ExpansionTest, KeepsAGroupedCallApartFromItsColumn) {
  const std::string statements = "CREATE MACRO same(a) AS a; CREATE MACRO twice(a) AS same(same(a))";
  for (const char* sql : {
           "SELECT sum(amount) AS id FROM loans GROUP BY same(id) HAVING id > 1",
           "SELECT sum(amount) AS id FROM loans l GROUP BY same(l.id) HAVING same(id) > 1",
           "SELECT same(id) AS k, sum(amount) AS id FROM loans GROUP BY 1 HAVING id > 1",
           "SELECT same(id) AS k, sum(amount) AS id FROM loans GROUP BY K HAVING id > 1",
           "SELECT same(id) AS k, sum(amount) AS id FROM loans GROUP BY ALL HAVING id > 1",
           "SELECT twice(id), sum(amount) AS id FROM loans GROUP BY 1 HAVING id > 1 AND twice(id) < 5",
           "SELECT same(id), id, count(*) FROM loans GROUP BY ROLLUP (same(id), id)",
           "SELECT same(id) AS k, id, count(*) FROM loans GROUP BY CUBE (k, 2)",
           "SELECT same(id) AS id, count(*) FROM loans GROUP BY ROLLUP (id)",
           "FROM (SELECT same(id), count(*) FROM loans GROUP BY 1 HAVING same(id) > 0)",
           "FROM (SELECT same(id), count(*) FROM loans GROUP BY ALL HAVING same(id) > 0)",
           "FROM (SELECT same(id), same(id) + 1 FROM loans GROUP BY 1 ORDER BY -same(id) LIMIT 2)",
           "FROM (SELECT same(id), grouping(same(id)) FROM loans GROUP BY ROLLUP (1))",
           "FROM (SELECT same(id), grouping(same(id)) FROM loans GROUP BY ROLLUP (same(id)))",
           "FROM (SELECT same(id) FROM loans GROUP BY 1 QUALIFY rank() OVER (ORDER BY same(id)) = 2)",
           "SELECT same(id) FROM (SELECT same(amount), id FROM loans) GROUP BY 1 HAVING same(id) > 0",
       }) {
    ExpectRowsOfDuckDbMacros(statements, {fmt::format("{} ORDER BY ALL", sql)});
  }
  // Approvals name these texts.
  for (const std::string sql : {"SELECT {0} AS id FROM loans l GROUP BY {0} HAVING id > 0",
                                "SELECT sum(amount) AS id FROM loans l GROUP BY {0} HAVING SUM(id) > 0",
                                "SELECT {0}, sum(id) FROM loans l GROUP BY ROLLUP (1) HAVING {0} > 0"}) {
    EXPECT_EQ(ExpandSql(fmt::format(fmt::runtime(sql), "same(l.id)"), statements),
              fmt::format(fmt::runtime(sql), "((l.id))"));
  }
}

TEST(ExpansionTest, SubstitutesAParameterOnlyWhereItIsAnExpression) {
  ExpectRowsOfDuckDbMacros(
      R"sql(
CREATE MACRO shifted(day, n) AS /* é */ day + INTERVAL (n) DAY;
CREATE MACRO successors(x) AS list_transform([1], x -> x + 1)[1] + x;
CREATE MACRO joined(currency) AS TABLE SELECT id FROM loans JOIN rates USING (currency) WHERE rate > currency;
CREATE MACRO without(amount) AS TABLE SELECT * EXCLUDE (amount), amount + 1 FROM loans;
CREATE MACRO renamed(id) AS TABLE SELECT * RENAME (id AS k), id FROM loans;
CREATE MACRO aliased(n) AS TABLE WITH c(n) AS (SELECT id + n n FROM loans) SELECT c.n FROM c;
CREATE MACRO ranked(w, last) AS TABLE SELECT w + last, rank() OVER w FROM loans WINDOW w AS (ORDER BY id NULLS LAST);
)sql",
      {"SELECT shifted(opened, id), successors(id) FROM loans ORDER BY id", "FROM joined(2) ORDER BY ALL",
       "FROM without(3) ORDER BY ALL", "FROM renamed(3) ORDER BY k", "FROM aliased(3) ORDER BY ALL",
       "FROM ranked(1, 2) ORDER BY ALL"});
}

TEST(ExpansionTest, RefusesATextThatDuckDbReadsDifferently) {
  for (const auto& [statements, sql] : std::map<std::string, std::string>{
           {"CREATE MACRO two() AS 2", "SELECT two(), count(*) FROM loans GROUP BY ROLLUP (two())"},
           {"CREATE MACRO ifnull(x, y) AS y", "SELECT ifnull(1, 2)"},
           {"CREATE MACRO pair(x, y) AS (x, y)", "SELECT count(*) FROM loans GROUP BY pair(id, amount)"},
       }) {
    EXPECT_THAT([&] { ExpandSql(sql, statements); },
                ThrowsMessage<UserError>(HasSubstr("change the meaning")));
  }
}

TEST(ExpansionTest, CountsDefaultArgumentsTowardsItsLimit) {
  std::string parameters = "p := 1";
  for (int index = 0; index < 20'000; ++index) parameters += fmt::format(", p{} := 1", index);
  std::string sql = "SELECT 1";
  for (int index = 0; index < 1000; ++index) sql += ", m()";
  EXPECT_THAT([&] { ExpandSql(sql, fmt::format("CREATE MACRO m({}) AS 1", parameters)); },
              ThrowsMessage<UserError>(HasSubstr("exceeds")));
}

TEST(ExpansionTest, KeepsTheBytesOfAQueryThatUsesNoDefinition) {
  for (const std::string sql : {
           "SELECT large, net, 'net(1)' AS mixed FROM loans large ORDER BY id, large; -- FROM large\n",
           "SELECT extract(year FROM large), a IS DISTINCT FROM large FROM t JOIN u ON a IN [1, large]",
           "WITH large(a) AS (SELECT 1) FROM large",
           "FROM answers.large",
           ")) AS ( 'unterminated",
       }) {
    EXPECT_EQ(ExpandSql(sql), sql);
  }
}

// Approvals hold the hash of this text.
TEST(ExpansionTest, HasAStableTextThatIgnoresLayoutAndUnusedDefinitions) {
  const std::string sql = "SELECT net(id) FROM public.large";
  const std::string expected = CanonicalizeSql(
      "WITH large AS (SELECT * FROM loans WHERE ((amount) - (1 + 1)) > 30) SELECT ((id) - (1 + 1)) FROM "
      "large");
  EXPECT_EQ(CanonicalizeSql(ExpandSql(sql)), expected);
  EXPECT_EQ(CanonicalizeSql(ExpandSql(sql,
                                      "create view large as SELECT*FROM loans WHERE net (amount)>30;"
                                      "create function net(gross,fee:=1+1) as gross/**/-fee")),
            expected);
}

TEST(ExpansionTest, KeepsATemplateAndItsMatchWithLiterals) {
  const auto query_template = ParseTemplate(ExpandSql("-- param $c INTEGER IN (1, 2)\nFROM large_in($c)"));
  EXPECT_EQ(MatchTemplate(query_template.value_or(QueryTemplate()), ExpandSql("FROM large_in(2)")),
            (QueryArguments{{"c", "2"}}));
}

TEST(ExpansionTest, RefusesInvalidCallsAndCapturedNames) {
  for (const auto& [sql, message] : std::map<std::string, std::string>{
           {"SELECT net()", "do not match macro net(gross, fee)"},
           {"SELECT net(1, 2, 3)", "do not match"},
           {"SELECT net(1, tax := 2)", "do not match"},
           {"SELECT net(1", "syntax error"},
           {"SELECT to_euros(amount, currency) FROM loans", "qualify its column currency"},
           {"SELECT to_euros(amount, r.currency) FROM loans r", "both use the name r"},
           {"WITH loans AS (SELECT 1) FROM large", "large reads loans"},
           {"WITH rates AS (SELECT 1) SELECT to_euros(1, 1)", "to_euros reads rates"},
       }) {
    EXPECT_THAT([&] { ExpandSql(sql); }, ThrowsMessage<UserError>(HasSubstr(message)));
  }
}

TEST(ExpansionTest, RefusesCyclesAndExponentialGrowth) {
  EXPECT_THAT([] { ExpandSql("FROM a", "CREATE VIEW a AS FROM b; CREATE VIEW b AS FROM a"); },
              ThrowsMessage<UserError>(HasSubstr("a uses b uses a")));
  std::string statements = fmt::format("CREATE MACRO m0(x) AS x || '{}';", std::string(1000, 'a'));
  for (int level = 1; level <= 40; ++level)
    statements += fmt::format("CREATE MACRO m{0}(x) AS m{1}(x) || m{1}(x);", level, level - 1);
  EXPECT_THAT([&] { ExpandSql("SELECT m40(1)", statements); },
              ThrowsMessage<UserError>(HasSubstr("exceeds")));
}

TEST(DefinitionTest, ReplacesAndDropsOnlyOnRequest) {
  const Definitions definitions = ApplyStatements({}, "CREATE VIEW v AS SELECT 1");
  EXPECT_EQ(
      ApplyStatements(definitions, "CREATE VIEW v AS SELECT 1; CREATE VIEW IF NOT EXISTS v AS SELECT 2"),
      definitions);
  EXPECT_EQ(ApplyStatements(definitions, "CREATE OR REPLACE VIEW V AS SELECT 2").at("v"),
            "CREATE OR REPLACE VIEW V AS SELECT 2");
  EXPECT_EQ(ApplyStatements(definitions, "DROP VIEW v; DROP MACRO IF EXISTS m"), Definitions());
  for (const char* sql :
       {"CREATE VIEW v AS SELECT 2", "DROP VIEW w", "DROP MACRO v", "DROP VIEW", "CREATE TABLE t (a INT)",
        "CREATE VIEW w AS", "CREATE VIEW w AS SELECT 1) , x AS (SELECT 2", "CREATE VIEW w AS SELECT 'a",
        "CREATE VIEW w AS SELECT $day", "CREATE MACRO m AS 1", "CREATE MACRO m(a INTEGER) AS a",
        "CREATE MACRO m(a, A) AS a", "CREATE MACRO m(a,,b) AS a"}) {
    EXPECT_THROW(ApplyStatements(definitions, sql), UserError) << sql;
  }
}

}  // namespace
}  // namespace tercet
