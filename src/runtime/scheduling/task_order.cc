#include "runtime/scheduling/task_order.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <ranges>

#include "runtime/scheduling/stage_timetable.h"

namespace tercet {
namespace {

// Answering every query 1% earlier is worth this many percent of the batch's time.
constexpr double kQueryTimeWeight = 0.2;
// The search tries so many changes for each stage that it orders, and places at most so many stages in all.
constexpr size_t kTrialsPerStage = 100;
constexpr size_t kMaxPlacementCount = 1'000'000;
constexpr std::array kLinkShares = {1.0, 1.0, 0.6, 0.4, 0.2, 0.1};

// Shortest query first.
std::vector<StagePriority> ListInitialPriorities(const TaskGraph& graph, const StageTimetable& timetable) {
  std::vector<uint64_t> query_bytes(graph.GetStages().size(), UINT64_MAX);  // of a stage's cheapest query
  for (const auto& [query, output] : graph.GetOutputs()) {
    uint64_t& byte_count = query_bytes[graph.GetStageIndex(output.task)];
    byte_count = std::min(byte_count, graph.GetPlan().queries[query].cost.bytes);
  }
  std::vector<StagePriority> priorities;
  for (size_t stage = query_bytes.size(); stage-- > 0;) {
    for (const StageDependency& source : graph.GetStages()[stage].dependencies)
      query_bytes[source.stage] = std::min(query_bytes[source.stage], query_bytes[stage]);
    if (!timetable.IsLight(stage)) priorities.push_back({stage});
  }
  std::ranges::sort(priorities, {}, [&](const StagePriority& priority) {
    return std::pair(query_bytes[priority.stage], priority.stage);
  });
  return priorities;
}

double ComputeCost(const TaskGraph& graph, const std::vector<StagePriority>& priorities,
                   StageTimetable& timetable) {
  timetable.PlaceStages(priorities);
  double batch_cost = 0;
  double query_cost = 0;
  for (const OutputLocation& output : std::views::values(graph.GetOutputs())) {
    const double cost = std::log(timetable.GetEndTime(graph.GetStageIndex(output.task)));
    batch_cost = std::max(batch_cost, cost);
    query_cost += cost / static_cast<double>(graph.GetOutputs().size());
  }
  return batch_cost + kQueryTimeWeight * query_cost;
}

// Hill climbing: a trial moves one stage, or changes its share of the links, or both. The seed is fixed, so
// that a restarted leader finds the same order.
std::vector<StagePriority> SearchPriorities(const TaskGraph& graph, StageTimetable& timetable) {
  std::vector<StagePriority> best_priorities = ListInitialPriorities(graph, timetable);
  const size_t stage_count = best_priorities.size();
  if (stage_count < 2) return best_priorities;
  double best_cost = ComputeCost(graph, best_priorities, timetable);
  std::mt19937_64 generator(stage_count);
  const size_t trial_count =
      std::min(kTrialsPerStage * stage_count, kMaxPlacementCount / graph.GetStages().size());
  for (size_t trial = 0; trial < trial_count; ++trial) {
    std::vector<StagePriority> priorities = best_priorities;
    const auto draw_position = [&] {
      return priorities.begin() + static_cast<ptrdiff_t>(generator() % stage_count);
    };
    const auto position = draw_position();
    if (trial % 3 != 0) position->link_share = kLinkShares[generator() % kLinkShares.size()];
    if (trial % 3 != 1) {
      const StagePriority moved = *position;
      priorities.erase(position);
      priorities.insert(draw_position(), moved);
    }
    const double cost = ComputeCost(graph, priorities, timetable);
    if (cost > best_cost) continue;
    best_cost = cost;
    best_priorities = std::move(priorities);
  }
  return best_priorities;
}

}  // namespace

std::vector<uint64_t> ComputeTicketOffsets(const TaskGraph& graph) {
  StageTimetable timetable(graph);
  timetable.PlaceStages(SearchPriorities(graph, timetable));
  const std::vector<double> start_times = timetable.ListStartTimes();
  std::vector<TaskIndex> tasks(graph.GetTaskCount());
  std::iota(tasks.begin(), tasks.end(), 0);
  std::ranges::stable_sort(tasks, {}, [&](TaskIndex task) { return start_times[task]; });
  std::vector<uint64_t> offsets(tasks.size());
  uint64_t offset = 0;
  for (const TaskIndex task : tasks) {
    offsets[task] = offset;
    offset += graph.GetStage(task).task_link_bytes + 1;
  }
  return offsets;
}

uint64_t EstimatePeakCheckpointBytes(const TaskGraph& graph) {
  const std::vector<uint64_t> offsets = ComputeTicketOffsets(graph);
  std::vector<uint64_t> last_reads = offsets;                        // by task
  std::vector<uint64_t> last_stage_reads(graph.GetStages().size());  // of all partitions
  std::map<std::pair<uint64_t, bool>, int64_t> size_changes;         // by ticket offset; removals last
  for (TaskIndex task = offsets.size(); task-- > 0;) {
    const StageNode& node = graph.GetStage(task);
    const auto byte_count = static_cast<int64_t>(node.checkpoint_bytes);
    // The cache keeps a copy.
    size_changes[{offsets[task], false}] += graph.IsCached(task) ? 2 * byte_count : byte_count;
    size_changes[{std::max(last_reads[task], last_stage_reads[graph.GetStageIndex(task)]), true}] -=
        byte_count;
    for (const auto& [stage, reads_all_partitions] : node.dependencies) {
      uint64_t& last_read = reads_all_partitions
                                ? last_stage_reads[stage]
                                : last_reads[graph.GetStages()[stage].first_task + graph.GetPartition(task)];
      last_read = std::max(last_read, offsets[task]);
    }
  }
  int64_t stored_bytes = 0;
  int64_t peak_bytes = 0;
  for (const int64_t change : std::views::values(size_changes))
    peak_bytes = std::max(peak_bytes, stored_bytes += change);
  return static_cast<uint64_t>(peak_bytes);
}

}  // namespace tercet
