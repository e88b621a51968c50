#include "runtime/scheduling/party_links.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "runtime/protocol.h"

namespace tercet {

PartyLinks::PartyLinks(Transport& transport, const Federation& federation, RuntimeTimeouts timeouts)
    : organization_(transport.GetIdentity().GetPeer().organization) {
  if (organization_ == federation.computing_parties[0]) return;
  transport.RegisterAsyncHandler(kUpdateOrganizationReport, [](const Request&, const Responder& responder) {
    responder.SendResponse();
  });
  other_parties_ = {federation.computing_parties.begin() + 1, federation.computing_parties.end()};
  if (other_parties_.contains(organization_)) return;
  for (const auto& [name, organization] : federation.organizations) {
    if (name == organization_ || name == federation.computing_parties[0]) continue;
    heartbeats_[name] = std::make_shared<StatePublisher<OrganizationReport>>(
        transport, Endpoint{name, organization.coordinator_address}, kUpdateOrganizationReport, timeouts);
  }
}

void PartyLinks::AddBatch(const std::string& batch_id, const BatchPlan& plan) {
  std::set<std::string>& receivers = receivers_[batch_id] = other_parties_;
  for (const HybridIndex& index : plan.hybrid_indexes) {
    for (const HybridIndex::Part& part : index.parts) {
      if (plan.layouts[part.layout].owner == organization_) receivers.insert(index.organization);
    }
  }
}

OrganizationReport PartyLinks::WithdrawIfCutOff(OrganizationReport report) {
  for (auto& [batch_id, batch] : report) {
    for (const auto& [name, heartbeat] : heartbeats_) {
      if (!receivers_.at(batch_id).contains(name)) continue;
      heartbeat->RepeatState();
      if (heartbeat->GetFailureCount() == 0) continue;
      batch.supplies = {};
      for (Participation& run : std::views::values(batch.runs)) {
        if (IsActive(run.state)) run.state = RunState::kFailed;
      }
      batch.waiting_for.insert(fmt::format("the link from {} to {}", organization_, name));
    }
  }
  return report;
}

}  // namespace tercet
