#include <gmock/gmock.h>

#include <mutex>

#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::ThrowsMessage;

constexpr RoleSet kWorkers = {Role::kWorker};
constexpr MessageType kPushShares{
    .name = "push", .sender_roles = kWorkers, .request_class = EgressClass::kShares};
constexpr MessageType kPushKeys{
    .name = "keys", .sender_roles = kWorkers, .request_class = EgressClass::kAnnotatedColumn};
constexpr MessageType kPullOutput{.name = "pull",
                                  .sender_roles = kWorkers,
                                  .request_class = EgressClass::kControl,
                                  .response_class = EgressClass::kOutputShares};
constexpr MessageType kCleartext{.name = "cleartext", .sender_roles = kWorkers};
constexpr MessageType kPing{.name = "ping", .sender_roles = kWorkers, .request_class = EgressClass::kControl};
constexpr MessageType kPublicPing{.name = "public",
                                  .sender_roles = kWorkers,
                                  .request_class = EgressClass::kControl,
                                  .has_public_errors = true};

Message MakeMarker(const std::string& batch_id = "batch", const std::string& label = "stage 1") {
  return {.payload = Payload(std::string("MARKER")), .batch_id = batch_id, .label = label};
}

// The bank's egress is tapped.
class EgressTest : public testing::Test {
 protected:
  EgressTest() {
    TransportOptions options = network_.MakeOptions("bank", Role::kWorker, "w1");
    options.tap = [this](const EgressKey&, std::string_view, const Message& message) {
      const std::lock_guard lock(mutex_);
      tapped_.push_back(message.header.dump() + std::string(message.payload.GetBytes()));
    };
    bank_ = std::make_unique<Transport>(std::move(options));
    bank_->StartServing();
    for (const MessageType& type : {kPushShares, kPushKeys, kCleartext}) {
      office_->RegisterHandler(type, [](const Request&) { return Message(); });
    }
    office_->StartServing();
  }

  std::vector<std::string> GetTappedMessages() {
    const std::lock_guard lock(mutex_);
    return tapped_;
  }

  void AllowShares(const std::string& recipient = "office") {
    bank_->GetEgressGate().AllowBatch("batch", {{EgressClass::kShares, "stage 1", recipient}});
  }

  std::mutex mutex_;
  std::vector<std::string> tapped_;
  TestNetwork network_{{"office", "bank", "other"}};
  std::unique_ptr<Transport> office_ = network_.MakeTransport("office", Role::kWorker, "w1");
  std::unique_ptr<Transport> bank_;
};

TEST_F(EgressTest, SendsAndRecordsWhatARuleAllows) {
  AllowShares();
  bank_->Call(GetEndpoint(*office_), kPushShares, MakeMarker());
  bank_->Call(GetEndpoint(*office_), kPushShares, MakeMarker());
  const EgressTotals expected = {
      {{"batch", EgressClass::kShares, "stage 1", "office"}, {2, 2 * (24 + 4 + 1 + 6)}}};
  EXPECT_EQ(bank_->GetEgressLedger().GetTotals(), expected);
  EXPECT_THAT(GetTappedMessages(), Each(HasSubstr("MARKER")));
  EXPECT_EQ(
      office_->GetEgressLedger().GetTotals().at({"", EgressClass::kControl, "push", "bank"}).message_count,
      2);
}

TEST_F(EgressTest, DeniesAnotherBatchLabelClassOrRecipient) {
  AllowShares("other");
  EXPECT_THROW(bank_->Call(GetEndpoint(*office_), kPushShares, MakeMarker()), EgressDenied);
  AllowShares();
  EXPECT_THROW(bank_->Call(GetEndpoint(*office_), kPushShares, MakeMarker("another batch")), EgressDenied);
  EXPECT_THROW(bank_->Call(GetEndpoint(*office_), kPushShares, MakeMarker("batch", "stage 2")), EgressDenied);
  EXPECT_THROW(bank_->Send(GetEndpoint(*office_), kPushKeys, MakeMarker()), EgressDenied);
  EXPECT_THROW(bank_->Call(GetEndpoint(*office_), kCleartext, MakeMarker()), EgressDenied);
  bank_->GetEgressGate().RevokeBatch("batch");
  EXPECT_THROW(bank_->Call(GetEndpoint(*office_), kPushShares, MakeMarker()), EgressDenied);
  EXPECT_THAT(GetTappedMessages(), IsEmpty());
}

TEST_F(EgressTest, MislabelledEndpointCannotBypassTheGate) {
  EXPECT_THAT([&] { bank_->Call({"bank", office_->GetListenAddress()}, kCleartext, MakeMarker()); },
              ThrowsMessage<EnvironmentError>(
                  HasSubstr("expected a node of bank, but worker w1 of office answered")));
}

TEST_F(EgressTest, InternalMessagesNeedNoRuleAndAreNotRecorded) {
  bank_->RegisterHandler(kCleartext, [](const Request&) { return MakeMarker(); });
  EXPECT_EQ(bank_->Call(GetEndpoint(*bank_), kCleartext, MakeMarker()).payload.GetBytes(), "MARKER");
  EXPECT_THAT(bank_->GetEgressLedger().GetTotals(), IsEmpty());
}

TEST_F(EgressTest, ResponsesPassTheGateToo) {
  bank_->RegisterHandler(kPing, [](const Request&) { return MakeMarker(); });
  bank_->RegisterHandler(kPullOutput, [](const Request&) { return MakeMarker("batch", "q1"); });
  EXPECT_THROW(office_->Call(GetEndpoint(*bank_), kPing, {}), EnvironmentError);
  EXPECT_THROW(office_->Call(GetEndpoint(*bank_), kPullOutput, {}), EnvironmentError);
  EXPECT_THAT(GetTappedMessages(), Each(Not(HasSubstr("MARKER"))));
  bank_->GetEgressGate().AllowBatch("batch", {{EgressClass::kOutputShares, "q1", "office"}});
  EXPECT_EQ(office_->Call(GetEndpoint(*bank_), kPullOutput, {}).payload.GetBytes(), "MARKER");
}

TEST_F(EgressTest, ErrorTextsLeaveOnlyIfDeclaredPublic) {
  const auto fail = [](const Request& request) -> Message {
    if (request.header.is_null()) throw UserError("MARKER");
    FailCheck("MARKER");
  };
  bank_->RegisterHandler(kPing, fail);
  bank_->RegisterHandler(kPublicPing, fail);
  EXPECT_THAT([&] { office_->Call(GetEndpoint(*bank_), kPing, {}); },
              ThrowsMessage<UserError>(AllOf(HasSubstr("ping"), Not(HasSubstr("MARKER")))));
  EXPECT_THAT([&] { office_->Call(GetEndpoint(*bank_), kPublicPing, {.header = 1}); },
              ThrowsMessage<InternalError>(Not(HasSubstr("MARKER"))));
  EXPECT_THAT([&] { office_->Call(GetEndpoint(*bank_), kPublicPing, {}); },
              ThrowsMessage<UserError>("MARKER"));
}

}  // namespace
}  // namespace tercet
