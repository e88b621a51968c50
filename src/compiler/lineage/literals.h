// Reads the literal operands of expressions, through casts.
#pragma once

#include <optional>
#include <string>

#include "plan/expression.h"

namespace tercet {

std::optional<double> FindLiteralNumber(const ExpressionPtr& expression);
// Empty unless `expression` is a constant string or interval.
std::string FindLiteralText(const ExpressionPtr& expression);

}  // namespace tercet
