// Lets a coordinator check that a client's column and key indexes mean what its own do.
#pragma once

#include <string>

#include "catalog/federation.h"

namespace tercet {

// A text that is equal for two tables if their columns' names and types, and their keys, are.
// With `allows_new_columns`, the text is a prefix of that of a table with more trailing columns.
std::string DescribeTableLayout(const TableDefinition& table, bool allows_new_columns = false);

}  // namespace tercet
