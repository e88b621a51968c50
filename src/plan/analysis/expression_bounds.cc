#include "plan/analysis/expression_bounds.h"

#include <algorithm>

#include "plan/analysis/calendar_bounds.h"
#include "plan/analysis/function_ranges.h"
#include "plan/analysis/real_bounds.h"
#include "plan/analysis/string_lengths.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/public_database.h"

namespace tercet {
namespace {

constexpr size_t kMaxDomainSize = 4'096;

// A century of months. DuckDB evaluates a function of a date once per period.
constexpr size_t kMaxPeriodCount = 1'200;

Domain MakeDomain(std::vector<SqlValue> values) {
  return std::make_shared<const std::vector<SqlValue>>(std::move(values));
}

bool CanHaveDomain(const SqlType& type) { return IsExactType(type) || type == kVarcharType; }

bool HasLength(const SqlType& type) { return type == kVarcharType || type.kind == TypeKind::kOther; }

// The bounds of `call` from its value on every combination of its arguments' domains, if there are at most
// `max_row_count` combinations and none raises an error.
std::optional<ValueBounds> EvaluateOnDomains(const ExpressionPtr& call,
                                             const std::vector<ValueBounds>& arguments, size_t max_row_count,
                                             PublicDatabase& database) {
  std::vector<SqlRow> rows = {{}};
  std::vector<PlanColumn> columns;
  std::vector<ExpressionPtr> operands = call->arguments;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (IsConstant(operands[index])) continue;
    const ValueBounds& bounds = arguments[index];
    if (!bounds.domain || rows.size() * bounds.domain->size() > max_row_count) return std::nullopt;
    std::vector<SqlValue> values = *bounds.domain;
    if (bounds.is_nullable) values.emplace_back();
    std::vector<SqlRow> extended;
    for (const SqlRow& row : rows) {
      for (const SqlValue& value : values) extended.emplace_back(row).push_back(value);
    }
    rows = std::move(extended);
    operands[index] = MakeColumn(columns.emplace_back(static_cast<ColumnId>(index), operands[index]->type));
  }
  if (rows.empty()) return std::nullopt;
  auto values = database.EvaluateExpression(ReplaceArguments(call, std::move(operands)), columns, rows);
  return values ? std::optional(GetBoundsOfValues(std::move(*values), call->type)) : std::nullopt;
}

// CASE, COALESCE, GREATEST and LEAST return one of their arguments. The last three skip NULL arguments.
ValueBounds ComputeSelectionBounds(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments) {
  ValueBounds result = arguments.back();
  const bool is_case = call->kind == ExpressionKind::kCase;
  for (size_t index = is_case ? 1 : 0; index + 1 < arguments.size(); index += is_case ? 2 : 1) {
    result = UniteBounds(result, arguments[index]);
  }
  if (is_case) return result;
  result.is_nullable = std::ranges::all_of(arguments, &ValueBounds::is_nullable);
  for (const ValueBounds& argument : arguments) {
    if (argument.is_nullable) continue;
    if (call->function == Function::kGreatest)
      result.range.minimum = std::max(result.range.minimum, argument.range.minimum);
    if (call->function == Function::kLeast)
      result.range.maximum = std::min(result.range.maximum, argument.range.maximum);
  }
  return result;
}

bool IsResultNullable(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments) {
  if (IsCallOf(call, {Function::kIsNull, Function::kIsNotNull, Function::kIsDistinctFrom,
                      Function::kIsNotDistinctFrom, Function::kConcat}))
    return false;
  if (std::ranges::any_of(arguments, &ValueBounds::is_nullable)) return true;
  if (IsCallOf(call, {Function::kIntegerDivide, Function::kModulo}) && IsExactType(call->type))
    return arguments.back().range.Contains({0, 0});
  return !PreservesNotNull(call) && !IsFieldOfFiniteDate(call, arguments);
}

ValueBounds ComputeCallBounds(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments,
                              PublicDatabase& database) {
  if (call->kind == ExpressionKind::kCase ||
      IsCallOf(call, {Function::kCoalesce, Function::kGreatest, Function::kLeast})) {
    return ComputeSelectionBounds(call, arguments);
  }
  // No row that continues has the value of error().
  if (IsCallOf(call, {Function::kError})) return GetBoundsOfValues({}, call->type);
  if (IsCallOf(call, {Function::kTry})) return UniteBounds(arguments.front(), GetConstantBounds({}));
  if (IsLosslessCast(call) && call->type.scale == call->arguments.front()->type.scale)
    return arguments.front();
  ValueBounds result = GetTypeBounds(call->type);
  result.is_nullable = IsResultNullable(call, arguments);
  if (call->type == kDoubleType) result.real = ComputeRealBounds(*call, arguments);
  if (IsCallOf(call, {Function::kToFixedPoint}))
    return {arguments[0].is_nullable, GetFixedPointRange(arguments)};
  if (HasLength(call->type)) BoundResultLength(call, arguments, result);
  if (!CanHaveDomain(call->type) || call->type == kBooleanType) return result;
  const std::optional<Range> range =
      IsExactType(call->type) ? ComputeResultRange(call, arguments) : std::nullopt;
  if (range) result.range = *range;
  if (const auto samples = SamplePeriods(call, arguments, kMaxPeriodCount))
    return EvaluateOnDomains(call, *samples, kMaxDomainSize, database).value_or(result);
  // A product takes few of the values in its range.
  if (IsCallOf(call, {Function::kExactAdd, Function::kExactMultiply}) ||
      (range && range->maximum - range->minimum < kMaxEnumeratedRangeSize &&
       !IsCallOf(call, {Function::kMultiply})))
    return result;
  return EvaluateOnDomains(call, arguments, range ? kMaxEnumeratedRangeSize : kMaxDomainSize, database)
      .value_or(result);
}

// Whether `call`, whose bounds before any clamping are `result`, can raise an error other than its own
// overflow.
bool AssumesNoError(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments,
                    const ValueBounds& result) {
  if (call->kind == ExpressionKind::kFunction && call->function == Function::kTry) return false;
  if (std::ranges::any_of(arguments, &ValueBounds::assumes_no_error) || IsCallOf(call, {Function::kError}))
    return true;
  // DuckDB has evaluated the call on all arguments.
  if (result.domain) return false;
  if (call->kind == ExpressionKind::kCast) return CanCastFail(call, arguments.front().range);
  return call->kind == ExpressionKind::kFunction &&
         !HasProperty(call->function, FunctionProperty::kCannotFail);
}

// Keeps the values of the domain of `column`, the only column of `predicate`, for which it is TRUE.
void NarrowDomain(const ExpressionPtr& predicate, const PlanColumn& column, ValueBounds& bounds,
                  PublicDatabase& database) {
  std::vector<SqlRow> rows;
  std::vector<SqlValue> results;
  for (const SqlValue& value : *bounds.domain) {
    rows.push_back({value});
    const ExpressionPtr result =
        SimplifyExpression(Substitute(predicate, {{column.id, MakeConstant(value, column.type)}}));
    if (IsConstant(result)) results.push_back(result->value);
  }
  if (results.size() < rows.size()) {
    auto evaluated = database.EvaluateExpression(predicate, {column}, rows);
    if (!evaluated) return;
    results = std::move(*evaluated);
  }
  std::vector<SqlValue> kept;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (results[index] == SqlValue(BigInt(1))) kept.push_back(rows[index].front());
  }
  bounds.domain = MakeDomain(std::move(kept));
}

