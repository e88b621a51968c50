// A computing party knows its own inputs, and so every value that depends only on those and on constants. It
// computes such values in cleartext and shares the results, for one word per row. No party learns anything.
#include <algorithm>
#include <map>

#include "mpc/planning/known_values.h"
#include "mpc/planning/plan_program.h"
#include "mpc/protocols/conversion.h"
#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

class KnownValueIsolator {
 public:
  explicit KnownValueIsolator(const OperationGraph& graph)
      : graph_(graph), values_(graph.operations.size()) {}

  // Returns whether any protocol can be replaced.
  bool FindKnownValues() {
    const std::vector<int> knowing_parties = FindKnowingParties(graph_.operations);
    bool has_known_protocol = false;
    for (ValueId value = 0; value < values_.size(); ++value) {
      const Operation& operation = graph_.operations[value];
      ValueState& state = values_[value];
      state.knowing_party = knowing_parties[value];
      state.is_cleartext = state.knowing_party >= 0 && !IsSharedByKnowingParty(operation) &&
                           (!GetKernel(operation).IsRecomputable(operation) ||
                            AnyOperand(operation, &ValueState::is_cleartext));
      has_known_protocol |= state.is_cleartext;
    }
    return has_known_protocol;
  }

  OperationGraph Isolate() && {
    for (const ValueId output : graph_.outputs) values_[output].is_read_as_shares = true;
    for (ValueId value = values_.size(); value-- > 0;) {
      const Operation& operation = graph_.operations[value];
      if (values_[value].is_cleartext && !(values_[value].is_read_as_shares && RepeatsRows(operation)))
        continue;
      for (const ValueId operand : operation.operands) values_[operand].is_read_as_shares = true;
    }
    for (ValueId value = 0; value < values_.size(); ++value) EmitValue(value);
    for (const ValueId output : graph_.outputs) result_.outputs.push_back(values_[output].shares);
    return std::move(result_);
  }

 private:
  struct ValueState {
    int knowing_party = kNobody;
    bool is_cleartext = false;  // known to one party, and its shares would need communication
    bool is_read_as_shares = false;
    ValueId shares = 0;  // in the result
  };

  bool AnyOperand(const Operation& operation, bool ValueState::* property) const {
    return std::ranges::any_of(operation.operands,
                               [&](ValueId operand) { return values_[operand].*property; });
  }

  // Sharing the operands of such an operation sends fewer bytes than sharing its result.
  bool RepeatsRows(const Operation& operation) const {
    size_t operand_row_count = 0;
    for (const ValueId operand : operation.operands)
      operand_row_count += graph_.operations[operand].shape.row_count;
    return operation.Is<operation::Rows>() && operation.shape.row_count > operand_row_count;
  }

  ValueId Emit(Operation operation) {
    result_.operations.push_back(std::move(operation));
    return result_.operations.size() - 1;
  }

  ValueId EmitReshare(ValueId source, const Sharing& sharing) {
    const Operation& model = result_.operations[source];
    return Emit({operation::Reshare{IsConvertedBit(result_.operations, model)},
                 {source},
                 model.kind,
                 model.shape,
                 model.bit_width,
                 sharing});
  }

  // The form of `value` that `party` reads in cleartext. A party holds all factors of a permutation that it
  // knows, and all nonzero components of its own input.
  ValueId RequireCleartext(ValueId value, int party) {
    Operation operation = graph_.operations[value];
    if (operation.kind == ShareKind::kPermutation) return values_[value].shares;
    if (const auto found = cleartexts_.find({value, party}); found != cleartexts_.end()) return found->second;
    operation.sharing = Sharing::MakeOneParty(party);
    if (IsSharedByKnowingParty(operation))
      return cleartexts_[{value, party}] = EmitReshare(values_[value].shares, operation.sharing);
    for (ValueId& operand : operation.operands) operand = RequireCleartext(operand, party);
    return cleartexts_[{value, party}] = Emit(std::move(operation));
  }

  // Emits every form that a consumer might need. Unused ones are removed later.
  void EmitValue(ValueId value) {
    Operation operation = graph_.operations[value];
    ValueState& state = values_[value];
    const bool has_shared_operands = std::ranges::all_of(operation.operands, [&](ValueId operand) {
      return !values_[operand].is_cleartext || values_[operand].is_read_as_shares;
    });
    if (operation.Is<operation::Exchange>() && IsSharedByKnowingParty(operation)) {
      operation.operands = {EmitReshare(RequireCleartext(operation.operands[0], state.knowing_party), {})};
      state.shares = Emit(std::move(operation));
    } else if (!state.is_cleartext ||
               (GetKernel(operation).IsRecomputable(operation) && has_shared_operands)) {
      for (ValueId& operand : operation.operands) operand = values_[operand].shares;
      state.shares = Emit(std::move(operation));
    } else if (operation.Is<operation::Placement>()) {
      operation.operands = {RequireCleartext(operation.operands[0], state.knowing_party)};
      state.shares = Emit(std::move(operation));
    } else {
      state.shares = EmitReshare(RequireCleartext(value, state.knowing_party), {});
    }
  }

  const OperationGraph& graph_;
  std::vector<ValueState> values_;
  std::map<std::pair<ValueId, int>, ValueId> cleartexts_;
  OperationGraph result_;
};

}  // namespace

std::optional<OperationGraph> IsolateKnownValues(const OperationGraph& graph) {
  KnownValueIsolator isolator(graph);
  if (!isolator.FindKnownValues()) return std::nullopt;
  return std::move(isolator).Isolate();
}

}  // namespace tercet
