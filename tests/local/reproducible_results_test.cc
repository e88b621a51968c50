// A subplan with several valid results has one result per query (I9).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ranges>

#include "tests/local/support/example_federation.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

constexpr int kKeyCount = 6;
constexpr int kRowCount = 600;  // of each owner

// In each row, p + q = 100. The sum of the amounts depends on their order.
class ReproducibleResultsTest : public ::testing::TestWithParam<size_t> {
 protected:
  ReproducibleResultsTest()
      : federation_(
            MakeFederation("CREATE TABLE t (bank INTEGER NOT NULL, id INTEGER, k INTEGER, name VARCHAR, "
                           "tie INTEGER, p INTEGER, q INTEGER, amount DOUBLE);",
                           "[tables.t]\nowners = ['a', 'b']\nallow_row_level_release = true\n"
                           "owner_column = { name = 'bank', values = { a = 1, b = 2 } }\n"),
            GetParam()) {
    federation_.SetBucketScale(1000);
    for (const auto& [owner, bank] : {std::pair("a", 1), std::pair("b", 2)}) {
      federation_.AddQuery(
          "t", owner,
          fmt::format("SELECT {0}, i, i % {1}, 'n' || i % {1}, i // 7 % 2, h % 99 + 1, 99 - h % 99, "
                      "h % 100003 / 100 FROM (SELECT i, (i * i + {0}) * 7919 h FROM range({2}) "
                      "r(i))",
                      bank, kKeyCount, kRowCount));
    }
  }

  // `expected` has the one value of each query's answer.
  void ExpectAnswers(const std::vector<std::pair<std::string, SqlValue>>& expected) {
    std::vector<std::string> queries;
    std::ranges::copy(expected | std::views::keys, std::back_inserter(queries));
    const std::vector<SqlResult> results = RunSqlBatch(federation_, federation_.GetCatalog(), queries, {});
    for (size_t index = 0; index < queries.size(); ++index) {
      EXPECT_EQ(results[index].refusal, std::nullopt) << queries[index];
      EXPECT_EQ(results[index].answer.rows.rows, std::vector<SqlRow>{{expected[index].second}})
          << queries[index];
    }
  }

  TestFederation federation_;
};

TEST_P(ReproducibleResultsTest, ReferencesToAFloatingPointAggregateAgree) {
  std::vector<std::pair<std::string, SqlValue>> expected;
  for (const auto& [groups, count] : {std::pair("k", kKeyCount), std::pair("bank, k", 2 * kKeyCount)}) {
    for (const char* call : {"sum(amount)", "avg(amount)", "var_pop(amount)"}) {
      expected.emplace_back(
          fmt::format("WITH r AS (SELECT {} a, count(DISTINCT p) b FROM t GROUP BY {}) "
                      "SELECT count(*) FILTER (b % 1000 > 0) FROM r WHERE a IN (SELECT a FROM r)",
                      call, groups),
          BigInt(count));
    }
  }
  ExpectAnswers(expected);
}

TEST_P(ReproducibleResultsTest, ReferencesToAPartitionTotalAgree) {
  std::vector<std::pair<std::string, SqlValue>> expected;
  for (const char* source : {"t", "(SELECT k, p, sum(amount) amount FROM t GROUP BY k, p)",
                             "(SELECT k, p, sum(amount) amount FROM t GROUP BY bank, k, p)"}) {
    for (const char* select : {"w WHERE a IN (SELECT a FROM w WHERE p > 0)",
                               "w JOIN (SELECT k, max(a) m FROM w GROUP BY k) USING (k) WHERE a = m"}) {
      expected.emplace_back(
          fmt::format("WITH w AS (SELECT k, p, sum(amount) OVER (PARTITION BY k) a FROM {}) "
                      "SELECT count(DISTINCT k) FROM {}",
                      source, select),
          BigInt(kKeyCount));
    }
  }
  ExpectAnswers(expected);
}

