// Answers the queries that read no table of the federation, such as those with which clients list tables.
//
// Each runs in a child process with a DuckDB database of its own. It holds only names and types, has no
// access to files or extensions, and accepts one SELECT statement whose tables and functions are on an
// allow-list. The functions are thread-safe, and throw UserError or EnvironmentError.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "catalog/federation.h"
#include "server/answers/packed_rows.h"
#include "server/isolation/isolated_call.h"
#include "server/postgres/catalog_tables.h"

namespace tercet::postgres {

inline constexpr std::chrono::seconds kLocalQueryTimeout{5};
inline constexpr size_t kMaxLocalRowCount = 100'000;

extern const IsolatedFunction kRunLocalQuery;
extern const IsolatedFunction kDescribeFederationQuery;

// std::nullopt if `sql` reads a table of the federation.
std::optional<PackedRows> RunLocalQuery(const std::vector<CatalogTable>& tables, const std::string& sql,
                                        const std::string& user_name);
// The columns of the answer to a query on the federation's tables.
RowSet DescribeFederationQuery(const Federation& federation, const std::string& sql);
// Likewise, with the types that an answer holds as VARCHAR. No columns if `sql` does not bind.
RowSet DescribeComputedColumns(const Federation& federation, const std::string& sql);

}  // namespace tercet::postgres
