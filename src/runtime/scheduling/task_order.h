// The priority of a batch's tasks (journal/task_order.md).
//
// A local search looks for the order of stages in which a StageTimetable ends the batch soonest, and its
// queries early. Tasks then go by their start in that timetable. The owners' local stages and the machines'
// speed are unknown beforehand, so the search continues from time to time with the batch's actual progress.
#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "runtime/scheduling/stage_timetable.h"
#include "runtime/task_graph.h"

namespace tercet {

// Not thread-safe. `graph` must outlive it.
class TaskOrder {
 public:
  explicit TaskOrder(const TaskGraph& graph);

  // By task: the traffic of the tasks that precede it. The values of pending tasks differ, and follow those
  // of their pending upstream tasks.
  const std::vector<uint64_t>& GetTicketOffsets() const { return offsets_; }

  // `batch_seconds` is the time since the batch's start.
  bool IsUpdateDue(double batch_seconds) const;
  // Orders the pending tasks again. The others keep their offsets.
  void UpdateOffsets(double batch_seconds, const TaskAges& ages);

 private:
  double ComputeCost(const std::vector<StagePriority>& priorities);
  void ImprovePriorities();

  const TaskGraph& graph_;
  StageTimetable timetable_;
  std::vector<StagePriority> priorities_;
  std::mt19937_64 generator_;
  double update_seconds_ = 0;
  std::vector<uint64_t> offsets_;
};

// The most that one party stores at a time, if the tasks end in the order of their tickets.
uint64_t EstimatePeakCheckpointBytes(const TaskGraph& graph);

}  // namespace tercet
