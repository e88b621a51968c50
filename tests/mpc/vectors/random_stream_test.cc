#include "mpc/vectors/random_stream.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "common/crypto.h"

namespace tercet {
namespace {

// AES-128 of the zero block under the zero key.
TEST(RandomStreamTest, StartsWithTheEncryptedCounterBlock) {
  std::vector<uint8_t> bytes(16);
  XorKeystream({}, bytes);
  EXPECT_EQ(EncodeHex(std::string(bytes.begin(), bytes.end())), "66e94bd4ef8a2c3b884cfa59ca342b2e");
}

TEST(RandomStreamTest, DifferentAddressesShareNoWord) {
  std::set<uint64_t> words;
  for (uint32_t address = 0; address < 16; ++address) {
    const RandomStream stream{{static_cast<uint8_t>(address & 1)}, address & 2, address & 4, address & 8};
    const auto vector = GenerateVector<RingVector>(stream, 1001, 64);
    words.insert(vector.words.begin(), vector.words.end());
    EXPECT_EQ(GenerateVector<RingVector>(stream, 1001, 64).words, vector.words);
  }
  EXPECT_EQ(words.size(), 16 * 1001);
}

TEST(RandomStreamTest, PermutationsAreUniform) {
  std::map<Permutation, int> counts;
  for (uint32_t step = 0; step < 24000; ++step) ++counts[GeneratePermutation({.step = step}, 4)];
  ASSERT_EQ(counts.size(), 24);
  for (const auto& [permutation, count] : counts) EXPECT_NEAR(count, 1000, 150);
  EXPECT_TRUE(IsPermutation(GeneratePermutation({}, 10000)));
}

}  // namespace
}  // namespace tercet
