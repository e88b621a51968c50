// Decides in which round each operation of a task starts, and when its value is freed.
//
// Decisions depend only on the Program and on the rounds in which operations complete, so the three parties
// agree without communicating, and Finish can simulate a task. An operation is due once a later start would
// lengthen the task, or if it frees memory. Due operations start in program order, which is depth-first,
// until the round carries enough traffic to hide its latency. Others start early only while little memory is
// in use.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <queue>
#include <span>
#include <vector>

#include "mpc/program.h"

namespace tercet {

// Operations are identified by their index in Stage::operations.
class TaskScheduler {
 public:
  TaskScheduler(const Program& program, const Stage& stage);

  // The next operation to start in this round, if any.
  std::optional<uint32_t> StartOperation();
  // Returns the values that are no longer needed; valid until the next call.
  std::span<const uint32_t> CompleteOperation(uint32_t index);
  void AdvanceRound() { ++round_; }

  std::span<const uint32_t> GetOperands(uint32_t index) const { return nodes_[index].operands; }
  uint64_t GetDeclaredRoundCount(uint32_t index) const { return nodes_[index].round_count; }
  uint64_t GetDeclaredBytes() const { return declared_bytes_; }
  uint64_t GetRoundBytes() const { return running_bytes_per_round_; }
  uint64_t GetPeakMemoryBytes() const { return peak_memory_bytes_; }

 private:
  struct Node {
    std::vector<uint32_t> operands;  // none for an input of the stage
    std::vector<uint32_t> consumers;
    uint32_t pending_operand_count = 0;
    uint32_t pending_use_count = 0;  // an export has one use that never completes
    uint64_t round_count = 0;
    uint64_t bytes_per_round = 0;
    uint64_t value_bytes = 0;
    uint64_t temporary_bytes = 0;
    uint64_t latest_start_round = 0;
  };
  // The operation with the least (priority, index) is on top.
  using Entry = std::pair<uint64_t, uint32_t>;
  using Queue = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;

  void DescribeNode(const Program& program, const Stage& stage, uint32_t index);
  void AssignLatestStartRounds();
  void EnqueueReady(uint32_t index);
  void EnqueueDue(uint32_t index);
  Queue* SelectQueue();

  std::vector<Node> nodes_;
  Queue due_;
  Queue deferred_;  // by latest start round
  std::vector<uint32_t> released_;
  uint64_t round_ = 0;
  size_t running_count_ = 0;
  uint64_t running_bytes_per_round_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t peak_memory_bytes_ = 0;
  uint64_t declared_bytes_ = 0;
};

// Sets the estimates of `stage` by scheduling it with the declared round counts.
void EstimateStage(const Program& program, Stage& stage);

}  // namespace tercet
