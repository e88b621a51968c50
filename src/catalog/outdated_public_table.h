// Gives a snapshot of a public table the columns that a later policy declares, so that a query that reads
// only unchanged columns can still be planned with it.
#pragma once

#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace tercet {

// `column_names` are those of the snapshot. A column of `table` is NULL unless the snapshot has one with the
// same name and index whose values fit its type.
std::vector<SqlRow> AdaptPublicRows(std::vector<SqlRow> rows, const std::vector<std::string>& column_names,
                                    const TableDefinition& table);
PublicTableStatistics AdaptPublicStatistics(PublicTableStatistics statistics,
                                            const std::vector<std::string>& column_names,
                                            const TableDefinition& table);

}  // namespace tercet
