#include "net/identity.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "net/certificate_authority.h"
#include "net/openssl.h"
#include "tests/net/support/test_network.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(IdentityTest, SignatureNamesItsSignerAndCoversTheContent) {
  const TestNetwork network({"office", "bank"});
  const std::string signature = network.IssueIdentity("bank", Role::kCoordinator, "main").Sign("entry");
  const TrustStore trust_store = network.GetTrustStore();
  EXPECT_EQ(trust_store.VerifySignature("entry", signature), (Peer{"bank", Role::kCoordinator, "main"}));
  EXPECT_THROW(trust_store.VerifySignature("Entry", signature), UserError);
  EXPECT_THROW(trust_store.VerifySignature("entry", signature.substr(0, 200)), UserError);
  EXPECT_THROW(trust_store.VerifySignature("entry", ""), UserError);
  EXPECT_THROW(TestNetwork({"bank"}).GetTrustStore().VerifySignature("entry", signature), UserError);
}

TEST(IdentityTest, PinnedCaCannotCertifyAnotherOrganization) {
  const Credentials bank = CreateCertificateAuthority("bank");
  const Credentials office = CreateCertificateAuthority("office");
  const TrustStore trust_store({{"bank", bank.certificate}, {"office", office.certificate}});
  const Credentials misissued = IssueCredentials({office.certificate, bank.private_key}, Role::kWorker, "w1");
  EXPECT_THAT(
      [&] {
        trust_store.VerifyCertificate(EncodeDerCertificate(*ParsePemCertificate(misissued.certificate)));
      },
      ThrowsMessage<UserError>(HasSubstr("not issued by the CA")));
}

TEST(IdentityTest, TrustStoreNamesAMissingOrMisplacedCa) {
  using Certificates = std::map<std::string, std::string>;
  EXPECT_THAT([] { TrustStore(Certificates{{"bank", ""}}); }, ThrowsMessage<UserError>(HasSubstr("'bank'")));
  EXPECT_THAT([] { TrustStore(Certificates{{"bank", CreateCertificateAuthority("office").certificate}}); },
              ThrowsMessage<UserError>(HasSubstr("certificate of 'office'")));
}

TEST(IdentityTest, RejectsAKeyOfAnotherCertificate) {
  const Credentials authority = CreateCertificateAuthority("bank");
  EXPECT_THAT(
      [&] {
        Identity({IssueCredentials(authority, Role::kOwner, "user").certificate, authority.private_key});
      },
      ThrowsMessage<UserError>(HasSubstr("does not match")));
}

TEST(IdentityTest, PrivateKeyFileIsOwnerOnly) {
  const TemporaryDirectory directory;
  const CredentialFiles files{directory.GetPath() / "ca.crt", directory.GetPath() / "ca.key"};
  const Credentials credentials = CreateCertificateAuthority("bank");
  SaveCredentials(credentials, files);
  EXPECT_EQ(fs::status(files.private_key).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(LoadCredentials(files).private_key, credentials.private_key);
  fs::permissions(files.private_key, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT([&] { LoadCredentials(files); }, ThrowsMessage<UserError>(HasSubstr("chmod 600")));
}

}  // namespace
}  // namespace tercet