// Applies `predicate` if it compares the column, or a cast of it that keeps its encoding, with constants.
void NarrowByConstants(const ExpressionPtr& predicate, const PlanColumn& column, ValueBounds& bounds) {
  if (!IsComparison(predicate) && !IsCallOf(predicate, {Function::kIn})) return;
  const std::vector<ExpressionPtr>& arguments = predicate->arguments;
  if (!IsColumn(StripLosslessCasts(arguments.front())) || arguments.front()->type.scale != column.type.scale)
    return;
  if (!CanHaveDomain(column.type)) return;
  std::vector<SqlValue> constants;
  for (size_t index = 1; index < arguments.size(); ++index) {
    if (!IsConstant(arguments[index]) || arguments[index]->type != arguments.front()->type) return;
    constants.push_back(arguments[index]->value);
  }
  if (IsCallOf(predicate, {Function::kEqual, Function::kIn})) {
    bounds.domain = GetBoundsOfValues(std::move(constants), column.type).domain;
  } else if (const auto* limit = std::get_if<BigInt>(&constants.front());
             limit != nullptr && predicate->function != Function::kNotEqual) {
    const int gap = HasProperty(predicate->function, FunctionProperty::kHoldsIfEqual) ? 0 : 1;
    Range& range = bounds.range;
    if (HasProperty(predicate->function, FunctionProperty::kHoldsIfLess)) {
      range.maximum = std::clamp<BigInt>(*limit - gap, range.minimum, range.maximum);
    } else {
      range.minimum = std::clamp<BigInt>(*limit + gap, range.minimum, range.maximum);
    }
  }
}

// Applies `predicate` if it compares the year of a date, or a cast between DATE and TIMESTAMP, with
// constants.
void NarrowByCalendar(const ExpressionPtr& predicate, ValueBounds& bounds) {
  if (predicate->arguments.empty()) return;
  std::vector<ExpressionPtr> arguments = predicate->arguments;
  const ExpressionPtr call = arguments.front();
  if (call->arguments.empty() || !IsColumn(call->arguments.back()) || !IsExactType(call->type)) return;
  const PlanColumn result{call->arguments.back()->column, call->type};
  arguments.front() = MakeColumn(result);
  ValueBounds result_bounds = GetTypeBounds(result.type);
  NarrowByConstants(ReplaceArguments(predicate, std::move(arguments)), result, result_bounds);
  result_bounds = TightenBounds(std::move(result_bounds), result.type, /*is_cleartext=*/false);
  if (const std::optional<Range> range = ComputeCalendarPreimage(call, result_bounds.range))
    bounds.range = ClampRange(bounds.range, *range);
}

