// A model of when a batch's stages use the links, quick enough to compare thousands of orders.
//
// It is the serial schedule generation scheme of project scheduling: each stage in turn takes the earliest
// link capacity that the stages before it have left. Times are in bytes: a duration is what the six links
// carry during it.
#pragma once

#include <array>
#include <vector>

#include "runtime/scheduling/link_load.h"
#include "runtime/task_graph.h"

namespace tercet {

struct StagePriority {
  size_t stage = 0;
  // The most that it takes of its busiest link. Below 1, stages that load different links run together.
  double link_share = 1;
};

// Not thread-safe. `graph` must outlive it.
class StageTimetable {
 public:
  explicit StageTimetable(const TaskGraph& graph);

  // Whether the stage has so little traffic that it never waits for the links.
  bool IsLight(size_t stage) const { return stages_[stage].traffic < kLightSlotFraction * slot_duration_; }
  // `priorities` has each stage that is not light, in descending priority. Upstream stages inherit a
  // priority.
  void PlaceStages(const std::vector<StagePriority>& priorities);

  // As of the last PlaceStages.
  double GetEndTime(size_t stage) const { return stages_[stage].last_end_time; }
  // By task. No task starts before one of its upstream tasks.
  std::vector<double> ListStartTimes() const;

 private:
  static constexpr double kLightSlotFraction = 0.05;
  using LinkTimes = std::array<double, kLinkCount>;

  struct Interval {
    double start_time = 0;
    double end_time = 0;
    double traffic = 0;
  };

  struct StageEntry {
    double traffic = 0;
    double task_duration = 0;  // on links that have room
    LinkTimes link_costs{};    // the time that one byte of `traffic` takes on each link
    // From PlaceStages.
    double link_share = 1;
    bool is_placed = false;
    double first_end_time = 0;
    double last_end_time = 0;
    std::vector<Interval> intervals;  // in which it sends
  };

  void PlaceStage(size_t stage);
  void ReserveLinks(StageEntry& entry, double start_time, double min_duration);

  const TaskGraph& graph_;
  std::vector<StageEntry> stages_;
  double slot_duration_ = 1;
  std::vector<LinkTimes> free_times_;  // by slot
};

}  // namespace tercet
