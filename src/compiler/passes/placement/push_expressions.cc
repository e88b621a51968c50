#include "compiler/passes/placement/push_expressions.h"

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "compiler/passes/aggregation/remove_distinct.h"
#include "compiler/passes/joins/null_padding.h"
#include "compiler/passes/normalize/determine_group_keys.h"
#include "compiler/passes/normalize/move_pair_filters.h"
#include "compiler/passes/normalize/simplify.h"
#include "compiler/passes/placement/defer_string_errors.h"
#include "compiler/passes/placement/deferred_errors.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/reproducible_calls.h"
#include "plan/substitution_size.h"
#include "plan/sweep_condition.h"
#include "secure/expression_support.h"

namespace tercet {
namespace {

bool IsGrouped(const PlanPtr& plan) {
  const bool keeps_rows = plan->GetIf<Project>() != nullptr || plan->GetIf<Filter>() != nullptr;
  return keeps_rows ? IsGrouped(plan->inputs.front()) : plan->GetIf<Aggregate>() != nullptr;
}

// The secret operators that an expression may move through.
enum class PushScope {
  kRowOperators,        // joins, filters, windows and sorts
  kUngroupedOperators,  // also projections and unions, through which pre-aggregation moves expressions
  kAllOperators,        // also aggregates, which usually costs more than a circuit above them
};

// For each column that was pushed below a barrier, its expression. ColumnId i stands for key i of the
// barrier.
using BarrierPushes = std::map<ColumnId, ExpressionPtr>;

class ExpressionPusher {
 public:
  ExpressionPusher(std::vector<PlanPtr> inputs, bool moves_only_failing, BarrierPushes& barrier_pushes,
                   PassContext& context)
      : inputs_(std::move(inputs)),
        moves_only_failing_(moves_only_failing),
        barrier_pushes_(barrier_pushes),
        context_(context) {}

  // With `is_unconditional`, the operator evaluates `expression` on every row of the input that it reads.
  ExpressionPtr Push(const ExpressionPtr& expression, bool is_unconditional) {
    const ExpressionPtr operand = StripLosslessCasts(expression);
    const bool is_free = IsColumn(operand) && operand->type.scale == expression->type.scale;
    if (is_free || GetColumns(expression).empty()) return expression;
    if (expression->type.kind != TypeKind::kOther && !ContainsCallOf(expression, Function::kFinishAverage)) {
      for (PlanPtr& input : inputs_) {
        if (!ReadsOnly(expression, GetColumns(input)) ||
            HasWideArithmetic(expression, input, context_.analyzer))
          continue;
        ExpressionPtr pushed = PushIntoInput(input, expression, is_unconditional);
        if (!pushed && !moves_only_failing_) pushed = PushIfUnsupported(input, expression);
        if (pushed) return pushed;
      }
    }
    const bool is_strict = is_unconditional && PropagatesNull(expression);
    return MapArguments(expression, [&](const ExpressionPtr& argument) { return Push(argument, is_strict); });
  }

  // For an operator with one input.
  ExpressionPtr PushLargeParts(const ExpressionPtr& expression) {
    if (CanRelocate(expression) || GetColumns(expression).empty()) return expression;
    PlanPtr& input = inputs_.front();
    if (expression->type.kind != TypeKind::kOther && !ContainsCallOf(expression, Function::kFinishAverage) &&
        !ContainsCallOf(expression, Function::kTry) && !CanRaiseError(expression, input, context_.analyzer) &&
        !HasWideArithmetic(expression, input, context_.analyzer) &&
        !HasFailingSource(input, GetColumns(expression))) {
      if (const ExpressionPtr pushed = PushInto(input, expression, PushScope::kUngroupedOperators))
        return SimplifyWithBounds(pushed, context_.analyzer.GetColumnBounds(input), context_);
    }
    return MapArguments(expression, [&](const ExpressionPtr& argument) { return PushLargeParts(argument); });
  }

  // Moves the guard of a join's `operand` into a filter on its input. A guard would hide the comparison from
  // the planning of the join.
  ExpressionPtr MoveGuardIntoInput(const ExpressionPtr& operand) {
    for (PlanPtr& input : inputs_) {
      if (!IsErrorGuard(operand) || !ReadsOnly(operand, GetColumns(input))) continue;
      input = MakeFilter(input, MakeErrorGuard(operand->arguments.front(), MakeBoolean(true)));
      return operand->arguments.back();
    }
    return operand;
  }

  const std::vector<PlanPtr>& GetInputs() const { return inputs_; }

