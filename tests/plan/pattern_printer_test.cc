#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/duckdb.h"
#include "plan/sql_printer.h"

namespace tercet {
namespace {

using enum Function;

constexpr std::array kFunctions = {kLike,       kNotLike,       kIlike,       kNotIlike,      kGlob,
                                   kLikeEscape, kNotLikeEscape, kIlikeEscape, kNotIlikeEscape};

bool HasEscape(Function function) { return GetFunctionName(function).ends_with("escape"); }

// The text is c0, the pattern c1, and the escape string c2.
std::string PrintCall(Function function) {
  std::vector<ExpressionPtr> arguments = {MakeColumn(0, kVarcharType), MakeColumn(1, kVarcharType),
                                          MakeColumn(2, kVarcharType)};
  if (!HasEscape(function)) arguments.pop_back();
  return PrintExpression(MakePredicate(function, std::move(arguments)));
}

TEST(PatternPrinterTest, MatchesLikeDuckDb) {
  DuckDbConnection connection{DuckDbDatabase()};
  connection.Execute(
      "CREATE MACRO draw_text(seed, alphabet, max_length) AS array_to_string([alphabet[1 + (hash(seed || '/' "
      "|| n) "
      "% length(alphabet))::INTEGER] FOR n IN range((hash(seed) % (max_length + 1))::INTEGER)], '')");
  for (const char* alphabet : {"'aAäÄ%%_!' || chr(0)", "'ab%%_'", "'aä**?\\'", "'ab*[[]]!-'"}) {
    connection.Execute(
        fmt::format("CREATE OR REPLACE TABLE t AS FROM (SELECT draw_text(range, {0}, 5) c0 FROM range(100) "
                    "UNION SELECT NULL), "
                    "(SELECT draw_text(-range, {0}, 7) c1 FROM range(2000) UNION SELECT NULL)",
                    alphabet));
    for (const Function function : kFunctions) {
      // DuckDB raises an error for a pattern that ends with its escape character.
      const std::string sql = fmt::format(
          "FROM t, unnest({}) e(c2) WHERE CASE WHEN ends_with(c1, if(c2 = '', chr(0), c2)) THEN false "
          "ELSE {} IS DISTINCT FROM \"{}\"(c0, c1{}) END LIMIT 3",
          HasEscape(function) ? "['', '!', '%', NULL]" : "['']", PrintCall(function),
          GetFunctionName(function), HasEscape(function) ? ", c2" : "");
      EXPECT_EQ(connection.QueryRows(sql).rows, std::vector<SqlRow>()) << sql;
    }
  }
}

TEST(PatternPrinterTest, ManyWildcardsNeedNeitherRecursionNorExponentialTime) {
  DuckDbConnection connection{DuckDbDatabase()};
  for (const Function function : kFunctions) {
    const std::string sql = fmt::format(
        "SELECT count_if({0}), count(*) FROM (VALUES (repeat('a', 2000000), repeat('{1}', 1000000), '!'), "
        "(repeat('a', 200), repeat('{1}', 50) || 'b', '!')) t(c0, c1, c2)",
        PrintCall(function), function == kGlob ? "*?" : "%_");
    EXPECT_EQ(connection.QueryRows(sql).rows.at(0), (SqlRow{BigInt(1), BigInt(2)})) << sql;
  }
}

TEST(PatternPrinterTest, TryCatchesAnInvalidEscape) {
  DuckDbConnection connection{DuckDbDatabase()};
  for (const char* row : {"'ab', 'a!', '!'", "'ab', 'ab', '!!'"}) {
    const std::string source =
        fmt::format("({}) FROM (VALUES ({})) t(c0, c1, c2)", PrintCall(kLikeEscape), row);
    EXPECT_THROW(connection.QueryRows("SELECT " + source), DuckDbError);
    EXPECT_TRUE(IsNull(connection.QueryRows("SELECT TRY" + source).rows.at(0).at(0)));
  }
}

}  // namespace
}  // namespace tercet
