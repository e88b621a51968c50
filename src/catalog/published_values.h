// The values that manifests list for columns that every organization may see.
#pragma once

#include "catalog/catalog.h"

namespace tercet {

using ValuesByOwner = std::map<std::string, std::vector<SqlValue>>;

// Whether every organization may see `column` of `owner`, whose manifests then list its values if they are
// few.
bool IsVisibleToAll(const Federation& federation, const ColumnDefinition& column, const std::string& owner);
// The owners of `table` for which that holds.
std::vector<std::string> ListPublishingOwners(const Federation& federation, const TableDefinition& table,
                                              const ColumnDefinition& column);

// Empty unless the manifest of every owner lists the values of `column`.
ValuesByOwner FindPublishedValues(const Catalog& catalog, const ColumnReference& column);

// The value of `column` by owner. Empty unless each owner has published one, not NULL, that no other has.
std::map<std::string, SqlValue> FindPublishedOwnerValues(const Catalog& catalog,
                                                         const ColumnReference& column);

}  // namespace tercet
