#include "runtime/scheduling/leader.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "runtime/protocol.h"

namespace tercet {
namespace {

// The estimates to read beside the runs' measured times.
void LogStages(const std::string& batch_id, const TaskGraph& graph) {
  for (size_t index = 0; index < graph.GetStages().size(); ++index) {
    const StageNode& node = graph.GetStages()[index];
    const Stage& stage = graph.GetPlan().program.stages[index];
    spdlog::debug(
        "event=stage_planned batch={} stage={} tasks={} rounds={} task_bytes={} memory_bytes={} "
        "checkpoint_bytes={}",
        batch_id, index, node.task_count, stage.round_count, stage.task_bytes, node.memory_bytes,
        node.checkpoint_bytes);
  }
}

}  // namespace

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
  if (batches_.contains(batch_id)) return;
  LogStages(batch_id, *graph);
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
