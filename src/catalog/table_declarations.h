// Reads the [tables.NAME] sections of a federation file.
#pragma once

#include <string>
#include <vector>

#include "catalog/federation.h"
#include "catalog/toml_entry.h"

namespace tercet {

// An array of distinct names of organizations of `federation`, in the file's order.
std::vector<std::string> ReadOrganizationNames(const TomlEntry& entry, const Federation& federation);

// Completes federation.tables, which holds the schema's tables. Needs the organizations and the computing
// parties. Throws UserError.
void ReadTableDeclarations(const TomlEntry& tables, Federation& federation);

}  // namespace tercet
