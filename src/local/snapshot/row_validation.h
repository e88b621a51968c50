// Checks each row of a source file against the schema and the declarations.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "local/snapshot/snapshot.h"
#include "local/snapshot/source_reader.h"

namespace tercet {

struct TableRules {
  TableDefinition table;
  std::optional<SqlValue> owner_value;
  std::map<size_t, std::vector<SqlValue>> domains;  // by column
};

// Throws UserError if `catalog` lacks the rows of a public table that a domain refers to.
TableRules GetTableRules(const Catalog& catalog, const std::string& table, const std::string& owner);

std::string HashDomain(const std::vector<SqlValue>& domain);
// True if `column` of `snapshot` was validated against exactly `domain`.
bool IsValidatedDomain(const Snapshot& snapshot, size_t column, const std::vector<SqlValue>& domain);

// Stores `domain` in the database. Returns SQL that is TRUE if the SQL `value` is neither NULL nor a member.
std::string FormatDomainViolation(TaskDatabase& database, const std::string& value, const SqlType& type,
                                  const std::vector<SqlValue>& domain);

// Returns a FROM item with the valid `rows` of the file, in the schema's types and under positional names.
// Throws UserError naming the file, the row, the column and the value of the first violation.
std::string ValidateSourceRows(TaskDatabase& database, const TableRules& rules, const SourceFile& file,
                               RowRange rows);

}  // namespace tercet
