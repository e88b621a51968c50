#include "server/storage/withdrawn_keys.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/error.h"
#include "log/record_json.h"

namespace tercet {

std::optional<Organization> ReadWithdrawnKeys(const ChecksummedStore& store, std::string_view directory_name,
                                              const std::string& organization) {
  if (std::ranges::count(store.ListKeys(), organization) == 0) return std::nullopt;
  if (const std::optional<std::string> text = store.ReadRestorableValue(organization))
    return nlohmann::json::parse(*text).get<Organization>();
  throw UserError(fmt::format(
      "{0}/{1}.value is corrupt or unreadable; start the other coordinator, whose copy repairs it, or "
      "save the current member file of {1} and delete the damaged file",
      directory_name, organization));
}

std::string FormatWithdrawnKeys(const std::string& name, const Organization& organization) {
  const Organization keys{.name = name,
                          .ca_certificate = organization.ca_certificate,
                          .retired_ca_certificates = organization.retired_ca_certificates,
                          .revoked_certificates = organization.revoked_certificates};
  return nlohmann::json(keys).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void WithdrawnKeyStore::ApplyKeys(Federation& federation) const {
  for (auto& [name, organization] : federation.organizations) {
    if (const std::optional<Organization> keys = ReadWithdrawnKeys(store_, "withdrawn_keys", name))
      organization = MergeOrganizations(organization, *keys);
  }
}

void WithdrawnKeyStore::ApplyIntactKeys(Federation& federation) const {
  for (auto& [name, organization] : federation.organizations) {
    if (const std::optional<std::string> text = store_.ReadRestorableValue(name))
      organization = MergeOrganizations(organization, nlohmann::json::parse(*text));
  }
}

void WithdrawnKeyStore::StoreKeys(const Federation& federation) {
  for (const auto& [name, organization] : federation.organizations) {
    if (organization.revoked_certificates.empty() && organization.retired_ca_certificates.empty()) continue;
    const std::string text = FormatWithdrawnKeys(name, organization);
    try {
      if (store_.ReadRestorableValue(name) != text) store_.WriteValue(name, text);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=withdrawn_keys_not_stored organization={} cause={:?}", name, error.what());
    }
  }
}

}  // namespace tercet
