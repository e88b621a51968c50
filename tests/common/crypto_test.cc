#include "common/crypto.h"

#include <gtest/gtest.h>

#include "common/error.h"

namespace tercet {
namespace {

TEST(CryptoTest, Sha256MatchesTheStandardsExample) {
  EXPECT_EQ(ComputeSha256Hex("abc"), "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  Sha256 hash;
  hash.Update("a");
  hash.Update("bc");
  EXPECT_EQ(hash.Finish(), ComputeSha256("abc"));
}

TEST(CryptoTest, HexRoundTripsEveryByteAndRejectsOtherText) {
  std::string bytes;
  for (int value = 0; value < 256; ++value) bytes += static_cast<char>(value);
  EXPECT_EQ(DecodeHex(EncodeHex(bytes)), bytes);
  EXPECT_THROW(DecodeHex("abc"), UserError);
  EXPECT_THROW(DecodeHex("0g"), UserError);
}

TEST(CryptoTest, RandomBytesDiffer) { EXPECT_NE(GenerateRandomBytes(16), GenerateRandomBytes(16)); }

}  // namespace
}  // namespace tercet
