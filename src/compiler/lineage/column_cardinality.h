// What the declarations and the manifests say about the number of a column's values.
#pragma once

#include <string>

#include "catalog/catalog.h"

namespace tercet {

// Whether `range` has at most kFewValuesBound values.
bool IsSmallRange(const Range& range);

// Whether `column` has at most kFewValuesBound values, or repeated dates, at each owner. The part of
// `ignored_owner` counts only if the table has no other.
bool HasFewValues(const Catalog& catalog, const ColumnReference& column,
                  const std::string& ignored_owner = "");

// Whether HasFewValues holds only because of repeated dates.
bool HasManyRepeatedDates(const Catalog& catalog, const ColumnReference& column,
                          const std::string& ignored_owner);

// Whether `column` is a time for which HasFewValues can become false as new days arrive.
bool CanOutgrowFewDates(const Catalog& catalog, const ColumnReference& column,
                        const std::string& ignored_owner);

// Whether the manifest of an owner other than `ignored_owner` shows that at least half of its rows have their
// own value of `keys[key_index]` of `table`.
bool IsNearlyUniqueKey(const Catalog& catalog, const std::string& table, size_t key_index,
                       const std::string& ignored_owner);

// A public bound on the rows of `table`; 0 if it has no snapshot.
uint64_t BoundTableRows(const Catalog& catalog, const std::string& table);

// A public bound on the combinations of the values of `columns` of `table`.
uint64_t BoundCombinations(const Catalog& catalog, const std::string& table, const std::set<size_t>& columns);

// A bound on the rows of `table` that have equal values of `columns`; UINT64_MAX unless it is public.
uint64_t BoundMatches(const Catalog& catalog, const std::string& table, const std::set<size_t>& columns);

// Whether `column` is a declared key by itself, has no small domain or range, and belongs to a table so small
// that even kFewValuesBound values of it can have few rows each.
bool IsSmallKey(const Catalog& catalog, const ColumnReference& column);

// Whether `column` is public, and has several rows per value on average, as a month has days.
bool IsCoarsePublicColumn(const Catalog& catalog, const ColumnReference& column);

bool IsOwnerColumn(const TableDefinition& table, size_t column);
bool IsInAnyKey(const std::vector<std::vector<size_t>>& keys, size_t column);
// Whether `column` is part of a declared or unique key of a private table, and is neither a time nor the
// owner column.
bool IsIdentifierColumn(const Federation& federation, const ColumnReference& column);

}  // namespace tercet
