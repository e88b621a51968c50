// What a change of the federation file or the schema leaves valid (docs/nightly.md).
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace tercet {

// Whether every part of `table` that `owner` validated under `before` is valid under `after` too, with NULL
// in the columns that `after` appends.
bool KeepsSnapshots(const Federation& before, const Federation& after, const std::string& table,
                    const std::string& owner);

// Whether a query that reads `columns` (indexes by table, under `after`) means the same under both, and
// discloses no more under `after`. Owners may join and leave.
bool KeepsApproval(const Federation& before, const Federation& after,
                   const std::map<std::string, std::set<size_t>>& columns);

// `manifest`, with the bounds of an all-NULL column for each column of `table` that it lacks.
Manifest WidenManifest(Manifest manifest, const TableDefinition& table);

// One line for each setting or column that is removed ("- ...") or added ("+ ...").
std::vector<std::string> DescribePolicyChange(const Federation& before, const Federation& after);

}  // namespace tercet
