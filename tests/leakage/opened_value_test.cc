// The values that sorts, placements and conversions open are independent of the data (I4), also for a party
// that knows two of the three factors of the shuffle.
#include <gmock/gmock.h>

#include <random>

#include "common/error.h"
#include "mpc/protocols/builtin_circuits.h"
#include "mpc/protocols/sample_sorter.h"
#include "mpc/vectors/bit_packing.h"
#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr size_t kRowCount = 16;
constexpr size_t kPairCount = kRowCount * (kRowCount - 1) / 2;
constexpr size_t kKeyWidth = 64;

enum class KeyOrder { kAscending, kDescending, kTied };

std::vector<BigInt> ListKeys(KeyOrder order) {
  std::vector<BigInt> keys;
  keys.reserve(kRowCount);
  for (size_t row = 0; row < kRowCount; ++row)
    keys.emplace_back(order == KeyOrder::kTied        ? 0
                      : order == KeyOrder::kAscending ? row
                                                      : kRowCount - 1 - row);
  return keys;
}

InputProvider ProvideKeys(KeyOrder order) {
  return [keys = ListKeys(order)](size_t, size_t, const Operation& input) {
    return MakeColumn(keys, input.bit_width);
  };
}

Program BuildSortProgram() {
  ProgramBuilder builder;
  const ValueId key = builder.AddInput(0, std::nullopt, ShareKind::kBoolean, {1, kRowCount}, kKeyWidth);
  return builder.Finish({builder.AddPermute(builder.AddSort(key), key)});
}

Program BuildPlacementProgram() {
  ProgramBuilder builder;
  const ValueId destinations = builder.AddInput(0, std::nullopt, ShareKind::kArithmetic, {1, kRowCount});
  const ValueId values =
      builder.AddConstant(ShareKind::kBoolean, {1, kRowCount}, ListKeys(KeyOrder::kAscending), kKeyWidth);
  return builder.Finish({builder.AddPermute(builder.AddPlacement(destinations), values)});
}

// The planner selects the conversion with an adder only for many rows, so this function sets it.
Program BuildAdderConversionProgram() {
  ProgramBuilder builder;
  const ValueId bits = builder.AddInput(0, std::nullopt, ShareKind::kBoolean, {1, kRowCount}, 8);
  Program program =
      builder.Finish({builder.AddAddends(builder.AddPrefixSum(builder.AddArithmetic(bits, false)), 12)});
  const auto conversion = std::ranges::find_if(program.operations, &Operation::Is<operation::ToArithmetic>);
  Check(conversion != program.operations.end(), "the program has no conversion");
  std::get<operation::ToArithmetic>(conversion->parameters).adder =
      GetMaskAdder(8, false, conversion->bit_width, CircuitForm::kRipple);
  return program;
}

// A sort of kRowCount rows compares all pairs in one pass. In the last round with one bit per pair, each
// party sends one component of the results, so the XOR of that round's messages is the opened value.
std::vector<uint8_t> OpenComparisons(const Program& program, KeyOrder order, HarnessOptions options) {
  std::map<uint64_t, std::vector<uint8_t>> sums_by_round;
  options.tap = [&](const TappedMessage& tapped) {
    const std::vector<uint8_t>& bytes = tapped.message->bytes;
    if (bytes.size() != GetPackedSize(kPairCount, 1)) return;
    std::vector<uint8_t>& sum = sums_by_round.try_emplace(tapped.round, bytes.size()).first->second;
    std::ranges::transform(sum, bytes, sum.begin(), std::bit_xor());
  };
  RunProgram(program, ProvideKeys(order), options);
  Check(!sums_by_round.empty(), "the sort opened no comparison of all pairs");
  return sums_by_round.rbegin()->second;
}

