#include <gtest/gtest.h>

#include <algorithm>

#include "mpc/program.h"

namespace tercet {
namespace {

// Sorts a key by a cached permutation. `other_input_count` shifts the ValueIds, on which default roles
// depend.
Program PlanCachedSort(const std::string& name, size_t other_input_count) {
  ProgramBuilder builder;
  const Shape shape{3, 50};
  std::vector<ValueId> outputs;
  outputs.reserve(other_input_count + 1);
  for (size_t input = 0; input < other_input_count; ++input)
    outputs.push_back(builder.AddExchange(builder.AddInput(input + 1, {}, ShareKind::kBoolean, shape, 8), 1));
  const ValueId key = builder.AddInput(0, {}, ShareKind::kBoolean, shape, 40);
  const ValueId sort = builder.AddSort(key);
  const std::vector<ValueId> cached =
      builder.AddCachedValues({name, {"table"}}, {sort, builder.AddPermute(sort, key)});
  outputs.push_back(builder.AddExchange(builder.AddPermute(cached[0], key), 1));
  return builder.Finish(outputs);
}

Stage FindCachedStage(const Program& program) {
  const auto is_cached = [](const Stage& stage) { return stage.cache_key.has_value(); };
  EXPECT_EQ(std::ranges::count_if(program.stages, is_cached), 1);
  return program.stages.at(std::ranges::find_if(program.stages, is_cached) - program.stages.begin());
}

std::string GetCacheName(const Program& program) {
  return FindCachedStage(program).cache_key.value_or(CacheKey()).name;
}

TEST(CachedValuesTest, StageExportsTheWholeGroupAndNothingElse) {
  const Program program = PlanCachedSort("index", 2);
  const Stage stage = FindCachedStage(program);
  ASSERT_EQ(stage.exports.size(), 2);
  for (const ValueId value : stage.exports) EXPECT_TRUE(program.operations[value].Is<operation::Store>());
}

TEST(CachedValuesTest, KeyDependsOnTheNameAndNotOnTheRestOfTheProgram) {
  const std::string name = GetCacheName(PlanCachedSort("index", 0));
  for (const size_t count : {1, 2}) EXPECT_EQ(GetCacheName(PlanCachedSort("index", count)), name);
  EXPECT_NE(GetCacheName(PlanCachedSort("other index", 0)), name);
}

}  // namespace
}  // namespace tercet
