// A join by a secondary key hides how many rows have each key (I2, I3).
#include <gmock/gmock.h>

#include "tests/leakage/support/local_workload.h"

namespace tercet {
namespace {

// What the builder of each hybrid index learns determines the values that it supplies.
std::vector<std::vector<uint64_t>> ListIndexValues(const BatchPlan& plan, const DataSet& data_set) {
  const InputProvider provide = ComputeInputs(plan, data_set);
  std::vector<std::vector<uint64_t>> values;
  for (const ValueId value : ListInputs(plan.program)) {
    const Operation& input = plan.program.operations[value];
    const size_t input_id = std::get<operation::Input>(input.parameters).input_id;
    if (!std::holds_alternative<IndexInput>(plan.inputs[input_id])) continue;
    const ClearColumn column = provide(input_id, 0, input);
    values.emplace_back(column.limbs.begin(), column.limbs.end());
  }
  return values;
}

std::vector<size_t> MeasureMessages(const BatchPlan& plan, const DataSet& data_set) {
  std::vector<size_t> sizes;
  RunProgram(plan.program, ComputeInputs(plan, data_set),
             {.tap = [&](const TappedMessage& tapped) { sizes.push_back(tapped.message->bytes.size()); }});
  return sizes;
}

void ExpectIndependenceOfRowsPerKey(const BatchPlan& plan) {
  ASSERT_THAT(plan.queries.front().steps,
              testing::Contains(testing::AllOf(testing::HasSubstr("join on the hybrid key index"),
                                               testing::HasSubstr("permutations that the owners supply"))));
  EXPECT_EQ(ListIndexValues(plan, kTiedData), ListIndexValues(plan, kVariedData));
  EXPECT_NE(ListIndexValues(plan, kSparseData), ListIndexValues(plan, kVariedData));
  const std::vector<size_t> expected = MeasureMessages(plan, kVariedData);
  EXPECT_EQ(MeasureMessages(plan, kTiedData), expected);
  EXPECT_EQ(MeasureMessages(plan, kSparseData), expected);
}

TEST(SecondaryKeyTest, HybridIndexAndMessageSizesDoNotDependOnRowsPerKey) {
  ExpectIndependenceOfRowsPerKey(CompileQueries(Policy::kHybrid, {kRowLevelJoin}, std::nullopt));
}

TEST(SecondaryKeyTest, RunsHideTheRowsPerKey) {
  const BatchPlan plan = CompileQueries(Policy::kHybrid, {kRowLevelJoin}, std::nullopt,
                                        {.recipient = "auditor", .forced_method = "key_runs"});
  ASSERT_THAT(plan.queries.front().steps, testing::Contains(testing::HasSubstr("in runs of equal")));
  ExpectIndependenceOfRowsPerKey(plan);
}

}  // namespace
}  // namespace tercet
