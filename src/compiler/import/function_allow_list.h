// Refuses the calls that plan/function.h does not allow.
#pragma once

#include <string>
#include <vector>

#include "plan/expression.h"

namespace tercet::importer {

// Both take DuckDB's name of a function, and throw UserError if it is not allowed.
Function ResolveScalarFunction(const std::string& name);
Function ResolveAggregateFunction(const std::string& name);

// Throws UserError if a private value could choose the size of the result of the scalar `function`.
// DuckDB allocates such a result whatever its memory limit, and the stall would be visible to others.
void CheckArguments(Function function, const std::vector<ExpressionPtr>& arguments);

}  // namespace tercet::importer
