#include "server/answers/answer_packer.h"

#include <gmock/gmock.h>

namespace tercet {
namespace {

// Each row has the constants `values`, which take no bits beyond those of their ranges.
class AnswerPackerTest : public ::testing::Test {
 protected:
  static constexpr size_t kRowCount = 10;

  AnswerPackerTest() {
    const std::vector<std::pair<SqlValue, SqlType>> values = {{std::string(1000, 'x'), kVarcharType},
                                                              {BigInt(GetPowerOfTwo(60) - 1), kBigintType},
                                                              {BigInt(-GetPowerOfTwo(60)), kBigintType},
                                                              {0.5, kDoubleType}};
    size_t bit_count = kOutputErrorPlaneCount;
    BigInt bits = GetPowerOfTwo(bit_count++);
    for (const auto& [value, type] : values) {
      const ValueBounds bounds = GetConstantBounds(value);
      columns_.push_back({"column", type, bounds});
      const size_t bit_width = GetEncodedRange(type, bounds).GetBitWidth();
      bits |= GetPowerOfTwo(bit_count++);
      bits |= (EncodeValue(value, type, bounds).value() & (GetPowerOfTwo(bit_width) - 1)) << bit_count;
      bit_count += bit_width;
      row_.push_back(value);
    }
    // The last row is padding.
    output_ = ClearColumn::MakeZeros(kRowCount + 1, bit_count);
    for (size_t row = 0; row < kRowCount; ++row) output_.SetValue(row, bits);
  }

  PackedAnswer PackWithLimit(uint64_t max_bytes) {
    return PackAnswer(columns_, output_, max_bytes, [&](uint64_t byte_count) { peak_bytes_ = byte_count; });
  }

  std::vector<OutputColumn> columns_;
  SqlRow row_;
  ClearColumn output_;
  uint64_t peak_bytes_ = 0;
};

TEST_F(AnswerPackerTest, PacksAnAnswerAtTheLimit) {
  const uint64_t byte_count = kRowCount * GetMaxRowBytes(columns_);
  const PackedAnswer answer = PackWithLimit(byte_count);
  EXPECT_EQ(answer.error, std::nullopt);
  EXPECT_EQ(answer.rows.UnpackRows().rows, std::vector(kRowCount, row_));
  EXPECT_EQ(answer.rows.bytes.size(), byte_count);
  EXPECT_EQ(peak_bytes_, byte_count);
}

TEST_F(AnswerPackerTest, FailsAnAnswerAboveTheLimitWithoutAllocatingIt) {
  const PackedAnswer answer = PackWithLimit(kRowCount * GetMaxRowBytes(columns_) - 1);
  EXPECT_THAT(answer.error, testing::Optional(testing::HasSubstr("add a LIMIT")));
  EXPECT_EQ(answer.rows.CountRows(), 0);
  EXPECT_EQ(peak_bytes_, 0);
}

}  // namespace
}  // namespace tercet
