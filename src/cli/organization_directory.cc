#include "cli/organization_directory.h"

#include <format>

#include "common/error.h"
#include "net/certificate_authority.h"

namespace tercet {

namespace fs = std::filesystem;

std::string GetWorkerName(size_t worker_index) { return std::format("worker{}", worker_index + 1); }

fs::path GetConfigPath(const fs::path& directory, std::string_view name) {
  return directory / std::format("{}.toml", name);
}

OrganizationDirectory::OrganizationDirectory(fs::path directory, std::string organization,
                                             std::string coordinator_address, fs::path federation_file)
    : directory_(std::move(directory)),
      organization_(std::move(organization)),
      coordinator_address_(std::move(coordinator_address)),
      federation_file_(std::move(federation_file)) {
  const CredentialFiles files = GetCredentialFiles("ca");
  if (!fs::exists(files.certificate)) SaveCredentials(CreateCertificateAuthority(organization_), files);
  authority_ = LoadCredentials(files);
  if (const std::string owner = GetCertificateOrganization(authority_.certificate); owner != organization_) {
    throw UserError(
        std::format("{} holds the CA of {}, not of {}", directory_.string(), owner, organization_));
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
  const CredentialFiles files = GetCredentialFiles(name);
  if (!fs::exists(files.certificate)) {
    SaveCredentials(IssueCredentials(authority_, role, name), files);
  } else if (const Identity identity(LoadCredentials(files));
             identity.GetPeer() != Peer{organization_, role, name}) {
    throw UserError(std::format("{} already identifies {}", files.certificate.string(),
                                DescribePeer(identity.GetPeer())));
  }
  return {.certificate = files.certificate.filename(), .private_key = files.private_key.filename()};
}

CredentialFiles OrganizationDirectory::GetCredentialFiles(const std::string& name) const {
  return {.certificate = directory_ / (name + ".crt"), .private_key = directory_ / (name + ".key")};
}

}  // namespace tercet