TEST_P(ReproducibleResultsTest, ReferencesAreJoinedOnTheKeyIndexOfTheEvaluatedCopy) {
  const std::string totals = "WITH r AS (SELECT k, sum(amount) a FROM t GROUP BY k) SELECT count(*) FROM ";
  ExpectAnswers(
      {{totals + "r x JOIN r y USING (k) WHERE x.a = y.a", BigInt(kKeyCount)},
       {totals + "r x FULL JOIN (FROM r WHERE k > 1) y USING (k) WHERE x.a IS DISTINCT FROM y.a", BigInt(2)},
       {totals + "r x JOIN r y ON x.k = y.k + 1 WHERE x.a <> y.a", BigInt(kKeyCount - 1)},
       {totals + "t JOIN r USING (k) WHERE a = (SELECT max(a) FROM r)", BigInt(2 * kRowCount / kKeyCount)},
       {totals +
            "(SELECT k FROM (FROM r UNION ALL FROM r) GROUP BY k HAVING min(a) = max(a) AND count(*) = 2)",
        BigInt(kKeyCount)}});
}

TEST_P(ReproducibleResultsTest, RepeatedTextAgrees) {
  ExpectAnswers(
      {{"SELECT count(m) FROM (SELECT median(p) m FROM t WHERE id < 90 GROUP BY k HAVING sum(amount) IN "
        "(SELECT sum(amount) FROM t WHERE id < 90 GROUP BY k))",
        BigInt(kKeyCount)}});
}

TEST_P(ReproducibleResultsTest, OwnersEvaluateAFunctionOfTheGroupsForEachReference) {
  ExpectAnswers({{"WITH r AS (SELECT name, sum(amount) a FROM t GROUP BY name) "
                  "SELECT count(DISTINCT md5(name)) FROM r WHERE a IN (SELECT a FROM r)",
                  BigInt(kKeyCount)},
                 {"WITH r AS (SELECT name, sum(amount) a FROM t GROUP BY name) SELECT count(*) FROM r x JOIN "
                  "r y ON x.a = y.a WHERE upper(x.name) < lower(y.name)",
                  BigInt(kKeyCount)},
                 {"SELECT count(DISTINCT h) FROM (SELECT md5(name) h, round(sum(amount)) s FROM t GROUP BY "
                  "CUBE (name, tie)) WHERE s > 0",
                  BigInt(kKeyCount)},
                 {"WITH r AS (SELECT name, sum(amount) a FROM t GROUP BY name), s AS (SELECT name, sum(a) b "
                  "FROM r GROUP BY name) "
                  "SELECT count(*) FROM s x, s y, r WHERE x.b = y.b AND y.b = a AND upper(x.name) = "
                  "upper(r.name) AND reverse(y.name) <> ''",
                  BigInt(kKeyCount)}});
}

// The window becomes a join with an aggregate of a copy of its input.
TEST_P(ReproducibleResultsTest, ACopyThatAPassMakesAgrees) {
  std::vector<std::pair<std::string, SqlValue>> expected;
  for (const auto& [groups, count] : {std::pair("k", kKeyCount), std::pair("bank, k", 2 * kKeyCount)}) {
    expected.emplace_back(
        fmt::format("SELECT count(n + b) FROM (SELECT b, count(*) OVER (PARTITION BY a) n FROM (SELECT "
                    "sum(amount) a, median(p) b FROM t WHERE id < 90 GROUP BY {}))",
                    groups),
        BigInt(count));
  }
  ExpectAnswers(expected);
}

TEST_P(ReproducibleResultsTest, ReferencesToTiedRowsAgree) {
  const std::vector<std::pair<const char*, int>> relations = {
      {"FROM t ORDER BY tie LIMIT 3", 3},
      {"FROM t WHERE bank = 1 LIMIT 5", 5},
      {"SELECT DISTINCT ON (k) * FROM t ORDER BY tie", kKeyCount},
      {"FROM t QUALIFY row_number() OVER (PARTITION BY bank, k ORDER BY tie) = 1", 2 * kKeyCount},
      {"FROM (VALUES (1, 30, 70), (1, 10, 90), (1, 80, 20)) v(tie, p, q) ORDER BY tie LIMIT 1", 1}};
  std::vector<std::pair<std::string, SqlValue>> expected;
  expected.reserve(relations.size());
  for (const auto& [relation, count] : relations) {
    expected.emplace_back(
        fmt::format("WITH r AS ({}) SELECT (SELECT sum(p) FROM r) + (SELECT sum(q) FROM r)", relation),
        BigInt(100 * count));
  }
  ExpectAnswers(expected);
}

