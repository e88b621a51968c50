#include "server/sql/query_identity.h"

#include <gmock/gmock.h>

#include <random>

#include "common/duckdb.h"
#include "common/error.h"
#include "common/text_table.h"

namespace tercet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(QueryIdentityTest, LayoutsShareAnId) {
  for (const auto& [left, right] : std::vector<std::pair<std::string, std::string>>{
           {"SELECT count(*),sum(a)FROM t;", "SELECT count ( * ) , sum( a ) -- total\nFROM t"},
           {"SELECT a=-1,b*-2,c<=+3,t.d::INT", "SELECT a = - 1, b * -2, c <= +3, t . d :: INT"},
           {"SELECT DATE'2027-01-01','a'AS\"b\",1+2", "SELECT DATE '2027-01-01', 'a' AS \"b\", 1 + 2"},
           {"-- param $x BOOLEAN\nSELECT($x),1", "-- param $x BOOLEAN\nSELECT ( $x ) , 1"}}) {
    EXPECT_EQ(ComputeCanonicalId(left), ComputeCanonicalId(right)) << left;
  }
}

TEST(QueryIdentityTest, ASpaceThatChangesTheMeaningChangesTheId) {
  for (const auto& [left, right] :
       std::vector<std::pair<std::string, std::string>>{{"1e2", "1 e2"},
                                                        {"1_0", "1 _0"},
                                                        {"x'41'", "x '41'"},
                                                        {"E'a'", "E 'a'"},
                                                        {"a!=b", "a! =b"},
                                                        {"a//b", "a/ /b"},
                                                        {"a--b", "a- -b"},
                                                        {"'a'\n'b'", "'a' 'b'"},
                                                        {"'a b'", "'a  b'"},
                                                        {"a[b::c]", "a[b: :c]"}}) {
    EXPECT_NE(ComputeCanonicalId("SELECT " + left), ComputeCanonicalId("SELECT " + right)) << left;
  }
}

TEST(QueryIdentityTest, TheCanonicalFormKeepsTheAnswerOfDuckDb) {
  const std::vector<std::string> operands = {
      "1",        "2.5", ".5",  "3.",    "1e2",  "1.e-2",  ".1E+1",         "1_0",
      "1_0.2_5",  "e",   "t.e", "-(-e)", "(e)",  "e::INT", "[7,8][1:1][1]", "abs(e)",
      "'4'::INT", "~e",  "@e",  "3!",    "x'41'"};
  const std::vector<std::string> operators = {
      ",", "+", "-", "*", "/", "//", "%", "**", "<=", "<>", "!=", "=", "<<", "&", "||", "AND", "AS"};
  const std::vector<std::string> separators = {"", "", " ", "\n", " /**/ "};
  DuckDbConnection connection{DuckDbDatabase()};
  std::mt19937 generator(1);
  size_t compared_count = 0;
  for (size_t iteration = 0; iteration < 3000; ++iteration) {
    std::string sql = "SELECT ";
    for (const auto* tokens : {&operands, &separators, &operators, &separators, &operands})
      sql += (*tokens)[generator() % tokens->size()];
    sql += " FROM (SELECT 3 AS e)t";
    RowSet expected;
    try {
      expected = connection.QueryRows(sql);
    } catch (const DuckDbError&) {
      continue;
    }
    ++compared_count;
    const RowSet actual = connection.QueryRows(CanonicalizeSql(sql));
    EXPECT_TRUE(actual.rows == expected.rows && actual.column_names == expected.column_names) << sql;
  }
  EXPECT_GT(compared_count, 1000);
}

TEST(QueryIdentityTest, RefusesBlanksThatAreNoWordBoundaries) {
  for (const char* sql : {"/* it's */ FROM t u\u00a0WHERE\u00a0b", "/* \" */ FROM t u\u2003LIMIT\u2003b",
                          "/* $$ */ FROM t\u3000u", "/* -- */ FROM t\u00a0u", "SELECT E'\\'' FROM t\u00a0u",
                          "SELECT a$$ FROM t\u00a0u", "FROM t u\u3164WHERE\u3164b",
                          "FROM t u\u2800WHERE\u2800b", "FROM t u\u200cv"}) {
    EXPECT_THROW(CheckWordBoundaries(sql), UserError) << sql;
  }
  for (const char* sql : {"SELECT\u00a0a FROM\u3000t", "-- it's\nSELECT\u00a0a",
                          "/* it's\u00a0so */ SELECT a", "SELECT größe, \"a\u3164b\""})
    EXPECT_NO_THROW(CheckWordBoundaries(sql)) << sql;
}

TEST(QueryIdentityTest, NotesWhatAReaderCouldMistake) {
  EXPECT_THAT(ListReadingNotes("-- A title\nSELECT a - b / c FROM t;\n"), testing::IsEmpty());
  EXPECT_THAT(ListReadingNotes("SELECT a FROM t /* /* old */ WHERE b -- */"),
              ElementsAre("Without its comments, the query is: SELECT a FROM t"));
  EXPECT_THAT(ListReadingNotes("FROM t u\U0010fffdWHERE"),
              ElementsAre(HasSubstr("u\\U0010fffdWHERE is one name")));
  EXPECT_EQ(EscapeInvisibleCharacters("ä\u00a0\u3164 "), "ä\\u00a0\\u3164 ");
}

}  // namespace
}  // namespace tercet
