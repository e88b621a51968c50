// What the declarations and the manifests say about the number of a column's values.
#pragma once

#include <set>
#include <string>

#include "catalog/catalog.h"

namespace tercet {

// Whether `column` has at most kFewValuesBound values, or repeated dates, at each owner. The part of
// `ignored_owner` counts only if the table has no other.
bool HasFewValues(const Catalog& catalog, const ColumnReference& column,
                  const std::string& ignored_owner = "");

bool IsOwnerColumn(const TableDefinition& table, size_t column);
bool IsInAnyKey(const std::vector<std::vector<size_t>>& keys, size_t column);
bool LeadsAnyKey(const std::vector<std::vector<size_t>>& keys, size_t column);
// Whether `column` is part of a declared or unique key of a private table, and is neither a time nor the
// owner column.
bool IsIdentifierColumn(const Federation& federation, const ColumnReference& column);
// Whether it is also the first column of such a key.
bool IsLeadingIdentifier(const Federation& federation, const ColumnReference& column);
// Whether `column` is no time, BOOLEAN or owner column, and has no domain of at most kFewValuesBound values.
bool CanNameEntity(const Catalog& catalog, const ColumnReference& column);
// Whether only the domain table of `column`, which the query does not read, could tell a category from the
// few customers of small tables. The guard then covers both cases.
bool MayBeCategory(const Catalog& catalog, const ColumnReference& column, const std::string& recipient);
// The columns of `keys`, which are those of `table`, that name customers, accounts or other entities: in each
// key the first that can, and each further one with many values. After one that MayBeCategory, the next also
// counts as the first.
std::set<size_t> ListEntityColumns(const Catalog& catalog, const TableDefinition& table,
                                   const std::vector<std::vector<size_t>>& keys,
                                   const std::string& recipient);

}  // namespace tercet
