// Guards, long chains of projections, signs of zero and long strings, in a batch whose queries share scans.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "common/duckdb.h"
#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;

constexpr const char* kSchema =
    "CREATE TABLE t (bank INTEGER NOT NULL, k INTEGER, status VARCHAR, amount INTEGER, x DOUBLE);"
    "CREATE TABLE r (k INTEGER);";

// The amount of a void row overflows when it is multiplied by 100. Its key is not in r.
class OwnerStatementsTest : public ::testing::Test {
 protected:
  OwnerStatementsTest()
      : federation_(MakeFederation(kSchema,
                                   "[tables.t]\nowners = ['a', 'b']\nallow_row_level_release = true\n"
                                   "owner_column = { name = 'bank', values = { a = 1, b = 2 } }\n"
                                   "[tables.r]\nowners = ['c']\n"),
                    2) {
    federation_.SetBucketScale(10'000);
    reference_.Execute(kSchema);
    const auto add_rows = [&](const char* table, const char* owner, const std::string& rows) {
      federation_.AddQuery(table, owner, rows);
      reference_.Execute(fmt::format("INSERT INTO {} {}", table, rows));
    };
    for (const auto& [owner, bank] : {std::pair("a", 1), std::pair("b", 2)}) {
      add_rows(
          "t", owner,
          fmt::format("SELECT {}, i % 4, if(i % 4 = 3, 'void', 'valid'), if(i % 4 = 3, 999999999, i), i / 4 "
                      "FROM range(12) r(i)",
                      bank));
    }
    add_rows("r", "c", "FROM range(3)");
  }

  std::vector<SqlResult> RunQueries(const std::vector<std::string>& queries) {
    Catalog catalog = federation_.GetCatalog();
    for (auto& [table, manifests] : catalog.manifests) {
      for (auto& [owner, manifest] : manifests)
        manifest.row_bound = std::max(manifest.row_bound, min_row_bound_);
    }
    return RunSqlBatch(federation_, catalog, queries, {});
  }

  void ExpectErrors(const std::vector<std::string>& queries) {
    const std::vector<SqlResult> results = RunQueries(queries);
    for (size_t index = 0; index < queries.size(); ++index) {
      SCOPED_TRACE(queries[index]);
      EXPECT_THROW(reference_.QueryRows(queries[index]), DuckDbError);
      EXPECT_EQ(results[index].refusal, std::nullopt);
      EXPECT_NE(results[index].answer.error, std::nullopt);
    }
  }

  void ExpectReferenceAnswers(const std::vector<std::string>& queries) {
    const std::vector<SqlResult> results = RunQueries(queries);
    for (size_t index = 0; index < queries.size(); ++index) {
      SCOPED_TRACE(queries[index]);
      EXPECT_EQ(results[index].refusal, std::nullopt);
      EXPECT_EQ(results[index].answer.error, std::nullopt);
      EXPECT_TRUE(CompareRows(results[index].answer.rows, reference_.QueryRows(queries[index]),
                              queries[index].ends_with("ORDER BY 1, 2")));
    }
  }

  TestFederation federation_;
  DuckDbConnection reference_{DuckDbDatabase()};
  uint64_t min_row_bound_ = 0;
};

TEST_F(OwnerStatementsTest, AnInnerFilterGuardsAnOuterOne) {
  std::vector<std::string> queries = {"SELECT count(*) FROM t", "SELECT k, count(*) FROM t GROUP BY k"};
  for (const char* guard : {"status NOT IN ('unknown', 'void')", "upper(status) = 'VALID'", "k + 1 < 4",
                            "k IN (SELECT k FROM r)"}) {
    for (const char* select :
         {"count(*) FROM v WHERE c > 600", "k, sum(c) FROM v WHERE c > 600 GROUP BY k",
          "count(*) FILTER (c > 600) FROM v", "count(*) FROM v, r WHERE c > 600 + r.k",
          "count(*) FROM v JOIN r ON v.k = r.k AND c > 600", "k, c FROM v WHERE c = 600"})
      queries.push_back(
          fmt::format("WITH v AS (SELECT k, amount * 100 c FROM t WHERE {}) SELECT {}", guard, select));
  }
  ExpectReferenceAnswers(queries);
}

TEST_F(OwnerStatementsTest, ACorrelationGuardsTheOperatorsAboveIt) {
  ExpectReferenceAnswers(
      {("SELECT count(*) FROM r WHERE EXISTS (SELECT 1 FROM t WHERE t.k = r.k GROUP BY t.k HAVING ln(99 - "
        "max(amount)) > r.k)"),
       "SELECT count(*) FROM r WHERE NOT EXISTS (FROM (FROM t WHERE t.k = r.k) WHERE amount::TINYINT > 9)",
       ("SELECT count(*) FROM (FROM t WHERE k < 3) o WHERE k IN (SELECT amount * 100 FROM t WHERE t.k = o.k "
        "AND t.bank = o.bank)"),
       "SELECT count(*) FROM r WHERE k < ALL (SELECT amount * 100 FROM t WHERE t.k = r.k)",
       "SELECT count(*) FROM r WHERE k IN (SELECT amount::TINYINT FROM t WHERE t.k = r.k)",
       "SELECT k, (SELECT count(*) FROM (FROM t WHERE t.k = r.k) WHERE amount * 100 > 300) FROM r",
       ("SELECT k, EXISTS (FROM (FROM t WHERE t.k = r.k) u WHERE EXISTS (FROM r w WHERE w.k = "
        "u.amount::TINYINT)) FROM r")});
}

TEST_F(OwnerStatementsTest, ALargeCorrelatedComparisonFailsOnlyInMatchedRows) {
  min_row_bound_ = 2048;
  std::vector<std::string> valid_queries;
  std::vector<std::string> failing_queries;
  for (const char* condition :
       {"k < ALL (SELECT amount * 100 FROM t WHERE t.k = o.k)",
        "k + 900 < ANY (SELECT amount * 100 FROM t WHERE t.k = o.k)",
        "k * 500 IN (SELECT amount * 100 FROM t WHERE t.k = o.k)",
        "k * 5 NOT IN (SELECT nullif(amount, 8)::TINYINT FROM t WHERE t.k = o.k)",
        "k < ALL (SELECT amount * 100 FROM (FROM t QUALIFY x > min(x) OVER ()) u WHERE u.k = o.k)",
        "EXISTS (FROM (FROM t WHERE t.k = o.k) WHERE amount * 100 > o.k + 900)",
        "NOT EXISTS (FROM (FROM t WHERE t.k = o.k) WHERE amount * 100 > 900)",
        "(SELECT count(*) FROM (FROM t WHERE t.k = o.k) WHERE amount * 100 > 500) = 4"}) {
    valid_queries.push_back(fmt::format("SELECT count(*) FROM r o WHERE {}", condition));
    valid_queries.push_back(fmt::format("SELECT k, {} FROM r o", condition));
    valid_queries.push_back(fmt::format("SELECT count(*) FROM (FROM t WHERE k < 3) o WHERE {}", condition));
    failing_queries.push_back(fmt::format("SELECT count(*) FROM t o WHERE {}", condition));
  }
  ExpectReferenceAnswers(valid_queries);
  ExpectErrors(failing_queries);
  // DuckDB also evaluates the subquery for the outer rows that the first condition removes.
  EXPECT_EQ(RunQueries({"SELECT count(*) FROM t o WHERE status = 'valid' AND k <= ALL (SELECT amount * 100 "
                        "FROM t WHERE t.k = o.k)"})
                .front()
                .answer.rows.rows,
            std::vector<SqlRow>{{BigInt(18)}});
}

TEST_F(OwnerStatementsTest, AReorderedJoinFailsOnlyInTheRowsOfItsInputs) {
  std::vector<std::string> valid_queries;
  std::vector<std::string> failing_queries;
  for (const char* rows : {"t JOIN s USING (k)", "t JOIN s USING (k), (SELECT 1 one)",
                           "t JOIN s USING (k), range(2)", "t WHERE k IN (FROM s) OR k + 9 IN (FROM s)",
                           "t LEFT JOIN s ON t.k = s.k WHERE coalesce(s.k, -1) >= 0"}) {
    for (const char* join :
         {"JOIN w ON amount::TINYINT = lo", "JOIN w ON abs(amount::TINYINT - lo) < 2",
          "LEFT JOIN w ON hi IS NULL OR amount * 100 <= hi", "JOIN w ON amount * 100 BETWEEN lo AND hi",
          ", w WHERE amount * 100 > hi", "WHERE amount::TINYINT IN (SELECT lo FROM w)",
          "JOIN w ON v.k % 2 + 1 = lo AND CASE WHEN hi > 0 THEN amount * 100 > hi END"}) {
      const auto format_query = [&](const char* keys) {
        return fmt::format(
            "WITH s AS ({}), v AS (SELECT t.k, amount FROM {}), w(lo, hi) AS (VALUES (1, NULL), (2, 500)) "
            "SELECT count(*) FROM v {}",
            keys, rows, join);
      };
      valid_queries.push_back(format_query("FROM r"));
      failing_queries.push_back(format_query("SELECT k + 1 k FROM r"));
    }
  }
  valid_queries.emplace_back(
      "SELECT count(*) FROM t JOIN r ON t.k = r.k + 1 LEFT JOIN (VALUES (2, 500), (3, NULL)) w(k, hi) "
      "ON t.k = w.k AND CASE WHEN hi > 0 THEN amount * 100 > hi END");
  ExpectReferenceAnswers(valid_queries);
  ExpectErrors(failing_queries);
}

TEST_F(OwnerStatementsTest, ARecursionBeyondTheDepthLimitFailsItsQuery) {
  Catalog catalog = federation_.GetCatalog();
  catalog.federation.limits.max_recursion_depth = 1;
  std::vector<std::string> queries;
  for (const char* anchor : {"SELECT min(k) FROM t UNION", "SELECT min(k) FROM t UNION ALL",
                             "SELECT 0 UNION ALL", "FROM r WHERE k = 0 UNION"}) {
    for (const char* select :
         {"FROM w", "SELECT count(*) FROM w", "FROM w WHERE k = 3",
          "SELECT k, sum(x) FROM t JOIN w USING (k) GROUP BY k",
          "SELECT count(w.k) FROM t LEFT JOIN w ON t.k = w.k", "SELECT count(*) FROM t WHERE k IN (FROM w)",
          "SELECT count(*) FROM r WHERE k NOT IN (FROM w)", "SELECT EXISTS (FROM w WHERE k > 2)",
          "FROM w ORDER BY k DESC LIMIT 1"})
      queries.push_back(
          fmt::format("WITH RECURSIVE w(k) AS ({} SELECT k + 1 FROM r JOIN w USING (k)) {}", anchor, select));
  }
  const std::vector<SqlResult> results = RunSqlBatch(federation_, catalog, queries, {});
  for (size_t index = 0; index < results.size(); ++index)
    EXPECT_THAT(results[index].answer.error.value_or(""), HasSubstr("bound")) << queries[index];
}

// DuckDB 1.5.1 loses the row, so it is no reference.
TEST_F(OwnerStatementsTest, ACorrelatedAggregateHasARowForAnEmptyInput) {
  std::vector<std::string> queries;
  for (const char* subquery :
       {"SELECT DISTINCT max(amount) {0}", "SELECT max(amount) {0} UNION SELECT min(amount) {0}",
        "SELECT max(amount) {0} INTERSECT SELECT NULL",
        "SELECT 1 WHERE (SELECT 5 FROM (SELECT max(amount) {0})) = 5",
        "SELECT 1 {0} GROUP BY ROLLUP (status, bank) HAVING grouping(status, bank) = 3"})
    queries.push_back(fmt::format("SELECT count(*) FROM r, LATERAL ({})",
                                  fmt::format(fmt::runtime(subquery), "FROM t WHERE t.k = r.k + 10")));
  const std::vector<SqlResult> results = RunQueries(queries);
  for (size_t index = 0; index < results.size(); ++index)
    EXPECT_EQ(results[index].answer.rows.rows, std::vector<SqlRow>{{BigInt(3)}}) << queries[index];
}

TEST_F(OwnerStatementsTest, TheOrderOfASubqueryHoldsWhereItDoesInDuckDb) {
  std::vector<std::string> queries = {
      "SELECT string_agg(k) FROM (FROM t ORDER BY x DESC)",
      "SELECT b, lag(b) OVER (ORDER BY a) FROM (VALUES (1, 9), (1, 3), (0, 5), (1, 4)) v(a, b) ORDER BY b",
      "SELECT x, rank() OVER (ORDER BY x DESC) FROM (FROM t ORDER BY x DESC) LIMIT 3",
      "SELECT DISTINCT any_value(x) FILTER (k = 1) OVER () FROM (FROM t ORDER BY x DESC)",
      ("SELECT k, n FROM (FROM (VALUES (1, INTERVAL 1 MONTH), (3, INTERVAL 9 DAY), (2, INTERVAL 7 DAY)) v(k, "
       "i) ORDER BY i) LEFT JOIN (SELECT k, count(*) n FROM t GROUP BY 1) USING (k) LIMIT 2")};
  for (const char* select :
       {"SELECT first(x) FROM {}", "SELECT string_agg(k) FROM {}", "SELECT x FROM {} LIMIT 1"}) {
    queries.push_back(fmt::format(
        "SELECT k, ({}) FROM r ORDER BY k",
        fmt::format(fmt::runtime(select), "(SELECT k, x FROM t WHERE t.k = r.k ORDER BY x DESC LIMIT 3)")));
  }
  for (const char* ranked : {"SELECT amount a FROM t GROUP BY 1 ORDER BY amount % 5, max(x) DESC",
                             "SELECT amount a FROM t WHERE bank = 1 ORDER BY x DESC LIMIT 7",
                             "SELECT unnest([amount, -amount - 1]) a FROM (SELECT amount, -x y FROM t WHERE "
                             "bank = 1 ORDER BY y)"}) {
    for (const char* rows :
         {"FROM ranked", "FROM ranked WHERE a > 1", "SELECT a, count(*) OVER () FROM ranked",
          "FROM ranked WHERE a % 4 IN (FROM r)", "SELECT a FROM ranked JOIN r ON a % 4 = k",
          "SELECT a FROM (SELECT max(k) m FROM r), ranked WHERE a > m"}) {
      for (const char* select :
           {"FROM v", "FROM v LIMIT 3 OFFSET 1", "SELECT first(a), last(a), any_value(a) FROM v",
            ("SELECT row_number() OVER (), lag(a) OVER (), last_value(a) OVER (), sum(a) "
             "OVER (ROWS 1 PRECEDING) FROM v"),
            "SELECT sum(a) FROM (SELECT DISTINCT ON (a % 2) a FROM v)",
            "SELECT k, (SELECT a FROM v WHERE a % 3 = r.k LIMIT 1) FROM r ORDER BY k"})
        queries.push_back(fmt::format("WITH ranked AS ({}), v AS ({}) {}", ranked, rows, select));
    }
  }
  for (const char* listing :
       {"(SELECT unnest([90, 30, 0, 60]))", "(SELECT 90 UNION ALL SELECT 0 UNION ALL SELECT 30)",
        "generate_series(300, 0, -30)", "(VALUES (90), (1 + 2), (30))",
        "(VALUES (90), (40) UNION ALL SELECT 7 UNION ALL SELECT unnest([50, 0]))",
        "(SELECT b FROM (VALUES (9), (2), (5)) w(c), LATERAL (SELECT c * 10 b))",
        "(SELECT unnest([3, 1, 2]) FROM (SELECT DISTINCT 1 FROM r))"}) {
    for (const char* select :
         {"FROM {} v(a) LIMIT 2", "SELECT a, lag(a) OVER () FROM {} v(a)",
          "SELECT string_agg(a) FROM {} v(a)", "SELECT a, (SELECT count(*) FROM t) FROM {} v(a)"})
      queries.push_back(fmt::format(fmt::runtime(select), listing));
  }
  const std::vector<SqlResult> results = RunQueries(queries);
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].refusal, std::nullopt) << queries[index];
    EXPECT_TRUE(CompareRows(results[index].answer.rows, reference_.QueryRows(queries[index]), true))
        << queries[index];
  }
}

