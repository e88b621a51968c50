// Buckets of one exact number, such as floor(log10(x)) or least(floor(x / 1000), 20), without DOUBLE
// arithmetic on shares. The expression never decreases, so the compiler finds by bisection the integers at
// which its value changes. A binary search among them costs one comparison per bit of the bucket's index.
// Nothing is opened.
#pragma once

#include <optional>

#include "secure/expressions/domain_lookup.h"

namespace tercet {

// The exact number of which `expression` is a rounded, monotone function in DOUBLE arithmetic, or null.
ExpressionPtr FindStepArgument(const ExpressionPtr& expression);

// `argument` is the value of FindStepArgument(expression). std::nullopt if there are too many steps.
std::optional<FallibleValue> EvaluateSteps(const RowOperations& rows, const ExpressionPtr& expression,
                                           const SecretValue& argument);

}  // namespace tercet
