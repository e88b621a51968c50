// Groups by a composite key whose index extends the hybrid index of its first column.
#include <gmock/gmock.h>

#include "tests/compiler/support/reference_comparison.h"
#include "tests/local/support/batch_inputs.h"
#include "tests/local/support/sql_batch.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;

const std::vector<std::string> kQueries = {
    "SELECT hour, count(*), sum(total * total), max(longest) FROM (SELECT hour, sum(seconds) AS total, "
    "max(seconds) AS longest FROM calls GROUP BY subscriber, hour HAVING sum(seconds) > 50) GROUP BY ALL "
    "ORDER BY ALL",
    "SELECT subscriber, hour, is_roaming, sum(seconds) AS total FROM calls WHERE seconds % 3 > 0 GROUP BY "
    "ALL "
    "HAVING count(*) > 1 ORDER BY ALL"};

const SqlDataSet& GetDataSet() {
  static const SqlDataSet kDataSet =
      LoadSqlDataSet(TERCET_SOURCE_DIRECTORY "/tests/local/composite_key/federation.toml",
                     TERCET_SOURCE_DIRECTORY "/tests/local/composite_key/data.sql");
  return kDataSet;
}

// The parameter is CompileOptions::partition_rows.
class CompositeKeyTest : public testing::TestWithParam<uint64_t> {
 protected:
  const CompileOptions options_{.recipient = "regulator", .hash_seed = 7, .partition_rows = GetParam()};
};

TEST_P(CompositeKeyTest, MatchesTheReference) {
  TestFederation federation(GetDataSet().catalog.federation);
  AddSnapshots(GetDataSet(), federation);
  const std::vector<SqlResult> results = RunSqlBatch(federation, federation.GetCatalog(), kQueries, options_);
  DuckDbConnection reference(GetDataSet().reference);
  for (size_t index = 0; index < kQueries.size(); ++index) {
    SCOPED_TRACE(kQueries[index]);
    EXPECT_THAT(
        CompileBatch(federation.GetCatalog(), {{"query", kQueries[index]}}, options_).queries[0].steps,
        Contains(HasSubstr("the parties extend that order")));
    ASSERT_EQ(results[index].answer.error, std::nullopt);
    EXPECT_TRUE(CompareRows(results[index].answer.rows, reference.QueryRows(kQueries[index]), true));
  }
}

// The index is a function of the keys that the regulator receives, and shows how often each occurs (I3).
TEST_P(CompositeKeyTest, HidesTheOtherColumnsAndTheirErrors) {
  TestFederation federation(GetDataSet().catalog.federation);
  AddSnapshots(GetDataSet(), federation);
  BatchPlan plan = CompileBatch(federation.GetCatalog(), {{"query", kQueries[0]}}, options_);
  const auto compute_index = [&](const std::string& hour) {
    federation.AddQuery("calls", "east",
                        "SELECT 1, 'n' || i // 8, " + hour + ", true, 1 FROM range(400) t(i)");
    const BatchInputs inputs(federation, plan);
    std::vector<std::vector<uint64_t>> columns;
    for (const size_t input_id : GetInputIds(plan.program)) {
      if (!std::holds_alternative<IndexInput>(plan.inputs[input_id])) continue;
      for (size_t partition = 0; partition < plan.layouts[0].shape.partition_count; ++partition)
        columns.push_back(inputs.GetInput(input_id, partition, 1).limbs);
    }
    return columns;
  };
  const auto with_one_hour = compute_index("5");
  EXPECT_FALSE(with_one_hour.empty());
  EXPECT_EQ(compute_index("i % 8"), with_one_hour);
  // As if a public table had lost the hours from 8 on, which fails the list of whole keys.
  for (InputSource& source : plan.inputs) {
    auto* input = std::get_if<ColumnInput>(&source);
    if (input != nullptr && input->bounds.range.maximum == 23) input->bounds.range.maximum = 7;
  }
  EXPECT_EQ(compute_index("20"), with_one_hour);
}

INSTANTIATE_TEST_SUITE_P(OneAndSeveralPartitions, CompositeKeyTest, testing::Values(32768, 300));

}  // namespace
}  // namespace tercet
