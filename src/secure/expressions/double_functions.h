// SQL functions of DOUBLE arguments.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "secure/expressions/double_arithmetic.h"

namespace tercet {

// A term, and where computing it raises an error.
struct FallibleTerm {
  DoubleTerm term;
  Condition fails = kFalseCondition;
};

// Whether ApplyDoubleFunction accepts `call`, all of whose arguments are then DOUBLEs.
bool IsDoubleFunction(const Expression& call);
FallibleTerm ApplyDoubleFunction(const RowOperations& rows, const Expression& call,
                                 const std::vector<DoubleTerm>& arguments);

// round or trunc with a number of digits, and the functions that map a DOUBLE to another type: sign, isnan,
// isinf and isfinite. Else std::nullopt.
std::optional<SecretValue> ApplyMixedDoubleFunction(const RowOperations& rows, const Expression& call,
                                                    const std::vector<SecretValue>& arguments);

}  // namespace tercet
