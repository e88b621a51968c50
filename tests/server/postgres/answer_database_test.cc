#include "server/postgres/answer_tables/answer_database.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "server/postgres/error.h"

namespace tercet::postgres {
namespace {

constexpr int64_t kUnixTime = int64_t{2} * 86'400;  // 1970-01-03

// The report `r`, whose answer at index N has the date 1970-01-01 plus N days.
AnswerQuery MakeQuery(const std::string& sql, const std::vector<RowSet>& answers) {
  ReleasedReport report{.name = "r", .columns = {answers.back().column_names, answers.back().column_types}};
  for (size_t day = 1; day <= answers.size(); ++day)
    report.answers.push_back({fmt::format("1970-01-{:02}", day)});
  return {sql, {report}, kUnixTime};
}

std::vector<SqlRow> RunOnAnswers(const std::string& sql, const std::vector<RowSet>& answers,
                                 const std::set<size_t>& indexes) {
  LoadedAnswers loaded;
  for (const size_t index : indexes) loaded[index] = answers.at(index);
  return RunAnswerQuery(MakeQuery(sql, answers), {loaded}).UnpackRows().rows;
}

RowSet MakeAnswer(std::string_view type, const SqlValue& value) {
  return {{"v"}, {ParseType(type)}, {{value}}};
}

using PruningCase = std::pair<std::string, std::set<size_t>>;
class AnswerPruningTest : public testing::TestWithParam<PruningCase> {};

TEST_P(AnswerPruningTest, SelectsTheExpectedAnswersAndKeepsTheResult) {
  const auto& [from_clause, expected_indexes] = GetParam();
  const std::string sql = "FROM " + from_clause + " ORDER BY ALL";
  const std::vector<RowSet> answers = {MakeAnswer("INTEGER", BigInt(1)), MakeAnswer("INTEGER", BigInt(2)),
                                       MakeAnswer("INTEGER", BigInt(3))};
  EXPECT_EQ(PlanAnswerQuery(MakeQuery(sql, answers)).answer_indexes.at(0), expected_indexes);
  EXPECT_EQ(RunOnAnswers(sql, answers, expected_indexes), RunOnAnswers(sql, answers, {0, 1, 2}));
}

INSTANTIATE_TEST_SUITE_P(
    Statements, AnswerPruningTest,
    testing::ValuesIn(std::vector<PruningCase>{
        {"answers.r WHERE business_date > '1970-01-01' AND v < 3", {1, 2}},
        {"answers.r WHERE answers.r.business_date = current_date - 1", {1}},
        {"answers.R WHERE business_date >= current_timestamp - INTERVAL 1 DAY AND day(business_date) <> 2",
         {2}},
        {"answers.r WHERE business_date = '1970-01-01' OR v = 3", {0, 1, 2}},
        {"answers.r WHERE business_date = (SELECT max(business_date) FROM answers.r)", {0, 1, 2}},
        {"answers.r t(day, business_date) WHERE business_date = 2", {0, 1, 2}},
        {"answers.r a, answers.r b WHERE a.business_date = '1970-01-01' AND b.business_date = today()",
         {0, 2}},
        {"answers.r a JOIN answers.r b ON a.v > b.v WHERE a.business_date = today()", {0, 1, 2}},
        {"range(5) LEFT JOIN answers.r ON v = range WHERE r.business_date IS NULL", {0, 1, 2}},
        {"range(5) ASOF JOIN answers.r ON range >= v WHERE r.business_date < today()", {0, 1, 2}},
        {"(SELECT business_date, sum(v) OVER () FROM answers.r) WHERE business_date = today()", {0, 1, 2}},
    }));

TEST(AnswerDatabaseTest, ConvertsAnEarlierTypeOnlyWithoutLoss) {
  const std::vector<RowSet> answers = {
      MakeAnswer("DECIMAL(9,3)", BigInt(1255)), MakeAnswer("BIGINT", BigInt(100)),
      MakeAnswer("DECIMAL(9,3)", BigInt(-1250)), MakeAnswer("DECIMAL(4,2)", {})};
  const std::string sql = "SELECT v FROM answers.r ORDER BY business_date";
  EXPECT_THROW(RunOnAnswers(sql, answers, {0}), PostgresError);
  EXPECT_THROW(RunOnAnswers(sql, answers, {1}), PostgresError);
  EXPECT_EQ(RunOnAnswers(sql, answers, {2, 3}), (std::vector<SqlRow>{{BigInt(-125)}, {SqlValue()}}));
}

TEST(AnswerDatabaseTest, NumbersTheRowsOfALargeAnswerInOrder) {
  RowSet answer{{"v"}, {kBigintType}};
  for (int number = 1; number <= 20'000; ++number) answer.rows.push_back({BigInt(-number)});
  EXPECT_EQ(RunOnAnswers("SELECT count(*) FROM answers.r WHERE tercet_row_number = -v", {answer}, {0}),
            std::vector<SqlRow>{{BigInt(20'000)}});
}

TEST(AnswerDatabaseTest, RenamesReservedColumnsToUnusedNames) {
  const RowSet columns{{"Business_Date", "report_business_date", "tercet_note"}, std::vector(3, kBigintType)};
  std::vector<std::string> names = MakeTableColumns({.columns = columns}).column_names;
  names.resize(4);
  EXPECT_EQ(names, (std::vector<std::string>{"business_date", "report_report_Business_Date",
                                             "report_business_date", "report_tercet_note"}));
}

}  // namespace
}  // namespace tercet::postgres
