// Keeps the declared width of a number where its literal would make the arithmetic overflow sooner.
#pragma once

#include <string>
#include <vector>

#include "catalog/federation.h"
#include "server/isolation/isolated_call.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

extern const IsolatedFunction kAddWideningCasts;

// Whether a token of `sql` is the name of one of the federation's tables.
bool NamesFederationTable(const Federation& federation, const std::string& sql);
// For a child process that binds `sql` with several choices of literals.
IsolationLimits SelectBindingLimits(const Federation& federation, const std::string& sql);

// `literals`, the values of the parameters of `sql`, each with a cast if that widens an operation and changes
// nothing else. Binds `sql` in a child process. Throws EnvironmentError.
std::vector<std::string> AddWideningCasts(const Federation& federation, const std::string& sql,
                                          const std::vector<TypeOid>& declared_types,
                                          const std::vector<std::string>& literals);

}  // namespace tercet::postgres
