// Infers the types that the contexts of a statement's parameters require.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/federation.h"
#include "plan/public_database.h"
#include "server/isolation/isolated_call.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

struct InferredType {
  // std::nullopt if the declared type is not a string, or if the statement binds with no type.
  std::optional<SqlType> type;
  // The parameter is an operand of an overloaded function, so a string literal need not get `type`.
  bool is_overloaded = false;
  // One use does not bind with a TIMESTAMP, or means something else, so a value without a time is a DATE.
  bool is_date_operand = false;
};

extern const IsolatedFunction kInferParameterTypes;

// Parallel to `declared_types`. A parameter with several uses gets the type that loses no digit or time in
// any of them. Binds `sql` in a child process. Throws UserError or EnvironmentError.
std::vector<InferredType> InferParameterTypes(const Federation& federation, const std::string& sql,
                                              const std::vector<TypeOid>& declared_types);
// The same within a child process. `database` has the tables of `federation`.
std::vector<InferredType> InferTypesInDatabase(PublicDatabase& database, const Federation& federation,
                                               const std::string& sql,
                                               const std::vector<TypeOid>& declared_types);

}  // namespace tercet::postgres
