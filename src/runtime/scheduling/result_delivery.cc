#include "runtime/scheduling/result_delivery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "common/crypto.h"
#include "common/encoding.h"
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

void ResultDelivery::RepeatDelivery(size_t query) {
  const Query* entry = FindValue(queries_, query);
  if (entry != nullptr && entry->delivery != nullptr) entry->delivery->is_withdrawn = true;
}

void ResultDelivery::DeliverResults(const BatchSchedule& schedule, const BatchDispatcher* dispatcher) {
  const auto is_broken = [&](TaskIndex task) {
    const TaskDirective* directive = FindValue(schedule.tasks, task);
    return directive != nullptr && directive->is_broken;
  };
  for (auto& [index, query] : queries_) {
    const OutputLocation& location = graph_->GetOutputs().at(index);
    if (!schedule.failure.empty()) {
      DeliverFailure(index, schedule.failure);
    } else if (is_broken(location.task) || std::ranges::any_of(std::views::join(location.feedback_sections),
                                                               is_broken, &TaskSection::task)) {
      DeliverFailure(index,
                     "a task failed with an internal error; the log of the node that ran it has the details");
    } else if ((dispatcher == nullptr || !DeliverOutput(index, *dispatcher)) && query.delivery != nullptr) {
      query.delivery->stop_source.request_stop();  // it may be reading from a paused worker
    }
  }
}

bool ResultDelivery::DeliverOutput(size_t query, const BatchDispatcher& dispatcher) {
  const OutputLocation& location = graph_->GetOutputs().at(query);
  const std::optional<CheckpointSource> checkpoint = dispatcher.FindCompletedCheckpoint(location.task);
  if (!checkpoint) return false;
  const CheckpointSource& source = *checkpoint;
  SectionRequest request{GetBatchJobId(batch_id_),
                         {{location.task, source.record.attempt, location.section}}};
  QueryOutput output{.batch_id = batch_id_, .query = query, .round_count = source.record.round_count};
  std::string attempts;
  for (const std::vector<TaskSection>& fields : location.feedback_sections) {
    std::vector<CheckpointSection>& sections = output.feedback_sections.emplace_back();
    for (const auto& [task, section] : fields) {
      const std::optional<CheckpointSource> field = dispatcher.FindCompletedCheckpoint(task);
      if (!field) return false;
      sections.push_back({field->address, task, field->record.attempt, section});
      output.round_count = std::max(output.round_count, field->record.round_count);
      AppendInteger(attempts, field->record.attempt);
    }
  }
  const AttemptId attempt =
      source.record.attempt ^ (attempts.empty() ? 0 : DecodeFixed<AttemptId>(ComputeSha256(attempts).data()));
  output.attempt_id = fmt::format("{:016x}", attempt);
  StartDelivery(
      query, attempt,
      [&transport = transport_, &options = options_, address = source.address, request = std::move(request),
       output = std::move(output)](const std::stop_token& stop_token) mutable {
        const Payload section = FetchSections(transport, address, request, stop_token).at(0);
        output.shares = CopyToShareMessage(SplitByteList(section).at(0));
        options.on_output(output);
      });
  return true;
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
    if (IsActive(state)) return;
    if (state == RunState::kDone && delivery->attempt == attempt && !delivery->is_withdrawn) return;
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