  // Returns a column of `barrier`, which it updates, or null. `expression` reads the indexes of its keys.
  ExpressionPtr PushThroughBarrier(PlanPtr& barrier, const ExpressionPtr& expression) {
    for (const PlanColumn& column : barrier->columns) {
      if (barrier_pushes_.contains(column.id) && AreEqual(barrier_pushes_.at(column.id), expression))
        return MakeColumn(column);
    }
    Substitution keys;
    for (const ExpressionPtr& key : GetExpressions(barrier->op)) keys.emplace(keys.size(), key);
    PlanPtr input = barrier->inputs.front();
    const ExpressionPtr pushed = PushInto(input, Substitute(expression, keys), PushScope::kAllOperators);
    if (!pushed) return nullptr;
    std::vector<PlanColumn> columns = barrier->columns;
    columns.push_back(context_.MakeFreshColumn(expression->type));
    barrier_pushes_[columns.back().id] = expression;
    barrier = ReplaceInputs(barrier, {MakeProjection(input, columns, {{columns.back().id, pushed}})});
    return MakeColumn(columns.back());
  }

 private:
  // Returns `expression` itself if no part of it has to move.
  ExpressionPtr PushIntoInput(PlanPtr& input, const ExpressionPtr& expression, bool is_unconditional) {
    const bool adds_errors = (!is_unconditional || context_.IsSecret(input)) &&
                             CanRaiseError(expression, input, context_.analyzer);
    if (adds_errors) {
      return PushWithDeferredError(
          input, expression, moves_only_failing_ ? PushScope::kUngroupedOperators : PushScope::kRowOperators);
    }
    return moves_only_failing_ && !CanFail(expression)
               ? expression
               : PushInto(input, expression, PushScope::kRowOperators);
  }

  // The lowering lays a local plan out by owner and by its small-domain groups, where functions of them are
  // free.
  bool IsConstantPerBlock(const PlanPtr& plan, const ExpressionPtr& expression) const {
    return std::ranges::all_of(GetColumns(expression), [&](ColumnId column) {
      return context_.analyzer.GetPlacement(plan).owner_columns.contains(column) ||
             (IsGrouped(plan) && context_.analyzer.GetColumnBounds(plan).at(column).domain != nullptr);
    });
  }

  // The rows that a secret filter or join removes stay in their block, so it does not narrow their encoding.
  PlanPtr RemoveSecretConditions(const PlanPtr& plan) const {
    return TransformBottomUp(plan, [&](const PlanPtr& node) {
      if (!context_.IsSecret(node)) return node;
      if (const auto* join = node->GetIf<Join>())
        return RebuildNode(node, Join{join->type, MakeBoolean(true)}, node->inputs);
      return node->GetIf<Filter>() != nullptr ? node->inputs.front() : node;
    });
  }

  bool CanFailAfterInlining(const PlanPtr& plan, const ExpressionPtr& expression) {
    return CanRaiseError(expression) || HasFailingSource(plan, GetColumns(expression));
  }

  // The guard of an aggregate has thousands of subexpressions, and FindSourceColumns visits all of `plan`.
  bool HasFailingSource(const PlanPtr& plan, const ColumnSet& columns) {
    if (plan != scanned_plan_) {
      scanned_plan_ = plan;
      failing_columns_ = FindFailingDefinitions(plan);
    }
    return !failing_columns_.empty() && Intersects(FindSourceColumns(plan, columns), failing_columns_);
  }

  ColumnSet FindFailingDefinitions(const PlanPtr& plan) const {
    ColumnSet columns;
    for (const PlanPtr& node : ListNodes(plan)) {
      if ((node->GetIf<Project>() == nullptr && node->GetIf<Aggregate>() == nullptr) ||
          !context_.IsSecret(node))
        continue;
      for (const auto& [column, definition] : GetDefinitions(node)) {
        if (CanRaiseError(definition)) columns.insert(column);
      }
    }
    return columns;
  }

  // The error is always deferred, even an overflow: owners also evaluate groups that a later filter removes.
  ExpressionPtr PushIfUnsupported(PlanPtr& plan, const ExpressionPtr& expression) {
    if (!context_.IsSecret(plan)) return nullptr;
    PlanPtr extended_plan = plan;
    ExpressionPtr pushed = CanFailAfterInlining(plan, expression)
                               ? PushWithDeferredError(extended_plan, expression, PushScope::kAllOperators)
                               : PushInto(extended_plan, expression, PushScope::kAllOperators);
    PlanAnalyzer& analyzer = context_.analyzer;
    if (!pushed || CanEvaluateOnShares(analyzer.GetDatabase(), expression,
                                       analyzer.GetColumnBounds(RemoveSecretConditions(plan))))
      return nullptr;
    plan = std::move(extended_plan);
    return pushed;
  }

