// Gives a type to the values that a client sent without one, where a string would change the statement's
// meaning: JDBC's dates and timestamps, and numbers that DuckDB would round to the type of the other operand.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/federation.h"
#include "server/isolation/isolated_call.h"

namespace tercet::postgres {

using UntypedValues = std::map<size_t, std::string>;  // by the parameter's index

extern const IsolatedFunction kResolveUntypedValues;

// Whether `value` is a decimal number with a fraction or a negative exponent.
bool IsFractionalNumber(std::string_view value);

// `literals`, the values of the parameters of `sql`, with typed literals for those of `values` that need one.
// Each of `values` is a string in `literals`. Binds `sql` in a child process. Throws UserError or
// EnvironmentError.
std::vector<std::string> ResolveUntypedValues(const Federation& federation, const std::string& sql,
                                              const std::vector<std::string>& literals,
                                              const UntypedValues& values);

}  // namespace tercet::postgres
