#include "server/storage/policy_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/error.h"
#include "log/record_json.h"

namespace tercet {
namespace {

const std::string kCurrentKey = "current";
// Ends the key of an adopted policy that has the file's hash, and may have later CAs.
const std::string kAdoptedSuffix = ".adopted";

std::string SerializePolicy(const PolicyDocument& document) {
  return nlohmann::json(document).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

bool NeedsRestart(const Federation& federation, const PolicyDocument& document) {
  return federation.policy_hash != document.policy_hash ||
         std::ranges::any_of(document.organizations, [&](const auto& entry) {
           const Organization& running = federation.organizations.at(entry.first);
           return IsCaSuperseded(running, entry.second) ||
                  MergeOrganizations(running, entry.second).coordinator_address !=
                      running.coordinator_address;
         });
}

std::map<std::string, Organization> MergeLocalOrganizations(
    const PolicyDocument& document, const std::map<std::string, Organization>& file_organizations,
    const std::function<Organization(const std::string&)>& load_member_file) {
  std::map<std::string, Organization> organizations = document.organizations;
  for (auto& [name, organization] : organizations) {
    const Organization member = load_member_file(name);
    const auto listed = file_organizations.find(name);
    organization =
        MergeOrganizations(listed == file_organizations.end() ? member : listed->second, organization);
    // Only `document` may have retired the CA that the federation file prefers to the member file's.
    organization = MergeOrganizations(organization, member);
  }
  return organizations;
}

PolicyStore::PolicyStore(const std::filesystem::path& state_directory)
    : store_(state_directory / "policies" / "version1") {}

std::optional<std::string> PolicyStore::ReadValue(const std::string& key) const {
  try {
    return store_.ReadValue(key);
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=policy_not_read cause={:?}", error.what());
    return std::nullopt;
  }
}

void PolicyStore::UpdateValue(const std::string& key, const std::string& value) {
  if (ReadValue(key) != value) store_.WriteValue(key, value);
}

std::optional<PolicyDocument> PolicyStore::FindPolicy(const std::string& policy_hash) const {
  const std::optional<std::string> text = ReadValue(policy_hash);
  if (!text) return std::nullopt;
  return nlohmann::json::parse(*text).get<PolicyDocument>();
}

void PolicyStore::StorePolicy(const PolicyDocument& document) {
  if (!ReadValue(document.policy_hash)) store_.WriteValue(document.policy_hash, SerializePolicy(document));
}

std::string PolicyStore::ReadFileHash() const {
  const std::string hashes = ReadValue(kCurrentKey).value_or("");
  return hashes.substr(0, hashes.find(' '));
}

std::optional<PolicyDocument> PolicyStore::FindCurrentPolicy(const std::string& file_policy_hash) const {
  const std::string hashes = ReadValue(kCurrentKey).value_or("");
  if (!hashes.starts_with(file_policy_hash + " ")) return std::nullopt;
  const std::string key = hashes.substr(file_policy_hash.size() + 1);
  return key == file_policy_hash ? std::nullopt : FindPolicy(key);
}

void PolicyStore::SetCurrentPolicy(const PolicyDocument& file_policy,
                                   const std::optional<PolicyDocument>& document) {
  StorePolicy(file_policy);
  std::string key = file_policy.policy_hash;
  if (document) {
    key = document->policy_hash == key ? key + kAdoptedSuffix : document->policy_hash;
    UpdateValue(key, SerializePolicy(*document));
  }
  UpdateValue(kCurrentKey, file_policy.policy_hash + " " + key);
}

}  // namespace tercet
