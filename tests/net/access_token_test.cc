#include "net/access_token.h"

#include <gtest/gtest.h>

#include "common/error.h"
#include "net/certificate_authority.h"
#include "tests/common/support/mutation.h"

namespace tercet {
namespace {

using std::chrono::days;

class AccessTokenTest : public testing::Test {
 protected:
  static std::string CreateToken(const Credentials& authority, Role role, days lifetime = days(1)) {
    return CreateAccessToken(Identity(IssueCredentials(authority, role, "ada")),
                             std::chrono::system_clock::now() + lifetime);
  }

  Peer VerifyToken(const std::string& token) const {
    return VerifyAccessToken(trust_store_, "office", token);
  }

  const Credentials office_ = CreateCertificateAuthority("office");
  const Credentials bank_ = CreateCertificateAuthority("bank");
  const TrustStore trust_store_{
      std::map<std::string, std::string>{{"office", office_.certificate}, {"bank", bank_.certificate}}};
};

TEST_F(AccessTokenTest, IdentifiesOnlyUsersOfTheOrganization) {
  EXPECT_EQ(VerifyToken(CreateToken(office_, Role::kAnalyst)), (Peer{"office", Role::kAnalyst, "ada"}));
  EXPECT_THROW(VerifyToken(CreateToken(office_, Role::kWorker)), UserError);
  EXPECT_THROW(VerifyToken(CreateToken(bank_, Role::kOwner)), UserError);
  EXPECT_THROW(VerifyToken(CreateToken(CreateCertificateAuthority("office"), Role::kOwner)), UserError);
}

TEST_F(AccessTokenTest, HasALimitedLifetime) {
  EXPECT_NO_THROW(VerifyToken(CreateToken(office_, Role::kOwner, kMaxAccessTokenLifetime)));
  EXPECT_THROW(VerifyToken(CreateToken(office_, Role::kOwner, kMaxAccessTokenLifetime + days(1))), UserError);
  EXPECT_THROW(VerifyToken(CreateToken(office_, Role::kOwner, days(-1))), UserError);
}

TEST_F(AccessTokenTest, NoMutationChangesTheUserOrTheExpiryTime) {
  const std::string token = CreateToken(office_, Role::kAnalyst);
  RunMutationTest({token}, [&](const std::string& mutated) {
    return IsAccepted<UserError>([&] {
      const Peer user = VerifyToken(mutated);
      EXPECT_EQ(user, (Peer{"office", Role::kAnalyst, "ada"}));
      EXPECT_EQ(std::stoll(mutated), std::stoll(token));
    });
  });
}

}  // namespace
}  // namespace tercet
