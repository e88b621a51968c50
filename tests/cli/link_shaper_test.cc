#include "cli/dev/link_shaper.h"

#include <gmock/gmock.h>

#include <future>

#include "cli/dev/shaped_link.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

using std::chrono::milliseconds;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr MessageType kEcho{.name = "echo",
                            .sender_roles = {Role::kWorker},
                            .request_class = EgressClass::kControl,
                            .response_class = EgressClass::kControl};

class LinkShaperTest : public testing::TestWithParam<LinkShape> {
 protected:
  LinkShaperTest() {
    server_->RegisterHandler(kEcho,
                             [](const Request& request) { return Message{.payload = request.payload}; });
    server_->StartServing();
    TransportOptions options = network_.MakeOptions("bank", Role::kWorker, "w1");
    options.proxies = shaper_.GetProxies("bank");
    client_ = std::make_unique<Transport>(std::move(options));
  }

  TestNetwork network_{{"office", "bank"}};
  std::unique_ptr<Transport> server_ = network_.MakeTransport("office", Role::kWorker, "w1");
  Endpoint endpoint_ = GetEndpoint(*server_);
  LinkShaper shaper_{{{"office", {endpoint_.address}}, {"bank", {}}}, GetParam()};
  std::unique_ptr<Transport> client_;
};

TEST_P(LinkShaperTest, RelaysBytesInOrderAndCountsThemAsTheLedgerDoes) {
  std::string bytes(3'000'000, '\0');
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = static_cast<char>(index % 251);
  EXPECT_TRUE(client_->Call(endpoint_, kEcho, {.payload = Payload(bytes)}).payload.GetBytes() == bytes);
  const uint64_t ledger_bytes = client_->GetEgressLedger().GetTotals().begin()->second.byte_count;
  for (const LinkStatus& link : shaper_.GetLinkStatuses()) {
    EXPECT_GT(link.byte_count, ledger_bytes) << link.from;
    EXPECT_LT(link.byte_count, ledger_bytes * 101 / 100) << link.from;
  }
}

TEST_P(LinkShaperTest, OneWayPartitionHoldsResponsesUntilItHeals) {
  std::promise<void> handled;
  constexpr MessageType kProbe{
      .name = "probe", .sender_roles = {Role::kWorker}, .request_class = EgressClass::kControl};
  server_->RegisterAsyncHandler(kProbe, [&](const Request&, const Responder&) { handled.set_value(); });
  client_->Call(endpoint_, kEcho, {});
  shaper_.SetBlocked("office", "bank", true);
  client_->Send(endpoint_, kProbe, {});
  handled.get_future().wait();
  EXPECT_THROW(client_->Call(endpoint_, kEcho, {}, {.timeout = milliseconds(50)}), EnvironmentError);
  shaper_.SetBlocked("office", "bank", false);
  EXPECT_NO_THROW(client_->Call(endpoint_, kEcho, {}));
}

TEST_P(LinkShaperTest, PassesOnThatTheDestinationClosed) {
  client_->Call(endpoint_, kEcho, {});
  server_->Stop();
  EXPECT_THROW(client_->Call(endpoint_, kEcho, {}), EnvironmentError);
}

TEST_P(LinkShaperTest, ConnectsOnlyToListedNodes) {
  const auto unlisted = network_.MakeTransport("office", Role::kWorker, "w2");
  EXPECT_THAT([&] { client_->Call(GetEndpoint(*unlisted), kEcho, {}); },
              ThrowsMessage<EnvironmentError>(HasSubstr("403")));
}

INSTANTIATE_TEST_SUITE_P(Shapes, LinkShaperTest,
                         testing::Values(LinkShape{}, LinkShape{.delay = milliseconds(2)},
                                         LinkShape{.delay = milliseconds(2), .bytes_per_second = 125e6}));

TEST(ShapedLinkTest, SerializesTransmissionsAndSavesNoIdleTime) {
  ShapedLink link({.bytes_per_second = 1024});
  const ShapedLink::Clock::time_point start_time;
  EXPECT_EQ(link.ReserveTransmission(512, start_time), start_time + milliseconds(500));
  EXPECT_EQ(link.ReserveTransmission(256, start_time), start_time + milliseconds(750));
  EXPECT_EQ(link.ReserveTransmission(256, start_time + milliseconds(5000)), start_time + milliseconds(5250));
}

}  // namespace
}  // namespace tercet
