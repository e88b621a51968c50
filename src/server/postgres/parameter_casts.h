// Keeps the declared width of a number where its literal would make the arithmetic overflow sooner.
#pragma once

#include <string>
#include <vector>

#include "server/isolation/isolated_call.h"
#include "server/postgres/binding_input.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

extern const IsolatedFunction kAddWideningCasts;

struct WidenedStatement {
  std::vector<std::string> literals;
  std::string sql;  // of WidenNarrowingCasts, with its parameters; empty if it is unchanged
};

// `literals`, the values of the parameters of `input`, each with a cast if that widens an operation and
// changes nothing else. Binds `input` in a child process. Throws EnvironmentError, or PostgresError if the
// statement would round a parameter or the child exceeds a limit.
WidenedStatement AddWideningCasts(const BindingInput& input, const std::vector<TypeOid>& declared_types,
                                  const std::vector<std::string>& literals);

}  // namespace tercet::postgres
