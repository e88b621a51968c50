#include "local/query/narrow_tuning.h"

#include <algorithm>
#include <numeric>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// The argument of `expression` if that is a cast from `kind`, and otherwise null.
ExpressionPtr FindCastArgument(const ExpressionPtr& expression, TypeKind kind) {
  const bool is_cast = expression->kind == ExpressionKind::kCast && expression->function == Function::kNone;
  return is_cast && expression->arguments[0]->type.kind == kind ? expression->arguments[0] : nullptr;
}

// CAST(date AS TIMESTAMP) compared with a constant midnight.
ExpressionPtr NarrowDateComparison(const ExpressionPtr& comparison) {
  const ExpressionPtr date = FindCastArgument(comparison->arguments[0], TypeKind::kDate);
  const ExpressionPtr& limit = comparison->arguments[1];
  if (!date || limit->type.kind != TypeKind::kTimestamp || !IsConstant(limit) || IsNullConstant(limit))
    return comparison;
  const auto& microseconds = std::get<BigInt>(limit->value);
  if (microseconds % kMicrosecondsPerDay != 0) return comparison;
  return ReplaceArguments(comparison,
                          {date, MakeConstant(BigInt(microseconds / kMicrosecondsPerDay), date->type)});
}

ExpressionPtr NarrowDecimalComparison(const ExpressionPtr& comparison) {
  const SqlType& type = comparison->arguments[0]->type;
  if (type.kind != TypeKind::kDecimal || type.precision <= kMaxInt64Precision ||
      type.scale >= kMaxInt64Precision)
    return comparison;
  std::vector<ExpressionPtr> operands;
  for (const ExpressionPtr& argument : comparison->arguments) {
    const ExpressionPtr operand = FindCastArgument(argument, TypeKind::kDecimal);
    if (!operand || operand->type.precision > kMaxInt64Precision || operand->type.scale > type.scale)
      return comparison;
    operands.push_back(MakeCast(operand, MakeDecimalType(kMaxInt64Precision, type.scale)));
  }
  return ReplaceArguments(comparison, std::move(operands));
}

ExpressionPtr NarrowComparisons(const ExpressionPtr& expression) {
  // TRY would turn the overflow of a narrowed operand into NULL.
  if (IsCallOf(expression, {Function::kTry})) return expression;
  const ExpressionPtr result = MapArguments(expression, NarrowComparisons);
  return IsComparison(result) ? NarrowDecimalComparison(NarrowDateComparison(result)) : result;
}

// True if one comparison is the negation of the other, and both are NULL on the same rows.
bool AreComplements(const ExpressionPtr& left, const ExpressionPtr& right) {
  return IsComparison(left) && IsComparison(right) &&
         GetDefinition(left->function).relations.negation == right->function &&
         std::ranges::equal(left->arguments, right->arguments, AreEqual);
}

size_t CountNodes(const ExpressionPtr& expression) {
  size_t node_count = 1;
  for (const ExpressionPtr& argument : expression->arguments) node_count += CountNodes(argument);
  return node_count;
}

// Moves the outputs of an Aggregate either to a smaller Aggregate or to the Project above it.
class AggregateReducer {
 public:
  explicit AggregateReducer(const PlanPtr& plan) : plan_(plan), original_(std::get<Aggregate>(plan->op)) {}

  PlanPtr BuildPlan() {
    std::vector<size_t> order(original_.groups.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t group) { return CountNodes(original_.groups[group]); });
    for (const size_t group : order) {
      const ExpressionPtr& expression = original_.groups[group];
      if (KeepOutput(plan_->columns[group], DeriveFromGroups(expression)))
        reduced_.groups.push_back(expression);
    }
    for (size_t call = 0; call < original_.calls.size(); ++call) {
      if (KeepOutput(GetCallColumn(call), DeriveConditionalSum(call)))
        reduced_.calls.push_back(original_.calls[call]);
    }
    const PlanPtr aggregate = MakeNode(MapExpressions(reduced_, NarrowComparisons), plan_->inputs, columns_);
    return MakeProjection(aggregate, plan_->columns, definitions_);
  }

 private:
  const PlanColumn& GetCallColumn(size_t call) const {
    return plan_->columns[original_.groups.size() + call];
  }

  // Returns true if `column` has no `definition`, so that the Aggregate must compute it.
  bool KeepOutput(const PlanColumn& column, const ExpressionPtr& definition) {
    if (definition) {
      definitions_[column.id] = definition;
    } else {
      columns_.push_back(column);
    }
    return !definition;
  }

  // `expression` over the groups kept so far, or null if they do not determine it.
  ExpressionPtr DeriveFromGroups(const ExpressionPtr& expression) const {
    // Without a group, an aggregation of no rows would give one row.
    if (reduced_.groups.empty()) return nullptr;
    for (size_t i = 0; i < reduced_.groups.size(); ++i) {
      // One group holds both zeros of a DOUBLE, and equal values of other types may differ too.
      if (!IsExactType(columns_[i].type) && columns_[i].type.kind != TypeKind::kVarchar) continue;
      if (AreEqual(reduced_.groups[i], expression)) return MakeColumn(columns_[i]);
      if (AreComplements(reduced_.groups[i], expression))
        return MakePredicate(Function::kNot, {MakeColumn(columns_[i])});
    }
    if (IsColumn(expression)) return nullptr;
    std::vector<ExpressionPtr> arguments;
    for (const ExpressionPtr& argument : expression->arguments) {
      if (!arguments.emplace_back(DeriveFromGroups(argument))) return nullptr;
    }
    return ReplaceArguments(expression, std::move(arguments));
  }

  // For sum(CASE WHEN condition THEN value ELSE 0 END), if the groups determine the condition and another
  // call is sum(value). Null otherwise.
  ExpressionPtr DeriveConditionalSum(size_t call) const {
    const auto is_conditional = [](const AggregateCall& sum) {
      return sum.arguments[0]->kind == ExpressionKind::kCase;
    };
    const AggregateCall& sum = original_.calls[call];
    const SqlType& type = GetCallColumn(call).type;
    if (sum.function != Function::kSum || !is_conditional(sum) || !IsExactType(type)) return nullptr;
    const std::vector<ExpressionPtr>& branches = sum.arguments[0]->arguments;
    if (branches.size() != 3 || !IsConstant(branches[2], 0)) return nullptr;
    const ExpressionPtr condition = DeriveFromGroups(branches[0]);
    const auto total = std::ranges::find_if(original_.calls, [&](const AggregateCall& other) {
      return other.function == Function::kSum && !is_conditional(other) &&
             AreEqual(other.arguments[0], branches[1]);
    });
    if (!condition || total == original_.calls.end()) return nullptr;
    return MakeCase({condition, MakeColumn(GetCallColumn(total - original_.calls.begin())),
                     MakeConstant(BigInt(0), type)});
  }

  const PlanPtr& plan_;
  const Aggregate& original_;
  Aggregate reduced_;
  std::vector<PlanColumn> columns_;  // of reduced_
  Substitution definitions_;         // of the other outputs
};

}  // namespace

PlanPtr TuneNarrowPlan(const PlanPtr& narrow) { return AggregateReducer(narrow).BuildPlan(); }

}  // namespace tercet
