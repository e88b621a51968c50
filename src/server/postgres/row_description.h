// The columns of a result as a client knows them. It decodes rows by the last RowDescription that it received
// for the statement, and drivers stop asking for one after a few executions.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "server/answers/packed_rows.h"
#include "server/postgres/types.h"

namespace tercet::postgres {

struct RowDescription {
  std::vector<std::string> column_names;  // empty: NoData
  std::vector<SqlType> column_types;
  std::string schema_hash;  // Executor::ComputeSchemaHash, from before the columns were determined
};

// The indexes of the parameters of `sql` that may choose what a column holds and so its name: as a value of
// PIVOT, or as a pattern of COLUMNS or `*`.
std::vector<size_t> ListColumnNameParameters(std::string_view sql);

// Whether the columns of `rows` are those of `description`, and their values can be sent in its types without
// loss. The name of an expression contains its parameters' values, so it counts only if `has_fixed_names`.
bool MatchesDescription(const PackedRows& rows, const RowDescription& description, bool has_fixed_names);

}  // namespace tercet::postgres
