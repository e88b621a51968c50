#include "server/monitoring/batch_timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tercet {
namespace {

uint64_t CountCompletedTasks(const StageProgress& stage) {
  return stage.finished_task_count - stage.skipped_task_count;
}

}  // namespace

void BatchTimeline::ExtendLane(Intervals& intervals, double time) const {
  const double previous_seconds = end_time_ - start_time_;
  if (intervals.empty() ||
      (intervals.back().second < previous_seconds && intervals.size() < kMaxIntervalCount)) {
    intervals.emplace_back(previous_seconds, 0);
  }
  intervals.back().second = time - start_time_;
}

void BatchTimeline::SkipTo(double time) {
  if (time <= end_time_) return;
  ExtendLane(gap_intervals_, time);
  end_time_ = time;
}

void BatchTimeline::LimitDuration(double seconds) {
  end_time_ = std::clamp(start_time_ + seconds, start_time_, end_time_);
  const auto truncate_lane = [&](Intervals& intervals) {
    std::erase_if(intervals, [&](const auto& interval) { return interval.first >= seconds; });
    if (!intervals.empty()) intervals.back().second = std::min(intervals.back().second, seconds);
  };
  truncate_lane(local_intervals_);
  truncate_lane(gap_intervals_);
  for (StageLane& lane : stages_) truncate_lane(lane.intervals);
  for (auto& [reason, intervals] : waits_) truncate_lane(intervals);
  std::erase_if(waits_, [](const auto& wait) { return wait.second.empty(); });
}

void BatchTimeline::AddSample(double time, const BatchProgress& progress) {
  time = std::max(time, end_time_);  // the system clock may step back
  stages_.resize(std::max(stages_.size(), progress.stages.size()));
  for (size_t index = 0; index < progress.stages.size(); ++index) {
    const StageProgress& stage = progress.stages[index];
    StageLane& lane = stages_[index];
    const bool has_advanced = CountCompletedTasks(stage) > CountCompletedTasks(lane.progress);
    if (stage.running_task_count > 0 ||
        (has_advanced && (gap_intervals_.empty() || lane.progress.running_task_count > 0)))
      ExtendLane(lane.intervals, time);
    lane.progress = stage;
  }
  if (progress.local_run_count > 0) ExtendLane(local_intervals_, time);
  for (const std::string& reason : progress.waiting_for) {
    if (waits_.contains(reason) || waits_.size() < kMaxWaitLaneCount) ExtendLane(waits_[reason], time);
  }
  end_time_ = time;
}

void BatchTimeline::FinishBatch(double time, bool is_complete) {
  BatchProgress progress;
  for (const StageLane& lane : stages_) {
    const uint64_t task_count = lane.progress.task_count;
    progress.stages.push_back(
        {.task_count = task_count,
         .finished_task_count = is_complete ? task_count : lane.progress.finished_task_count,
         .skipped_task_count = lane.progress.skipped_task_count});
  }
  AddSample(time, progress);
}

nlohmann::json BatchTimeline::ConvertToJson() const {
  nlohmann::json lanes = nlohmann::json::array();
  if (!local_intervals_.empty()) {
    lanes.push_back({{"kind", "cleartext"}, {"name", "Local stage here"}, {"intervals", local_intervals_}});
  }
  for (size_t index = 0; index < stages_.size(); ++index) {
    lanes.push_back({{"kind", "secret"},
                     {"name", fmt::format("Stage {}", index)},
                     {"intervals", stages_[index].intervals},
                     {"task_count", stages_[index].progress.task_count},
                     {"finished_task_count", CountCompletedTasks(stages_[index].progress)}});
  }
  for (const auto& [reason, intervals] : waits_) {
    lanes.push_back({{"kind", "wait"}, {"name", reason}, {"intervals", intervals}});
  }
  if (!gap_intervals_.empty()) {
    lanes.push_back(
        {{"kind", "gap"}, {"name", "Not observed by this coordinator"}, {"intervals", gap_intervals_}});
  }
  return {{"start_time", start_time_}, {"seconds", end_time_ - start_time_}, {"lanes", std::move(lanes)}};
}

}  // namespace tercet
