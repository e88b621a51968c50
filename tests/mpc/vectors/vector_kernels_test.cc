// The vector kernels against their definitions, at the widths and row counts where they change their method.
#include <gtest/gtest.h>

#include "mpc/clear_column.h"
#include "mpc/vectors/bit_packing.h"
#include "mpc/vectors/random_stream.h"
#include "mpc/vectors/strided_rows.h"

namespace tercet {
namespace {

std::vector<BigInt> ListValues(const RingVector& vector) {
  const ClearColumn column{vector.row_count, vector.bit_width, vector.words};
  std::vector<BigInt> values(vector.row_count);
  for (size_t row = 0; row < values.size(); ++row) values[row] = column.GetValue(row);
  return values;
}

// get_bit(row, bit) reads the values.
template <typename GetValueBit>
std::vector<BigInt> AssembleValues(size_t row_count, size_t bit_width, GetValueBit get_bit) {
  std::vector<BigInt> values(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t bit = 0; bit < bit_width; ++bit) {
      if (get_bit(row, bit) != 0) mpz_setbit(values[row].get_mpz_t(), bit);
    }
  }
  return values;
}

std::vector<BigInt> ListValues(const BitPlanes& planes) {
  return AssembleValues(planes.row_count, planes.bit_width,
                        [&](size_t row, size_t bit) { return GetBit(planes.GetPlane(bit), row); });
}

class VectorKernelsTest : public testing::TestWithParam<std::tuple<size_t, size_t>> {
 protected:
  RingVector DrawVector(uint32_t step) const {
    return GenerateVector<RingVector>({.step = step}, row_count_, bit_width_);
  }

