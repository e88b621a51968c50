#include "net/frame.h"

#include <gmock/gmock.h>

#include <asio/co_spawn.hpp>
#include <asio/io_context.hpp>
#include <asio/use_future.hpp>
#include <asio/write.hpp>
#include <csignal>
#include <random>

#include "net/address.h"
#include "net/tls_stream.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

using asio::ip::tcp;

constexpr MessageType kPing{.name = "ping", .sender_roles = {Role::kWorker}};

std::string Serialize(const FramePrefix& prefix, const std::string& body = "") {
  return std::string(reinterpret_cast<const char*>(&prefix), sizeof(prefix)) + body;
}

TEST(FrameTest, DecodesOrRejectsEveryMutationOfAHeader) {
  const nlohmann::json header = {
      {"batch", "nightly"}, {"tasks", {1, -2, 3.5, nullptr}}, {"nested", {{"a", true}}}};
  const std::string encoded = EncodeFrame(FrameKind::kResponse, kPing, {.header = header}).name_and_header;
  EXPECT_EQ(DecodeHeader(encoded), header);
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  size_t rejection_count = 0;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::string mutated = encoded;
    mutated[random() % mutated.size()] = static_cast<char>(random());
    try {
      DecodeHeader(mutated);
    } catch (const EnvironmentError&) {
      ++rejection_count;
    }
  }
  EXPECT_GT(rejection_count, 0);
}

class MalformedInputTest : public testing::Test {
 protected:
  MalformedInputTest() {
    std::signal(SIGPIPE, SIG_IGN);
    server_->RegisterHandler(kPing, [](const Request&) { return Message(); });
    server_->StartServing();
  }

  tcp::socket ConnectToServer() {
    tcp::socket socket(io_context_);
    socket.connect({asio::ip::address_v4::loopback(), ParseAddress(server_->GetListenAddress()).port});
    return socket;
  }

  // Returns whether the server answered; false if it closed the connection.
  asio::awaitable<bool> ExchangeOverTls(std::string bytes) {
    tcp::socket socket = ConnectToServer();
    const TlsContextPtr context = CreateTlsContext(server_->GetIdentity(), server_->GetTrustStore());
    TlsStream stream(*context, socket, TlsStream::Side::kClient);
    co_await stream.PerformHandshake();
    try {
      co_await stream.Write(bytes);
      co_await stream.Flush();
      co_await stream.ReadExactly({bytes.data(), 1});
      co_return true;
    } catch (const std::runtime_error&) {
      co_return false;
    }
  }

  bool IsAnswered(const std::string& bytes) {
    std::future<bool> result = asio::co_spawn(io_context_, ExchangeOverTls(bytes), asio::use_future);
    io_context_.restart();
    io_context_.run();
    return result.get();
  }

  asio::io_context io_context_;
  std::unique_ptr<Transport> server_ = TestNetwork({"office"}).MakeTransport("office", Role::kWorker, "w1");
};

TEST_F(MalformedInputTest, BadFrameClosesOnlyItsConnection) {
  const std::string null_header = "\xc0";
  EXPECT_FALSE(IsAnswered(Serialize({.version = kWireVersion + 1, .header_bytes = 1}, null_header)));
  EXPECT_FALSE(IsAnswered(Serialize({.kind = FrameKind{9}, .header_bytes = 1}, null_header)));
  EXPECT_FALSE(IsAnswered(Serialize({.kind = FrameKind::kResponse, .header_bytes = 1}, null_header)));
  EXPECT_FALSE(IsAnswered(Serialize({.header_bytes = kMaxHeaderBytes + 1})));
  EXPECT_FALSE(IsAnswered(Serialize({.header_bytes = 1, .payload_bytes = UINT64_MAX}, null_header)));
  EXPECT_FALSE(IsAnswered(Serialize({.header_bytes = 1}, "\xc1")));
  const std::string nested_arrays(1'000'000, '\x91');
  EXPECT_FALSE(IsAnswered(Serialize({.header_bytes = 1'000'001}, nested_arrays + null_header)));
  EXPECT_TRUE(IsAnswered(Serialize({.name_bytes = 4, .header_bytes = 1}, "ping" + null_header)));
}

TEST_F(MalformedInputTest, PlainTextAndSilentClientsDoNotDisturbOthers) {
  const tcp::socket silent = ConnectToServer();
  tcp::socket plain = ConnectToServer();
  asio::write(plain, asio::buffer(std::string("GET / HTTP/1.1\r\n\r\n")));
  EXPECT_NO_THROW(server_->Call(GetEndpoint(*server_), kPing, {}));
}

}  // namespace
}  // namespace tercet
