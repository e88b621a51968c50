#include "runtime/scheduling/leader.h"

#include <ranges>

#include "runtime/protocol.h"

namespace tercet {

Leader::Leader(Transport& transport, const Federation& federation, RuntimeTimeouts timeouts) {
  for (const auto& [name, organization] : federation.organizations) {
    followers_[name].publisher = std::make_shared<StatePublisher<Schedule>>(
        transport, Endpoint{name, organization.coordinator_address}, kUpdateSchedule, timeouts);
  }
}

Message Leader::ApplyReport(const Request& request, const std::function<void()>& on_change) {
  return followers_.at(request.peer.organization).report.ApplyUpdate(request.header, on_change);
}

void Leader::AddBatch(const std::string& batch_id, std::shared_ptr<const TaskGraph> graph) {
  batches_.emplace(batch_id, Batch{.leader = BatchLeader(std::move(graph))});
}

void Leader::FinishQuery(const std::string& batch_id, size_t query) {
  if (Batch* batch = FindValue(batches_, batch_id)) batch->finished_queries.insert(query);
}

void Leader::RemoveBatch(const std::string& batch_id) { batches_.erase(batch_id); }

void Leader::PublishSchedule(RuntimeClock::time_point now, RuntimeClock::time_point cutoff) {
  const auto schedule = std::make_shared<Schedule>();
  for (auto& [batch_id, batch] : batches_) {
    BatchReports reports;
    for (const auto& [name, follower] : followers_) {
      if (follower.report.IsUpdatedSince(cutoff))
        reports[name] = FindValue(follower.report.GetState(), batch_id);
    }
    (*schedule)[batch_id] = batch.leader.UpdateSchedule(reports, batch.finished_queries, now, next_ticket_);
  }
  for (const Follower& follower : std::views::values(followers_)) follower.publisher->PublishState(schedule);
}

}  // namespace tercet
