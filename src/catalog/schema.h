// The tables and columns of a federation's schema file.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/federation.h"

namespace tercet {

// Fills in names, types and nullability. Throws UserError unless `sql` only creates empty, plain tables.
std::map<std::string, TableDefinition> ParseSchema(const std::string& sql);

// SQL identifiers are equal whatever their letter case.
bool AreIdentifiersEqual(std::string_view left, std::string_view right);
std::optional<size_t> FindColumnIndex(const TableDefinition& table, std::string_view name);

// The names and types of the columns of `table`, with no rows.
RowSet MakeEmptyRowSet(const TableDefinition& table);

}  // namespace tercet
