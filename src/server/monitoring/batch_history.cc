#include "server/monitoring/batch_history.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/threads.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/monitoring/plan_diagram.h"

namespace tercet {
namespace {

constexpr std::chrono::milliseconds kSampleInterval{100};
constexpr double kMaxStartDelaySeconds = 2;  // the log has whole seconds
constexpr double kMaxSampleGapSeconds = 2;   // a longer one means that this process was paused
// Part of each key, so that a release with another format ignores the stored values.
constexpr int kFormatVersion = 1;

std::string GetKey(const LoggedBatch& batch, std::string_view kind) {
  return fmt::format("{}.{}.v{}", batch.storage_key, kind, kFormatVersion);
}

// A sequencer that this coordinator cannot reach may be healthy.
std::string DescribeLogStall(const std::string& reason) {
  return reason.starts_with("the log's sequencer at") ? "this coordinator's connection to " + reason : reason;
}

std::string DumpJson(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

BatchHistory::BatchHistory(const CoordinatorContext& context, const BatchExecutor& executor,
                           const BatchStatusService& status_service)
    : context_(context),
      executor_(executor),
      status_service_(status_service),
      store_(context.state_directory / "history", context.file_system),
      thread_([this](const std::stop_token& stop_token) {
        while (SleepFor(kSampleInterval, stop_token)) {
          try {
            if (context_.log.IsReady() || !timelines_.empty()) SampleBatches();
          } catch (const std::exception& error) {
            spdlog::debug("event=batch_not_sampled cause={:?}", error.what());
          }
        }
      }) {}

void BatchHistory::SampleBatches() {
  const double time =
      std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
  std::set<std::string> batch_ids =
      context_.log.ReadState([](const LogState& state) { return state.GetUnfinishedBatchIds(); });
  {
    const std::scoped_lock lock(mutex_);
    for (const std::string& batch_id : batch_ids) {
      if (timelines_.contains(batch_id)) continue;
      // After a restart, the batch is older than its first sample.
      const auto acceptance_time = static_cast<double>(context_.GetBatch(batch_id).unix_time);
      const bool is_resumed = time - acceptance_time > kMaxStartDelaySeconds;
      timelines_.try_emplace(batch_id, is_resumed ? acceptance_time : time).first->second.SkipTo(time);
    }
    for (auto& [batch_id, timeline] : timelines_) {
      if (time - timeline.GetEndTime() > kMaxSampleGapSeconds) timeline.SkipTo(time);
      batch_ids.insert(batch_id);
    }
  }
  for (const std::string& batch_id : batch_ids) SampleBatch(batch_id, time);
}

void BatchHistory::SampleBatch(const std::string& batch_id, double time) {
  const LoggedBatch batch = context_.GetBatch(batch_id);
  if (!batch.IsFinished()) {
    BatchProgress progress = executor_.GetProgress(batch_id);
    // While the log waits for a computing party, the other delays are its effects, or out of date.
    const std::string stall_reason = context_.log.GetStallReason();
    progress.waiting_for = stall_reason.empty() ? status_service_.DescribeBatch(batch).waiting_for
                                                : std::vector{DescribeLogStall(stall_reason)};
    std::unique_lock lock(mutex_);
    BatchTimeline& timeline = timelines_.at(batch_id);
    const bool has_started = !timeline.HasStages() && !progress.stages.empty();
    timeline.AddSample(time, progress);
    lock.unlock();
    if (has_started) LoadPlanDiagrams(batch);  // while the plan is in the cache
    return;
  }
  std::unique_lock lock(mutex_);
  BatchTimeline& timeline = timelines_.at(batch_id);
  timeline.FinishBatch(time, batch.ListQueries(QueryOutcome::Kind::kCommitted).size() ==
                                 ListPlannedQueries(*batch.record).size());
  // A coordinator that was cut off learns of the end late.
  const auto logged_seconds = static_cast<double>(batch.finish_time - batch.unix_time);
  if (timeline.GetDuration() > logged_seconds + kMaxStartDelaySeconds)
    timeline.LimitDuration(logged_seconds + 1);
  const std::string text = DumpJson(timeline.ConvertToJson());
  lock.unlock();
  StoreValue(GetKey(batch, "timeline"), text);
  lock.lock();
  timelines_.erase(batch_id);
}

void BatchHistory::StoreValue(const std::string& key, const std::string& value) {
  try {
    store_.WriteValue(key, value);
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=history_not_stored key={} cause={:?}", key, error.what());
  }
}

nlohmann::json BatchHistory::LoadTimeline(const LoggedBatch& batch) const {
  {
    const std::scoped_lock lock(mutex_);
    const auto timeline = timelines_.find(batch.record->batch_id);
    if (timeline != timelines_.end()) return timeline->second.ConvertToJson();
  }
  return nlohmann::json::parse(store_.ReadRestorableValue(GetKey(batch, "timeline")).value_or("null"));
}

std::string BatchHistory::LoadPlanDiagrams(const LoggedBatch& batch) {
  if (auto text = store_.ReadRestorableValue(GetKey(batch, "plan"))) return std::move(*text);
  const std::shared_ptr<const BatchPlan> plan = RecompileBatch(context_, *batch.record);
  if (plan == nullptr) {
    throw UserError(
        fmt::format("the plan of {} is unavailable: the policy or the program has changed since it ran",
                    batch.record->batch_id));
  }
  std::string text = DumpJson(BuildPlanDiagrams(*LoadBatchPolicy(context_, *batch.record), *plan));
  StoreValue(GetKey(batch, "plan"), text);
  return text;
}

}  // namespace tercet
