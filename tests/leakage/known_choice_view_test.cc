// Masks, selections and checksums show a computing party neither the others' values nor their choices (I4).
#include <gtest/gtest.h>

#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

using enum ShareKind;

class KnownChoiceViewTest : public testing::TestWithParam<int> {
 protected:
  ValueId AddInput(ShareKind kind, std::optional<int> supplier = {}) {
    // A leaked checksum can equal that of zeros: each row hides its value with a probability of up to 3/4.
    return builder_.AddInput(input_count_++, supplier, kind, {2, 64}, 1);
  }
  ValueId AddPlanes(ValueId value) { return builder_.AddAddends(value, 8); }

  template <typename Parameters>
  void ExpectIndependentView(ValueId planes) {
    const Program program = builder_.Finish({builder_.AddExchange(planes, 1)});
    ASSERT_TRUE(std::ranges::any_of(program.operations, &Operation::Is<Parameters>));
    ExpectViewIndependentOfInputs(program, GetParam());
  }

  ProgramBuilder builder_;
  size_t input_count_ = 0;
};

TEST_P(KnownChoiceViewTest, SelectionHidesValuesAndFlags) {
  std::vector<std::pair<BigInt, ValueId>> selections;
  selections.reserve(kPartyCount);
  for (int party = 0; party < kPartyCount; ++party) {
    const std::vector<ValueId> flags = {AddInput(kBoolean, party), AddInput(kBoolean, party)};
    selections.emplace_back(
        1, builder_.AddKnownSelection(flags, {AddInput(kArithmetic), AddInput(kArithmetic)}));
  }
  ExpectIndependentView<operation::SelectKnownCase>(AddPlanes(builder_.AddLinear(selections)));
}

TEST_P(KnownChoiceViewTest, MasksOfAddendsHideValuesAndBits) {
  std::vector<std::pair<BigInt, ValueId>> masks;
  for (const std::optional<int> party : {std::optional<int>(), {0}}) {
    const ValueId two_party_value = builder_.AddArithmetic(AddPlanes(AddInput(kArithmetic)), false);
    masks.emplace_back(1, builder_.AddMask(AddInput(kBoolean, party), two_party_value));
  }
  ExpectIndependentView<operation::MaskAddends>(AddPlanes(builder_.AddLinear(masks)));
}

TEST_P(KnownChoiceViewTest, ChecksumsHideTheRows) {
  const ValueId flags = AddInput(kBoolean, 0);
  ExpectIndependentView<operation::Checksums>(builder_.AddChecksums(flags, AddInput(kBoolean), 1, 0));
}

INSTANTIATE_TEST_SUITE_P(Observers, KnownChoiceViewTest, testing::Range(0, kPartyCount));

}  // namespace
}  // namespace tercet
