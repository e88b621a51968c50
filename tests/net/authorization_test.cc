#include <gmock/gmock.h>

#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr MessageType kInternal{.name = "internal", .sender_roles = {Role::kWorker, Role::kOwner}};
constexpr MessageType kExternal{.name = "external",
                                .sender_roles = {Role::kWorker, Role::kOwner},
                                .request_class = EgressClass::kControl};

class AuthorizationTest : public testing::Test {
 protected:
  AuthorizationTest() {
    for (const MessageType& type : {kInternal, kExternal}) {
      server_->RegisterHandler(type, [](const Request&) { return Message(); });
    }
    server_->StartServing();
  }

  // The caller's own declaration always passes its gate, so that only the server's check is tested.
  void CallServer(TransportOptions options, MessageType type) {
    type.request_class = EgressClass::kControl;
    Transport(std::move(options)).Call(GetEndpoint(*server_), type, {});
  }

  bool IsPermitted(const std::string& organization, Role role, const MessageType& type) {
    try {
      CallServer(network_.MakeOptions(organization, role, "caller"), type);
      return true;
    } catch (const UserError& error) {
      EXPECT_THAT(error.what(), HasSubstr("permission denied"));
      return false;
    }
  }

  TestNetwork network_{{"office", "bank"}};
  TestNetwork other_network_{{"office", "bank"}};
  std::unique_ptr<Transport> server_ = network_.MakeTransport("office", Role::kWorker, "server");
};

TEST_F(AuthorizationTest, ChecksTheSendersRole) {
  EXPECT_TRUE(IsPermitted("office", Role::kOwner, kInternal));
  EXPECT_FALSE(IsPermitted("office", Role::kAnalyst, kInternal));
  EXPECT_FALSE(IsPermitted("bank", Role::kCoordinator, kExternal));
}

TEST_F(AuthorizationTest, OtherOrganizationsSendOnlyExternalTypesAndOnlyFromNodes) {
  EXPECT_TRUE(IsPermitted("bank", Role::kWorker, kExternal));
  EXPECT_FALSE(IsPermitted("bank", Role::kWorker, kInternal));
  EXPECT_FALSE(IsPermitted("bank", Role::kOwner, kExternal));
}

TEST_F(AuthorizationTest, AFormerMemberSendsOnlyMarkedTypesAndOnlyFromItsCoordinator) {
  constexpr MessageType kForMembers{
      .name = "members", .sender_roles = {Role::kCoordinator}, .request_class = EgressClass::kControl};
  constexpr MessageType kForAll{.name = "all",
                                .sender_roles = {Role::kCoordinator, Role::kWorker},
                                .request_class = EgressClass::kControl,
                                .allows_former_members = true};
  const auto select_authority = [&](const std::string& name) {
    return TrustStore(
        std::map<std::string, std::string>{{name, network_.GetTrustStore().GetCaCertificates().at(name)}});
  };
  TransportOptions options = network_.MakeOptions("office", Role::kCoordinator, "server");
  options.trust_store = select_authority("office");
  server_ = std::make_unique<Transport>(std::move(options));
  for (const MessageType& type : {kForMembers, kForAll})
    server_->RegisterHandler(type, [](const Request&) { return Message(); });
  server_->StartServing();
  EXPECT_THROW(IsPermitted("bank", Role::kCoordinator, kForAll), EnvironmentError);
  server_->SetFormerMembers(select_authority("bank"));
  EXPECT_TRUE(IsPermitted("bank", Role::kCoordinator, kForAll));
  EXPECT_FALSE(IsPermitted("bank", Role::kCoordinator, kForMembers));
  EXPECT_THROW(IsPermitted("bank", Role::kWorker, kForAll), EnvironmentError);
}

TEST_F(AuthorizationTest, NamesAnUnhandledType) {
  EXPECT_THAT([&] { IsPermitted("office", Role::kWorker, {.name = "absent", .sender_roles = {}}); },
              ThrowsMessage<EnvironmentError>(HasSubstr("does not handle absent")));
}

TEST_F(AuthorizationTest, ClientRejectsAServerOfAnUnpinnedCa) {
  EXPECT_THAT([&] { CallServer(other_network_.MakeOptions("bank", Role::kWorker, "caller"), kExternal); },
              ThrowsMessage<EnvironmentError>(HasSubstr("the peer's certificate is not valid")));
}

TEST_F(AuthorizationTest, ClientOfAnUnpinnedCaLearnsWhyItWasRejected) {
  TransportOptions options = other_network_.MakeOptions("bank", Role::kWorker, "caller");
  options.trust_store = network_.GetTrustStore();
  EXPECT_THAT([&] { CallServer(options, kExternal); },
              ThrowsMessage<EnvironmentError>(HasSubstr("the peer rejected our certificate")));
}

}  // namespace
}  // namespace tercet
