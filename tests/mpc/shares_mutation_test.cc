#include <gtest/gtest.h>

#include "common/error.h"
#include "mpc/shares.h"
#include "tests/common/support/mutation.h"

namespace tercet {
namespace {

std::string SerializeToString(const Shares& shares) {
  const ShareMessage message = SerializeShares(shares);
  return {message.bytes.begin(), message.bytes.end()};
}

TEST(SharesMutationTest, EveryMessageIsDecodedOrRejected) {
  const auto make_arithmetic = [](size_t row_count, size_t bit_width) {
    return ArithmeticShares{RingVector::MakeZeros(row_count, bit_width),
                            RingVector::MakeZeros(row_count, bit_width)};
  };
  const std::vector<std::string> messages = {
      SerializeToString(make_arithmetic(5, 13)), SerializeToString(make_arithmetic(1, 130)),
      SerializeToString(make_arithmetic(0, 8)),
      SerializeToString(BooleanShares{BitPlanes::MakeZeros(70, 2), BitPlanes::MakeZeros(70, 2)}),
      SerializeToString(PermutationShares{{2, 0, 1, 3}, {1, 0}})};
  RunMutationTest(messages, [](const std::string& text) {
    const std::vector<uint8_t> bytes(text.begin(), text.end());
    return IsAccepted<EnvironmentError>([&] { DeserializeShares(bytes); });
  });
}

}  // namespace
}  // namespace tercet
