// Notices that an organization which still reaches the leader is cut off from another computing party. Its
// runs would hold the parties' memory until their connections time out, and then start again.
#pragma once

#include <memory>
#include <vector>

#include "catalog/federation.h"
#include "runtime/records.h"
#include "runtime/support/state_replication.h"

namespace tercet {

// Not thread-safe.
class PartyLinks {
 public:
  // At a computing party other than the leader, registers the handler of the heartbeats, which are empty
  // reports.
  PartyLinks(Transport& transport, const Federation& federation, RuntimeTimeouts timeouts);

  // Sends heartbeats unless `report` is empty. While one fails, the result offers no supplies, and shows the
  // active runs as failed. It is `report` itself at a computing party, without which no batch runs.
  OrganizationReport WithdrawIfCutOff(OrganizationReport report);

 private:
  const std::string organization_;
  std::vector<std::shared_ptr<StatePublisher<OrganizationReport>>> heartbeats_;
};

}  // namespace tercet
