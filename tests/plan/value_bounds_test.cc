#include "plan/value_bounds.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/error.h"

namespace tercet {
namespace {

SqlValue EncodeAndDecode(const SqlValue& value, const SqlType& type, const ValueBounds& bounds) {
  BigInt bits = EncodeValue(value, type, bounds).value();
  if (bits < 0) bits += GetPowerOfTwo(GetEncodedRange(type, bounds).GetBitWidth());
  return DecodeValue(bits, type, bounds);
}

TEST(ValueBoundsTest, SignedIntegersSurviveEncoding) {
  const ValueBounds bounds{.range = {-8, 100}};
  for (int value = -8; value <= 100; ++value) {
    EXPECT_EQ(EncodeAndDecode(BigInt(value), kBigintType, bounds), SqlValue(BigInt(value)));
  }
  EXPECT_EQ(EncodeValue(BigInt(101), kBigintType, bounds), std::nullopt);
}

TEST(ValueBoundsTest, StringEncodingKeepsByteOrder) {
  const std::vector<std::string> sorted = {
      "", std::string(1, '\0'), "a", std::string("a\0", 2), "ab", "b", "\xc3\xa9"};
  const ValueBounds bounds{.max_length = 2};
  std::vector<BigInt> codes;
  for (const std::string& text : sorted) {
    EXPECT_EQ(EncodeAndDecode(text, kVarcharType, bounds), SqlValue(text));
    codes.push_back(EncodeValue(text, kVarcharType, bounds).value());
  }
  EXPECT_EQ(std::ranges::adjacent_find(codes, std::greater_equal()), codes.end());
  EXPECT_EQ(EncodeValue("abc", kVarcharType, bounds), std::nullopt);
}

TEST(ValueBoundsTest, UnitedConstantsFormADictionary) {
  const ValueBounds bounds =
      UniteBounds(UniteBounds(GetConstantBounds("y"), GetConstantBounds({})), GetConstantBounds("x"));
  EXPECT_TRUE(bounds.is_nullable);
  EXPECT_EQ(GetEncodedRange(kVarcharType, bounds), (Range{0, 1}));
  EXPECT_EQ(EncodeValue("y", kVarcharType, bounds), BigInt(1));
  EXPECT_EQ(EncodeValue("z", kVarcharType, bounds), std::nullopt);
}

TEST(ValueBoundsTest, RefusesTypesWithoutAnEncoding) {
  EXPECT_THROW(GetEncodedRange(ParseType("INTERVAL"), {}), UserError);
}

}  // namespace
}  // namespace tercet
