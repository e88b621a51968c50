#include "server/coordinator/outputs/former_recipients.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "catalog/ca_certificate.h"
#include "log/record_json.h"
#include "server/storage/withdrawn_keys.h"

namespace tercet {
namespace {

// The keys of `name` in this party's votes on its departures, latest first. A successor that joined after
// them takes those of the party that it has replaced.
std::vector<Organization> ListVotedKeys(const CoordinatorContext& context, const std::string& name) {
  std::vector<std::string> voters = {context.organization};
  const std::optional<PartyReplacement>& replacement = context.federation.replacement;
  if (replacement && replacement->successor == context.organization)
    voters.push_back(replacement->replaced_party);
  return context.log.ReadState([&](const LogState& state) {
    std::vector<Organization> keys;
    for (const std::string& voter : voters) {
      for (const PolicyAdoption& adoption :
           std::views::reverse(state.GetPolicyChanges().ListAdoptions(voter))) {
        if (const auto& leaving = adoption.vote.leaving_organizations; leaving.contains(name))
          keys.push_back(leaving.at(name));
      }
      if (!keys.empty()) break;
    }
    return keys;
  });
}

// Adds the revocations and retired CAs that either coordinator has read from its member file of a former
// recipient, and stores the union for the mirror. Unlike WithdrawnKeyStore, it does not affect a readmission.
Organization MergeMirroredWithdrawals(const CoordinatorContext& context, const PolicySource& source,
                                      const Organization& member, const std::string& name) {
  if (context.federation.organizations.at(context.organization).standby_address.empty()) return member;
  const Organization listed{.retired_ca_certificates = member.retired_ca_certificates,
                            .revoked_certificates = member.revoked_certificates};
  source.report_former_keys(name, listed);  // first, since a damaged file throws
  ChecksummedStore store(context.state_directory / "former_member_keys", context.file_system);
  const Organization stored =
      ReadWithdrawnKeys(store, "former_member_keys", name).value_or(Organization{.name = name});
  const Organization withdrawn = MergeOrganizations(stored, listed);
  source.report_former_keys(name, withdrawn);
  try {
    if (withdrawn != stored) store.WriteValue(name, FormatWithdrawnKeys(name, withdrawn));
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=withdrawn_keys_not_stored organization={} cause={:?}", name, error.what());
  }
  return MergeOrganizations(member, withdrawn);
}

}  // namespace

FormerRecipients::FormerRecipients(const CoordinatorContext& context, const PolicySource& source)
    : context_(context),
      source_(source),
      store_(context.state_directory / "member_keys", context.file_system) {
  if (!context.FindParty(context.organization) && context.organization != context.federation.standby_party)
    return;
  for (const auto& [name, organization] : context.federation.organizations) {
    // With a standby party, any party can be replaced, and then leave.
    if (context.FindParty(name) && context.federation.standby_party.empty()) continue;
    const std::string text =
        nlohmann::json(organization).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    try {
      if (store_.ReadRestorableValue(name) != text) store_.WriteValue(name, text);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=member_keys_not_stored organization={} cause={:?}", name, error.what());
    }
  }
}

Organization FormerRecipients::LoadKeys(const std::string& name) const {
  Organization keys =
      MergeMirroredWithdrawals(context_, source_, LoadMemberFile(source_.file->GetDirectory(), name), name);
  if (const std::optional<std::string> text = store_.ReadRestorableValue(name))
    keys = MergeOrganizations(keys, nlohmann::json::parse(*text));
  for (const Organization& voted : ListVotedKeys(context_, name)) keys = MergeOrganizations(keys, voted);
  if (const auto& listed = source_.file_policy.organizations; listed.contains(name))
    keys = MergeOrganizations(keys, listed.at(name));
  return keys;
}

void FormerRecipients::UpdateAccess() {
  if (!context_.FindParty(context_.organization)) return;
  for (const LoggedBatch& batch : new_batches_.ListBatches()) {
    recipients_.insert(batch.record->recipient);
    for (const BatchQuery& query : batch.record->queries)
      recipients_.insert(query.feedback_recipients.begin(), query.feedback_recipients.end());
    new_batches_.RemoveBatch(batch);
  }
  std::set<std::string> names;
  context_.log.ReadState([&](const LogState& state) {
    for (const std::string& name : recipients_) {
      if (state.GetPolicyChanges().HasLeft(name) && !context_.federation.organizations.contains(name))
        names.insert(name);
    }
  });
  if (names == names_) return;
  Federation former;
  for (const std::string& name : names) {
    try {
      const Organization keys = LoadKeys(name);
      // A member that renews its CA's certificate retires the earlier one, and may keep the key.
      std::vector<std::string> renewed;
      if (const std::optional<std::string> text = store_.ReadRestorableValue(name))
        renewed = nlohmann::json::parse(*text).get<Organization>().retired_ca_certificates;
      for (const Organization& voted : ListVotedKeys(context_, name))
        std::ranges::copy(voted.retired_ca_certificates, std::back_inserter(renewed));
      if (std::ranges::any_of(keys.retired_ca_certificates, [&](const std::string& retired) {
            const bool is_renewed = std::ranges::any_of(renewed, std::bind_front(IsSameCertificate, retired));
            return (is_renewed ? IsSameCertificate : IsSameAuthority)(retired, keys.ca_certificate);
          }))
        throw UserError("its CA is retired");
      std::ignore = TrustStore(std::map<std::string, std::string>{{name, keys.ca_certificate}});
      former.organizations[name] = keys;
    } catch (const UserError& error) {
      spdlog::info("event=former_recipient_excluded organization={} cause={:?}", name, error.what());
    }
  }
  context_.transport.SetFormerMembers(TrustStore(former));
  names_ = std::move(names);
}

}  // namespace tercet
