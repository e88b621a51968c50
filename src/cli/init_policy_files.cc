#include "cli/init_policy_files.h"

#include <fmt/format.h>

#include <iostream>

#include "cli/organization_directory.h"
#include "common/error.h"
#include "common/files.h"

namespace tercet {

namespace fs = std::filesystem;

namespace {

bool HasStartedCoordinator(const InitOptions& options) {
  const fs::path path = GetConfigPath(options.directory, kCoordinatorName);
  std::error_code error;
  return fs::exists(path) && fs::exists(LoadNodeConfig(path).state_directory, error);
}

}  // namespace

std::optional<Federation> LoadPolicy(const InitOptions& options) {
  if (options.policy_file.empty()) return std::nullopt;
  Federation federation = LoadFederation(options.policy_file);
  if (!federation.organizations.contains(options.organization)) {
    throw UserError(fmt::format("invalid --organization '{0}': {1} has no [organizations.{0}]",
                                options.organization, options.policy_file.string()));
  }
  // The copy would fix the member files' present content in its own sections.
  if (std::error_code error;
      fs::equivalent(fs::absolute(options.policy_file).parent_path(), options.directory, error)) {
    throw UserError(
        fmt::format("invalid --policy: keep the original outside {}", options.directory.string()));
  }
  return federation;
}

void CopyPolicy(Federation policy, const InitOptions& options) {
  const fs::path& directory = options.directory;
  const fs::path path = directory / kFederationFileName;
  const fs::path marker = directory / "copied_policies" / policy.policy_hash;
  std::string addresses;  // the hash omits them
  for (const auto& [name, organization] : policy.organizations)
    addresses += organization.coordinator_address + '\n';
  const fs::path earlier_release_marker = marker.parent_path() / "earlier_release";
  if (!fs::exists(marker.parent_path()) && fs::exists(path)) WriteFileAtomically(earlier_release_marker, "");
  // No earlier release wrote the file of a former member, so none has copied the policy beside it.
  const bool is_return =
      fs::exists(GetFormerMemberFilePath(options.policy_file.parent_path(), options.organization));
  const bool has_unknown_copies = fs::exists(earlier_release_marker) && !is_return;
  // The marker holds each list of addresses that was copied. An earlier release wrote no markers.
  const std::string separator = "--\n";
  const std::string copied_lists = fs::exists(marker) ? ReadFile(marker) + separator : "";
  const bool is_listed =
      (separator + copied_lists).find(separator + addresses + separator) != std::string::npos;
  const bool is_repeated = is_listed || has_unknown_copies;
  bool needs_write = true;
  if (fs::exists(path)) {
    const Federation existing = LoadFederation(path);
    needs_write = existing.policy_hash != policy.policy_hash;
    // A change of keys shows that the nodes have started, also on other machines.
    const bool has_started =
        HasStartedCoordinator(options) || options.renews_certificates || !options.revoked_names.empty();
    if (needs_write && (fs::exists(marker) || has_unknown_copies || (has_started && !is_return))) {
      std::cerr << fmt::format(
          "warning: kept {}, whose policy differs from --policy; propose a change with `tercet policy "
          "accept`, or delete the file first\n",
          path.string());
      return;
    }
    if (needs_write) {
      std::cerr << fmt::format(
          "warning: replaced the policy in {}; from their next start, the nodes wait until the log adopts "
          "it\n",
          path.string());
    }
    for (auto& [name, organization] : policy.organizations) {
      const auto known = existing.organizations.find(name);
      if (known == existing.organizations.end()) continue;
      const Organization member = LoadMemberFile(directory, name);
      const std::string& address = organization.coordinator_address;
      if (const std::string& known_address = known->second.coordinator_address;
          is_repeated && !address.empty() && !known_address.empty() && address != known_address) {
        std::cerr << fmt::format(
            "warning: kept the address {} of {}, although --policy has {}; to change it, edit {}\n",
            known_address, name, address, path.string());
      }
      // In the existing order, so that equal lists compare equal.
      organization.retired_ca_certificates =
          MergeOrganizations(known->second, organization).retired_ca_certificates;
      organization = is_repeated ? MergeOrganizations(known->second, organization)
                                 : MergeOrganizations(organization, known->second);
      needs_write |= organization != known->second;
      // A copy of the member file's values would take precedence over its next version.
      if (organization.coordinator_address == member.coordinator_address) {
        organization.coordinator_address.clear();
        organization.standby_address.clear();
        organization.gateway_address.clear();
      }
      if (organization.ca_certificate == member.ca_certificate) organization.ca_certificate.clear();
    }
  }
  if (needs_write) WriteFederationFile(policy, directory);
  if (!is_listed) WriteFileAtomically(marker, copied_lists + addresses);
}

std::set<fs::path> ListExternalFederationFiles(const InitOptions& options) {
  std::set<fs::path> paths;
  for (size_t index = 0; index <= options.worker_addresses.size(); ++index) {
    const std::string name = index == 0 ? std::string(kCoordinatorName) : GetWorkerName(index - 1);
    const fs::path path =
        fs::absolute(LoadNodeConfig(GetConfigPath(options.directory, name)).federation_file);
    if (std::error_code error; !fs::equivalent(path.parent_path(), options.directory, error))
      paths.insert(path);
  }
  return paths;
}

void UpdateExternalMemberFile(const InitOptions& options, const fs::path& federation_file,
                              const std::string& member_lines) {
  const fs::path path = GetMemberFilePath(federation_file.parent_path(), options.organization);
  std::string cause;
  try {
    const Organization member = LoadMemberFile(options.directory, options.organization);
    const Organization installed = LoadMemberFile(federation_file.parent_path(), options.organization);
    if (installed == member) return;
    if (!member.revoked_certificates.empty() && fs::exists(federation_file) &&
        MergeOrganizations(installed, member) == member) {
      WriteFileAtomically(path, member_lines);
      std::cerr << fmt::format("Updated {}; copy it to the other machines of {}\n", path.string(),
                               options.organization);
      return;
    }
  } catch (const std::runtime_error& error) {
    cause = fmt::format(" ({})", error.what());
  }
  std::cerr << fmt::format(
      "warning: the nodes take the CA and the revocations of {} from {}, which was not updated{}; copy {} "
      "there on every machine\n",
      options.organization, path.string(), cause,
      GetMemberFilePath(options.directory, options.organization).string());
}

}  // namespace tercet
