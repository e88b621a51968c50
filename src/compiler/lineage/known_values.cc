#include "compiler/lineage/known_values.h"

#include <cmath>
#include <functional>

#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet::lineage {
namespace {

constexpr size_t kMaxValueCount = 512;

void AddValue(KnownValues& values, std::optional<double> value) {
  if (values && value && std::isfinite(*value) && values->size() < kMaxValueCount) {
    values->insert(*value);
  } else {
    values.reset();
  }
}

void MergeValues(KnownValues& values, const KnownValues& added) {
  if (!added) return values.reset();
  for (const double value : *added) AddValue(values, value);
}

KnownValues CombineValues(const KnownValues& left, const KnownValues& right,
                          const std::function<double(double, double)>& combine) {
  if (!left || !right || left->size() * right->size() > kMaxValueCount) return std::nullopt;
  KnownValues results = std::set<double>();
  for (const double left_value : *left) {
    for (const double right_value : *right) AddValue(results, combine(left_value, right_value));
  }
  return results;
}

}  // namespace

KnownValues ListColumnValues(const std::vector<SqlRow>& rows, size_t column_index, const SqlType& type) {
  KnownValues values = std::set<double>();
  for (size_t index = 0; values && index < rows.size(); ++index) {
    const SqlValue& value = rows[index][column_index];
    if (!IsNull(value)) AddValue(values, FindLiteralNumber(MakeConstant(value, type)));
  }
  return values;
}

void KnownValueTracer::DefineColumns(const PlanPtr& plan) {
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr) {
    for (const auto& [column, expression] : GetDefinitions(plan)) columns_[column] = TraceValue(expression);
  }
  for (const auto& [call, column] : ListCalls(plan)) {
    if (plan->GetIf<Aggregate>() != nullptr &&
        HasProperty(call.function, FunctionProperty::kSelectsByValue | FunctionProperty::kSelectsRow))
      columns_[column.id] = TraceValue(call.arguments.at(0));
  }
  for (size_t index = 0; index < plan->columns.size(); ++index) {
    const auto& [id, type] = plan->columns[index];
    if (const auto* constants = plan->GetIf<Values>()) {
      columns_[id] = ListColumnValues(constants->rows, index, type);
    } else if (plan->GetIf<Union>() != nullptr) {
      columns_[id].emplace();
      for (const PlanPtr& input : plan->inputs) MergeValues(columns_[id], columns_[input->columns[index].id]);
    }
  }
}

KnownValues KnownValueTracer::TraceValue(const ExpressionPtr& expression) {
  if (IsColumn(expression)) return columns_[expression->column];
  if (IsConstant(expression)) return ListColumnValues({{expression->value}}, 0, expression->type);
  if (const auto known = expressions_.find(expression); known != expressions_.end()) return known->second;
  return expressions_[expression] = TraceFunction(expression);
}

KnownValues KnownValueTracer::TraceSummand(const ExpressionPtr& expression) {
  const ExpressionPtr sum = StripLosslessCasts(expression);
  if (!IsCallOf(sum, {Function::kAdd, Function::kSubtract})) return std::nullopt;
  for (const ExpressionPtr& summand : sum->arguments) {
    if (KnownValues values = TraceValue(summand); values && values->size() > 1) return values;
  }
  return std::nullopt;
}

KnownValues KnownValueTracer::TraceFunction(const ExpressionPtr& call) {
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  if (IsCallOf(call, {Function::kError})) return std::set<double>();
  if (arguments.empty() || !IsNumberType(call->type)) return std::nullopt;
  KnownValues last = TraceValue(arguments.back());
  if (call->kind == ExpressionKind::kCast) {
    if (!IsExactType(call->type)) return last;
    return CombineValues(last, std::set{std::pow(10.0, call->type.scale)},
                         [](double value, double factor) { return std::round(value * factor) / factor; });
  }
  if (call->kind == ExpressionKind::kCase) {
    for (size_t index = 1; index < arguments.size(); index += 2)
      MergeValues(last, TraceValue(arguments[index]));
    return last;
  }
  if (IsCallOf(call, {Function::kCoalesce, Function::kLeast, Function::kGreatest})) {
    for (const ExpressionPtr& argument : arguments) MergeValues(last, TraceValue(argument));
    return last;
  }
  const KnownValues first = arguments.size() == 1 ? std::set{0.0} : TraceValue(arguments.front());
  switch (call->function) {
    case Function::kAdd:
      return CombineValues(first, last, std::plus());
    case Function::kSubtract:
      return CombineValues(first, last, std::minus());
    case Function::kMultiply:
      return CombineValues(first, last, std::multiplies());
    case Function::kDivide:
      return CombineValues(first, last, std::divides());
    default:
      return std::nullopt;
  }
}

}  // namespace tercet::lineage
