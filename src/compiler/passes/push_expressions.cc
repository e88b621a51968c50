#include "compiler/passes/push_expressions.h"

#include <algorithm>

#include "compiler/passes/null_padding.h"
#include "compiler/passes/simplify.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

bool IsGrouped(const PlanPtr& plan) {
  const bool keeps_rows = plan->GetIf<Project>() != nullptr || plan->GetIf<Filter>() != nullptr;
  return keeps_rows ? IsGrouped(plan->inputs.front()) : plan->GetIf<Aggregate>() != nullptr;
}

class ExpressionPusher {
 public:
  ExpressionPusher(std::vector<PlanPtr> inputs, PassContext& context)
      : inputs_(std::move(inputs)), context_(context) {}

  // With `is_unconditional`, the operator evaluates `expression` on every row of the input that it reads.
  ExpressionPtr Push(const ExpressionPtr& expression, bool is_unconditional) {
    const ExpressionPtr operand = StripLosslessCasts(expression);
    const bool is_free = IsColumn(operand) && operand->type.scale == expression->type.scale;
    if (is_free || GetColumns(expression).empty()) return expression;
    if (expression->type.kind != TypeKind::kOther && !ContainsCallOf(expression, "average")) {
      for (PlanPtr& input : inputs_) {
        if (ExpressionPtr pushed =
                PushInto(input, expression, is_unconditional || !CanFail(expression), !CanFail(expression)))
          return pushed;
      }
    }
    const bool is_strict = is_unconditional && PropagatesNull(expression);
    return MapArguments(expression, [&](const ExpressionPtr& argument) { return Push(argument, is_strict); });
  }

  const std::vector<PlanPtr>& GetInputs() const { return inputs_; }

 private:
  // The lowering lays a local plan out by owner and by its small-domain groups, where functions of them are
  // free.
  bool IsConstantPerBlock(const PlanPtr& plan, const ExpressionPtr& expression) const {
    return std::ranges::all_of(GetColumns(expression), [&](ColumnId column) {
      return context_.analyzer.GetPlacement(plan).owner_columns.contains(column) ||
             (IsGrouped(plan) && context_.analyzer.GetColumnBounds(plan).at(column).domain != nullptr);
    });
  }

  // Returns what replaces `expression` above `plan`, which it updates, or null if nothing does.
  ExpressionPtr PushInto(PlanPtr& plan, const ExpressionPtr& expression, bool may_evaluate_on_plan,
                         bool may_evaluate_below) {
    if (!may_evaluate_on_plan || !ReadsOnly(expression, GetColumns(plan))) return nullptr;
    if (!context_.IsSecret(plan))
      return IsConstantPerBlock(plan, expression) ? nullptr : context_.AppendColumn(plan, expression);
    if (ExpressionPtr folded =
            SimplifyWithBounds(expression, context_.analyzer.GetColumnBounds(plan), context_);
        IsConstant(folded))
      return folded;
    const auto* join = plan->GetIf<Join>();
    if (join == nullptr && plan->GetIf<Filter>() == nullptr && plan->GetIf<Window>() == nullptr &&
        plan->GetIf<Sort>() == nullptr)
      return nullptr;
    std::vector<PlanPtr> inputs = plan->inputs;
    for (size_t side = 0; side < inputs.size(); ++side) {
      ExpressionPtr pushed = PushInto(inputs[side], expression, may_evaluate_below, may_evaluate_below);
      if (!pushed) continue;
      if (join != nullptr && IsNullSupplying(join->type, side)) {
        pushed = SelectUnlessPadded(inputs[side], pushed, SubstituteNulls(expression, GetColumns(expression)),
                                    context_);
      }
      plan = ReplaceInputs(plan, std::move(inputs));
      return pushed;
    }
    return nullptr;
  }

  std::vector<PlanPtr> inputs_;
  PassContext& context_;
};

PlanPtr PushFromNode(const PlanPtr& plan, PassContext& context) {
  if (!context.IsSecret(plan) || plan->GetIf<Union>() != nullptr) return plan;
  ExpressionPusher pusher(plan->inputs, context);
  const auto* join = plan->GetIf<Join>();
  Operator op = MapExpressions(plan->op, [&](const ExpressionPtr& expression) {
    if (join == nullptr) return pusher.Push(expression, /*is_unconditional=*/true);
    std::vector<ExpressionPtr> conjuncts = SplitConjunction(expression);
    for (ExpressionPtr& conjunct : conjuncts) {
      conjunct =
          pusher.Push(conjunct, !GetEquiJoinKeys(conjunct, plan->inputs[0], plan->inputs[1]).left.empty());
    }
    return MakeConjunction(std::move(conjuncts));
  });
  return pusher.GetInputs() == plan->inputs ? plan : RebuildNode(plan, std::move(op), pusher.GetInputs());
}

}  // namespace

PlanPtr PushExpressions(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) { return PushFromNode(node, context); });
}

}  // namespace tercet