// DuckDB's threads can reorder the branches below an aggregate or in a CTE, so the reference lists the rows.
TEST_F(OwnerStatementsTest, AUnionAllKeepsTheOrdersOfItsBranches) {
  std::vector<std::string> queries = {("SELECT (SELECT a FROM ((SELECT amount a FROM t WHERE t.k = r.k + 1 "
                                       "AND t.k < 3 ORDER BY x DESC LIMIT 1) "
                                       "UNION ALL SELECT -1) LIMIT 1) FROM r ORDER BY k"),
                                      ("SELECT (SELECT first(a) FROM (SELECT max(amount) a FROM t WHERE t.k "
                                       "= r.k UNION ALL SELECT k)) FROM r ORDER BY k")};
  std::vector<std::string> references = {"SELECT unnest([9, 10, -1])", "SELECT unnest([8, 9, 10])"};
  for (const auto& [branches, values] : std::vector<std::pair<std::string, std::string>>{
           {"(SELECT k a FROM t GROUP BY 1 ORDER BY sum(amount) DESC) UNION ALL SELECT count(*) FROM t",
            "3, 2, 1, 0, 24"},
           {"SELECT count(*) a FROM t UNION ALL SELECT min(k) FROM r UNION ALL SELECT max(k) FROM t",
            "24, 0, 3"},
           {"SELECT unnest([9, 7, 8]) a UNION ALL (FROM r ORDER BY k DESC) UNION ALL (SELECT k + 3 FROM r "
            "ORDER BY 1)",
            "9, 7, 8, 2, 1, 0, 3, 4, 5"},
           {"(SELECT amount a FROM t WHERE bank = 1 ORDER BY status, x DESC LIMIT 3) UNION ALL BY NAME "
            "(SELECT -amount a FROM t WHERE bank = 2 ORDER BY nullif(k, 2) NULLS FIRST, x DESC, status LIMIT "
            "4)",
            "10, 9, 8, -10, -6, -2, -8"}}) {
    for (const char* select :
         {"FROM v", "FROM v WHERE a <> 2 LIMIT 2", "SELECT first(a), last(a), string_agg(a) FROM v",
          "SELECT a, row_number() OVER (), lag(a) OVER () FROM v", "FROM v UNION ALL SELECT a - 50 FROM v"}) {
      queries.push_back(fmt::format("WITH v AS (SELECT a::BIGINT a FROM ({})) {}", branches, select));
      references.push_back(
          fmt::format("WITH v AS NOT MATERIALIZED (SELECT unnest([{}])::BIGINT a) {}", values, select));
    }
  }
  const std::vector<SqlResult> results = RunQueries(queries);
  for (size_t index = 0; index < results.size(); ++index) {
    SCOPED_TRACE(queries[index]);
    EXPECT_EQ(results[index].refusal, std::nullopt);
    EXPECT_TRUE(CompareRows(results[index].answer.rows, reference_.QueryRows(references[index]), true));
  }
}