ExpressionPtr FindColumnReference(const ExpressionPtr& expression) {
  for (const ExpressionPtr& argument : expression->arguments) {
    if (ExpressionPtr column = FindColumnReference(argument)) return column;
  }
  return IsColumn(expression) ? expression : nullptr;
}

}  // namespace

ValueBounds GetTypeBounds(const SqlType& type) {
  ValueBounds bounds;
  if (IsExactType(type)) bounds.range = GetTypeRange(type);
  bounds.is_length_assumed = HasLength(type);
  if (bounds.is_length_assumed) bounds.max_length = kDefaultMaxStringLength;
  return bounds;
}

ValueBounds GetBoundsOfValues(std::vector<SqlValue> values, const SqlType& type) {
  ValueBounds bounds = type.kind == TypeKind::kOther ? GetTypeBounds(type) : ValueBounds();
  bounds.is_nullable = std::erase_if(values, IsNull) > 0;
  if (!CanHaveDomain(type)) return bounds;
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
  if (IsExactType(type) && !values.empty())
    bounds.range = {std::get<BigInt>(values.front()), std::get<BigInt>(values.back())};
  for (const SqlValue& value : values) {
    if (const auto* text = std::get_if<std::string>(&value))
      bounds.max_length = std::max(bounds.max_length, text->size());
  }
  if (values.size() <= kMaxDomainSize) bounds.domain = MakeDomain(std::move(values));
  return bounds;
}

ValueBounds TightenBounds(ValueBounds bounds, const SqlType& type, bool is_cleartext) {
  if (type.kind == TypeKind::kOther) return bounds;
  if (!CanHaveDomain(type))
    return {
        .is_nullable = bounds.is_nullable, .real = bounds.real, .assumes_no_error = bounds.assumes_no_error};
  Range& range = bounds.range;
  if (IsExactType(type) && is_cleartext && !GetTypeRange(type).Contains(range)) {
    range = ClampRange(range, GetTypeRange(type));
    bounds.assumes_no_error = true;
  }
  std::vector<SqlValue> values;
  if (bounds.domain) {
    std::ranges::copy_if(*bounds.domain, std::back_inserter(values), [&](const SqlValue& value) {
      const auto* exact = std::get_if<BigInt>(&value);
      return exact == nullptr || (range.minimum <= *exact && *exact <= range.maximum);
    });
  } else if (IsExactType(type) && range.maximum - range.minimum < kMaxEnumeratedRangeSize) {
    for (BigInt value = range.minimum; value <= range.maximum; ++value) values.emplace_back(value);
  } else {
    return bounds;
  }
  if (bounds.is_nullable || (bounds.assumes_no_error && is_cleartext && values.size() == 1))
    values.emplace_back();
  ValueBounds result = GetBoundsOfValues(std::move(values), type);
  result.assumes_no_error = bounds.assumes_no_error;
  return result;
}

ValueBounds ComputeExpressionBounds(const ExpressionPtr& expression, const BoundsByColumn& columns,
                                    bool is_cleartext, PublicDatabase& database) {
  if (IsColumn(expression)) return columns.at(expression->column);
  if (IsConstant(expression) && expression->type == kDoubleType)
    return {.is_nullable = IsNull(expression->value), .real = GetRealBoundsOfValues({expression->value})};
  if (IsConstant(expression)) return GetBoundsOfValues({expression->value}, expression->type);
  std::vector<ValueBounds> arguments;
  arguments.reserve(expression->arguments.size());
  for (const ExpressionPtr& argument : expression->arguments) {
    arguments.push_back(ComputeExpressionBounds(argument, columns, is_cleartext, database));
  }
  ValueBounds result = ComputeCallBounds(expression, arguments, database);
  result.assumes_no_error = AssumesNoError(expression, arguments, result);
  return TightenBounds(std::move(result), expression->type, is_cleartext);
}

void NarrowBounds(const ExpressionPtr& predicate, BoundsByColumn& columns, PublicDatabase& database) {
  for (const ExpressionPtr& conjunct : SplitConjunction(predicate)) {
    const ColumnSet read_columns = GetColumns(conjunct);
    for (const ColumnId column : read_columns) {
      bool& is_nullable = columns.at(column).is_nullable;
      is_nullable = is_nullable && !RejectsNulls(conjunct, {column});
    }
    if (read_columns.size() != 1) continue;
    const PlanColumn column{*read_columns.begin(), FindColumnReference(conjunct)->type};
    ValueBounds& bounds = columns.at(column.id);
    if (bounds.domain) {
      NarrowDomain(conjunct, column, bounds, database);
    } else if (IsCallOf(conjunct, {Function::kIsNull}) && IsColumn(conjunct->arguments.front())) {
      bounds.domain = MakeDomain({});
    } else {
      NarrowByConstants(conjunct, column, bounds);
      NarrowByCalendar(conjunct, bounds);
    }
    bounds = TightenBounds(std::move(bounds), column.type, /*is_cleartext=*/false);
  }
}

}  // namespace tercet
