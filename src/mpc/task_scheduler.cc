#include "mpc/task_scheduler.h"

#include <algorithm>
#include <map>

#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// Over all six links at 1 Gbit/s, this takes as long as a round of 30 ms.
constexpr uint64_t kRoundTrafficLimit = uint64_t{22} << 20;
// Below this much memory, operations start before they are due.
constexpr uint64_t kEarlyStartMemoryLimit = uint64_t{48} << 20;
// A due operation that needs less memory than this starts even in a full round.
constexpr uint64_t kSmallOperationBytes = uint64_t{64} << 10;

}  // namespace

TaskScheduler::TaskScheduler(const Program& program, const Stage& stage) : nodes_(stage.operations.size()) {
  std::vector<bool> is_input(nodes_.size());
  for (const StageInput& input : stage.inputs) is_input[FindOperationIndex(stage, input.value)] = true;
  for (const ValueId value : stage.exports) ++nodes_[FindOperationIndex(stage, value)].pending_use_count;
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    const Operation& operation = program.operations[stage.operations[index]];
    nodes_[index].value_bytes = GetComponentBytes(operation) *
                                (operation.sharing.IsReplicated() || operation.sharing.IsPairwise() ? 2 : 1);
    if (!is_input[index]) DescribeNode(program, stage, index);
  }
  AssignLatestStartRounds();
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].operands.empty()) EnqueueReady(index);
  }
}

void TaskScheduler::DescribeNode(const Program& program, const Stage& stage, uint32_t index) {
  const Operation& operation = program.operations[stage.operations[index]];
  const ProtocolCost cost = DeclareOperation(program.operations, {stage.operations[index], 0});
  Node& node = nodes_[index];
  node.round_count = cost.round_count;
  node.bytes_per_round = cost.GetTotalBytes() / std::max<uint64_t>(cost.round_count, 1);
  node.temporary_bytes =
      GetKernel(operation).EstimateTemporaryBytes({program.operations, {stage.operations[index]}}, cost) +
      node.bytes_per_round;
  node.pending_operand_count = operation.operands.size();
  declared_bytes_ += cost.GetTotalBytes();
  for (const ValueId value : operation.operands) {
    Node& operand = nodes_[node.operands.emplace_back(FindOperationIndex(stage, value))];
    operand.consumers.push_back(index);
    ++operand.pending_use_count;
  }
}

void TaskScheduler::AssignLatestStartRounds() {
  std::vector<uint64_t> remaining_rounds(nodes_.size());
  uint64_t round_count = 0;
  for (size_t index = nodes_.size(); index-- > 0;) {
    remaining_rounds[index] += nodes_[index].round_count;
    round_count = std::max(round_count, remaining_rounds[index]);
    for (const uint32_t operand : nodes_[index].operands) {
      remaining_rounds[operand] = std::max(remaining_rounds[operand], remaining_rounds[index]);
    }
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].latest_start_round = round_count - remaining_rounds[index];
  }
}

void TaskScheduler::EnqueueReady(uint32_t index) {
  const Node& node = nodes_[index];
  uint64_t freed_bytes = 0;
  for (const uint32_t operand : node.operands) {
    if (nodes_[operand].pending_use_count == 1) freed_bytes += nodes_[operand].value_bytes;
  }
  if (freed_bytes >= node.value_bytes ||
      node.value_bytes + node.temporary_bytes < kSmallOperationBytes / 16) {
    EnqueueDue(index);
  } else {
    deferred_.emplace(node.latest_start_round, index);
  }
}

void TaskScheduler::EnqueueDue(uint32_t index) {
  const bool is_small = nodes_[index].value_bytes + nodes_[index].temporary_bytes < kSmallOperationBytes;
  due_.emplace(is_small ? 0 : 1, index);
}

TaskScheduler::Queue* TaskScheduler::SelectQueue() {
  // A sort may complete earlier than declared. No round is spent on waiting for the schedule.
  if (running_count_ == 0 && due_.empty() && !deferred_.empty())
    round_ = std::max(round_, deferred_.top().first);
  for (; !deferred_.empty() && deferred_.top().first <= round_; deferred_.pop())
    EnqueueDue(deferred_.top().second);
  const bool is_round_full = running_bytes_per_round_ >= kRoundTrafficLimit;
  if (!due_.empty() && (!is_round_full || due_.top().first == 0)) return &due_;
  if (!deferred_.empty() && !is_round_full && memory_bytes_ < kEarlyStartMemoryLimit) return &deferred_;
  return nullptr;
}

std::optional<uint32_t> TaskScheduler::StartOperation() {
  Queue* queue = SelectQueue();
  if (queue == nullptr) return std::nullopt;
  const uint32_t index = queue->top().second;
  queue->pop();
  ++running_count_;
  running_bytes_per_round_ += nodes_[index].bytes_per_round;
  memory_bytes_ += nodes_[index].value_bytes + nodes_[index].temporary_bytes;
  peak_memory_bytes_ = std::max(peak_memory_bytes_, memory_bytes_);
  return index;
}

std::span<const uint32_t> TaskScheduler::CompleteOperation(uint32_t index) {
  const Node& node = nodes_[index];
  --running_count_;
  running_bytes_per_round_ -= node.bytes_per_round;
  memory_bytes_ -= node.temporary_bytes;
  released_.clear();
  for (const uint32_t operand : node.operands) {
    if (--nodes_[operand].pending_use_count > 0) continue;
    memory_bytes_ -= nodes_[operand].value_bytes;
    released_.push_back(operand);
  }
  for (const uint32_t consumer : node.consumers) {
    if (--nodes_[consumer].pending_operand_count == 0) EnqueueReady(consumer);
  }
  return released_;
}

void EstimateStage(const Program& program, Stage& stage) {
  TaskScheduler scheduler(program, stage);
  std::map<uint64_t, std::vector<uint32_t>> completions;  // by round
  uint64_t round = 0;
  stage.round_bytes.clear();
  for (;; ++round, scheduler.AdvanceRound()) {
    if (const auto completed = completions.extract(round)) {
      for (const uint32_t index : completed.mapped()) scheduler.CompleteOperation(index);
    }
    while (const std::optional<uint32_t> index = scheduler.StartOperation()) {
      const uint64_t round_count = scheduler.GetDeclaredRoundCount(*index);
      if (round_count == 0) {
        scheduler.CompleteOperation(*index);
      } else {
        completions[round + round_count].push_back(*index);
      }
    }
    if (completions.empty()) break;
    stage.round_bytes.push_back(scheduler.GetRoundBytes());
  }
  stage.round_count = round;
  stage.task_bytes = scheduler.GetDeclaredBytes();
  stage.peak_memory_bytes = scheduler.GetPeakMemoryBytes();
  for (const StageInput& input : stage.inputs) {
    const Operation& definition = program.operations[input.value];
    const uint64_t component_count = input.source == StageInput::Source::kSupplier ? 1 : 2;
    stage.peak_memory_bytes +=
        component_count * GetPackedSize(definition.shape.row_count, definition.bit_width);
  }
}

}  // namespace tercet