  // Returns what replaces `expression` above `plan`, which it updates, or null if nothing does.
  ExpressionPtr PushInto(PlanPtr& plan, const ExpressionPtr& expression, PushScope scope) {
    const ExpressionPtr pushed = PushUnsplit(plan, expression, scope);
    return pushed || scope != PushScope::kAllOperators ? pushed : PushForBothSigns(plan, expression);
  }

  // The sign of a key can be a result of its aggregate (determine_group_keys.h), which no owner knows.
  ExpressionPtr PushForBothSigns(PlanPtr& plan, const ExpressionPtr& expression) {
    constexpr size_t kMaxChoiceCount = 4;  // each doubles the pushed columns
    if (!ReadsOnly(expression, GetColumns(plan))) return nullptr;
    const std::vector<ExpressionPtr> choices = ListSignChoices(expression);
    if (choices.empty() || choices.size() > kMaxChoiceCount) return nullptr;
    PlanPtr extended_plan = plan;
    std::vector<ExpressionPtr> operands = choices.front()->arguments;
    for (ExpressionPtr& result : operands | std::views::drop(1)) {
      result = PushInto(extended_plan, ReplaceSubexpression(expression, choices.front(), result),
                        PushScope::kAllOperators);
      if (!result) return nullptr;
    }
    plan = std::move(extended_plan);
    return MakeCase(std::move(operands));
  }

  ExpressionPtr PushUnsplit(PlanPtr& plan, const ExpressionPtr& expression, PushScope scope) {
    if (!ReadsOnly(expression, GetColumns(plan))) return nullptr;
    // DuckDB refuses TRY around error().
    if (ContainsCallOf(expression, Function::kTry) && ContainsCallOf(expression, Function::kError))
      return nullptr;
    if (!context_.IsSecret(plan)) {
      const bool is_free = scope != PushScope::kAllOperators && IsConstantPerBlock(plan, expression);
      return is_free ? nullptr : context_.AppendColumn(plan, expression);
    }
    if (ExpressionPtr folded =
            SimplifyWithBounds(expression, context_.analyzer.GetColumnBounds(plan), context_);
        IsConstant(folded))
      return folded;
    const bool is_union = plan->GetIf<Union>() != nullptr;
    if (!is_union && plan->GetIf<Project>() == nullptr && plan->GetIf<Aggregate>() == nullptr)
      return PushThroughRowOperator(plan, expression, scope);
    if (scope <
        (plan->GetIf<Aggregate>() != nullptr ? PushScope::kAllOperators : PushScope::kUngroupedOperators))
      return nullptr;
    return is_union ? PushThroughUnion(plan, expression, scope)
                    : PushThroughDefinitions(plan, expression, scope);
  }

  // `plan` is a Project or an Aggregate.
  ExpressionPtr PushThroughDefinitions(PlanPtr& plan, const ExpressionPtr& expression, PushScope scope) {
    // An aggregate without groups has a row even if its input is empty, and any_value would be NULL there.
    if (plan->GetIf<Aggregate>() != nullptr && GetColumns(expression).empty()) return expression;
    const Substitution definitions = GetDefinitions(plan);
    const auto has_definition = [&](ColumnId column) { return definitions.contains(column); };
    if (!std::ranges::all_of(GetColumns(expression), has_definition) ||
        !CanSubstitute({expression}, definitions))
      return nullptr;
    PlanPtr input = plan->inputs.front();
    const ExpressionPtr pushed = PushInto(input, Substitute(expression, definitions), scope);
    if (!pushed) return nullptr;
    Operator op = plan->op;
    if (auto* aggregate = std::get_if<Aggregate>(&op)) {
      aggregate->calls.push_back({.function = Function::kAnyValue, .arguments = {pushed}});
    } else {
      std::get<Project>(op).expressions.push_back(pushed);
    }
    return AppendOutput(plan, std::move(op), {input}, expression->type);
  }

