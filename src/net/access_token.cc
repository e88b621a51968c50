#include "net/access_token.h"

#include <fmt/format.h>

#include <charconv>

#include "common/error.h"

namespace tercet {
namespace {

using std::chrono::system_clock;

constexpr std::chrono::hours kMaxClockSkew{1};
constexpr const char* kMalformedTokenMessage =
    "the password is not an access token; `tercet token` prints one";

std::string FormatSignedContent(int64_t expiry_unix_time) {
  return fmt::format("access token until {}", expiry_unix_time);
}

Signer ReadTokenSigner(int64_t expiry_unix_time, std::string_view signature) {
  try {
    return ReadSigner(FormatSignedContent(expiry_unix_time), signature);
  } catch (const UserError& error) {
    throw UserError(fmt::format("{} ({})", kMalformedTokenMessage, error.what()));
  }
}

void CheckNotExpired(const Signer& signer) {
  if (signer.certificate_expiry > system_clock::to_time_t(system_clock::now())) return;
  throw UserError(fmt::format("the certificate of {} has expired; repeat `tercet init` to renew it",
                              DescribePeer(signer.peer)));
}

}  // namespace

std::string CreateAccessToken(const Identity& user, system_clock::time_point expiry_time) {
  CheckNotExpired({user.GetPeer(), GetCertificateExpiry(user.GetCredentials().certificate)});
  const int64_t expiry_unix_time = system_clock::to_time_t(expiry_time);
  return fmt::format("{}.{}", expiry_unix_time, user.Sign(FormatSignedContent(expiry_unix_time)));
}

Peer VerifyAccessToken(const TrustStore& trust_store, const std::string& organization,
                       std::string_view token) {
  int64_t expiry_unix_time = 0;
  const auto [end, error] = std::from_chars(token.data(), token.data() + token.size(), expiry_unix_time);
  const std::string_view suffix = token.substr(end - token.data());
  if (error != std::errc() || !suffix.starts_with('.') || token.size() > kMaxAccessTokenBytes)
    throw UserError(kMalformedTokenMessage);
  const Signer signer = ReadTokenSigner(expiry_unix_time, suffix.substr(1));
  Peer user = trust_store.VerifySignature(FormatSignedContent(expiry_unix_time), suffix.substr(1));
  CheckOrganizationUser(user, organization);
  CheckNotExpired(signer);
  const system_clock::time_point now = system_clock::now();
  if (expiry_unix_time <= system_clock::to_time_t(now))
    throw UserError("the access token has expired; `tercet token` prints a new one");
  if (expiry_unix_time > system_clock::to_time_t(now + kMaxAccessTokenLifetime + kMaxClockSkew)) {
    throw UserError(
        fmt::format("the access token is valid for more than {} days", kMaxAccessTokenLifetime.count()));
  }
  return user;
}

void CheckOrganizationUser(const Peer& peer, const std::string& organization) {
  if (peer.organization != organization || (peer.role != Role::kOwner && peer.role != Role::kAnalyst))
    throw UserError(fmt::format("{} is not a user of {}", DescribePeer(peer), organization));
}

}  // namespace tercet
