#include "compiler/passes/joins/group_before_lookups.h"

#include <algorithm>
#include <utility>

#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "compiler/passes/joins/join_keys.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

// A sum of exact numbers can overflow, and a variance fails on a DOUBLE that is not finite.
bool CanAccumulationFail(const AggregateCall& call, const PlanPtr& rows, PlanAnalyzer& analyzer) {
  const bool is_sum =
      call.function == Function::kSum || call.function == Function::kAvg || call.function == Function::kMad;
  return std::ranges::any_of(call.arguments, [&](const ExpressionPtr& argument) {
    if (argument->type == kDoubleType) return !is_sum && !ToMeasure(call);
    return is_sum && analyzer.GetBounds(rows, argument).range.GetMagnitude() * analyzer.GetRowBound(rows) >
                         GetTypeRange(GetSumType(argument->type)).maximum;
  });
}

// Moves one Aggregate or Window. Its groups or partitions are the `keys`, and `op` is the rest of it.
class GroupingMover {
 public:
  GroupingMover(const PlanPtr& node, PassContext& context) : node_(node), context_(context) {}

  PlanPtr MoveNode() {
    Operator op = node_->op;
    auto* window = std::get_if<Window>(&op);
    const std::vector<ExpressionPtr> keys =
        std::exchange(window != nullptr ? window->partitions : std::get<Aggregate>(op).groups, {});
    const PlanPtr moved = MoveInto(node_->inputs.front(), keys, op, {});
    if (!moved) return node_;
    return MakeProjection(moved, node_->columns, outputs_);
  }

 private:
  // `plan` with the operator applied to one of its local subplans, or null. `above` has the columns that the
  // joins and filters between `plan` and the operator read.
  PlanPtr MoveInto(const PlanPtr& plan, const std::vector<ExpressionPtr>& keys, const Operator& op,
                   ColumnSet above) {
    if (!std::ranges::includes(GetColumns(plan), GetReferencedColumns(op))) return nullptr;
    if (context_.IsLocal(plan)) return ApplyAtOwners(plan, keys, op, std::move(above));
    const bool is_join = plan->GetIf<Join>() != nullptr;
    if (!is_join && plan->GetIf<Filter>() == nullptr) return nullptr;
    // A window needs no key of a join that keeps all rows, unless its rows or partitions depend on the
    // result.
    const bool commutes_with_window =
        std::holds_alternative<Window>(op) && is_join && plan->GetIf<Join>()->type == JoinType::kLeft &&
        std::ranges::includes(GetColumns(plan->inputs[0]), GetReferencedColumns(Project{keys})) &&
        !Intersects(above, GetColumns(plan->inputs[1]));
    if (!commutes_with_window) above.merge(GetReferencedColumns(plan->op));
    for (size_t side = 0; side < plan->inputs.size(); ++side) {
      if (is_join && !IsLookup(plan, 1 - side, context_.analyzer)) continue;
      const Substitution equal_values = MapToEqualValues(plan, side);
      const auto rename = [&](const ExpressionPtr& expression) {
        return Substitute(expression, equal_values);
      };
      std::vector<ExpressionPtr> side_keys;
      std::ranges::transform(keys, std::back_inserter(side_keys), rename);
      std::vector<PlanPtr> inputs = plan->inputs;
      inputs[side] = MoveInto(inputs[side], side_keys, MapExpressions(op, rename), above);
      if (inputs[side]) return ReplaceInputs(plan, std::move(inputs));
    }
    return nullptr;
  }

  PlanPtr ApplyAtOwners(const PlanPtr& rows, const std::vector<ExpressionPtr>& keys, Operator op,
                        ColumnSet above) {
    const ColumnSet columns = GetColumns(rows);
    std::vector<ExpressionPtr> own_keys;
    for (const ExpressionPtr& key : keys) {
      if (ReadsOnly(key, columns)) {
        own_keys.push_back(key);
      } else {
        above.merge(GetColumns(key));
      }
    }
    std::erase_if(above, [&](ColumnId column) { return !columns.contains(column); });
    // The rows of one group may differ in the sign of a zero.
    const auto can_differ = [&](ColumnId column) {
      return !AreEqualValuesIdentical(FindColumn(rows, column).type);
    };
    if (own_keys.empty() || !context_.analyzer.IsDetermined(rows, GetPlainColumns(own_keys), above) ||
        std::ranges::any_of(above, can_differ) || CanGroupingFail(op, rows, context_.analyzer) ||
        CanGroupingFail(Aggregate{.groups = own_keys}, rows, context_.analyzer))
      return nullptr;
    auto* window = std::get_if<Window>(&op);
    if (window != nullptr) window->partitions = std::move(own_keys);
    const PlanPtr result = window != nullptr
                               ? RebuildNode(node_, op, {rows})
                               : BuildAggregate(rows, keys, std::get<Aggregate>(op).calls, above);
    return context_.IsLocal(result) ? result : nullptr;
  }

  // Also groups by the `dependent_columns`, and sets `outputs_`.
  PlanPtr BuildAggregate(const PlanPtr& rows, const std::vector<ExpressionPtr>& keys,
                         const std::vector<AggregateCall>& calls, const ColumnSet& dependent_columns) {
    AggregateBuilder builder(context_);
    for (size_t index = 0; index < keys.size(); ++index) {
      const ExpressionPtr& key = keys[index];
      outputs_[node_->columns[index].id] = ReadsOnly(key, GetColumns(rows)) ? builder.AddGroup(key) : key;
    }
    for (const ColumnId column : dependent_columns) builder.AddGroup(MakeColumn(FindColumn(rows, column)));
    for (size_t index = 0; index < calls.size(); ++index) {
      const PlanColumn& column = GetCallColumn(node_, index);
      outputs_[column.id] = builder.AddCall(calls[index], column.type);
    }
    return builder.Build(rows);
  }

  const PlanPtr& node_;
  PassContext& context_;
  Substitution outputs_;
};

}  // namespace

bool CanGroupingFail(const Operator& op, const PlanPtr& rows, PlanAnalyzer& analyzer) {
  const auto can_raise = [&](const ExpressionPtr& value) { return CanRaiseError(value, rows, analyzer); };
  const auto can_fail = [&](const AggregateCall& call) { return CanAccumulationFail(call, rows, analyzer); };
  const auto* window = std::get_if<Window>(&op);
  return std::ranges::any_of(GetExpressions(op), can_raise) ||
         (window != nullptr ? std::ranges::any_of(window->calls, can_fail, &WindowCall::call)
                            : std::ranges::any_of(std::get<Aggregate>(op).calls, can_fail));
}

PlanPtr GroupBeforeLookups(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const bool is_grouping = node->GetIf<Aggregate>() != nullptr || node->GetIf<Window>() != nullptr;
    return is_grouping && context.IsSecret(node->inputs.front()) ? GroupingMover(node, context).MoveNode()
                                                                 : node;
  });
}

}  // namespace tercet
