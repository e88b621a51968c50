#include "server/postgres/startup.h"

#include <fmt/format.h>

#include "net/access_token.h"
#include "server/postgres/error.h"

namespace tercet::postgres {
namespace {

constexpr uint16_t kMajorVersion = 3;
// Requests other than for a session have this major version, and one of the minor versions below.
constexpr uint16_t kSpecialVersion = 1234;
constexpr uint16_t kCancelCode = 5678;
constexpr uint16_t kTlsCode = 5679;
constexpr uint16_t kGssEncryptionCode = 5680;

enum class AuthenticationCode : uint32_t { kOk = 0, kCleartextPassword = 3 };

StartupMessage ReadStartupFields(FieldReader& reader) {
  const auto major_version = reader.ReadInteger<uint16_t>();
  const auto minor_version = reader.ReadInteger<uint16_t>();
  if (major_version == kSpecialVersion) {
    if (minor_version == kTlsCode) return TlsRequest{};
    if (minor_version == kGssEncryptionCode) return GssEncryptionRequest{};
    if (minor_version == kCancelCode) return CancelRequest{std::string(reader.ReadBytes(kCancelKeyBytes))};
  }
  if (major_version != kMajorVersion) {
    throw PostgresError(sqlstate::kFeatureNotSupported,
                        fmt::format("unsupported protocol {}.{}; use 3.0", major_version, minor_version));
  }
  SessionRequest request{minor_version};
  for (std::string name = reader.ReadString(); !name.empty(); name = reader.ReadString()) {
    std::string value = reader.ReadString();
    if (name.starts_with("_pq_.")) {
      request.protocol_options.push_back(name);
    } else {
      request.parameters[name] = std::move(value);
    }
  }
  return request;
}

void NegotiateVersion(MessageStream& stream, const SessionRequest& request) {
  if (request.minor_version == 0 && request.protocol_options.empty()) return;
  std::string body;
  AppendBigEndian<uint32_t>(body, kMajorVersion << 16);
  AppendBigEndian(body, static_cast<uint32_t>(request.protocol_options.size()));
  for (const std::string& option : request.protocol_options) AppendTerminatedString(body, option);
  stream.SendMessage('v', body);
}

void SendAuthenticationCode(MessageStream& stream, AuthenticationCode code) {
  std::string body;
  AppendBigEndian(body, static_cast<uint32_t>(code));
  stream.SendMessage('R', body);
}

std::string RequestPassword(MessageStream& stream) {
  SendAuthenticationCode(stream, AuthenticationCode::kCleartextPassword);
  stream.Flush();
  const ClientMessage message = stream.ReadMessage(kMaxStartupMessageBytes);
  if (message.type != 'p') throw UserError("expected a password message");
  return FieldReader(message.body).ReadString();
}

}  // namespace

StartupMessage ParseStartupMessage(std::string_view body) {
  FieldReader reader(body);
  StartupMessage message = ReadStartupFields(reader);
  reader.CheckEnd();
  return message;
}

Peer AuthenticateClient(MessageStream& stream, const SessionRequest& request,
                        const std::string& der_certificate, const TrustStore& trust_store,
                        const std::string& organization) {
  NegotiateVersion(stream, request);
  try {
    Peer user = der_certificate.empty()
                    ? VerifyAccessToken(trust_store, organization, RequestPassword(stream))
                    : trust_store.VerifyCertificate(der_certificate);
    CheckOrganizationUser(user, organization);
    if (!request.parameters.contains("user") || request.parameters.at("user") != user.name)
      throw UserError(fmt::format("the credentials require the user name \"{}\"", user.name));
    return user;
  } catch (const UserError& error) {
    throw PostgresError(sqlstate::kInvalidAuthorization,
                        fmt::format("authentication failed: {}", error.what()));
  }
}

void SendSessionStart(MessageStream& stream, const std::map<std::string, std::string>& reported_settings,
                      std::string_view cancel_key) {
  SendAuthenticationCode(stream, AuthenticationCode::kOk);
  for (const auto& [name, value] : reported_settings) {
    std::string body;
    AppendTerminatedString(body, name);
    AppendTerminatedString(body, value);
    stream.SendMessage('S', body);
  }
  stream.SendMessage('K', cancel_key);
}

}  // namespace tercet::postgres
