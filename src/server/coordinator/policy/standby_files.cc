#include "server/coordinator/policy/standby_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "server/coordinator/policy/policy_selection.h"

namespace tercet {
namespace {

std::string GetGatewayAddress(const Organization& organization) {
  return organization.gateway_address == kNoGateway ? "" : organization.gateway_address;
}

// `passive` and `active` follow from each machine's files. `running` may also have keys of WithdrawnKeyStore.
std::optional<std::string_view> FindDifferentKey(const Organization& passive, const Organization& active,
                                                 const Organization& running) {
  if (!IsSameCertificate(passive.ca_certificate, running.ca_certificate)) return "ca_certificate";
  if (passive.coordinator_address != running.coordinator_address) return "address";
  if (!running.standby_address.empty() && passive.standby_address != running.standby_address)
    return "standby_address";
  if (GetGatewayAddress(passive) != GetGatewayAddress(running)) return "gateway_address";
  if (!std::ranges::includes(passive.revoked_certificates, active.revoked_certificates) ||
      !std::ranges::includes(running.revoked_certificates, passive.revoked_certificates))
    return "revoked_certificates";
  return std::nullopt;
}

}  // namespace

StandbyFiles LoadStandbyFiles(const NodeConfig& config, const std::set<std::string>& organizations) {
  const PolicyStore store(config.state_directory);
  StandbyFiles files{.file_policy = MakePolicyDocument(LoadFederation(config.federation_file)),
                     .previous_file_hash = store.ReadFileHash()};
  files.start_policy = store.FindCurrentPolicy(files.file_policy.policy_hash).value_or(files.file_policy);
  for (const std::string& name : organizations)
    files.member_files[name] = LoadMemberFile(config.federation_file.parent_path(), name);
  return files;
}

void CheckStandbyFiles(const StandbyFiles& files, const PolicyChanges& changes,
                       const std::string& organization, const PolicySource& source,
                       const PolicyDocument& running) {
  const PolicySource passive_source{files.file_policy,
                                    std::make_shared<PolicyFile>("", files.file_policy.policy_hash),
                                    files.previous_file_hash};
  const PolicyDocument& selected =
      *ListSelectedPolicies(changes, organization, passive_source, files.start_policy).back();
  const PolicyDocument& expected = *ListSelectedPolicies(changes, organization, source, running).back();
  if (selected.policy_hash != expected.policy_hash) {
    throw UserError(
        fmt::format("its federation file and schema lead to policy {}, not {}; give both coordinators' "
                    "machines the same files, and restart the nodes",
                    selected.policy_hash, expected.policy_hash));
  }
  const auto merge_passive_files = [&](const PolicyDocument& document) {
    return MergeLocalOrganizations(document, files.file_policy.organizations, [&](const std::string& name) {
      return files.member_files.contains(name) ? files.member_files.at(name) : Organization{.name = name};
    });
  };
  // The addresses of `selected` take effect only if a start restarts with it.
  Federation started;
  started.policy_hash = files.start_policy.policy_hash;
  started.organizations = merge_passive_files(files.start_policy);
  const auto passive_members =
      NeedsRestart(started, selected) ? merge_passive_files(selected) : started.organizations;
  const auto active_members =
      MergeLocalOrganizations(expected, source.file_policy.organizations,
                              std::bind_front(LoadMemberFile, source.file->GetDirectory()));
  for (const auto& [name, member] : passive_members) {
    if (!running.organizations.contains(name)) continue;
    if (const auto key = FindDifferentKey(member, active_members.at(name), running.organizations.at(name))) {
      throw UserError(
          fmt::format("its organizations.{0}.{1} differs from the active coordinator's; give both machines "
                      "the current members/{0}.toml and federation file, and restart the nodes",
                      name, *key));
    }
  }
}

}  // namespace tercet
