#include "server/monitoring/batch_timeline.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tercet {

void BatchTimeline::ExtendLane(Intervals& intervals, double time) const {
  const double previous_seconds = end_time_ - start_time_;
  if (intervals.empty() ||
      (intervals.back().second < previous_seconds && intervals.size() < kMaxIntervalCount)) {
    intervals.emplace_back(previous_seconds, 0);
  }
  intervals.back().second = time - start_time_;
}

void BatchTimeline::AddSample(double time, const BatchProgress& progress) {
  time = std::max(time, end_time_);  // the system clock may step back
  stages_.resize(std::max(stages_.size(), progress.stages.size()));
  for (size_t index = 0; index < progress.stages.size(); ++index) {
    const StageProgress& stage = progress.stages[index];
    StageLane& lane = stages_[index];
    if (stage.running_task_count > 0 || stage.finished_task_count > lane.progress.finished_task_count) {
      ExtendLane(lane.intervals, time);
    }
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
    progress.stages.push_back({task_count, is_complete ? task_count : lane.progress.finished_task_count});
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
                     {"finished_task_count", stages_[index].progress.finished_task_count}});
  }
  for (const auto& [reason, intervals] : waits_) {
    lanes.push_back({{"kind", "wait"}, {"name", reason}, {"intervals", intervals}});
  }
  return {{"start_time", start_time_}, {"seconds", end_time_ - start_time_}, {"lanes", std::move(lanes)}};
}

}  // namespace tercet
