// Lets a coordinator check that a client's column and key indexes mean what its own do.
#pragma once

#include <string>
#include <string_view>

#include "catalog/federation.h"

namespace tercet {

// Starts the error of a delivery for which that check fails.
inline constexpr std::string_view kLayoutMismatchMessage =
    "the client's federation file or schema differs from the coordinator's";

// A text that is equal for two tables if their columns' names and types, and their keys, are.
// With `allows_new_columns`, the text is a prefix of that of a table with more trailing columns.
std::string DescribeTableLayout(const TableDefinition& table, bool allows_new_columns = false);

}  // namespace tercet
