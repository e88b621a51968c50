// Times are in bytes: a duration is what the six links carry during it.
#include "runtime/scheduling/task_order.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <ranges>

#include "runtime/scheduling/link_load.h"

namespace tercet {
namespace {

// A round beside other traffic takes this many link delays.
constexpr double kLoadedRoundFactor = 2;
// One task, which has one thread and one worker at each party, reaches this fraction of the links' rate.
constexpr double kTaskRateFraction = 0.1;
// A query's deadline is this multiple of its end under shortest job first. The queries that hold the last two
// thirds of the traffic thus have one deadline, which lets their rounds overlap each other's bytes.
constexpr double kDeadlineFactor = 3;

// A task moves by at most this fraction of the batch's duration to use links that others leave idle.
constexpr double kMaxAdvanceFraction = 0.4;
// Stages complement each other only if their traffic is within this many rounds.
constexpr double kQueueRoundCount = 10;

struct StageTimes {
  double traffic = 0;   // of all tasks
  double duration = 0;  // from the start of the first task to the end of the last
  double earliest_end = 0;
  double latest_end = 0;
};

std::vector<StageTimes> EstimateStageTimes(const TaskGraph& graph) {
  const double round_time = kLoadedRoundFactor * static_cast<double>(graph.GetNetwork().GetBytesPerRound());
  std::vector<StageTimes> times;
  for (const StageNode& node : graph.GetStages()) {
    const Stage& stage = graph.GetPlan().program.stages[times.size()];
    const auto task_bytes = static_cast<double>(node.task_link_bytes);
    StageTimes stage_times{.traffic = task_bytes * static_cast<double>(node.task_count)};
    stage_times.duration = stage_times.traffic + task_bytes / kTaskRateFraction +
                           static_cast<double>(stage.round_count + kStartRoundCount) * round_time;
    for (const StageDependency& dependency : node.dependencies)
      stage_times.earliest_end = std::max(stage_times.earliest_end, times[dependency.stage].earliest_end);
    stage_times.earliest_end += stage_times.duration;
    times.push_back(stage_times);
  }
  return times;
}

// Marks `stage` and the stages that it depends on, and returns the traffic of those that were not marked.
double MarkUpstreamStages(const TaskGraph& graph, const std::vector<StageTimes>& times, size_t stage,
                          std::vector<bool>& is_marked) {
  double traffic = 0;
  for (std::vector<size_t> pending = {stage}; !pending.empty();) {
    const size_t index = pending.back();
    pending.pop_back();
    if (is_marked[index]) continue;
    is_marked[index] = true;
    traffic += times[index].traffic;
    for (const StageDependency& dependency : graph.GetStages()[index].dependencies)
      pending.push_back(dependency.stage);
  }
  return traffic;
}

// Returns the end of the batch.
double AssignLatestEnds(const TaskGraph& graph, std::vector<StageTimes>& times) {
  double batch_end = 0;
  for (const StageTimes& stage_times : times) batch_end += stage_times.traffic;
  for (const StageTimes& stage_times : times) batch_end = std::max(batch_end, stage_times.earliest_end);
  for (StageTimes& stage_times : times) stage_times.latest_end = batch_end;

  std::multimap<uint64_t, size_t> output_stages;  // by the bytes of the query alone
  for (const auto& [query, output] : graph.GetOutputs())
    output_stages.emplace(graph.GetPlan().queries[query].cost.bytes, graph.GetStageIndex(output.task));
  std::vector<bool> is_marked(times.size());
  double traffic = 0;
  for (const size_t stage : std::views::values(output_stages)) {
    const double slack = kDeadlineFactor * traffic;
    traffic += MarkUpstreamStages(graph, times, stage, is_marked);
    times[stage].latest_end = std::min(times[stage].latest_end, times[stage].earliest_end + slack);
  }
  for (size_t stage = times.size(); stage-- > 0;) {
    for (const StageDependency& dependency : graph.GetStages()[stage].dependencies) {
      double& latest_end = times[dependency.stage].latest_end;
      latest_end = std::min(latest_end, times[stage].latest_end - times[stage].duration);
    }
  }
  return batch_end;
}

// List scheduling. It prefers a stage whose traffic avoids the links with the longest queues, so that stages
// which load different links run together.
class TaskOrderer {
 public:
  explicit TaskOrderer(const TaskGraph& graph)
      : graph_(graph),
        times_(EstimateStageTimes(graph)),
        max_queue_bytes_(kQueueRoundCount * static_cast<double>(graph.GetNetwork().GetBytesPerRound()) /
                         kLinkCount),
        ordered_counts_(times_.size()) {
    max_advance_ = kMaxAdvanceFraction * AssignLatestEnds(graph, times_);
    for (const Stage& stage : graph.GetPlan().program.stages) {
      unfinished_stages_.push_back(profiles_.size());
      profiles_.emplace_back(stage, graph.GetStages()[profiles_.size()], graph.GetNetwork());
    }
  }

