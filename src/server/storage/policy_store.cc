#include "server/storage/policy_store.h"

#include "log/record_json.h"

namespace tercet {
namespace {

const std::string kCurrentKey = "current";

}  // namespace

PolicyStore::PolicyStore(const std::filesystem::path& state_directory)
    : store_(state_directory / "policies" / "version1") {}

std::optional<PolicyDocument> PolicyStore::FindPolicy(const std::string& policy_hash) const {
  const std::optional<std::string> text = store_.ReadValue(policy_hash);
  if (!text) return std::nullopt;
  return nlohmann::json::parse(*text).get<PolicyDocument>();
}

std::optional<PolicyDocument> PolicyStore::FindCurrentPolicy(const std::string& file_policy_hash) const {
  const std::string hashes = store_.ReadValue(kCurrentKey).value_or("");
  if (!hashes.starts_with(file_policy_hash + " ")) return std::nullopt;
  return FindPolicy(hashes.substr(file_policy_hash.size() + 1));
}

void PolicyStore::SetCurrentPolicy(const std::string& file_policy_hash, const Federation& federation) {
  const auto update_value = [&](const std::string& key, const std::string& value) {
    if (store_.ReadValue(key) != value) store_.WriteValue(key, value);
  };
  update_value(federation.policy_hash, nlohmann::json(MakePolicyDocument(federation))
                                           .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  update_value(kCurrentKey, file_policy_hash + " " + federation.policy_hash);
}

}  // namespace tercet
