#include "plan/signed_zero.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "plan/expression_traits.h"
#include "plan/monotone_chain.h"

namespace tercet {
namespace {

// True if a DOUBLE column reaches `expression` through DOUBLE operations alone.
bool InheritsSignOfZero(const ExpressionPtr& expression) {
  return expression->type == kDoubleType &&
         (IsColumn(expression) || std::ranges::any_of(expression->arguments, InheritsSignOfZero));
}

}  // namespace

bool AreEqualValuesIdentical(const SqlType& type) {
  static const std::set<std::string> kOtherTypes = {"UUID",        "BLOB",         "TIME",
                                                    "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"};
  if (type.name.ends_with("[]"))
    return AreEqualValuesIdentical(ParseType(type.name.substr(0, type.name.size() - 2)));
  return IsExactType(type) || type.kind == TypeKind::kVarchar || kOtherTypes.contains(type.name);
}

bool IsFloatingPointType(const SqlType& type) { return type == kDoubleType || type.name == "FLOAT"; }

bool CanBeNegativeZero(const ExpressionPtr& expression) {
  if (expression->type != kDoubleType || FindCastOperand(expression) ||
      IsCallOf(expression, {Function::kLn, Function::kLog10, Function::kLog2}))
    return false;
  if (IsConstant(expression)) {
    const auto* value = std::get_if<double>(&expression->value);
    return value != nullptr && *value == 0 && std::signbit(*value);
  }
  const bool inherits_sign = expression->kind == ExpressionKind::kCase ||
                             IsCallOf(expression, {Function::kFloor, Function::kAdd, Function::kLeast,
                                                   Function::kGreatest, Function::kCoalesce});
  return !inherits_sign || std::ranges::any_of(expression->arguments, CanBeNegativeZero);
}

bool ObservesSignOfZero(const ExpressionPtr& parent, size_t index) {
  if (!CanBeNegativeZero(parent->arguments[index])) return false;
  if (IsCallOf(parent, {Function::kDivide})) return index == 1;
  if (IsCallOf(parent, {Function::kPow}))
    return index == 0 && !(GetFiniteConstant(parent->arguments[1]) >= 0.0);
  // A FLOAT or a list keeps the sign, which InheritsSignOfZero does not follow.
  return parent->type == kVarcharType ||
         (parent->type != kDoubleType && !AreEqualValuesIdentical(parent->type)) ||
         IsCallOf(parent, {Function::kAtan2, Function::kCot, Function::kSignbit});
}

bool ObservesRepresentation(const ExpressionPtr& parent, size_t index) {
  const SqlType& type = parent->arguments[index]->type;
  if (type == kDoubleType) return ObservesSignOfZero(parent, index);
  return !AreEqualValuesIdentical(type) && !IsComparison(parent) &&
         !IsCallOf(parent, {Function::kIsNull, Function::kIsNotNull, Function::kIn, Function::kIsDistinctFrom,
                            Function::kIsNotDistinctFrom});
}

bool ObservesSignOfZero(const ExpressionPtr& expression) {
  for (size_t index = 0; index < expression->arguments.size(); ++index) {
    const ExpressionPtr& argument = expression->arguments[index];
    if (ObservesSignOfZero(argument) ||
        ((IsColumn(argument) || InheritsSignOfZero(argument)) && ObservesRepresentation(expression, index)))
      return true;
  }
  return false;
}

}  // namespace tercet