  const size_t row_count_ = std::get<0>(GetParam());
  const size_t bit_width_ = std::get<1>(GetParam());
  const RingVector vector_ = DrawVector(0);
  const std::vector<BigInt> values_ = ListValues(vector_);
};

TEST_P(VectorKernelsTest, PacksRowsWithoutGaps) {
  std::vector<uint8_t> bytes;
  AppendPacked(bytes, vector_);
  const auto get_bit = [&](size_t row, size_t bit) {
    return bytes[(row * bit_width_ + bit) / 8] >> (row * bit_width_ + bit) % 8 & 1;
  };
  EXPECT_EQ(AssembleValues(row_count_, bit_width_, get_bit), values_);
  EXPECT_EQ(bytes.back() >> ((row_count_ * bit_width_ - 1) % 8 + 1), 0);
  EXPECT_EQ(ListValues(MessageReader(bytes).ReadVector<RingVector>(row_count_, bit_width_)), values_);
}

TEST_P(VectorKernelsTest, GathersAndScattersRowsAndPlanes) {
  const BitPlanes planes = TransposeToPlanes(vector_, bit_width_);
  const Permutation permutation = GeneratePermutation({.step = 1}, row_count_);
  std::vector<BigInt> expected(row_count_);
  for (size_t row = 0; row < row_count_; ++row) expected[row] = values_[permutation[row]];
  EXPECT_EQ(ListValues(GatherRows(planes, permutation)), expected);
  EXPECT_EQ(ListValues(TransposeToRows(ScatterRows(planes, InvertPermutation(permutation)))), expected);
  EXPECT_EQ(ListValues(ScatterRows(vector_, InvertPermutation(permutation))), expected);
}

TEST_P(VectorKernelsTest, CopiesPlanesAtAnyOffset) {
  const BitPlanes planes = TransposeToPlanes(vector_, bit_width_);
  for (const size_t source_row : {size_t{0}, row_count_ / 7, row_count_ / 5}) {
    const size_t target_row = row_count_ / 7;
    const size_t count = row_count_ - row_count_ / 5;
    RingVector expected = DrawVector(1);
    BitPlanes target = TransposeToPlanes(expected, bit_width_);
    CopyRows(expected, target_row, vector_, source_row, count);
    CopyRows(target, target_row, planes, source_row, count);
    EXPECT_EQ(ListValues(TransposeToRows(target)), ListValues(expected));
  }
}

TEST_P(VectorKernelsTest, CopiesStridedRowsAtAnyOffset) {
  const size_t offset = row_count_ / 7;
  const size_t count = row_count_ - offset;
  const RingVector source = GenerateVector<RingVector>({}, row_count_, bit_width_ + 30);
  const std::vector<BigInt> values = ListValues(TruncateVector(source, bit_width_));
  for (const StridedRows& rows :
       {StridedRows{count, row_count_ - 1, -1}, StridedRows{count, count - 1, -1},
        StridedRows{(count + 1) / 2, offset, 2}, StridedRows{count, offset, 1, 2}}) {
    RingVector target = DrawVector(1);
    BitPlanes target_planes = TransposeToPlanes(target, bit_width_);
    std::vector<BigInt> expected = ListValues(target);
    for (size_t row = 0; row < rows.count; ++row)
      expected[offset + row] = values.at(rows.start + row / rows.repeat * rows.stride);
    CopyStridedRows(target, offset, source, rows);
    CopyStridedRows(target_planes, offset, TransposeToPlanes(source, source.bit_width), rows);
    EXPECT_EQ(ListValues(target), expected);
    EXPECT_EQ(ListValues(TransposeToRows(target_planes)), expected);
  }
}

TEST_P(VectorKernelsTest, AddsProductsOfRowsAndBands) {
  const RingVector factors = DrawVector(1);
  const std::vector<BigInt> factor_values = ListValues(factors);
  for (const size_t target_row_count : {size_t{1}, row_count_}) {
    std::vector<BigInt> expected(target_row_count);
    for (size_t row = 0; row < row_count_; ++row)
      expected[row % target_row_count] += values_[row] * factor_values[row];
    for (BigInt& value : expected) value %= GetPowerOfTwo(bit_width_);
    RingVector products = RingVector::MakeZeros(target_row_count, bit_width_);
    AddRowProducts(products, vector_, factors);
    EXPECT_EQ(ListValues(products), expected);
  }
  if (row_count_ % 2 != 0) return;
  const size_t tile_height = row_count_ / 2;
  BigInt dot_product = 0;
  for (size_t row = 0; row < tile_height; ++row)
    dot_product += values_[row] * factor_values[tile_height + row];
  RingVector band = RingVector::MakeZeros(2, bit_width_);
  AddBandProducts(band, vector_, factors, tile_height);
  EXPECT_EQ(ListValues(band), (std::vector<BigInt>{dot_product % GetPowerOfTwo(bit_width_), 0}));
}

// Each width up to 128 bits has a kernel of its own.
TEST(BitPackingTest, MatchesBitWriterAtEveryWidth) {
  constexpr size_t kRowCount = 171;
  for (size_t bit_width = 1; bit_width <= 129; ++bit_width) {
    const RingVector vector = GenerateVector<RingVector>({}, kRowCount, bit_width);
    std::vector<uint8_t> expected(GetPackedSize(kRowCount, bit_width));
    BitWriter writer(expected.data());
    for (size_t row = 0; row < kRowCount; ++row) writer.WriteBits(vector.GetRow(row), bit_width);
    writer.Flush();
    std::vector<uint8_t> bytes;
    AppendPacked(bytes, vector);
    EXPECT_EQ(bytes, expected) << bit_width;
    EXPECT_EQ(ListValues(MessageReader(bytes).ReadVector<RingVector>(kRowCount, bit_width)),
              ListValues(vector));
  }
}

TEST(IsPermutationTest, RejectsRepeatedAndOutOfRangeIndexes) {
  EXPECT_TRUE(IsPermutation({}));
  for (const uint32_t row_count : {2, 64, 65, 200}) {
    Permutation indexes = MakeIdentityPermutation(row_count);
    EXPECT_TRUE(IsPermutation(indexes));
    for (const uint32_t index : {0U, row_count, UINT32_MAX}) {
      indexes.back() = index;
      EXPECT_FALSE(IsPermutation(indexes));
    }
  }
}

TEST_P(VectorKernelsTest, AddsAndSubtractsTheKeystream) {
  RingVector mask = RingVector::MakeZeros(row_count_, bit_width_);
  XorKeystream({.step = 1}, GetBytes(mask.words));
  EXPECT_EQ(DrawVector(1).words, mask.words);
  std::vector<BigInt> expected = ListValues(mask);
  for (size_t row = 0; row < row_count_; ++row)
    expected[row] = (expected[row] + values_[row]) % GetPowerOfTwo(bit_width_);
  RingVector masked = vector_;
  AddMask(masked, {.step = 1});
  EXPECT_EQ(ListValues(masked), expected);
  SubtractMask(masked, {.step = 1});
  EXPECT_EQ(ListValues(masked), values_);
}

INSTANTIATE_TEST_SUITE_P(AllWidths, VectorKernelsTest,
                         testing::Combine(testing::Values(1, 64, 601),
                                          testing::Values(1, 8, 9, 17, 33, 56, 57, 64, 65, 121, 128, 129,
                                                          200)));
INSTANTIATE_TEST_SUITE_P(SeveralKeystreamBlocks, VectorKernelsTest,
                         testing::Values(std::tuple(2100, 7), std::tuple(700, 130), std::tuple(420, 260)));

}  // namespace
}  // namespace tercet
