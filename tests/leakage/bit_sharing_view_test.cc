// A compressed BitSharing shows the bits to neither its receiver nor its helper (I4).
#include <gtest/gtest.h>

#include <cstring>

#include "mpc/protocols/bit_sharing.h"
#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

constexpr size_t kRowCount = 2560;
constexpr size_t kRingWidth = 64;

class BitSharingViewTest : public testing::TestWithParam<int> {};

// The observer is the receiver in one partition, and the helper in the other.
TEST_P(BitSharingViewTest, HidesTheIndicatorsOfAnotherParty) {
  ASSERT_TRUE(ChooseBitCompression(kRowCount, kRingWidth));
  ProgramBuilder builder;
  const ValueId bit =
      builder.AddInput(0, (GetParam() + 1) % kPartyCount, ShareKind::kBoolean, {2, kRowCount}, 1);
  const ValueId indicator = builder.AddArithmetic(bit, false);
  std::vector<std::pair<ValueId, ValueId>> factors;
  for (const size_t input_id : {1, 2}) {
    const ValueId value = builder.AddInput(input_id, {}, ShareKind::kArithmetic, {2, 1});
    factors.emplace_back(indicator, builder.AddRows({{.source = value, .count = kRowCount, .stride = 0}}));
  }
  const ValueId sum = builder.AddRowSum(builder.AddProducts(factors));
  ExpectViewIndependentOfInputs(builder.Finish({builder.AddExchange(builder.AddAddends(sum, kRingWidth), 1)}),
                                GetParam());
}

// With the keystream of an explicit block, the helper would see whether a residue has wrapped.
TEST(BitSharingHelperTest, LacksTheKeysOfExplicitBlocks) {
  constexpr size_t kManyRows = 100'000;
  const BitCompression compression = ChooseBitCompression(kManyRows, kRingWidth).value();
  const TaskDefinition task{.party = 0, .previous_key = {1}, .next_key = {2}};
  RoundBuffers buffers;
  ProtocolContext context(task, buffers, 0, 0);
  BitSharing(context, {0, 1}, kManyRows, kRingWidth).SendBits(BitPlanes::MakeZeros(kManyRows, 1).GetPlane(0));

  // The residues of zeros equal the helper's masks.
  const auto residues =
      MessageReader(buffers.outgoing[1]).ReadVector<RingVector>(kManyRows, compression.residue_width);
  const uint64_t maximum = (uint64_t{1} << compression.residue_width) - 1;
  const size_t block_rows = compression.block_row_count;
  MessageReader reader(buffers.outgoing[2]);
  const auto keys = reader.ReadVector<RingVector>((kManyRows - 1) / block_rows + 1, 128);
  const auto rows =
      reader.ReadVector<RingVector>(compression.explicit_block_capacity * block_rows, kRingWidth);
  size_t explicit_count = 0;
  for (size_t block = 0; block < kManyRows / block_rows; ++block) {
    if (std::none_of(residues.GetRow(block * block_rows), residues.GetRow((block + 1) * block_rows),
                     [&](uint64_t residue) { return (residue & maximum) == maximum; }))
      continue;
    RandomStream stream;
    std::memcpy(stream.key.data(), keys.GetRow(block), stream.key.size());
    const uint64_t first_row = *rows.GetRow(explicit_count++ * block_rows);
    EXPECT_GT(first_row, maximum);
    EXPECT_GT(first_row - GenerateWords(stream, 1).front(), maximum);
  }
  EXPECT_GT(explicit_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Observers, BitSharingViewTest, testing::Range(0, kPartyCount));

}  // namespace
}  // namespace tercet
