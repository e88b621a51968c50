#include "runtime/scheduling/result_delivery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "runtime/checkpoint_reader.h"
#include "runtime/job_description.h"
#include "runtime/support/byte_list.h"

namespace tercet {

ResultDelivery::ResultDelivery(Transport& transport, ThreadPool& pool,
                               const RuntimeCoordinatorOptions& options, std::string batch_id,
                               std::shared_ptr<const TaskGraph> graph)
    : transport_(transport),
      pool_(pool),
      options_(options),
      batch_id_(std::move(batch_id)),
      graph_(std::move(graph)) {
  for (const size_t query : std::views::keys(graph_->GetOutputs())) queries_[query] = {};
}

ResultDelivery::~ResultDelivery() {
  while (!queries_.empty()) FinishQuery(queries_.begin()->first);
}

void ResultDelivery::FinishQuery(size_t query) {
  const auto entry = queries_.extract(query);
  if (entry && entry.mapped().delivery != nullptr) entry.mapped().delivery->stop_source.request_stop();
}

void ResultDelivery::DeliverResults(const BatchSchedule& schedule, const BatchDispatcher* dispatcher) {
  for (auto& [index, query] : queries_) {
    const TaskIndex task = graph_->GetOutputs().at(index).task;
    const TaskDirective* directive = FindValue(schedule.tasks, task);
    if (!schedule.failure.empty()) {
      DeliverFailure(index, schedule.failure);
    } else if (directive != nullptr && directive->is_broken) {
      DeliverFailure(index,
                     "a task failed with an internal error; the log of the node that ran it has the details");
    } else if (const auto source =
                   dispatcher == nullptr ? std::nullopt : dispatcher->FindCompletedCheckpoint(task)) {
      DeliverOutput(index, *source);
    } else if (query.delivery != nullptr) {
      query.delivery->stop_source.request_stop();  // it may be reading from a paused worker
    }
  }
}

void ResultDelivery::DeliverOutput(size_t query, const CheckpointSource& source) {
  const OutputLocation& location = graph_->GetOutputs().at(query);
  SectionRequest request{GetBatchJobId(batch_id_),
                         {{location.task, source.record.attempt, location.section}}};
  QueryOutput output{.batch_id = batch_id_,
                     .query = query,
                     .attempt_id = fmt::format("{:016x}", source.record.attempt),
                     .round_count = source.record.round_count};
  StartDelivery(
      query, source.record.attempt,
      [&transport = transport_, &options = options_, address = source.address, request = std::move(request),
       output = std::move(output)](const std::stop_token& stop_token) mutable {
        const Payload section = FetchSections(transport, address, request, stop_token).at(0);
        output.shares = CopyToShareMessage(SplitByteList(section).at(0));
        options.on_output(output);
      });
}

void ResultDelivery::DeliverFailure(size_t query, const std::string& error) {
  StartDelivery(query, 0,
                [&options = options_, failure = QueryFailure{batch_id_, query, error}](
                    const std::stop_token&) { options.on_failure(failure); });
}

// Deliveries of one query never overlap, so the last callback has the last attempt.
void ResultDelivery::StartDelivery(size_t query, AttemptId attempt,
                                   std::function<void(const std::stop_token&)> deliver) {
  auto& [delivery, retry_delay] = queries_.at(query);
  const auto now = RuntimeClock::now();
  if (delivery != nullptr) {
    const RunState state = delivery->state;
    if (delivery->attempt != attempt) delivery->stop_source.request_stop();
    if (IsActive(state) || (state == RunState::kDone && delivery->attempt == attempt)) return;
    if (state == RunState::kFailed) retry_delay.RecordFailure(now);
    delivery = nullptr;
  }
  if (!retry_delay.IsElapsed(now)) return;
  delivery = std::make_shared<Delivery>(attempt);
  pool_.PostFunction([delivery = delivery, deliver = std::move(deliver), batch_id = batch_id_, query] {
    try {
      deliver(delivery->stop_source.get_token());
      delivery->state = RunState::kDone;
    } catch (const std::exception& error) {
      spdlog::warn("event=result_delayed batch={} query={} cause={:?}", batch_id, query, error.what());
      delivery->state = RunState::kFailed;
    }
  });
}

}  // namespace tercet
