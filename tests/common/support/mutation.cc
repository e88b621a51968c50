#include "tests/common/support/mutation.h"

#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <random>

#include "common/crypto.h"

namespace tercet {
namespace {

constexpr size_t kDefaultMutationCount = 3000;

void MutateOnce(std::string& bytes, const std::string& other, std::mt19937_64& random) {
  constexpr std::array<char, 5> kExtremeBytes = {'\0', '\1', '\x7f', '\x80', '\xff'};
  const size_t offset = random() % (bytes.size() + 1);
  const size_t length = size_t{1} << (random() % 4);
  switch (random() % 8) {
    case 0:
      bytes.insert(offset, 1, static_cast<char>(random()));
      break;
    case 1:
      bytes.erase(offset, length);
      break;
    case 2:
      bytes.resize(offset);
      break;
    case 3:
      bytes.insert(offset, other.substr(random() % (other.size() + 1), random() % 64));
      break;
    case 4:
    case 5:
      bytes.replace(offset, length, length, kExtremeBytes.at(random() % kExtremeBytes.size()));
      break;
    default:
      bytes.replace(offset, 1, 1, static_cast<char>(random()));
  }
}

}  // namespace

void RunMutationTest(const std::vector<std::string>& valid_inputs,
                     const std::function<bool(const std::string&)>& parse) {
  for (const std::string& input : valid_inputs) ASSERT_TRUE(parse(input)) << EncodeHex(input);
  const char* count_text = std::getenv("TERCET_MUTATION_COUNT");
  const size_t mutation_count = count_text == nullptr ? kDefaultMutationCount : std::stoul(count_text);
  std::mt19937_64 random(1);
  size_t rejection_count = 0;
  for (size_t index = 0; index < mutation_count && !testing::Test::HasFailure(); ++index) {
    std::string input = valid_inputs[index % valid_inputs.size()];
    for (size_t count = 1 + random() % 3; count > 0; --count)
      MutateOnce(input, valid_inputs[random() % valid_inputs.size()], random);
    ASSERT_NO_THROW(rejection_count += parse(input) ? 0 : 1) << EncodeHex(input);
  }
  EXPECT_GT(rejection_count, 0);
}

}  // namespace tercet