  TaskIndex TakeNextTask() {
    std::pair<double, size_t> best(std::numeric_limits<double>::infinity(), 0);
    for (const size_t stage : unfinished_stages_) {
      const double score = ComputeScore(stage);
      if (score < best.first && IsReady(stage)) best = {score, stage};
    }
    const size_t stage = best.second;
    const StageNode& node = graph_.GetStages()[stage];
    AddToQueues(stage);
    const TaskIndex task = node.first_task + ordered_counts_[stage]++;
    if (ordered_counts_[stage] == node.task_count) std::erase(unfinished_stages_, stage);
    return task;
  }

 private:
  bool IsReady(size_t stage) const {
    return std::ranges::all_of(graph_.GetStages()[stage].dependencies, [&](const StageDependency& source) {
      return source.reads_all_partitions
                 ? ordered_counts_[source.stage] == graph_.GetStages()[source.stage].task_count
                 : ordered_counts_[source.stage] > ordered_counts_[stage];
    });
  }

  // The latest start of the stage's next task, plus a penalty for the queues that its bytes would join.
  double ComputeScore(size_t stage) const {
    const auto& fractions = profiles_[stage].GetLinkFractions();
    const double queue_bytes = std::inner_product(fractions.begin(), fractions.end(), queues_.begin(), 0.0);
    return times_[stage].latest_end - times_[stage].duration +
           static_cast<double>(ordered_counts_[stage] * graph_.GetStages()[stage].task_link_bytes) +
           max_advance_ * queue_bytes / max_queue_bytes_;
  }

  // All links then drain until the longest queue is within its limit.
  void AddToQueues(size_t stage) {
    const auto task_bytes = static_cast<double>(graph_.GetStages()[stage].task_link_bytes);
    for (size_t link = 0; link < kLinkCount; ++link)
      queues_[link] += task_bytes * profiles_[stage].GetLinkFractions()[link];
    const double drained_bytes = std::max(std::ranges::max(queues_) - max_queue_bytes_, 0.0);
    for (double& queue_bytes : queues_) queue_bytes = std::max(queue_bytes - drained_bytes, 0.0);
  }

  const TaskGraph& graph_;
  std::vector<StageTimes> times_;
  const double max_queue_bytes_;
  double max_advance_ = 0;
  std::vector<LinkLoadProfile> profiles_;  // by stage
  std::vector<size_t> ordered_counts_;     // by stage
  std::vector<size_t> unfinished_stages_;
  std::array<double, kLinkCount> queues_{};
};

}  // namespace

std::vector<uint64_t> ComputeTicketOffsets(const TaskGraph& graph) {
  TaskOrderer orderer(graph);
  std::vector<uint64_t> offsets(graph.GetTaskCount());
  uint64_t offset = 0;
  for (size_t rank = 0; rank < offsets.size(); ++rank) {
    const TaskIndex task = orderer.TakeNextTask();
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
