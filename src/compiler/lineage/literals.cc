#include "compiler/lineage/literals.h"

#include <cmath>

#include "plan/expression_traits.h"

namespace tercet {

std::optional<double> FindLiteralNumber(const ExpressionPtr& expression) {
  if (expression->kind == ExpressionKind::kCast) return FindLiteralNumber(expression->arguments[0]);
  if (IsCallOf(expression, {Function::kSubtract}) && expression->arguments.size() == 1) {
    const std::optional<double> number = FindLiteralNumber(expression->arguments[0]);
    return number ? std::optional(-*number) : std::nullopt;
  }
  if (!IsConstant(expression)) return std::nullopt;
  if (const auto* real = std::get_if<double>(&expression->value)) return *real;
  const auto* exact = std::get_if<BigInt>(&expression->value);
  if (exact == nullptr) return std::nullopt;
  return exact->get_d() / std::pow(10, expression->type.scale);
}

std::string FindLiteralText(const ExpressionPtr& expression) {
  if (expression->kind == ExpressionKind::kCast) return FindLiteralText(expression->arguments[0]);
  const auto* text = std::get_if<std::string>(&expression->value);
  return text == nullptr ? "" : *text;
}

}  // namespace tercet
