#include "secure/row_provenance.h"

#include <gtest/gtest.h>

#include "secure/indexed_read.h"
#include "secure/value_operations.h"
#include "tests/mpc/support/checked_program.h"

namespace tercet {
namespace {

using enum ShareKind;

class RowProvenanceTest : public testing::Test {
 protected:
  // Also expects the declared traffic.
  CheckedProgram::Rows Open(ValueId value) {
    const Program program = builder_.Finish({builder_.AddExchange(value, 1)});
    const HarnessResult result = RunProgram(program, program_.GetInputProvider());
    EXPECT_EQ(result.cost.link_bytes, ComputeProgramCost(program).link_bytes);
    protocol_bytes_ = result.cost.total_bytes - result.cost.input_bytes;
    return GetColumnValues(result.outputs.front());
  }

  ValueId SelectShuffledRows(ValueId value, size_t row_count) {
    const ValueId permutation = program_.AddRandomInput(kPermutation, builder_.GetShape(value));
    return program_.AddRows({{program_.AddPermute(permutation, value), row_count}});
  }

  ValueId ReadLate(ValueId value) {
    const Block block{.shape = builder_.GetShape(value),
                      .columns = {{0, MakeUnsignedValue(builder_, value)}}};
    return ReadColumnsLate(builder_, block).columns.at(0).bits.value();
  }

  CheckedProgram program_{1};
  ProgramBuilder& builder_ = program_.GetBuilder();
  uint64_t protocol_bytes_ = 0;
};

TEST_F(RowProvenanceTest, ReadsRowsAtSecretIndexesAndZerosBeyondTheEnd) {
  for (const size_t row_count : {1, 64, 65, 700, 1024}) {
    const ValueId value = program_.AddRandomInput(kBoolean, {1, row_count}, 70);
    const ValueId indexes = program_.AddRandomInput(kBoolean, {1, 37}, 10);
    CheckedProgram::Rows expected;
    for (const BigInt& index : program_.GetExpectedRows(indexes))
      expected.push_back(index < row_count ? program_.GetExpectedRows(value)[index.get_ui()] : 0);
    EXPECT_EQ(Open(ReadRows(builder_, value, indexes)), expected) << row_count;
  }
}

TEST_F(RowProvenanceTest, ReadsFewRowsOfAWideColumnAfterTheirPermutations) {
  const ValueId first = SelectShuffledRows(program_.AddRandomInput(kBoolean, {2, 30'000}, 400), 9000);
  const ValueId second = program_.AddRandomInput(kBoolean, {2, 9000}, 400);
  const ValueId selected = SelectShuffledRows(program_.AddRows({{second, 9000}, {first, 9000}}), 20);
  EXPECT_EQ(Open(selected), program_.GetExpectedRows(selected));
  const uint64_t permuted_bytes = protocol_bytes_;
  EXPECT_EQ(Open(ReadLate(selected)), program_.GetExpectedRows(selected));
  EXPECT_LT(protocol_bytes_, permuted_bytes / 8);
  EXPECT_EQ(ReadLate(first), first);
}

TEST_F(RowProvenanceTest, KnownRanksOrderRowsAsTheirSignedValuesDo) {
  const ValueId selected = SelectShuffledRows(program_.AddRandomInput(kBoolean, {1, 200}, 100, 2), 60);
  const SecretValue value{
      .type = kHugeintType,
      .bounds = {.is_nullable = false, .range = {-GetPowerOfTwo(99), GetPowerOfTwo(99) - 1}},
      .bits = selected};
  const ValueId rank_planes = ReplaceByKnownRanks(builder_, value).bits.value();
  EXPECT_EQ(builder_.GetBitWidth(rank_planes), 8);
  const CheckedProgram::Rows ranks = Open(rank_planes);
  const auto get_key = [&](size_t row) -> BigInt {
    return program_.GetExpectedRows(selected)[row] ^ GetPowerOfTwo(99);
  };
  for (size_t left = 0; left < ranks.size(); ++left) {
    for (size_t right = 0; right < ranks.size(); ++right)
      EXPECT_EQ(ranks[left] < ranks[right], get_key(left) < get_key(right));
  }
}

TEST_F(RowProvenanceTest, KeepsAValueThatNoPartyKnows) {
  const SecretValue value =
      MakeUnsignedValue(builder_, SelectShuffledRows(program_.AddRandomInput(kBoolean, {1, 200}, 100), 60));
  EXPECT_EQ(ReplaceByKnownRanks(builder_, value).bits, value.bits);
}

}  // namespace
}  // namespace tercet
