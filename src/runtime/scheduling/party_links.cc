#include "runtime/scheduling/party_links.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "runtime/protocol.h"

namespace tercet {

PartyLinks::PartyLinks(Transport& transport, const Federation& federation, RuntimeTimeouts timeouts)
    : organization_(transport.GetIdentity().GetPeer().organization) {
  if (organization_ == federation.computing_parties[0]) return;
  const auto other_parties = federation.computing_parties | std::views::drop(1);
  if (std::ranges::count(other_parties, organization_) > 0) {
    transport.RegisterAsyncHandler(kUpdateOrganizationReport, [](const Request&, const Responder& responder) {
      responder.SendResponse();
    });
    return;
  }
  for (const std::string& party : other_parties) {
    heartbeats_.push_back(std::make_shared<StatePublisher<OrganizationReport>>(
        transport, Endpoint{party, federation.organizations.at(party).coordinator_address},
        kUpdateOrganizationReport, timeouts));
  }
}

OrganizationReport PartyLinks::WithdrawIfCutOff(OrganizationReport report) {
  if (report.empty()) return report;
  for (const auto& heartbeat : heartbeats_) {
    heartbeat->RepeatState();
    if (heartbeat->GetFailureCount() == 0) continue;
    for (BatchReport& batch : std::views::values(report)) {
      batch.supplies = {};
      for (Participation& run : std::views::values(batch.runs)) {
        if (IsActive(run.state)) run.state = RunState::kFailed;
      }
      batch.waiting_for.insert(
          fmt::format("the link from {} to {}", organization_, heartbeat->GetEndpoint().organization));
    }
  }
  return report;
}

}  // namespace tercet
