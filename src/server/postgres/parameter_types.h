// Infers the types that the contexts of a statement's parameters require.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/federation.h"
#include "server/isolation/isolated_call.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

extern const IsolatedFunction kInferParameterTypes;

// Parallel to `declared_types`; std::nullopt for a type other than a string, and if `sql` binds with no type.
// A parameter with several uses gets the type that loses no digit or time in any of them. Binds `sql` in a
// child process. Throws UserError or EnvironmentError.
std::vector<std::optional<SqlType>> InferParameterTypes(const Federation& federation, const std::string& sql,
                                                        const std::vector<TypeOid>& declared_types);

}  // namespace tercet::postgres
