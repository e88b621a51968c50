// Notices that an organization which still reaches the leader is cut off from another computing party, or
// from the builder of a hybrid index. Its runs would hold the parties' memory until their connections time
// out, and then start again.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "catalog/federation.h"
#include "runtime/records.h"
#include "runtime/support/state_replication.h"
#include "runtime/task_graph.h"

namespace tercet {

// Not thread-safe.
class PartyLinks {
 public:
  // Except at the leader, registers the handler of the heartbeats, which are empty reports.
  PartyLinks(Transport& transport, const Federation& federation, RuntimeTimeouts timeouts);

  void AddBatch(const std::string& batch_id, std::shared_ptr<const TaskGraph> graph) {
    graphs_[batch_id] = std::move(graph);
  }
  void RemoveBatch(const std::string& batch_id) { graphs_.erase(batch_id); }

  // Sends heartbeats for the batches of `report`. While one fails, the tasks that need its link offer no
  // supplies, and show their active runs as failed. It is `report` itself at a computing party, without which
  // no batch runs.
  OrganizationReport WithdrawIfCutOff(OrganizationReport report, const Schedule& schedule);

 private:
  const std::string organization_;
  std::set<std::string> other_parties_;  // without the leader
  std::map<std::string, std::shared_ptr<StatePublisher<OrganizationReport>>> heartbeats_;  // by organization
  std::map<std::string, std::shared_ptr<const TaskGraph>> graphs_;                         // by batch ID
};

}  // namespace tercet
