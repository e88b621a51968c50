#include "catalog/encoded_column.h"

#include <gtest/gtest.h>

#include "common/error.h"

namespace tercet {
namespace {

TEST(EncodedColumnTest, RestoresEachValue) {
  const BigInt limit = (BigInt(1) << 62) - 1;
  for (const SqlRow& values : {SqlRow{limit, {}, BigInt(-limit), limit, BigInt(0)},
                               SqlRow{std::string("a\0\"\u00e4", 5), {}, std::string()}, SqlRow()})
    EXPECT_EQ(DecodeColumn(EncodeColumn(values), values.size()), values);
}

TEST(EncodedColumnTest, OmitsDoublesAndWideIntegers) {
  EXPECT_EQ(EncodeColumn({1.5}), "");
  EXPECT_EQ(EncodeColumn({BigInt(BigInt(1) << 62)}), "");
}

TEST(EncodedColumnTest, RejectsMalformedText) {
  const std::string text = EncodeColumn({BigInt(1), BigInt(2)});
  EXPECT_THROW(DecodeColumn(text, 3), UserError);
  EXPECT_THROW(DecodeColumn(text.substr(0, text.size() - 2), 2), UserError);
  EXPECT_THROW(DecodeColumn("00", 2), UserError);
}

}  // namespace
}  // namespace tercet