TEST_P(ReproducibleResultsTest, TheSmallestValueBreaksTheTiesOfAnOwnersArgMax) {
  ExpectAnswers(
      {{"SELECT count(*) FROM (SELECT 1 FROM t GROUP BY bank, k HAVING arg_max(p, tie) = min(p) FILTER (tie "
        "= 1) "
        "AND arg_min(q, tie) = min(q) FILTER (tie = 0))",
        BigInt(2 * kKeyCount)}});
}

// The filter moves into one copy, which shifts the rows of the other partitions in DuckDB's segment tree.
TEST_P(ReproducibleResultsTest, RunningSumsDoNotDependOnOtherPartitions) {
  ExpectAnswers(
      {{"WITH r AS (SELECT bank, id, k, sum(amount) OVER (PARTITION BY bank, k ORDER BY id) a FROM t) "
        "SELECT count(*) FROM (SELECT bank, id, a FROM r WHERE k IN (1, 4)) x JOIN r USING (bank, id) "
        "WHERE x.a = r.a",
        BigInt(2 * 2 * kRowCount / kKeyCount)}});
}

TEST_P(ReproducibleResultsTest, ReferencesWithDifferentFiltersAgree) {
  const std::string groups = "WITH g AS (SELECT name, tie, sum(amount) s FROM t GROUP BY 1, 2) ";
  const std::string pairs = groups + "SELECT count(*) FROM g a JOIN g b ON a.s = b.s WHERE ";
  ExpectAnswers(
      {{pairs + "a.name IN ('n1', 'n2') AND b.name IN ('n2', 'n3')", BigInt(2)},
       {pairs + "a.name = 'n1' AND b.tie = 1", BigInt(1)},
       {pairs + "a.tie = 0 AND b.tie = 1", BigInt(0)},
       {groups + "SELECT count(*) FROM g a, g b WHERE a.s <> b.s AND a.name = 'n1' AND b.name > 'n3'",
        BigInt(8)},
       {groups + "SELECT max(upper(a.name)) FROM g a JOIN g b ON a.s = b.s WHERE a.name = 'n1'",
        std::string("N1")}});
}

TEST_P(ReproducibleResultsTest, CallsWithOneOrderSelectTheSameRow) {
  const auto count_groups = [](const char* condition, const char* rows = "t") {
    return std::pair<std::string, SqlValue>(
        fmt::format("SELECT count(*) FROM (SELECT 1 FROM {} GROUP BY k HAVING {})", rows, condition),
        BigInt(kKeyCount));
  };
  ExpectAnswers({count_groups("first(p) + first(q) = 100"),
                 count_groups("first(p) + first(q) = 100", "t WHERE bank = 1"),
                 count_groups("last(p / 2 ORDER BY tie) + last(q / 2 ORDER BY tie) = 50"),
                 count_groups("first(p ORDER BY tie) + any_value(q ORDER BY tie) = 100"),
                 count_groups("first(id * 2 + bank) <> last(id * 2 + bank)"),
                 count_groups("string_agg(bank, '') || string_agg(3 - bank, '') IN ('1221', '2112')",
                              "t WHERE id < 6")});
}

TEST_P(ReproducibleResultsTest, SlicesOfTiedRowsAddUp) {
  std::vector<std::pair<std::string, SqlValue>> expected;
  for (const char* rows : {"t ORDER BY tie LIMIT 9", "t WHERE bank = 1 ORDER BY tie LIMIT 9",
                           "t LIMIT 9 OFFSET 5", "t WHERE id < 9 AND bank = 1 ORDER BY tie"}) {
    expected.emplace_back(fmt::format("WITH x AS (FROM {}) SELECT (SELECT sum(p) FROM (FROM x LIMIT 2)) + "
                                      "(SELECT sum(p) FROM (FROM x OFFSET 2)) + sum(q) FROM x",
                                      rows),
                          BigInt(900));
    expected.emplace_back(fmt::format("WITH x AS (FROM {}) SELECT (SELECT sum(100 - q) FROM (FROM x LIMIT "
                                      "2)) + (SELECT sum(p) FROM (FROM x OFFSET 2)) - sum(p) FROM x",
                                      rows),
                          BigInt(0));
  }
  ExpectAnswers(expected);
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, ReproducibleResultsTest, ::testing::Values(1, 4));

}  // namespace
}  // namespace tercet
