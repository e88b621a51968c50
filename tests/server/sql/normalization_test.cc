// An approval covers every text with one normalized form, so DuckDB must give all of them one meaning.
#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "common/duckdb.h"
#include "server/sql/sql_tokens.h"

namespace tercet {
namespace {

using Fragments = std::vector<std::string>;

// Each contains characters that open or close another construct.
const Fragments kOperands = {"1",         "2.5",     "1e2",      "1_0",           "'a'",
                             "'--  b'",   "'/*  c'", "'*/  d'",  "'e''  f'",      "'g\\'",
                             "E'\\'  h'", "e'\\\\'", "$$'  i$$", "$t$ $$  --$t$", "'\"  j'",
                             "\"k  '\"",  "l$$",     "N'm  '",   "x'41'"};
const Fragments kOperators = {",", ",", ",", "||", "-", "*", "/", ""};
// Without Unicode spaces: DuckDB replaces them in a pass of its own, which mistakes quotes in block comments
// for strings.
const Fragments kSeparators = {"",         "",         " ",        "\n",          "\r",    "\t\f",
                               "\v",       "-- '\n",   "-- \"\r",  "-- /*\n",     "/**/",  "/* ' */",
                               "/* \" */", "/* $$ */", "/* -- */", "/* /* */ */", "/*\n*/"};

std::string GenerateQuery(std::mt19937& generator) {
  std::string sql = "SELECT ";
  const auto append_token = [&](const Fragments& tokens) {
    for (const Fragments* fragments : {&tokens, &kSeparators, &kSeparators})
      sql += (*fragments)[generator() % fragments->size()];
  };
  append_token(kOperands);
  for (size_t count = 1 + generator() % 2; count > 0; --count) {
    append_token(kOperators);
    append_token(kOperands);
  }
  return sql + " FROM (SELECT 3 AS \"k  '\", 4 AS l$$)";
}

std::optional<RowSet> TryQuery(DuckDbConnection& connection, const std::string& sql) {
  try {
    return connection.QueryRows(sql);
  } catch (const DuckDbError&) {
    return std::nullopt;
  }
}

TEST(SqlNormalizationTest, KeepsTheAnswerOfDuckDb) {
  DuckDbConnection connection{DuckDbDatabase()};
  std::mt19937 generator(1);
  size_t compared_count = 0;
  for (size_t iteration = 0; iteration < 3000; ++iteration) {
    const std::string sql = GenerateQuery(generator);
    const std::optional<RowSet> expected = TryQuery(connection, sql);
    if (!expected) continue;
    ++compared_count;
    const RowSet actual = TryQuery(connection, NormalizeSql(sql)).value_or(RowSet());
    EXPECT_TRUE(actual.rows == expected->rows && actual.column_names == expected->column_names)
        << ::testing::PrintToString(sql);
  }
  EXPECT_GT(compared_count, 500);
}

}  // namespace
}  // namespace tercet