// Whether the results are those of distinct keys: then each row has another number of smaller rows.
bool IsStrictTotalOrder(const std::vector<uint8_t>& is_less) {
  const Comparisons pairs = SampleSorter({kRowCount, kRowCount, kRowCount * kRowCount}).PlanPass();
  Permutation ranks(kRowCount);
  for (size_t pair = 0; pair < kPairCount; ++pair)
    ++ranks[(is_less[pair / 8] >> (pair % 8) & 1) != 0 ? pairs.right_rows.at(pair)
                                                       : pairs.left_rows.at(pair)];
  return IsPermutation(ranks);
}

class OpenedValueTest : public testing::TestWithParam<int> {
 protected:
  // The observer's two keys are the same in all runs.
  BitSample SampleComparisons(KeyOrder order, bool knows_third_key) {
    const auto draw_third_key = [&](PerParty<PairKey>& keys) {
      if (knows_third_key) return;
      std::ranges::generate(keys[GetPreviousParty(GetParam())],
                            [&] { return static_cast<uint8_t>(random_()); });
    };
    BitSample sample;
    for (size_t run = 0; run < BitSample::kRunCount; ++run) {
      const std::vector<uint8_t> is_less = OpenComparisons(program_, order, {.edit_keys = draw_third_key});
      EXPECT_TRUE(IsStrictTotalOrder(is_less));
      sample.RecordField(run, "the comparisons", is_less);
    }
    return sample;
  }

  const Program program_ = BuildSortProgram();
  std::mt19937_64 random_{7};
};

// Without tie-breakers, all comparisons of tied keys would be false.
TEST_P(OpenedValueTest, ComparisonsDoNotDependOnOrderOrTies) {
  const BitSample ascending = SampleComparisons(KeyOrder::kAscending, false);
  EXPECT_EQ(FindBitDifference(ascending, SampleComparisons(KeyOrder::kDescending, false)), std::nullopt);
  EXPECT_EQ(FindBitDifference(ascending, SampleComparisons(KeyOrder::kTied, false)), std::nullopt);
}

TEST_P(OpenedValueTest, DetectsAPlantedKnownShuffle) {
  EXPECT_THAT(FindBitDifference(SampleComparisons(KeyOrder::kAscending, true),
                                SampleComparisons(KeyOrder::kDescending, true)),
              Optional(HasSubstr("the comparisons")));
}

TEST_P(OpenedValueTest, DetectsPlantedComparisonsWithoutTieBreakers) {
  BitSample all_false;
  all_false.RecordField(0, "the comparisons", std::vector<uint8_t>(GetPackedSize(kPairCount, 1)));
  EXPECT_THAT(FindBitDifference(SampleComparisons(KeyOrder::kAscending, false), all_false),
              Optional(HasSubstr("the comparisons")));
}

INSTANTIATE_TEST_SUITE_P(AllParties, OpenedValueTest, testing::Range(0, kPartyCount));

// A party forwards what it opens, at most under a mask of its own, so the messages of its view show it.
std::vector<std::string> ListViewDifferences(const Program& program, bool knows_third_key) {
  std::vector<std::string> differences;
  for (int observer = 0; observer < kPartyCount; ++observer) {
    const std::optional<std::string> difference =
        FindViewDifference(program, ProvideKeys(KeyOrder::kAscending), ProvideKeys(KeyOrder::kDescending),
                           {.observer = observer, .knows_third_key = knows_third_key});
    if (difference) differences.push_back(*difference);
  }
  return differences;
}

TEST(PlacementViewTest, ShowsTheDestinationsOnlyWithAPlantedKnownKey) {
  EXPECT_THAT(ListViewDifferences(BuildPlacementProgram(), false), testing::IsEmpty());
  // The third party of a placement receives no message.
  EXPECT_THAT(ListViewDifferences(BuildPlacementProgram(), true), testing::SizeIs(testing::Ge(2)));
}

TEST(AdderConversionViewTest, ShowsTheWordsOnlyWithAPlantedKnownKey) {
  EXPECT_THAT(ListViewDifferences(BuildAdderConversionProgram(), false), testing::IsEmpty());
  EXPECT_THAT(ListViewDifferences(BuildAdderConversionProgram(), true), testing::SizeIs(kPartyCount));
}

}  // namespace
}  // namespace tercet
