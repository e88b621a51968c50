#include "server/answers/answer_writer.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "common/duckdb.h"
#include "common/error.h"
#include "common/files.h"
#include "server/api/row_encoding.h"

namespace tercet {
namespace {

constexpr const char* kQuery = R"(
  SELECT * FROM (VALUES ('a,"b"', -1.50::DECIMAL(38,2), DATE '2026-12-31', 0.1::DOUBLE, true, 170141183460469231731687303715884105727),
                        ('', NULL, NULL, 'inf', false, 1), (NULL, 0, DATE '0001-01-01', 1e300, NULL, NULL))
    AS answer("it's ""text""", amount, day, ratio, flag, total))";

// Pseudo-random values of every type and magnitude, and strings with each ASCII character.
constexpr const char* kVariedQuery = R"(
  SELECT chr(i::INTEGER % 128) || ['', ' ', 'é', chr(10), '"'][1 + i % 5] AS text, (h // pow(3, i % 40)::BIGINT) AS count,
    (h % 1000 * 0.001)::DECIMAL(3,3) AS share, (h // pow(7, i % 22)::BIGINT * 0.0001)::DECIMAL(38,4) AS amount,
    h::HUGEINT * h AS total, (h // pow(10, i % 19)::BIGINT) * pow(10, i % 60 - 30) AS ratio,
    DATE '1970-01-01' + (h % pow(10, i % 10)::BIGINT)::INTEGER AS day,
    make_timestamp(h // pow(10, i % 19)::BIGINT * pow(10, i % 19 // 2)::BIGINT) AS time
  FROM (SELECT range AS i, (hash(range) >> 1)::BIGINT - (1::BIGINT << 62) AS h FROM range(2000))
  UNION ALL BY NAME SELECT 'infinity'::DATE AS day, '-infinity'::TIMESTAMP AS time, -0.0::DOUBLE AS ratio)";
constexpr const char* kSingleColumnQuery = "FROM (VALUES (NULL), (''), (NULL), ('x'), (NULL))";

class AnswerWriterTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  DuckDbConnection connection_{DuckDbDatabase({.enable_external_access = true})};
};

TEST_F(AnswerWriterTest, CsvEqualsDuckDbsOwnCopy) {
  for (const std::string query : {kQuery, kVariedQuery, kSingleColumnQuery, "SELECT 'nan'::DOUBLE AS x",
                                  "SELECT 1 AS \"a,b\"", "SELECT 1 AS x WHERE false"}) {
    const std::filesystem::path path = directory_.GetPath() / "expected.csv";
    connection_.Execute("COPY (" + query + ") TO " + QuoteString(path.string()) + " (HEADER)");
    EXPECT_EQ(FormatAnswer(connection_.QueryRows(query), AnswerFormat::kCsv), ReadFile(path));
  }
}

TEST_F(AnswerWriterTest, ParquetKeepsValuesAndIsReproducible) {
  for (const std::string& query :
       std::vector<std::string>{std::string("SELECT * REPLACE (total // 100 AS total) FROM (") + kQuery + ")",
                                kVariedQuery, kSingleColumnQuery, "SELECT 1 WHERE false"}) {
    const RowSet answer = connection_.QueryRows(query);
    const std::filesystem::path path = directory_.GetPath() / "answer.parquet";
    WriteAnswer(answer, AnswerFormat::kParquet, path);
    EXPECT_EQ(connection_.QueryRows("FROM read_parquet(" + QuoteString(path.string()) + ")").rows,
              answer.rows);
    EXPECT_EQ(FormatAnswer(answer, AnswerFormat::kParquet), ReadFile(path));
  }
  EXPECT_THROW(FormatAnswer(connection_.QueryRows(kQuery), AnswerFormat::kParquet), UserError);  // 39 digits
}

TEST_F(AnswerWriterTest, JsonHasTheValuesOfDuckDbsOwnCopy) {
  for (const std::string query : {kVariedQuery, "SELECT true AS x", "SELECT 1 AS x WHERE false"}) {
    const std::filesystem::path path = directory_.GetPath() / "expected.json";
    connection_.Execute("COPY (" + query + ") TO " + QuoteString(path.string()) + " (ARRAY)");
    EXPECT_EQ(nlohmann::json::parse(FormatAnswer(connection_.QueryRows(query), AnswerFormat::kJson)),
              nlohmann::json::parse(ReadFile(path)));
  }
}

TEST_F(AnswerWriterTest, RowsSurviveTheirEncoding) {
  for (const std::string query : {kQuery, kVariedQuery, kSingleColumnQuery}) {
    const RowSet answer = connection_.QueryRows(query);
    EXPECT_EQ(nlohmann::json(answer).get<RowSet>().rows, answer.rows);
  }
}

TEST_F(AnswerWriterTest, JsonKeepsEveryDigit) {
  const RowSet answer = connection_.QueryRows(
      "SELECT 'a\"b' AS name, NULL::INTEGER AS absent, 1234567890123456789.01::DECIMAL(38,2) AS amount, "
      "12345678901234567890123::HUGEINT AS total, 12345678901234.5678::DECIMAL(18,4) AS price");
  const std::string text = FormatAnswer(answer, AnswerFormat::kJson);
  EXPECT_EQ(nlohmann::json::parse(text).at(0).at("name"), "a\"b");
  for (const char* field : {"\"absent\":null", "\"amount\":1234567890123456789.01",
                            "\"total\":12345678901234567890123", "\"price\":12345678901234.5678"}) {
    EXPECT_THAT(text, testing::HasSubstr(field));
  }
}

TEST_F(AnswerWriterTest, ATableAlignsNumbersAndEscapesControlCharacters) {
  const RowSet answer =
      connection_.QueryRows("FROM (VALUES ('Zürich', 1.5), (chr(27) || '[2J', NULL)) AS t(city, amount)");
  EXPECT_EQ(FormatAnswer(answer, AnswerFormat::kTable),
            "city     amount\n"
            "-------  ------\n"
            "Zürich      1.5\n"
            "\\x1b[2J    NULL\n");
}

TEST(ParquetAnswerTest, KeepsWideTypesWhateverTheirValues) {
  DuckDbConnection connection{DuckDbDatabase({.enable_external_access = true})};
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "answer.parquet";
  const RowSet expected = connection.QueryRows(
      "SELECT '-9999999999999999.99'::DECIMAL(38,2) AS narrow, '-10000000000000000'::DECIMAL(38,2) AS wide, "
      "'0.5'::DECIMAL(38,18) AS fraction, '0'::DECIMAL(38,30) AS tiny");
  WriteAnswer(expected, AnswerFormat::kParquet, path);
  const RowSet actual = connection.QueryRows("FROM " + QuoteString(path.string()));
  EXPECT_EQ(actual.rows, expected.rows);
  EXPECT_EQ(actual.column_types, expected.column_types);
}

TEST_F(AnswerWriterTest, JsonHasNoBareInfinity) {
  const RowSet rows{{"ratio"}, {kDoubleType}, {{-std::numeric_limits<double>::infinity()}}};
  EXPECT_EQ(FormatAnswer(rows, AnswerFormat::kJson), "[\n\t{\"ratio\":\"-Infinity\"}\n]\n");
}

TEST_F(AnswerWriterTest, SpreadsheetTextIsNoFormula) {
  const RowSet rows{
      {"@name", "n"}, {kVarcharType, kBigintType}, {{" =1+1", BigInt(-5)}, {"a;=1", {}}, {"", {}}}};
  EXPECT_EQ(FormatAnswer(rows, AnswerFormat::kSpreadsheet).substr(3),
            "\"'@name\",\"n\"\n\"' =1+1\",-5\n\"a;=1\",\n\"\",\n");
}

}  // namespace
}  // namespace tercet