TEST_F(OwnerStatementsTest, AnOwnersOrderedCallsKeepEveryValue) {
  std::vector<std::string> queries;
  for (const char* value : {"nullif(k, 2)::TINYINT", "amount::HUGEINT * 99999999999999999999999 + 1",
                            "amount * 99999999999999999.001", "18446744073709551615::UBIGINT - k::UBIGINT",
                            "k > 1", "nullif(status, 'void')", "DATE '2025-01-01' + k", "x"}) {
    queries.push_back(fmt::format(
        "SELECT status, first({0} ORDER BY x DESC), last({0} ORDER BY x) FILTER (k = 1), list({0} ORDER BY x "
        "DESC) FILTER (k < 3)::VARCHAR, "
        "string_agg({0}, '; ' ORDER BY nullif(k, 1) NULLS FIRST, x) FROM t WHERE bank = 1 GROUP BY 1, bank",
        value));
  }
  queries.emplace_back(
      "SELECT signbit(first(-x ORDER BY x)), list(-x ORDER BY x)::VARCHAR FROM t GROUP BY bank");
  ExpectReferenceAnswers(queries);
}

// The group 3 has 120 values, and each other group has 6.
TEST_F(OwnerStatementsTest, AFilterOnTheStringOfALargeGroupFailsOnlyIfTheGroupRemains) {
  const auto add_groups = [](std::vector<std::string> queries) {
    for (std::string& sql : queries) {
      sql.insert(0,
                 "WITH g AS (SELECT k, count(*) n, string_agg(k, '') s FROM t, range(20) v(i) WHERE i = 0 OR "
                 "k = 3 GROUP BY k) ");
    }
    return queries;
  };
  ExpectReferenceAnswers(add_groups(
      {"FROM g WHERE CASE WHEN n < 30 THEN s LIKE '1%' END", "SELECT k FROM g WHERE n > 30 OR s LIKE '1%'",
       "FROM g JOIN r USING (k) WHERE s NOT LIKE '1%'", "SELECT max(length(s)) FROM g JOIN r USING (k)",
       "FROM g, r WHERE g.k = r.k ORDER BY s LIMIT 2",
       "SELECT sum(n) FROM g SEMI JOIN r USING (k) WHERE s > '1' AND length(s) > 2",
       "FROM r LEFT JOIN g ON r.k = g.k AND s LIKE '1%'",
       "SELECT k, (SELECT n FROM g WHERE g.k = r.k AND s > '1') FROM r",
       "FROM g WHERE s > '1' AND n < (SELECT 10 * count(*) FROM r)"}));
  const std::vector<std::string> failing_queries = add_groups(
      {"SELECT k FROM g WHERE length(s) > 100",
       "SELECT count(*) FROM g WHERE CASE WHEN n > 30 THEN length(s) > 100 END",
       "SELECT s FROM g WHERE n > 30 OR s LIKE '1%'",
       "SELECT r.k FROM g JOIN r ON g.k = r.k + 1 WHERE length(s) > 100",
       "SELECT k FROM g ANTI JOIN r USING (k) WHERE length(s) < 100",
       "FROM r WHERE k + 1 IN (SELECT k FROM g WHERE length(s) > 100)",
       "SELECT r.k FROM r LEFT JOIN g ON g.k = r.k + 1 AND length(s) < 100 WHERE coalesce(n, 0) < 30",
       "SELECT k FROM (FROM g WHERE length(s) < 100 ORDER BY k DESC LIMIT 2) JOIN r USING (k)"});
  const std::vector<SqlResult> results = RunQueries(failing_queries);
  for (size_t index = 0; index < results.size(); ++index) {
    SCOPED_TRACE(failing_queries[index]);
    EXPECT_EQ(results[index].refusal, std::nullopt);
    EXPECT_NE(results[index].answer.error, std::nullopt);
  }
}

