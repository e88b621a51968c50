#include "server/answer_writer.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "common/duckdb.h"
#include "common/error.h"
#include "common/files.h"

namespace tercet {
namespace {

constexpr const char* kQuery = R"(
  SELECT * FROM (VALUES ('a,"b"', -1.50::DECIMAL(38,2), DATE '2026-12-31', 0.1::DOUBLE, true, 170141183460469231731687303715884105727),
                        ('', NULL, NULL, 'inf', false, 1), (NULL, 0, DATE '0001-01-01', 1e300, NULL, NULL))
    AS answer("it's ""text""", amount, day, ratio, flag, total))";

class AnswerWriterTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  DuckDbConnection connection_{DuckDbDatabase({.enable_external_access = true})};
};

TEST_F(AnswerWriterTest, CsvEqualsDuckDbsOwnCopy) {
  for (const std::string query : {kQuery, "SELECT 1 AS x, 2 AS x", "SELECT 1 AS x WHERE false"}) {
    const std::filesystem::path path = directory_.GetPath() / "expected.csv";
    connection_.Execute("COPY (" + query + ") TO " + QuoteString(path.string()) + " (HEADER)");
    EXPECT_EQ(FormatAnswer(connection_.QueryRows(query), AnswerFormat::kCsv), ReadFile(path));
  }
}

TEST_F(AnswerWriterTest, ParquetKeepsValuesAndIsReproducible) {
  const RowSet answer =
      connection_.QueryRows(std::string("SELECT * REPLACE (total // 100 AS total) FROM (") + kQuery + ")");
  const std::filesystem::path path = directory_.GetPath() / "answer.parquet";
  WriteAnswer(answer, AnswerFormat::kParquet, path);
  EXPECT_EQ(connection_.QueryRows("FROM read_parquet(" + QuoteString(path.string()) + ")").rows, answer.rows);
  EXPECT_EQ(FormatAnswer(answer, AnswerFormat::kParquet), ReadFile(path));
  EXPECT_THROW(FormatAnswer(connection_.QueryRows(kQuery), AnswerFormat::kParquet), UserError);  // 39 digits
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

}  // namespace
}  // namespace tercet
