// Formatting functions that have no circuit of their own, as concatenations of lookups in small tables.
#pragma once

#include "plan/expression.h"

namespace tercet {

// An equivalent of `call`, whose arguments are columns and constants: strftime, dayname, monthname, the cast
// of a DATE to VARCHAR, lpad or rpad. Null if there is none.
ExpressionPtr ExpandTextFunction(const ExpressionPtr& call);

// An equivalent of `call` if it casts a list of integer or DECIMAL quantiles to VARCHAR. Otherwise null.
ExpressionPtr ExpandTextCast(const ExpressionPtr& call);

// True if `call` casts a DOUBLE that is rounded to at most three digits to VARCHAR.
bool IsTextOfRoundedDouble(const Expression& call);
// That text, from the value `rounded` and its ScientificNotation (shortest_decimal.h).
ExpressionPtr FormatRoundedDouble(const ExpressionPtr& rounded, const ExpressionPtr& significand,
                                  const ExpressionPtr& exponent);

}  // namespace tercet
