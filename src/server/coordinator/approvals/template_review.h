// What a template discloses with other arguments than those with which `approve` plans it
// (docs/approvals.md).
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "compiler/compiler.h"
#include "log/query_template.h"

namespace tercet {

// Adds to `disclosures`, which hold for the example arguments, those of a sample of the other permitted ones.
// Says so if the sample omits some, or if a run refuses to round one. Compiles in child processes, and throws
// EnvironmentError if that fails.
void AddArgumentDisclosures(const Catalog& catalog, const QueryTemplate& query_template,
                            CompileOptions options, const std::stop_token& stop_token,
                            std::vector<std::string>& disclosures);

}  // namespace tercet
