#include "server/storage/withdrawn_keys.h"

#include <spdlog/spdlog.h>

#include "common/error.h"
#include "log/record_json.h"

namespace tercet {

void WithdrawnKeyStore::ApplyKeys(Federation& federation) const {
  for (auto& [name, organization] : federation.organizations) {
    if (const std::optional<std::string> text = store_.ReadRestorableValue(name))
      organization = MergeOrganizations(organization, nlohmann::json::parse(*text));
  }
}

void WithdrawnKeyStore::StoreKeys(const Federation& federation) {
  for (const auto& [name, organization] : federation.organizations) {
    if (organization.revoked_certificates.empty() && organization.retired_ca_certificates.empty()) continue;
    const Organization keys{.name = name,
                            .ca_certificate = organization.ca_certificate,
                            .retired_ca_certificates = organization.retired_ca_certificates,
                            .revoked_certificates = organization.revoked_certificates};
    const std::string text =
        nlohmann::json(keys).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    try {
      if (store_.ReadRestorableValue(name) != text) store_.WriteValue(name, text);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=withdrawn_keys_not_stored organization={} cause={:?}", name, error.what());
    }
  }
}

}  // namespace tercet
