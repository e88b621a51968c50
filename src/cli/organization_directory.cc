#include "cli/organization_directory.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <iterator>
#include <regex>
#include <sstream>

#include "cli/external_authority.h"
#include "common/error.h"
#include "common/files.h"
#include "net/address.h"
#include "net/certificate_authority.h"

namespace tercet {

namespace fs = std::filesystem;

namespace {

// RFC 3986, section 2.1.
std::string EncodeUrlPath(const fs::path& path) {
  std::string encoded;
  for (const unsigned char byte : fs::absolute(path).lexically_normal().string()) {
    const bool is_literal = std::isalnum(byte) != 0 ||
                            std::string_view("/-._~").find(static_cast<char>(byte)) != std::string_view::npos;
    encoded += is_literal ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

toml::table FormatSection(const Organization& organization) {
  toml::table section;
  const auto add_list = [&](std::string_view key, const auto& values) {
    toml::array array;
    array.insert(array.end(), values.begin(), values.end());
    if (!array.empty()) section.insert(key, std::move(array));
  };
  if (!organization.coordinator_address.empty()) section.insert("address", organization.coordinator_address);
  if (!organization.standby_address.empty()) section.insert("standby_address", organization.standby_address);
  if (!organization.gateway_address.empty()) section.insert("gateway_address", organization.gateway_address);
  if (!organization.ca_certificate.empty()) section.insert("ca_certificate", organization.ca_certificate);
  add_list("retired_ca_certificates", organization.retired_ca_certificates);
  add_list("revoked_certificates", organization.revoked_certificates);
  return section;
}

CredentialFiles GetCredentialFiles(const fs::path& directory, const std::string& name) {
  return {.certificate = directory / (name + ".crt"), .private_key = directory / (name + ".key")};
}

fs::path GetIssuedListPath(const fs::path& directory, const std::string& name) {
  return directory / "issued" / (name + ".txt");
}

std::set<std::string> ReadIssuedFingerprints(const fs::path& directory, const std::string& name) {
  const fs::path path = GetIssuedListPath(directory, name);
  std::istringstream text(fs::exists(path) ? ReadFile(path) : "");
  return {std::istream_iterator<std::string>(text), std::istream_iterator<std::string>()};
}

void AddIssuedFingerprints(const fs::path& directory, const std::string& name,
                           const std::set<std::string>& added_fingerprints) {
  std::set<std::string> fingerprints = ReadIssuedFingerprints(directory, name);
  if (std::ranges::includes(fingerprints, added_fingerprints)) return;
  fingerprints.insert(added_fingerprints.begin(), added_fingerprints.end());
  WriteFileAtomically(GetIssuedListPath(directory, name), fmt::format("{}\n", fmt::join(fingerprints, "\n")));
}

// The key's fingerprint covers every certificate of that key. Nodes of earlier releases know only the other.
std::set<std::string> ComputeFingerprints(const std::string& certificate) {
  return {ComputePublicKeyFingerprint(certificate), ComputeCertificateFingerprint(certificate)};
}

}  // namespace

std::string GetWorkerName(size_t worker_index) { return fmt::format("worker{}", worker_index + 1); }

fs::path GetConfigPath(const fs::path& directory, std::string_view name) {
  return directory / fmt::format("{}.toml", name);
}

bool HasStandby(const fs::path& directory) {
  try {
    return LoadNodeConfig(GetConfigPath(directory, kStandbyName)).is_standby;
  } catch (const UserError&) {
    return false;
  }
}

std::optional<std::string> FormatPostgresUrl(const fs::path& directory, std::string_view user_name) {
  std::vector<std::string> addresses;
  for (const std::string_view name : {kCoordinatorName, kStandbyName}) {
    if (name == kStandbyName && !HasStandby(directory)) continue;
    const NodeConfig coordinator = LoadNodeConfig(GetConfigPath(directory, name));
    if (coordinator.postgres_listen_address.empty()) continue;
    addresses.push_back(FormatAddress({ParseAddress(coordinator.advertised_address).host,
                                       ParseAddress(coordinator.postgres_listen_address).port}));
  }
  if (addresses.empty()) return std::nullopt;
  // Without a timeout, libpq waits for a paused coordinator instead of trying the next host.
  return fmt::format(
      "postgresql://{0}@{1}/tercet?sslmode=verify-full&sslrootcert={2}&sslcert={3}.crt&sslkey={3}.key{4}",
      user_name, fmt::join(addresses, ","), EncodeUrlPath(directory / "ca.crt"),
      EncodeUrlPath(directory / user_name), addresses.size() > 1 ? "&connect_timeout=3" : "");
}

std::vector<std::string> ListNodeNames(const fs::path& directory) {
  const std::regex pattern(R"((coordinator|worker\d+)\.toml)");
  std::vector<std::string> names;
  for (const std::string& file_name : GetSystemFileSystem().ListDirectory(directory)) {
    if (std::regex_match(file_name, pattern)) names.push_back(fs::path(file_name).stem());
  }
  if (HasStandby(directory)) names.emplace_back(kStandbyName);
  return names;
}

NodeSpecification DescribeNodeProcess(const fs::path& directory, const std::string& name) {
  const fs::path config_path = GetConfigPath(directory, name);
  const NodeConfig config = LoadNodeConfig(config_path);
  return {.name = fmt::format("{}/{}", config.organization, name),
          .address = config.advertised_address,
          .command = {fs::read_symlink("/proc/self/exe"), "node", "--config", config_path},
          .log_file = directory / (name + ".log"),
          .state_directory = config.state_directory};
}

void WriteFederationFile(const Federation& federation, const fs::path& directory) {
  toml::table document = toml::parse(federation.policy_text);
  toml::table sections;
  for (const auto& [name, organization] : federation.organizations)
    sections.insert(name, FormatSection(organization));
  document.insert_or_assign("organizations", std::move(sections));
  document.insert_or_assign("schema", "schema.sql");
  std::ostringstream text;
  text << document << '\n';
  // A multi-line string loses its leading line break, which only an escape keeps.
  if (toml::parse(text.view()) != document) {
    text.str("");
    text << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  }
  WriteFileAtomically(directory / "schema.sql", federation.schema_sql);
  WriteFileAtomically(directory / kFederationFileName, text.view());
}

void WriteFormerMemberFile(const Organization& organization, const fs::path& directory) {
  std::ostringstream text;
  text << toml::table{{"organizations", toml::table{{organization.name, FormatSection(organization)}}}}
       << '\n';
  WriteFileAtomically(GetFormerMemberFilePath(directory, organization.name), text.view());
}

void CheckExistingCredentials(const fs::path& directory, const Peer& expected_peer) {
  const CredentialFiles files = GetCredentialFiles(directory, expected_peer.name);
  if (!fs::exists(files.certificate)) return;
  if (const Identity identity(LoadCredentials(files)); identity.GetPeer() != expected_peer) {
    throw UserError(fmt::format("{} already identifies {}", files.certificate.string(),
                                DescribePeer(identity.GetPeer())));
  }
}

void CheckRevocable(const fs::path& directory, const std::string& name) {
  const fs::path path = GetCredentialFiles(directory, name).certificate;
  if (!fs::exists(path) && fs::exists(GetIssuedListPath(directory, name))) return;
  if (name == "ca" || !fs::exists(path)) {
    throw UserError(fmt::format("invalid --revoke '{}': {} is not the certificate of a node or user", name,
                                path.string()));
  }
  ComputeCertificateFingerprint(ReadFile(path));  // throws if the certificate is malformed
}

OrganizationDirectory::OrganizationDirectory(fs::path directory, std::string organization,
                                             std::string coordinator_address, fs::path federation_file,
                                             std::string standby_address,
                                             const std::string& external_authority)
    : directory_(std::move(directory)),
      organization_(std::move(organization)),
      coordinator_address_(std::move(coordinator_address)),
      federation_file_(std::move(federation_file)),
      standby_address_(std::move(standby_address)) {
  const CredentialFiles files = GetCredentialFiles(directory_, "ca");
  if (!external_authority.empty()) {
    WriteFileAtomically(files.certificate, external_authority);
    authority_.certificate = ExtractFirstCertificate(external_authority);
    return;
  }
  if (!fs::exists(files.certificate)) SaveCredentials(CreateCertificateAuthority(organization_), files);
  if (!fs::exists(files.private_key) && !IsGeneratedAuthority(ReadFile(files.certificate)))
    throw UserError(
        fmt::format("{} is an external CA; repeat its --ca-certificate", files.certificate.string()));
  authority_ = LoadCredentials(files);
  if (const std::string owner = GetCertificateOrganization(authority_.certificate); owner != organization_) {
    throw UserError(
        fmt::format("{} holds the CA of {}, not of {}", directory_.string(), owner, organization_));
  }
}

void OrganizationDirectory::WriteNode(NodeConfig config) const {
  config.organization = organization_;
  config.coordinator_address = coordinator_address_;
  config.federation_file = federation_file_;
  config.credentials = IssueMissingCredentials(config.role, config.name);
  config.state_directory = fs::path("state") / config.name;
  SaveNodeConfig(config, GetConfigPath(directory_, config.name));
}

void OrganizationDirectory::WriteUser(Role role, const std::string& name) const {
  SaveClientConfig({.organization = organization_,
                    .coordinator_address = coordinator_address_,
                    .federation_file = federation_file_,
                    .credentials = IssueMissingCredentials(role, name)},
                   GetConfigPath(directory_, name));
}

CredentialFiles OrganizationDirectory::IssueMissingCredentials(Role role, const std::string& name) const {
  const CredentialFiles files = GetCredentialFiles(directory_, name);
  if (!fs::exists(files.certificate)) {
    if (HasExternalAuthority()) return GetCredentialFiles("", name);
    SaveCredentials(IssueCredentials(authority_, role, name, GetCertifiedHost(role, name)), files);
  }
  CheckExistingCredentials(directory_, {organization_, role, name});
  AddIssuedFingerprints(directory_, name, ComputeFingerprints(ReadFile(files.certificate)));
  return GetCredentialFiles("", name);
}

std::string OrganizationDirectory::GetCertifiedHost(Role role, const std::string& name) const {
  if (role != Role::kCoordinator) return "";
  return ParseAddress(name == kStandbyName ? standby_address_ : coordinator_address_).host;
}

std::optional<fs::path> OrganizationDirectory::UpdateCredentials(Role role, const std::string& name,
                                                                 bool is_forced) const {
  const CredentialFiles files = GetCredentialFiles(directory_, name);
  const Peer peer{organization_, role, name};
  const bool is_due =
      is_forced || !fs::exists(files.certificate) || IsRenewalDue(ReadFile(files.certificate));
  std::optional<fs::path> request_path;
  if (!HasExternalAuthority()) {
    if (is_due) RetireCertificate(name);
  } else if (const auto credentials = LoadRequestedCredentials(directory_, peer)) {
    RetireCertificate(name);
    SaveCredentials(*credentials, files);
    RemoveRequest(directory_, name);
  } else if (is_due) {
    request_path = WriteMissingRequest(directory_, peer, GetCertifiedHost(role, name));
  }
  IssueMissingCredentials(role, name);
  return request_path;
}

void OrganizationDirectory::RetireCertificate(const std::string& name) const {
  const CredentialFiles files = GetCredentialFiles(directory_, name);
  if (!fs::exists(files.certificate)) return;
  const std::string certificate = ReadFile(files.certificate);
  WriteFileAtomically(directory_ / "renewed" / name / (ComputeCertificateFingerprint(certificate) + ".crt"),
                      certificate);
  fs::remove(files.certificate);
}

void OrganizationDirectory::RevokeCredentials(const std::string& name) const {
  for (const std::string& file_name : GetSystemFileSystem().ListDirectory(directory_ / "renewed" / name))
    WriteFileAtomically(directory_ / "revoked" / file_name,
                        ReadFile(directory_ / "renewed" / name / file_name));
  const CredentialFiles files = GetCredentialFiles(directory_, name);
  // A pending request's key is as old as the others, unless this command repeats the one that replaced it.
  if (fs::exists(files.certificate) || !HasSignedRequest(directory_, name)) {
    if (const std::optional<std::string> fingerprint = FindRequestedKeyFingerprint(directory_, name))
      AddIssuedFingerprints(directory_, name, {*fingerprint});
    RemoveRequest(directory_, name);
  }
  if (!fs::exists(files.certificate)) return;
  const std::string certificate = ReadFile(files.certificate);
  WriteFileAtomically(directory_ / "revoked" / (ComputeCertificateFingerprint(certificate) + ".crt"),
                      certificate);
  fs::remove(files.certificate);
  fs::remove(files.private_key);
}

std::string OrganizationDirectory::WriteMemberFile(const std::set<std::string>& revoked_names,
                                                   const std::string& gateway_address) const {
  std::string text = fmt::format("[organizations.{}]\naddress = \"{}\"\nca_certificate = \"\"\"\n{}\"\"\"\n",
                                 organization_, coordinator_address_, authority_.certificate);
  if (!standby_address_.empty()) text += fmt::format("standby_address = \"{}\"\n", standby_address_);
  if (!gateway_address.empty()) text += fmt::format("gateway_address = \"{}\"\n", gateway_address);
  Organization history{.ca_certificate = authority_.certificate};
  AddFormerCertificates(history, LoadMemberFile(directory_, organization_));
  for (const std::string& name : revoked_names)
    history.revoked_certificates.merge(ReadIssuedFingerprints(directory_, name));
  for (const std::string& name : GetSystemFileSystem().ListDirectory(directory_ / "revoked")) {
    if (!name.ends_with(".crt")) continue;
    history.revoked_certificates.merge(ComputeFingerprints(ReadFile(directory_ / "revoked" / name)));
  }
  std::string fingerprints;
  for (const std::string& fingerprint : history.revoked_certificates)
    fingerprints += fmt::format("  \"{}\",\n", fingerprint);
  if (!fingerprints.empty()) text += fmt::format("revoked_certificates = [\n{}]\n", fingerprints);
  std::string certificates;
  for (const std::string& certificate : history.retired_ca_certificates)
    certificates += fmt::format("\"\"\"\n{}\"\"\",\n", certificate);
  if (!certificates.empty()) text += fmt::format("previous_ca_certificates = [\n{}]\n", certificates);
  WriteFileAtomically(GetMemberFilePath(directory_, organization_), text);
  return text;
}

}  // namespace tercet
