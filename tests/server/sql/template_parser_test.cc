#include "server/sql/template_parser.h"

#include <gmock/gmock.h>

#include "common/error.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kSql =
    "-- Overdue loans\r\n"
    "-- param $day date BETWEEN DATE '2026-01-01' AND '2026-12-31'\r\n"
    "-- param $Rate DECIMAL(5, 2) BETWEEN -1 AND 10\n"
    "-- param $1 TEXT IN ('EUR', 'it''s')\n"
    "SELECT '$text' FROM t WHERE a <= $day AND b-$rate > 0 AND c = $1 AND d > $DAY;";

QueryTemplate MakeTemplate() { return ParseTemplate(kSql).value_or(QueryTemplate{}); }

TEST(TemplateParserTest, BindsCanonicalLiterals) {
  EXPECT_EQ(
      MakeTemplate().BindArguments({{"day", "2026-02-03"}, {"rate", "-0.500"}, {"1", "it's"}}),
      "/* normalized */ SELECT '$text' FROM t WHERE a <= CAST('2026-02-03' AS DATE) AND b-CAST('-0.50' AS "
      "DECIMAL(5,2)) > 0 AND c = CAST('it''s' AS VARCHAR) AND d > CAST('2026-02-03' AS DATE)");
  EXPECT_FALSE(ParseTemplate("-- param $x is a comment\nSELECT '$x', $$ $y $$, a$b"));
}

TEST(TemplateParserTest, LineEndingsAndPastedSpacesKeepTheId) {
  const std::string expected = ComputeQueryId("-- A report\n-- param $x BOOLEAN\nSELECT $x AS y");
  EXPECT_EQ(ComputeQueryId("-- A report\r-- param $x BOOLEAN\rSELECT $x AS y"), expected);
  EXPECT_EQ(ComputeQueryId("--\u00a0param\u00a0$x\u2003BOOLEAN\nSELECT\u00a0$x\u00a0AS\u3000y"), expected);
  EXPECT_NE(ComputeQueryId("SELECT '\u00a0'"), ComputeQueryId("SELECT ' '"));
}

TEST(TemplateParserTest, RefusesInvalidArguments) {
  const std::vector<std::pair<std::string, std::string>> arguments = {
      {"day", "2026-02-30"}, {"day", "2027-01-01"}, {"day", "3.2.2026"}, {"rate", "0.001"},
      {"rate", "10.01"},     {"rate", "1 OR true"}, {"rate", ""},        {"1", "eur"}};
  for (const auto& argument : arguments) {
    EXPECT_THAT([&] { MakeTemplate().BindArguments(MakeTemplate().AddExampleArguments({argument})); },
                ThrowsMessage<UserError>(HasSubstr("$" + argument.first)));
  }
  EXPECT_THAT([] { MakeTemplate().BindArguments({}); }, ThrowsMessage<UserError>(HasSubstr("--param")));
}

TEST(TemplateParserTest, RefusesInvalidDeclarations) {
  for (const std::string comment :
       {"", "param $x INTEGER", "param $x INTEGER IN ()", "param $x DOUBLE IN (1)",
        "param $x TINYINT IN (300)", "param $y BOOLEAN", "param $x BOOLEAN\n-- param $x BOOLEAN",
        "param $x INTEGER BETWEEN 1 AND 2 OR 3"}) {
    EXPECT_THROW(ParseTemplate("-- " + comment + "\nSELECT $x"), UserError) << comment;
  }
}

TEST(TemplateParserTest, MatchesTheLiteralsOfClients) {
  const auto match = [](const std::string& suffix) {
    return MatchTemplate(
        MakeTemplate(),
        "SELECT '$text'\nFROM t WHERE a <= DATE '2026-02-03' AND b-(-0.5) > 0 AND c = 'EUR' AND d > " +
            suffix);
  };
  EXPECT_EQ(match("'2026-02-03'::date;"),
            (QueryArguments{{"day", "2026-02-03"}, {"rate", "-0.5"}, {"1", "EUR"}}));
  for (const char* suffix : {"'2026-02-04'", "'2026-02-03' OR true", "a", ""}) EXPECT_FALSE(match(suffix));
}

}  // namespace
}  // namespace tercet
