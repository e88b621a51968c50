// When each part of a batch ran and what the batch waited for, as one coordinator observed it.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "runtime/runtime_coordinator.h"

namespace tercet {

// Its size does not depend on the number of tasks or samples. Not thread-safe.
class BatchTimeline {
 public:
  static constexpr size_t kMaxIntervalCount = 64;  // per lane; then the last interval grows
  static constexpr size_t kMaxWaitLaneCount = 32;

  explicit BatchTimeline(double start_time) : start_time_(start_time), end_time_(start_time) {}

  // Attributes the period since the previous sample to a gap. From then on a stage gets an interval only
  // once it is seen running, since its finished tasks may date from that period.
  void SkipTo(double time);
  // Discards what was observed more than `seconds` after the start.
  void LimitDuration(double seconds);
  double GetDuration() const { return end_time_ - start_time_; }
  double GetEndTime() const { return end_time_; }
  // Attributes the period since the previous sample to what `progress` shows. Times are Unix times in
  // seconds.
  void AddSample(double time, const BatchProgress& progress);
  // The last sample, of a batch whose progress no longer exists. With `is_complete`, all stages have
  // finished.
  void FinishBatch(double time, bool is_complete);

  bool HasStages() const { return !stages_.empty(); }
  // {"start_time", "seconds", "lanes"}. A lane has a "kind" ("cleartext", "secret", "wait" or "gap"), a
  // "name", and "intervals" in seconds since the start. A stage's lane also has "task_count" and
  // "finished_task_count".
  nlohmann::json ConvertToJson() const;

 private:
  using Intervals = std::vector<std::pair<double, double>>;
  struct StageLane {
    StageProgress progress;
    Intervals intervals;
  };

  void ExtendLane(Intervals& intervals, double time) const;

  double start_time_;
  double end_time_;
  Intervals gap_intervals_;
  Intervals local_intervals_;
  std::vector<StageLane> stages_;
  std::map<std::string, Intervals> waits_;  // by reason
};

}  // namespace tercet
