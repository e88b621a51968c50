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
  ExpressionPusher(std::vector<PlanPtr> inputs, bool moves_only_failing, PassContext& context)
      : inputs_(std::move(inputs)), moves_only_failing_(moves_only_failing), context_(context) {}

  // With `is_unconditional`, the operator evaluates `expression` on every row of the input that it reads.
  ExpressionPtr Push(const ExpressionPtr& expression, bool is_unconditional) {
    const ExpressionPtr operand = StripLosslessCasts(expression);
    const bool is_free = IsColumn(operand) && operand->type.scale == expression->type.scale;
    const bool can_fail = CanFail(expression);
    if (is_free || GetColumns(expression).empty() || (moves_only_failing_ && !can_fail)) return expression;
    if (expression->type.kind != TypeKind::kOther && !ContainsCallOf(expression, "average")) {
      for (PlanPtr& input : inputs_) {
        const bool adds_errors = can_fail && (!is_unconditional || context_.IsSecret(input));
        if (ExpressionPtr pushed =
                adds_errors ? PushWithDeferredError(input, expression) : PushInto(input, expression))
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
  ExpressionPtr PushInto(PlanPtr& plan, const ExpressionPtr& expression) {
    if (!ReadsOnly(expression, GetColumns(plan))) return nullptr;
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
      ExpressionPtr pushed = PushInto(inputs[side], expression);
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

  // Owners evaluate `expression` under TRY. The error is raised on shares, and only in a row that reaches it.
  ExpressionPtr PushWithDeferredError(PlanPtr& plan, const ExpressionPtr& expression) {
    // DuckDB refuses TRY around error().
    if (ContainsCallOf(expression, "error")) return nullptr;
    const auto make_try = [](const ExpressionPtr& value) {
      return MakeFunction("try", {value}, value->type);
    };
    const ExpressionPtr value = PushInto(plan, make_try(expression));
    if (!value) return nullptr;
    // A hash is never NULL, not even that of NULL.
    const ExpressionPtr hash = MakeFunction("hash", {expression}, ParseType("UBIGINT"));
    const ExpressionPtr has_failed = PushInto(plan, MakePredicate("is_null", {make_try(hash)}));
    const ExpressionPtr message = MakeConstant(std::string("an expression failed"), kVarcharType);
    return MakeCase({has_failed, MakeFunction("error", {message}, expression->type), value});
  }

  std::vector<PlanPtr> inputs_;
  bool moves_only_failing_;
  PassContext& context_;
};

PlanPtr PushFromNode(const PlanPtr& plan, bool moves_only_failing, PassContext& context) {
  if (!context.IsSecret(plan) || plan->GetIf<Union>() != nullptr) return plan;
  ExpressionPusher pusher(plan->inputs, moves_only_failing, context);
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
  return TransformBottomUp(plan, [&](const PlanPtr& node) { return PushFromNode(node, false, context); });
}

PlanPtr PushFailingExpressions(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) { return PushFromNode(node, true, context); });
}

}  // namespace tercet
