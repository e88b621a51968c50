#include "compiler/lineage/summand.h"

#include <cmath>
#include <set>

#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// An extreme factor rounds some values to 0 or to infinity, and so tests them.
bool IsFactor(const ExpressionPtr& expression) {
  constexpr double kMaxFactor = 1e9;
  const double magnitude = std::abs(FindLiteralNumber(expression).value_or(0));
  return magnitude >= 1 / kMaxFactor && magnitude <= kMaxFactor;
}

// The operand that `expression` multiplies or divides by a factor, or null.
ExpressionPtr FindScaledOperand(const ExpressionPtr& expression, const Substitution& definitions) {
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  if (!IsNumberType(expression->type)) return nullptr;
  if (IsCallOf(expression, {Function::kSubtract}) && arguments.size() == 1) return arguments[0];
  if (!IsCallOf(expression, {Function::kMultiply, Function::kDivide})) return nullptr;
  if (IsFactor(ResolveColumn(arguments[1], definitions))) return arguments[0];
  const bool is_product = expression->function == Function::kMultiply;
  return is_product && IsFactor(ResolveColumn(arguments[0], definitions)) ? arguments[1] : nullptr;
}

// The magnitude by which `product` scales `operand`, the result of FindScaledOperand.
double GetFactor(const ExpressionPtr& product, const ExpressionPtr& operand,
                 const Substitution& definitions) {
  if (product->arguments.size() == 1) return 1;
  const ExpressionPtr& constant = product->arguments[product->arguments[0] == operand ? 1 : 0];
  const double magnitude = std::abs(FindLiteralNumber(ResolveColumn(constant, definitions)).value_or(1));
  return product->function == Function::kDivide ? 1 / magnitude : magnitude;
}

bool IsNumberCast(const ExpressionPtr& expression) {
  return expression->kind == ExpressionKind::kCast && expression->function != Function::kTry &&
         IsNumberType(expression->type);
}

// Whether `expression` casts a number to DOUBLE, or to an exact type without rounding.
bool KeepsDigits(const ExpressionPtr& expression) {
  if (!IsNumberCast(expression)) return false;
  const SqlType& source = expression->arguments[0]->type;
  if (expression->type == kDoubleType) return IsNumberType(source);
  return IsIntegerOrDecimal(source) && expression->type.scale >= source.scale;
}

// The part of `summand` that decides where it is NULL.
Summand KeepNullConditions(Summand summand) {
  summand.conditions.resize(summand.null_condition_count);
  return summand;
}

}  // namespace

ExpressionPtr ResolveColumn(ExpressionPtr expression, const Substitution& definitions) {
  while (IsColumn(expression) && definitions.contains(expression->column))
    expression = definitions.at(expression->column);
  return expression;
}

void AppendConjuncts(const ExpressionPtr& predicate, const Substitution& definitions,
                     std::vector<ExpressionPtr>& conditions) {
  std::set<ExpressionPtr> visited;  // definitions share their operands
  for (std::vector<ExpressionPtr> pending = {predicate}; !pending.empty();) {
    const ExpressionPtr conjunct = ResolveColumn(pending.back(), definitions);
    pending.pop_back();
    if (!visited.insert(conjunct).second || SplitConjunction(conjunct).empty()) continue;
    if (IsCallOf(conjunct, {Function::kAnd})) {
      pending.insert(pending.end(), conjunct->arguments.rbegin(), conjunct->arguments.rend());
    } else {
      FindOrAppend(conditions, conjunct);
    }
  }
}

ExpressionPtr MakeZero(const SqlType& type) {
  return MakeConstant(IsExactType(type) ? SqlValue(BigInt(0)) : SqlValue(0.0), type);
}

bool IsZero(const ExpressionPtr& expression) {
  return IsNumberType(expression->type) && FindLiteralNumber(expression) == 0;
}

bool IsNullLiteral(const ExpressionPtr& expression) {
  return expression->kind == ExpressionKind::kCast ? IsNullLiteral(expression->arguments[0])
                                                   : IsNullConstant(expression);
}

Summand ParseSummand(const ExpressionPtr& expression, const Substitution& definitions,
                     std::vector<ExpressionPtr> conditions) {
  Summand summand{.conditions = std::move(conditions), .value = expression};
  while (summand.value) {
    if (!summand.has_zero_default) summand.null_condition_count = summand.conditions.size();
    const ExpressionPtr value = ResolveColumn(summand.value, definitions);
    const std::vector<ExpressionPtr>& arguments = value->arguments;
    if (GetColumns(value).empty()) {
      summand.factor *= std::abs(FindLiteralNumber(value).value_or(0));
      summand.value = nullptr;
    } else if (IsNumberCast(value) && arguments[0]->type == kBooleanType) {
      AppendConjuncts(arguments[0], definitions, summand.conditions);
      summand.boolean_operand = arguments[0];
      summand.value = nullptr;
    } else if (KeepsDigits(value)) {
      summand.value = arguments[0];
    } else if (IsCallOf(value, {Function::kCoalesce}) && arguments.size() == 2 && IsZero(arguments[1])) {
      summand.has_zero_default = true;
      summand.replaces_nulls = true;
      summand.value = arguments[0];
    } else if (value->kind == ExpressionKind::kCase && arguments.size() == 3 &&
               (IsNullLiteral(arguments[2]) || IsZero(arguments[2]))) {
      summand.has_zero_default |= IsZero(arguments[2]);
      AppendConjuncts(arguments[0], definitions, summand.conditions);
      summand.value = arguments[1];
    } else if (const ExpressionPtr operand = FindScaledOperand(value, definitions);
               operand && !summand.is_scaled) {
      summand.is_scaled = true;
      summand.factor = GetFactor(value, operand, definitions);
      summand.value = operand;
    } else {
      summand.value = value;
      break;
    }
  }
  return summand;
}

Summand ParseArgument(const AggregateCall& call, const Substitution& definitions) {
  std::vector<ExpressionPtr> conditions;
  if (call.filter) AppendConjuncts(call.filter, definitions, conditions);
  const ExpressionPtr argument = call.arguments.empty() ? MakeBoolean(true) : call.arguments[0];
  Summand summand = ParseSummand(argument, definitions, conditions);
  if (IsCount(call) && (summand.has_zero_default || summand.boolean_operand))
    return {.conditions = conditions, .value = argument, .null_condition_count = conditions.size()};
  return summand;
}

std::vector<Summand> ListSummands(const AggregateCall& call, const Substitution& definitions,
                                  const ColumnSet& stored_columns) {
  const Summand argument = ParseArgument(call, definitions);
  Summand present = KeepNullConditions(argument);
  if (call.function == Function::kSum) {
    // Whether the sum is 0 or NULL tells whether such rows exist.
    if (present.conditions.empty() || present.conditions == argument.conditions) return {argument};
    return {argument, present};
  }
  const ExpressionPtr tested = argument.value ? argument.value : argument.boolean_operand;
  if (tested && !argument.replaces_nulls &&
      !(IsColumn(tested) && (call.is_distinct || stored_columns.contains(tested->column))))
    present.conditions.push_back(MakePredicate(Function::kIsNotNull, {tested}));
  present.value = nullptr;
  if (IsCount(call)) return {present};
  return {argument, present};
}

}  // namespace tercet
