// Keeps the declared width of a number where its literal would make the arithmetic overflow sooner.
#pragma once

#include <string>
#include <vector>

#include "server/isolation/isolated_call.h"
#include "server/postgres/binding_input.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

extern const IsolatedFunction kAddWideningCasts;

// `literals`, the values of the parameters of `input`, each with a cast if that widens an operation and
// changes nothing else. Binds `input` in a child process. Throws EnvironmentError, or PostgresError if the
// statement would round a parameter or the child exceeds a limit.
std::vector<std::string> AddWideningCasts(const BindingInput& input,
                                          const std::vector<TypeOid>& declared_types,
                                          const std::vector<std::string>& literals);

}  // namespace tercet::postgres
