// Grouping by a short key shows a computing party neither equal keys nor collisions of short keys (I4).
#include <gmock/gmock.h>

#include "secure/equality_grouping.h"
#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

constexpr Shape kShape{1, 32};

// With 2 bits in the short key, up to all rows collide.
Program BuildGroupingProgram() {
  ProgramBuilder builder;
  const ValueId key = builder.AddInput(0, std::nullopt, ShareKind::kBoolean, kShape, 8);
  return builder.Finish({GroupByShortKey(builder, key, 2, {.hash_seed = 1}).GetGroupEnds()});
}

InputProvider ProvideKeys(size_t distinct_count) {
  return [distinct_count](size_t /*input_id*/, size_t /*partition*/, const Operation& input) {
    std::vector<BigInt> keys;
    keys.reserve(kShape.row_count);
    for (size_t row = 0; row < kShape.row_count; ++row) keys.emplace_back(row % distinct_count);
    return MakeColumn(keys, input.bit_width);
  };
}

class ShortKeyViewTest : public testing::TestWithParam<int> {};

TEST_P(ShortKeyViewTest, DependsOnTheKeysOnlyWithAPlantedKnownKey) {
  const Program program = BuildGroupingProgram();
  const InputProvider colliding_keys = ProvideKeys(kShape.row_count);
  EXPECT_EQ(FindViewDifference(program, colliding_keys, ProvideKeys(1), {.observer = GetParam()}),
            std::nullopt);
  EXPECT_NE(FindViewDifference(program, colliding_keys, ProvideKeys(1),
                               {.observer = GetParam(), .knows_third_key = true}),
            std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(AllParties, ShortKeyViewTest, testing::Range(0, kPartyCount));

}  // namespace
}  // namespace tercet