TEST_F(OwnerStatementsTest, ACaseGuardsTheArgumentOfADistinctCall) {
  std::vector<std::string> valid_queries;
  std::vector<std::string> failing_queries;
  for (const char* sql :
       {"SELECT count(DISTINCT CASE WHEN k < {} THEN amount * 100 END) FROM t",
        "SELECT status, sum(DISTINCT CASE WHEN k < {} THEN amount * 100 END) FILTER (k = 1) FROM t GROUP BY "
        "1",
        "SELECT count(DISTINCT CASE WHEN k < {} THEN amount * 100 END), count(DISTINCT k), max(x) FROM t",
        "SELECT count(DISTINCT CASE WHEN bank + 1 < {} THEN bank * 2000000000 END) FROM t",
        "SELECT avg(DISTINCT CASE WHEN coalesce(r.k, 3) < {} THEN amount * 100 END) FROM t LEFT JOIN r USING "
        "(k)"}) {
    valid_queries.push_back(fmt::format(fmt::runtime(sql), 3));
    failing_queries.push_back(fmt::format(fmt::runtime(sql), 4));
  }
  ExpectReferenceAnswers(valid_queries);
  ExpectErrors(failing_queries);
}

TEST_F(OwnerStatementsTest, CorrelatedComparisonsWithArithmeticStayLinear) {
  Catalog catalog = federation_.GetCatalog();
  for (auto& [table, manifests] : catalog.manifests) {
    for (auto& [owner, manifest] : manifests) manifest.row_bound = uint64_t{1} << 27;
  }
  std::vector<QueryText> queries;
  for (const char* condition : {"amount > ALL (SELECT amount * 2 FROM t u WHERE u.k = t.k)",
                                "amount + 1 > ANY (SELECT amount * 2 FROM t u WHERE u.k = t.k)",
                                "amount IN (SELECT amount * 2 FROM t u WHERE u.k = t.k)",
                                "EXISTS (FROM t u WHERE u.k = t.k QUALIFY amount * 2 > max(amount) OVER ())"})
    queries.push_back({condition, fmt::format("SELECT count(*) FROM t WHERE {}", condition)});
  for (const QueryPlan& query : CompileBatch(catalog, queries, {.recipient = "c"}).queries) {
    EXPECT_EQ(query.refusal, std::nullopt) << query.name;
    EXPECT_LT(query.cost.bytes, uint64_t{4'000} << 28) << query.name;
  }
}

TEST_F(OwnerStatementsTest, ChainedProjectionsAreNotExpanded) {
  std::vector<std::string> queries = {"SELECT k, count(*) FROM t GROUP BY k"};
  const auto chain = [](const std::string& source, const char* step) {
    std::string sql = fmt::format("SELECT k, amount % 50 b FROM {}", source);
    for (int month = 0; month < 18; ++month) sql = fmt::format("SELECT k, {} b FROM ({})", step, sql);
    return sql;
  };
  for (const char* source : {"t", "t JOIN r USING (k)", "(SELECT k, max(amount) amount FROM t GROUP BY k)",
                             "(FROM t ORDER BY amount LIMIT 4)"}) {
    for (const char* select : {"SELECT k, max(b) FROM ({}) GROUP BY k", "FROM ({}) ORDER BY 1, 2",
                               "FROM ({}) ORDER BY b, k LIMIT 2", "SELECT count(*) FROM ({}) WHERE b > 20",
                               "FROM ({}) QUALIFY rank() OVER (ORDER BY b) = 1"})
      queries.push_back(fmt::format(fmt::runtime(select), chain(source, "if(b > 9, b - 1, b)")));
  }
  queries.push_back(fmt::format("SELECT (SELECT max(b) FROM ({})) FROM r",
                                chain("t WHERE t.k = r.k", "b::TINYINT + b - b")));
  ExpectReferenceAnswers(queries);
}

TEST_F(OwnerStatementsTest, NegativeZeroKeepsItsSign) {
  const std::string zeros = "(SELECT bank, k, amount, x * (k - 2) * 0 z FROM t WHERE k < 3)";
  std::vector<std::string> queries;
  for (const char* rows :
       {"SELECT k, z FROM {}", "SELECT k, z FROM {} JOIN r USING (k)",
        "SELECT k, z FROM {} QUALIFY row_number() OVER (PARTITION BY bank, k ORDER BY amount // 100) = 1",
        "SELECT k, z FROM (FROM {} WHERE bank = 1 ORDER BY k LIMIT 6)"})
    queries.push_back(fmt::format(fmt::runtime(rows), zeros));
  for (const SqlResult& result : RunQueries(queries)) {
    EXPECT_FALSE(result.answer.rows.rows.empty());
    for (const SqlRow& row : result.answer.rows.rows)
      EXPECT_EQ(std::signbit(std::get<double>(row[1])), std::get<BigInt>(row[0]) < 2);
  }
}

TEST_F(OwnerStatementsTest, AReproducibleProductKeepsTheSignOfZero) {
  ExpectReferenceAnswers({"SELECT bank, 1 / product(-x) < 0 FROM t WHERE amount < 3 GROUP BY bank"});
}

TEST_F(OwnerStatementsTest, PatternsWithManyWildcardsAreAnswered) {
  const std::string sql = "SELECT count(*) FROM t WHERE repeat(repeat(status, 1000), 100) ";
  for (const SqlResult& result : RunQueries(
           {sql + "LIKE repeat(repeat('%_', 1000), 50)", sql + "NOT ILIKE repeat('%' || status, 50) || 'z'"}))
    EXPECT_EQ(result.answer.rows.rows, std::vector<SqlRow>{{BigInt(24)}});
}

TEST_F(OwnerStatementsTest, AQuadraticFunctionOfLongStringsFailsItsQuery) {
  const std::string text = "repeat(repeat(status, 1000), 1000)";
  std::vector<std::string> queries;
  for (const char* condition : {"levenshtein({0}, {0} || 'z') > 1", "contains({0} || {0}, {0} || 'z')",
                                "jaro_similarity({0}, upper({0})) > 0", "{0} || {0} LIKE '%' || {0} || 'z'",
                                "regexp_matches({0}, left({0}, 50000) || 'z')",
                                "damerau_levenshtein(left({0}, 40000), right({0}, 40000)) > 1"})
    queries.push_back("SELECT count(*) FROM t WHERE " + fmt::format(fmt::runtime(condition), text));
  const std::vector<SqlResult> results = RunQueries(queries);
  for (size_t index = 0; index < results.size(); ++index)
    EXPECT_THAT(results[index].answer.error.value_or(""), HasSubstr("limit")) << queries[index];
  ExpectReferenceAnswers(
      {"SELECT sum(damerau_levenshtein(repeat(status, 500), repeat('void', 500))) FROM t WHERE x = 0"});
}

TEST_F(OwnerStatementsTest, StringsBeyondTheMemoryLimitFailOnlyTheirQuery) {
  std::vector<std::string> queries = {"SELECT count(*) FROM t"};
  for (const char* text :
       {"repeat(repeat(repeat(status, 1000), 1000), 1000)", "printf('%999999999d', k)",
        "printf('%*d', amount, k)",
        "replace(repeat(repeat(status, 1000), 100), 'v', repeat(repeat(status, 1000), 100))"})
    queries.push_back(fmt::format("SELECT count(*) FROM t WHERE contains({}, 'z')", text));
  const std::vector<SqlResult> results = RunQueries(queries);
  EXPECT_EQ(results[0].answer.rows.rows, std::vector<SqlRow>{{BigInt(24)}});
  for (size_t index = 1; index < results.size(); ++index)
    EXPECT_THAT(results[index].answer.error.value_or(""), HasSubstr("memory")) << queries[index];
  ExpectReferenceAnswers(
      {"SELECT count(*) FROM t WHERE contains(repeat(repeat(status, 1000), 100), 'dvo')",
       "SELECT count(*) FROM t WHERE printf('%5000d', k) LIKE '%3'",
       "SELECT count(*) FROM t WHERE printf('%*d', k, amount) LIKE '%9'",
       "SELECT count(*) FROM t WHERE printf('{" + std::string(200'000, 'a') + "%d', k) <> ''"});
}

}  // namespace
}  // namespace tercet
