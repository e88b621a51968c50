#include "mpc/task_evaluator.h"

#include <list>

#include "common/error.h"
#include "mpc/protocols/dispatch.h"
#include "mpc/task_scheduler.h"

namespace tercet {
namespace {

// The protocol refers to the context, so the two never move.
struct RunningOperation {
  RunningOperation(uint32_t operation_index, const ProtocolContext& new_context, const Operation& operation,
                   std::vector<Operand> operands)
      : index(operation_index),
        context(new_context),
        protocol(EvaluateOperation(context, operation, std::move(operands))) {}

  uint32_t index;
  ProtocolContext context;
  Protocol<Shares> protocol;
};

template <typename Vector>
bool HasShape(const PartyShares<Vector>& shares, const Operation& definition) {
  return shares.first.row_count == definition.shape.row_count &&
         shares.first.bit_width == definition.bit_width;
}

bool HasShape(const PermutationShares& shares, const Operation& definition) {
  const auto has_rows = [&](const Permutation& factor) {
    return factor.empty() || factor.size() == definition.shape.row_count;
  };
  return has_rows(shares.first) && has_rows(shares.second);
}

// An exchange may carry a wider ring than this task needs, because its source has other consumers.
Shares ValidateInput(Shares shares, const Operation& definition) {
  auto* arithmetic = std::get_if<ArithmeticShares>(&shares);
  if (arithmetic != nullptr && arithmetic->first.bit_width > definition.bit_width) {
    *arithmetic = {TruncateVector(arithmetic->first, definition.bit_width),
                   TruncateVector(arithmetic->second, definition.bit_width)};
  }
  Check(shares.index() == static_cast<size_t>(definition.kind) &&
            std::visit([&](const auto& components) { return HasShape(components, definition); }, shares),
        "load_input returned shares of the wrong kind, row_count or bit_width");
  return shares;
}

}  // namespace

class TaskEvaluator::State {
 public:
  State(const Program& program, TaskDefinition task)
      : program_(program),
        stage_(program.stages.at(task.stage)),
        task_(std::move(task)),
        scheduler_(program, stage_),
        input_indexes_(stage_.operations.size()),
        values_(stage_.operations.size()),
        factor_products_(stage_.operations.size()) {
    for (size_t i = 0; i < stage_.inputs.size(); ++i) {
      input_indexes_[FindOperationIndex(stage_, stage_.inputs[i].value)] = i;
    }
  }

  std::optional<RoundMessages> RunRound(const RoundMessages& received) {
    const int previous = GetPreviousParty(task_.party);
    const int next = GetNextParty(task_.party);
    buffers_.incoming[previous] = MessageReader(received.previous.bytes);
    buffers_.incoming[next] = MessageReader(received.next.bytes);
    for (auto operation = running_.begin(); operation != running_.end();) {
      operation->context.ResumeProtocol();
      operation = CollectResult(*operation) ? running_.erase(operation) : std::next(operation);
    }
    for (const MessageReader& reader : buffers_.incoming) reader.RequireEnd();
    while (const std::optional<uint32_t> index = scheduler_.StartOperation()) StartOperation(*index);
    is_complete_ = running_.empty();
    if (is_complete_) return std::nullopt;

    scheduler_.AdvanceRound();
    ++statistics_.round_count;
    statistics_.bytes_to_previous += buffers_.outgoing[previous].size();
    statistics_.bytes_to_next += buffers_.outgoing[next].size();
    return RoundMessages{{std::exchange(buffers_.outgoing[previous], {})},
                         {std::exchange(buffers_.outgoing[next], {})}};
  }

  std::vector<Shares> TakeExports() {
    Check(std::exchange(is_complete_, false), "the task is not complete, or its exports were already taken");
    std::vector<Shares> exports;
    exports.reserve(stage_.exports.size());
    for (const ValueId value : stage_.exports)
      exports.push_back(std::move(values_[FindOperationIndex(stage_, value)]));
    return exports;
  }

  const TaskStatistics& GetStatistics() const { return statistics_; }

 private:
  const Operation& GetDefinition(uint32_t index) const {
    return program_.operations[stage_.operations[index]];
  }

  void StartOperation(uint32_t index) {
    if (input_indexes_[index]) {
      StoreValue(index, ValidateInput(task_.load_input(*input_indexes_[index]), GetDefinition(index)));
      return;
    }
    std::vector<Operand> operands;
    operands.reserve(scheduler_.GetOperands(index).size());
    for (const uint32_t operand : scheduler_.GetOperands(index))
      operands.push_back({&GetDefinition(operand), &values_[operand], &factor_products_[operand]});
    RunningOperation& operation =
        running_.emplace_back(index,
                              ProtocolContext(task_, buffers_, stage_.operations[index],
                                              GetDefinition(index).GetRoleShift(task_.partition)),
                              GetDefinition(index), std::move(operands));
    operation.protocol.GetHandle().resume();
    if (CollectResult(operation)) running_.pop_back();
  }

  // Returns whether the operation is complete.
  bool CollectResult(RunningOperation& operation) {
    if (!operation.protocol.IsDone()) return false;
    StoreValue(operation.index, operation.protocol.TakeResult());
    return true;
  }

  void StoreValue(uint32_t index, Shares shares) {
    values_[index] = std::move(shares);
    for (const uint32_t released : scheduler_.CompleteOperation(index)) {
      values_[released] = Shares();
      factor_products_[released] = Permutation();
    }
  }

  const Program& program_;
  const Stage& stage_;
  TaskDefinition task_;
  TaskScheduler scheduler_;
  std::vector<std::optional<size_t>> input_indexes_;
  std::vector<Shares> values_;
  std::vector<Permutation> factor_products_;
  RoundBuffers buffers_;
  std::list<RunningOperation> running_;  // in the order of their payloads
  TaskStatistics statistics_;
  bool is_complete_ = false;
};

TaskEvaluator::TaskEvaluator(const Program& program, TaskDefinition task)
    : state_(std::make_unique<State>(program, std::move(task))) {}

TaskEvaluator::~TaskEvaluator() = default;

std::optional<RoundMessages> TaskEvaluator::RunRound(RoundMessages received) {
  return state_->RunRound(std::exchange(received, {}));
}

std::vector<Shares> TaskEvaluator::TakeExports() { return state_->TakeExports(); }

const TaskStatistics& TaskEvaluator::GetStatistics() const { return state_->GetStatistics(); }

}  // namespace tercet
