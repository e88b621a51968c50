// Runs quantiles and top-k queries on enough rows that the compiler selects rows instead of sorting them all.
#include <gmock/gmock.h>

#include <numeric>

#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/batch_inputs.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

const CompileOptions kOptions{.recipient = "regulator", .hash_seed = 7, .partition_rows = 16384};
constexpr const char* kThresholdStep = "by thresholds from a sample";
constexpr size_t kEnergyBitWidth = 28;
const std::string kLimitStep = "secret: select the first 40 of ";

const SqlDataSet& GetDataSet() {
  static const SqlDataSet kDataSet =
      LoadSqlDataSet(TERCET_SOURCE_DIRECTORY "/tests/local/selection/federation.toml",
                     TERCET_SOURCE_DIRECTORY "/tests/local/selection/data.sql");
  return kDataSet;
}

std::vector<std::string> ListSteps(const std::string& sql) {
  const QueryPlan query = CompileBatch(GetDataSet().catalog, {{"query", sql}}, kOptions).queries.front();
  EXPECT_EQ(query.refusal, std::nullopt);
  return query.steps;
}

std::string FindStep(const std::string& sql, const std::string& prefix) {
  const std::vector<std::string> steps = ListSteps(sql);
  const auto found =
      std::ranges::find_if(steps, [&](const std::string& step) { return step.starts_with(prefix); });
  return found == steps.end() ? "" : *found;
}

// Each of `queries` has an ORDER BY or one row, and a plan with `expected_step`.
void CheckAnswers(const std::vector<std::string>& queries, const std::string& expected_step,
                  bool has_annotations = true, uint64_t max_task_rows = Limits().max_task_rows) {
  Federation definition = GetDataSet().catalog.federation;
  definition.limits.max_task_rows = max_task_rows;
  for (ColumnDefinition& column : definition.tables.at("readings").columns) {
    if (!has_annotations) column.visible_to.clear();
  }
  TestFederation federation(definition);
  AddSnapshots(GetDataSet(), federation);
  const std::vector<SqlResult> results = RunSqlBatch(federation, federation.GetCatalog(), queries, kOptions);
  DuckDbConnection reference(GetDataSet().reference);
  for (size_t index = 0; index < queries.size(); ++index) {
    SCOPED_TRACE(queries[index]);
    EXPECT_THAT(ListSteps(queries[index]), Contains(HasSubstr(expected_step)));
    ASSERT_EQ(results[index].refusal, std::nullopt);
    ASSERT_EQ(results[index].answer.error, std::nullopt);
    EXPECT_TRUE(CompareRows(results[index].answer.rows, reference.QueryRows(queries[index]), true));
  }
}

TEST(QuantileSelectionTest, FindsExtremeAndOverlappingQuantiles) {
  CheckAnswers({"SELECT quantile_disc(energy, 0), quantile_disc(energy, 0.001), quantile_cont(energy, 0.9), "
                "quantile_disc(energy, 0.901::DOUBLE), quantile_cont(energy, 1) FROM readings"},
               kThresholdStep);
}

TEST(QuantileSelectionTest, KeepsTinyGroupsAndGroupsOfNulls) {
  CheckAnswers(
      {"SELECT tariff, count(*), median(energy), median(voltage) FROM readings GROUP BY ALL ORDER BY ALL"},
      kThresholdStep);
}

TEST(QuantileSelectionTest, SortsTheSampleAndTheBracketsInSeveralTasks) {
  CheckAnswers({"SELECT outages > 0, quantile_disc(energy, 0.3) FROM readings GROUP BY ALL ORDER BY ALL"},
               kThresholdStep, true, 2500);
}

TEST(QuantileSelectionTest, SplitsHeavyTies) {
  CheckAnswers({"WITH meters AS (SELECT sum(outages) AS total FROM readings GROUP BY meter) "
                "SELECT median(total), quantile_disc(total, 0.95) FROM meters"},
               kThresholdStep);
}

TEST(QuantileSelectionTest, AcceptsNoRowsAndOneRow) {
  CheckAnswers({"SELECT median(energy) FILTER (meter < 0), median(energy) FILTER (meter = 29999 AND utility "
                "= 2) FROM readings"},
               kThresholdStep);
}

// Without randomness the sample consists of the first rows of each partition, which here have the least
// values.
TEST(QuantileSelectionTest, ReportsAMissedBracketAsAnError) {
  TestFederation federation(GetDataSet().catalog.federation);
  AddSnapshots(GetDataSet(), federation);
  BatchPlan plan = CompileBatch(federation.GetCatalog(),
                                {{"query", "SELECT quantile_disc(energy, 0.5) FROM readings"}}, kOptions);
  for (Operation& operation : plan.program.operations) {
    if (operation.Is<operation::RandomBits>())
      operation.parameters = operation::Constant{std::make_shared<std::vector<BigInt>>(1)};
  }
  const BatchInputs inputs(federation, plan);
  const auto provide_input = [&](size_t input_id, size_t partition, const Operation& input) {
    if (input.bit_width < kEnergyBitWidth) return inputs.GetInput(input_id, partition, input.bit_width);
    std::vector<BigInt> row_numbers(input.shape.row_count);
    std::iota(row_numbers.begin(), row_numbers.end(), 0);
    return MakeColumn(row_numbers, input.bit_width);
  };
  const Answer answer =
      DecodeAnswer(plan.queries.front().columns, RunProgram(plan.program, provide_input).outputs.front());
  EXPECT_THAT(answer.error, testing::Optional(HasSubstr("submit the query again")));
}

TEST(QuantileSelectionTest, SortsIfTheGroupsAreUnknown) {
  EXPECT_THAT(ListSteps("SELECT voltage, median(energy) FROM readings GROUP BY ALL"),
              Not(Contains(HasSubstr(kThresholdStep))));
}

TEST(FirstRowSelectionTest, BreaksHeavyTiesByTheLastKey) {
  CheckAnswers({"SELECT tariff, meter, utility, rank() OVER w AS n, sum(energy) OVER w FROM readings "
                "WINDOW w AS (PARTITION BY tariff ORDER BY outages, meter DESC, utility) QUALIFY n <= 12 "
                "ORDER BY tariff, n",
                "SELECT tariff, meter, utility, row_number() OVER (PARTITION BY tariff ORDER BY voltage DESC "
                "NULLS FIRST, "
                "meter, utility) AS n FROM readings QUALIFY n = 1 ORDER BY tariff"},
               kThresholdStep);
}

// There are at most a third as many meters with three rows as there are rows.
TEST(LimitTest, CompactsToTheBoundOfAMinimumCount) {
  const std::string sql =
      "SELECT meter, round(sum(energy), -3) AS e FROM readings GROUP BY ALL HAVING count(*) >= 3 ORDER BY e "
      "DESC, meter LIMIT 40";
  const uint64_t row_count = std::stoull(FindStep(sql, kLimitStep).substr(kLimitStep.size()));
  EXPECT_LT(row_count, 25000);
  CheckAnswers({sql}, kLimitStep);
  CheckAnswers({sql}, kLimitStep, false);
}

TEST(FirstRowSelectionTest, SortsIfTheOrderHasTies) {
  EXPECT_THAT(ListSteps("SELECT tariff, outages FROM readings QUALIFY row_number() OVER (PARTITION BY tariff "
                        "ORDER BY outages) <= 2"),
              Not(Contains(HasSubstr(kThresholdStep))));
}

}  // namespace
}  // namespace tercet
