#include "common/encoding.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

using namespace std::string_view_literals;

TEST(EncodingTest, WritesTheBytesOfTheStoredFormats) {
  std::string bytes;
  AppendInteger(bytes, 0x0102);
  AppendString<uint32_t>(bytes, "xy");
  AppendVarint(bytes, 300);
  AppendBigEndian<int16_t>(bytes, -2);
  AppendBigEndian<uint32_t>(bytes, 0x0102);
  EXPECT_EQ(bytes, "\2\1\0\0\0\0\0\0\2\0\0\0xy\xAC\2\xFF\xFE\0\0\1\2"sv);
}

TEST(EncodingTest, ReadsWhatWasWrittenAndRejectsEveryTruncation) {
  std::string bytes;
  AppendInteger<int32_t>(bytes, -7);
  AppendString(bytes, "text");
  const auto read_fields = [](std::string_view input) {
    BinaryReader reader(input);
    EXPECT_EQ(reader.ReadInteger<int32_t>(), -7);
    EXPECT_EQ(reader.ReadString(), "text");
    EXPECT_TRUE(reader.IsAtEnd());
  };
  read_fields(bytes);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(read_fields(bytes.substr(0, size)), EnvironmentError);
}

}  // namespace
}  // namespace tercet