  ExpressionPtr PushThroughUnion(PlanPtr& plan, const ExpressionPtr& expression, PushScope scope) {
    std::vector<PlanPtr> inputs = plan->inputs;
    for (PlanPtr& input : inputs) {
      std::vector<PlanColumn> columns = input->columns;
      const ExpressionPtr pushed =
          PushInto(input, Substitute(expression, MapColumnsByIndex(plan, input)), scope);
      if (!pushed) return nullptr;
      columns.push_back(context_.MakeFreshColumn(expression->type));
      input = MakeProjection(input, columns, {{columns.back().id, pushed}});
    }
    return AppendOutput(plan, Union{}, std::move(inputs), expression->type);
  }

  // Replaces `plan` by `op`, which has one more output of `type`, and returns that output.
  ExpressionPtr AppendOutput(PlanPtr& plan, Operator op, std::vector<PlanPtr> inputs, const SqlType& type) {
    std::vector<PlanColumn> columns = plan->columns;
    columns.push_back(context_.MakeFreshColumn(type));
    plan = MakeNode(std::move(op), std::move(inputs), std::move(columns));
    return MakeColumn(plan->columns.back());
  }

  ExpressionPtr PushThroughRowOperator(PlanPtr& plan, const ExpressionPtr& expression, PushScope scope) {
    if (IsBarrier(plan)) {
      Substitution indexes;
      ColumnId index = 0;
      for (const ExpressionPtr& key : GetExpressions(plan->op)) {
        if (IsColumn(key)) indexes[key->column] = MakeColumn(index, key->type);
        ++index;
      }
      const bool can_push =
          scope == PushScope::kAllOperators && ReadsOnly(expression, GetReferencedColumns(plan->op));
      return can_push ? PushThroughBarrier(plan, Substitute(expression, indexes)) : nullptr;
    }
    const auto* join = plan->GetIf<Join>();
    std::vector<PlanPtr> inputs = plan->inputs;
    for (size_t side = 0; side < inputs.size(); ++side) {
      ExpressionPtr pushed = PushInto(inputs[side], expression, scope);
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
  ExpressionPtr PushWithDeferredError(PlanPtr& plan, const ExpressionPtr& expression, PushScope scope) {
    ExpressionPtr value = MakeFunction(Function::kTry, {expression}, expression->type);
    // Any value serves in a row that fails, and NULL would cost a bit in every row.
    if (const ValueBounds bounds = context_.analyzer.GetBounds(plan, expression);
        !bounds.is_nullable && IsExactType(value->type)) {
      const BigInt substitute = std::max(bounds.range.minimum, std::min(BigInt(0), bounds.range.maximum));
      value = MakeFunction(Function::kCoalesce, {value, MakeConstant(substitute, value->type)}, value->type);
    }
    value = PushInto(plan, value, scope);
    if (!value) return nullptr;
    const ExpressionPtr has_failed = PushInto(plan, TestForError(expression), scope);
    return has_failed ? MakeErrorGuard(has_failed, value) : nullptr;
  }

  std::vector<PlanPtr> inputs_;
  bool moves_only_failing_;
  BarrierPushes& barrier_pushes_;
  PassContext& context_;
  PlanPtr scanned_plan_;
  ColumnSet failing_columns_;  // FindFailingDefinitions of `scanned_plan_`
};

PlanPtr PushFromNode(const PlanPtr& plan, bool moves_only_failing, BarrierPushes& barrier_pushes,
                     PassContext& context) {
  if (!context.IsSecret(plan) || plan->GetIf<Union>() != nullptr) return plan;
  ExpressionPusher pusher(plan->inputs, moves_only_failing, barrier_pushes, context);
  const auto* join = plan->GetIf<Join>();
  Operator op = MapExpressions(plan->op, [&](const ExpressionPtr& expression) {
    if (join == nullptr) return pusher.Push(expression, /*is_unconditional=*/true);
    std::vector<ExpressionPtr> conjuncts = SplitConjunction(expression);
    for (ExpressionPtr& conjunct : conjuncts) {
      const bool compares_inputs = ComparesInputs(conjunct, plan);
      const bool has_other_guard = ContainsCallOf(conjunct, Function::kError);
      conjunct = pusher.Push(conjunct, compares_inputs);
      if (compares_inputs && !has_other_guard) {
        conjunct = MapArguments(
            conjunct, [&](const ExpressionPtr& operand) { return pusher.MoveGuardIntoInput(operand); });
      }
    }
    return MakeConjunction(std::move(conjuncts));
  });
  return pusher.GetInputs() == plan->inputs ? plan : RebuildNode(plan, std::move(op), pusher.GetInputs());
}

// f(DISTINCT CASE WHEN p THEN x END) becomes f(DISTINCT TRY(x)) FILTER (p), with the error of x in the
// filter. The owners then group by x, which has a bound on its distinct values that the CASE lacks.
PlanPtr ExtractGuardedFilters(const PlanPtr& plan, Aggregate aggregate, PassContext& context) {
  bool has_changed = false;
  for (AggregateCall& call : aggregate.calls) {
    if (!call.is_distinct || call.arguments.size() != 1) continue;
    const ExpressionPtr argument = call.arguments.front();
    const std::vector<ExpressionPtr>& operands = argument->arguments;
    if (argument->kind != ExpressionKind::kCase || operands.size() != 3 || !IsNullConstant(operands[2]) ||
        CanFail(argument) || !CanSuppressErrors(operands[1], plan->inputs.front(), context.analyzer))
      continue;
    // The owners test for each value of a small domain, and do not group by it.
    const Domain domain = context.analyzer.GetBounds(plan->inputs.front(), argument).domain;
    if (call.function == Function::kCount && domain && domain->size() <= kMaxEnumeratedDistinctValues)
      continue;
    const ExpressionPtr is_selected = call.filter ? call.filter : MakeBoolean(true);
    call.filter =
        MakeCase({operands[0], MakeErrorGuard(TestForError(operands[1]), is_selected), MakeBoolean(false)});
    call.arguments = {SuppressErrors(operands[1])};
    has_changed = true;
  }
  return has_changed && context.ChooseRewrite("extract guarded filters", plan, true)
             ? RebuildNode(plan, std::move(aggregate), plan->inputs)
             : plan;
}

// Only one copy below a barrier is evaluated, so each gets the expressions of all, as further keys.
PlanPtr PushIntoAllCopies(const PlanPtr& plan, BarrierPushes& barrier_pushes, PassContext& context) {
  std::map<size_t, std::vector<ExpressionPtr>> expressions;  // by barrier ID
  for (const PlanPtr& node : ListNodes(plan)) {
    for (const PlanColumn& column : node->columns) {
      if (IsBarrier(node) && barrier_pushes.contains(column.id))
        FindOrAppend(expressions[node->GetIf<Sort>()->barrier_id.value()], barrier_pushes.at(column.id));
    }
  }
  ExpressionPusher pusher({}, /*moves_only_failing=*/false, barrier_pushes, context);
  return TransformBottomUp(plan, [&](PlanPtr node) {
    if (!IsBarrier(node) || !expressions.contains(node->GetIf<Sort>()->barrier_id.value())) return node;
    Sort sort = *node->GetIf<Sort>();
    for (const ExpressionPtr& expression : expressions.at(sort.barrier_id.value())) {
      sort.keys.push_back({pusher.PushThroughBarrier(node, expression)});
      Check(sort.keys.back().expression != nullptr, "the copies below a barrier differ");
    }
    return RebuildNode(node, std::move(sort), node->inputs);
  });
}

}  // namespace

PlanPtr PushExpressions(const PlanPtr& plan, PassContext& context) {
  const PlanPtr tested =
      TransformBottomUp(plan, [&](const PlanPtr& node) { return TestFailedRows(node, context); });
  BarrierPushes barrier_pushes;
  const PlanPtr pushed = TransformBottomUp(
      tested, [&](const PlanPtr& node) { return PushFromNode(node, false, barrier_pushes, context); });
  return DeferCapacityErrors(PushIntoAllCopies(pushed, barrier_pushes, context), context);
}

PlanPtr PushFailingExpressions(const PlanPtr& plan, PassContext& context) {
  return TransformBottomUp(
      context.RewriteSecretNodes<Aggregate>(FilterBeforeCapacityTests(plan, context), ExtractGuardedFilters),
      [&](const PlanPtr& node) {
        BarrierPushes barrier_pushes;
        const PlanPtr pushed = PushFromNode(node, true, barrier_pushes, context);
        return pushed != node && node->GetIf<Aggregate>() != nullptr ? CountFailedRows(pushed, context)
                                                                     : pushed;
      });
}

PlanPtr PushLargeExpressions(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Project>(plan, [&](const PlanPtr& node, const Project&, PassContext&) {
    BarrierPushes barrier_pushes;
    ExpressionPusher pusher(node->inputs, /*moves_only_failing=*/false, barrier_pushes, context);
    Operator op = MapExpressions(
        node->op, [&](const ExpressionPtr& expression) { return pusher.PushLargeParts(expression); });
    return pusher.GetInputs() == node->inputs ? node : RebuildNode(node, std::move(op), pusher.GetInputs());
  });
}

}  // namespace tercet
