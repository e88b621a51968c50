#include <gtest/gtest.h>

#include <cstring>

#include "net/frame.h"
#include "tests/common/support/mutation.h"

namespace tercet {
namespace {

constexpr MessageType kPing{.name = "ping", .sender_roles = {Role::kWorker}};

std::string SerializeFrame(const OutgoingFrame& frame) {
  return std::string(reinterpret_cast<const char*>(&frame.prefix), sizeof(frame.prefix)) +
         frame.name_and_header;
}

// As a connection does, with the end of `bytes` in place of a closed socket.
void ParseFrame(std::string_view bytes) {
  FramePrefix prefix;
  if (bytes.size() < sizeof(prefix)) throw EnvironmentError("truncated");
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  ValidatePrefix(prefix);
  const size_t header_offset = std::min(bytes.size(), sizeof(prefix) + prefix.name_bytes);
  const nlohmann::json header = DecodeHeader(bytes.substr(header_offset, prefix.header_bytes));
  if (prefix.kind == FrameKind::kError) DecodeError(header);
}

TEST(FrameMutationTest, EveryFrameIsDecodedOrRejected) {
  const nlohmann::json header = {{"tasks", {1, -2, 3.5, nullptr, uint64_t{1} << 40}},
                                 {"bytes", nlohmann::json::binary({1, 2, 3})},
                                 {"nested", {{"text", std::string(40, 'x')}}}};
  RunMutationTest(
      {SerializeFrame(EncodeFrame(FrameKind::kRequest, kPing, {.header = header})),
       SerializeFrame(EncodeErrorFrame(kPing, std::make_exception_ptr(UserError("cause")), false))},
      [](const std::string& bytes) { return IsAccepted<EnvironmentError>([&] { ParseFrame(bytes); }); });
}

}  // namespace
}  // namespace tercet
