#include "mpc/planning/defer_operations.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// What six links of 1 Gbit/s carry during one round, which takes about 60 ms while they are busy.
constexpr uint64_t kBytesPerRound = uint64_t{44} << 20;
// A cut must save this many rounds, and one more for each kCheckpointBytesPerRound that cross it.
constexpr uint64_t kMinSavedRoundCount = 32;
constexpr uint64_t kCheckpointBytesPerRound = uint64_t{64} << 20;
// Of one party. Values that cross a cut stay on disk for most of the program.
constexpr uint64_t kMaxCheckpointBytes = uint64_t{12} << 30;

// Operations that run as one stage.
struct Work {
  uint64_t bytes = 0;
  uint64_t tail = 0;
};

// The rounds until the last tail ends, if the links serve the longest tail first (Jackson's rule).
uint64_t EstimateEndRound(std::vector<Work> works) {
  std::ranges::sort(works, std::greater(), &Work::tail);
  uint64_t bytes = 0;
  uint64_t end_round = 0;
  for (const Work& work : works) {
    bytes += work.bytes;
    if (work.bytes > 0) end_round = std::max(end_round, bytes / kBytesPerRound + work.tail);
  }
  return end_round;
}

class Deferral {
 public:
  Deferral(const Program& program, const std::vector<std::vector<ValueId>>& stage_values)
      : program_(program),
        stage_values_(stage_values),
        operation_works_(program.operations.size()),
        is_early_(program.operations.size()) {
    DescribeOperations();
    for (size_t stage = 0; stage < stage_values.size(); ++stage) {
      works_.push_back(program.stages[stage].partition_count > 1 ? SumWork(stage_values[stage]) : Work());
    }
  }

  std::vector<ValueId> SelectOperations() {
    std::vector<ValueId> deferred_values;
    for (size_t stage = 0; stage < stage_values_.size(); ++stage) {
      if (works_[stage].bytes < kMinSavedRoundCount * kBytesPerRound) continue;
      const Cut cut = FindBestCut(stage);
      if (cut.deferred_values.empty()) continue;
      works_ = ApplyCut(stage, cut);
      checkpoint_bytes_ += cut.checkpoint_bytes;
      std::ranges::copy(cut.deferred_values, std::back_inserter(deferred_values));
    }
    return deferred_values;
  }

 private:
  struct Cut {
    std::vector<ValueId> deferred_values;
    uint64_t checkpoint_bytes = 0;
  };

  void DescribeOperations() {
    std::vector<uint64_t> remaining_rounds(program_.operations.size());
    for (size_t value = program_.operations.size(); value-- > 0;) {
      const Operation& operation = program_.operations[value];
      Work& work = operation_works_[value];
      if (operation.IsCrossPartition()) {
        work.tail = remaining_rounds[value];
      } else if (!operation.Is<operation::Input>()) {
        const ProtocolCost cost = DeclareOperation(program_.operations, {static_cast<ValueId>(value), 0});
        work.bytes = cost.GetTotalBytes() * operation.shape.partition_count;
        remaining_rounds[value] += cost.round_count;
      }
      for (const ValueId operand : operation.operands) {
        remaining_rounds[operand] = std::max(remaining_rounds[operand], remaining_rounds[value]);
        operation_works_[operand].tail = std::max(operation_works_[operand].tail, work.tail);
      }
    }
  }

  Work SumWork(const std::vector<ValueId>& values) const {
    Work sum;
    for (const ValueId value : values) {
      sum.bytes += operation_works_[value].bytes;
      sum.tail = std::max(sum.tail, operation_works_[value].tail);
    }
    return sum;
  }

  std::vector<Work> ApplyCut(size_t stage, const Cut& cut) const {
    std::vector<Work> works = works_;
    const Work deferred = SumWork(cut.deferred_values);
    works[stage].bytes -= deferred.bytes;
    works.push_back(deferred);
    return works;
  }

  Cut FindBestCut(size_t stage) {
    std::set<uint64_t> tails;
    for (const ValueId value : stage_values_[stage]) tails.insert(operation_works_[value].tail);
    Cut best_cut;
    uint64_t best_score = EstimateEndRound(works_);
    for (const uint64_t tail : tails) {
      Cut cut = CutAtTail(stage, tail);
      const uint64_t score = EstimateEndRound(ApplyCut(stage, cut)) + kMinSavedRoundCount +
                             cut.checkpoint_bytes / kCheckpointBytesPerRound;
      if (score < best_score && checkpoint_bytes_ + cut.checkpoint_bytes <= kMaxCheckpointBytes) {
        best_score = score;
        best_cut = std::move(cut);
      }
    }
    return best_cut;
  }

  // Defers the operations whose tail is at most `max_tail`, unless an additive value would have to cross.
  Cut CutAtTail(size_t stage, uint64_t max_tail) {
    const std::vector<ValueId>& values = stage_values_[stage];
    is_early_.assign(is_early_.size(), false);
    for (const ValueId value : values) is_early_[value] = operation_works_[value].tail > max_tail;
    const auto is_early_addend = [&](ValueId operand) {
      return is_early_[operand] && !program_.operations[operand].sharing.IsReplicated();
    };
    for (bool has_changed = true; has_changed;) {
      has_changed = false;
      for (const ValueId value : values) {
        if (!is_early_[value] && std::ranges::any_of(program_.operations[value].operands, is_early_addend))
          is_early_[value] = has_changed = true;
      }
      for (const ValueId value : std::views::reverse(values)) {
        if (!is_early_[value]) continue;
        for (const ValueId operand : program_.operations[value].operands) is_early_[operand] = true;
      }
    }
    Cut cut;
    std::ranges::copy_if(values, std::back_inserter(cut.deferred_values),
                         [&](ValueId value) { return !is_early_[value]; });
    cut.checkpoint_bytes = SumEarlyOperandBytes(cut.deferred_values);
    return cut;
  }

  uint64_t SumEarlyOperandBytes(const std::vector<ValueId>& values) const {
    std::set<ValueId> operands;
    for (const ValueId value : values) {
      for (const ValueId operand : program_.operations[value].operands) {
        if (is_early_[operand]) operands.insert(operand);
      }
    }
    uint64_t bytes = 0;
    for (const ValueId operand : operands) {
      const Operation& operation = program_.operations[operand];
      if (!operation.Is<operation::Constant>())
        bytes += 2 * GetPackedSize(operation.shape.GetTotalRowCount(), operation.bit_width);
    }
    return bytes;
  }

  const Program& program_;
  const std::vector<std::vector<ValueId>>& stage_values_;
  std::vector<Work> operation_works_;  // by ValueId
  std::vector<Work> works_;            // by stage, and then the deferred parts
  std::vector<bool> is_early_;         // by ValueId, for the cut under evaluation
  uint64_t checkpoint_bytes_ = 0;
};

}  // namespace

std::vector<ValueId> SelectDeferredOperations(const Program& program,
                                              const std::vector<std::vector<ValueId>>& stage_values) {
  return Deferral(program, stage_values).SelectOperations();
}

}  // namespace tercet
