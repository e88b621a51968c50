#include <gmock/gmock.h>

#include <future>

#include "tests/net/support/port_reservations.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr MessageType kGetName{.name = "get_name", .sender_roles = {Role::kOwner}};
constexpr MessageType kLongPoll{.name = "long_poll", .sender_roles = {Role::kOwner}};

class StandbyDialingTest : public testing::Test {
 protected:
  StandbyDialingTest() {
    TransportOptions options = network_.MakeOptions("bank", Role::kOwner, "user");
    options.standby_addresses[endpoint_] = standby_address_;
    client_ = std::make_unique<Transport>(std::move(options));
  }

  std::unique_ptr<Transport> StartServer(const std::string& name, std::function<bool()> has_lease = {}) {
    TransportOptions options = network_.MakeOptions("bank", Role::kCoordinator, name);
    options.listen_address = name == "standby" ? standby_address_ : endpoint_.address;
    options.has_lease = std::move(has_lease);
    auto server = std::make_unique<Transport>(std::move(options));
    server->RegisterHandler(kGetName, [this, name](const Request&) {
      ++request_count_;
      return Message{.header = name};
    });
    server->StartServing();
    return server;
  }

  std::string CallActive() { return client_->Call(endpoint_, kGetName, {}).header; }

  TestNetwork network_{{"bank"}};
  PortReservations ports_;
  Endpoint endpoint_{"bank", ports_.ReserveAddress()};
  std::string standby_address_ = ports_.ReserveAddress();
  std::atomic<int> request_count_ = 0;
  std::unique_ptr<Transport> client_;
};

TEST_F(StandbyDialingTest, FailsWhileNeitherListensAndThenReachesTheStandby) {
  EXPECT_THAT([&] { CallActive(); }, ThrowsMessage<EnvironmentError>(HasSubstr("neither is active")));
  const auto standby = StartServer("standby");
  EXPECT_EQ(CallActive(), "standby");
}

TEST_F(StandbyDialingTest, SkipsAWorkerAtTheAddressOfAFormerStandby) {
  TransportOptions options = network_.MakeOptions("bank", Role::kWorker, "worker2");
  options.listen_address = standby_address_;
  Transport worker(std::move(options));
  worker.StartServing();
  EXPECT_THAT([&] { CallActive(); }, ThrowsMessage<EnvironmentError>(HasSubstr("neither is active")));
  const auto coordinator = StartServer("coordinator");
  EXPECT_EQ(CallActive(), "coordinator");
}

TEST_F(StandbyDialingTest, SkipsACoordinatorThatNeverCompletesTheHandshake) {
  asio::io_context io_context;
  const auto paused_listener = OpenAcceptor(io_context.get_executor(), endpoint_.address);
  const auto standby = StartServer("standby");
  EXPECT_EQ(CallActive(), "standby");
}

TEST_F(StandbyDialingTest, TakeoverFailsACallThatWaitsForTheOldCoordinator) {
  std::promise<Responder> responder;
  const auto coordinator = StartServer("coordinator");
  coordinator->RegisterAsyncHandler(
      kLongPoll, [&](const Request&, Responder held) { responder.set_value(std::move(held)); });
  const std::shared_future<Message> call =
      std::async(std::launch::async, [&] { return client_->Call(endpoint_, kLongPoll, {}); });
  const Responder held = responder.get_future().get();
  const auto standby = StartServer("standby");
  EXPECT_THAT([&] { call.get(); }, ThrowsMessage<EnvironmentError>(HasSubstr("has taken over")));
}

TEST_F(StandbyDialingTest, CoordinatorWithoutLeaseNeitherHandlesNorSendsRequests) {
  std::atomic<bool> has_lease = true;
  const auto coordinator = StartServer("coordinator", [&] { return has_lease.load(); });
  EXPECT_EQ(CallActive(), "coordinator");
  has_lease = false;
  EXPECT_THROW(CallActive(), EnvironmentError);
  EXPECT_EQ(request_count_, 1);
  const auto standby = StartServer("standby");
  EXPECT_THAT([&] { coordinator->Call(GetEndpoint(*standby), kGetName, {}); },
              ThrowsMessage<EnvironmentError>(HasSubstr("lost its lease")));
  EXPECT_EQ(CallActive(), "standby");
}

}  // namespace
}  // namespace tercet
