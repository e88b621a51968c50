// Notices that an organization which still reaches the leader is cut off from another computing party, or
// from the builder of a hybrid index. Its runs would hold the parties' memory until their connections time
// out, and then start again.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "catalog/federation.h"
#include "plan/batch_plan.h"
#include "runtime/records.h"
#include "runtime/support/state_replication.h"

namespace tercet {

// Not thread-safe.
class PartyLinks {
 public:
  // Except at the leader, registers the handler of the heartbeats, which are empty reports.
  PartyLinks(Transport& transport, const Federation& federation, RuntimeTimeouts timeouts);

  void AddBatch(const std::string& batch_id, const BatchPlan& plan);
  void RemoveBatch(const std::string& batch_id) { receivers_.erase(batch_id); }

  // Sends heartbeats for the batches of `report`. While one fails, its batches offer no supplies, and show
  // their active runs as failed. It is `report` itself at a computing party, without which no batch runs.
  OrganizationReport WithdrawIfCutOff(OrganizationReport report);

 private:
  const std::string organization_;
  std::set<std::string> other_parties_;  // without the leader
  std::map<std::string, std::shared_ptr<StatePublisher<OrganizationReport>>> heartbeats_;  // by organization
  std::map<std::string, std::set<std::string>> receivers_;  // of this organization's data, by batch ID
};

}  // namespace tercet
