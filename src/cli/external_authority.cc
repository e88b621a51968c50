#include "cli/external_authority.h"

#include <fmt/format.h>

#include "common/error.h"
#include "common/files.h"
#include "net/certificate_authority.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

fs::path GetRequestPath(const fs::path& directory, std::string_view name, std::string_view extension) {
  return directory / "requests" / fmt::format("{}.{}", name, extension);
}

}  // namespace

std::string ReadExternalAuthority(const fs::path& certificate_file, const fs::path& directory) {
  try {
    std::string certificates = ReadFile(certificate_file);
    if (!IsCaCertificate(certificates)) throw UserError("its first certificate is not that of a CA");
    if (const fs::path path = directory / "ca.crt";
        fs::exists(path) &&
        ComputeCertificateFingerprint(ReadFile(path)) != ComputeCertificateFingerprint(certificates)) {
      throw UserError(
          fmt::format("{} is another CA; to replace it, delete ca.crt, ca.key and the certificates of all "
                      "nodes and users",
                      path.string()));
    }
    return certificates;
  } catch (const std::runtime_error& error) {
    throw UserError(fmt::format("invalid --ca-certificate {}: {}", certificate_file.string(), error.what()));
  }
}

fs::path WriteMissingRequest(const fs::path& directory, const Peer& peer, const std::string& host) {
  fs::path path = GetRequestPath(directory, peer.name, "csr");
  if (fs::exists(path)) return path;
  const CertificateRequest request = CreateCertificateRequest(peer, host);
  WriteFileAtomically(GetRequestPath(directory, peer.name, "key"), request.private_key, GetSystemFileSystem(),
                      WriteMode::kTruncateOwnerOnly);
  WriteFileAtomically(path, request.text);
  return path;
}

std::optional<Credentials> LoadRequestedCredentials(const fs::path& directory, const Peer& peer) {
  const fs::path path = GetRequestPath(directory, peer.name, "crt");
  if (!fs::exists(path)) return std::nullopt;
  try {
    Credentials credentials =
        LoadCredentials({.certificate = path, .private_key = GetRequestPath(directory, peer.name, "key")});
    CheckIssuedCredentials(credentials, peer, ReadFile(directory / "ca.crt"));
    if (const fs::path request_path = GetRequestPath(directory, peer.name, "csr"); fs::exists(request_path))
      CheckRequestedHost(credentials.certificate, ReadFile(request_path));
    return credentials;
  } catch (const UserError& error) {
    throw UserError(fmt::format("cannot install {}: {}", path.string(), error.what()));
  }
}

bool HasSignedRequest(const fs::path& directory, const std::string& name) {
  return fs::exists(GetRequestPath(directory, name, "crt"));
}

std::optional<std::string> FindRequestedKeyFingerprint(const fs::path& directory, const std::string& name) {
  const fs::path path = GetRequestPath(directory, name, "key");
  return fs::exists(path) ? std::optional(ComputeKeyPairFingerprint(ReadFile(path))) : std::nullopt;
}

void RemoveRequest(const fs::path& directory, const std::string& name) {
  // In this order, an interruption leaves no certificate or request without its key.
  for (const std::string_view extension : {"crt", "csr", "key"})
    fs::remove(GetRequestPath(directory, name, extension));
}

}  // namespace tercet
