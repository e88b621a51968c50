#include "server/coordinator/policy/standby_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "server/coordinator/policy/policy_selection.h"
#include "server/storage/policy_store.h"

namespace tercet {
namespace {

std::string GetGatewayAddress(const Organization& organization) {
  return organization.gateway_address == kNoGateway ? "" : organization.gateway_address;
}

// A further revocation, retired CA or standby at the passive coordinator does no harm.
std::optional<std::string_view> FindDifferentKey(const Organization& passive, const Organization& active) {
  if (!IsSameCertificate(passive.ca_certificate, active.ca_certificate)) return "ca_certificate";
  if (passive.coordinator_address != active.coordinator_address) return "address";
  if (!active.standby_address.empty() && passive.standby_address != active.standby_address)
    return "standby_address";
  if (GetGatewayAddress(passive) != GetGatewayAddress(active)) return "gateway_address";
  if (!std::ranges::includes(passive.revoked_certificates, active.revoked_certificates))
    return "revoked_certificates";
  if (MergeOrganizations(passive, active).retired_ca_certificates != passive.retired_ca_certificates)
    return "retired_ca_certificates";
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
                       const std::string& organization, const std::string& expected_hash,
                       const PolicyDocument& running) {
  const PolicySource source{files.file_policy,
                            std::make_shared<PolicyFile>("", files.file_policy.policy_hash),
                            files.previous_file_hash};
  const PolicyDocument& selected =
      *ListSelectedPolicies(changes, organization, source, files.start_policy).back();
  if (selected.policy_hash != expected_hash) {
    throw UserError(
        fmt::format("its federation file and schema lead to policy {}, not {}; give both coordinators' "
                    "machines the same files, and restart the nodes",
                    selected.policy_hash, expected_hash));
  }
  const auto load_member_file = [&](const std::string& name) {
    return files.member_files.contains(name) ? files.member_files.at(name) : Organization{.name = name};
  };
  for (const auto& [name, member] :
       MergeLocalOrganizations(selected, files.file_policy.organizations, load_member_file)) {
    if (!running.organizations.contains(name)) continue;
    if (const auto key = FindDifferentKey(member, running.organizations.at(name))) {
      throw UserError(
          fmt::format("its organizations.{0}.{1} differs from the active coordinator's; give both machines "
                      "the current members/{0}.toml and federation file, and restart the nodes",
                      name, *key));
    }
  }
}

}  // namespace tercet
