// The checks on a query that precede binding, which can be slow and can try to open files.
#pragma once

#include <cstddef>
#include <string>

#include "compiler/import/bound_json.h"
#include "plan/public_database.h"

namespace tercet::importer {

inline constexpr size_t kMaxSqlBytes = size_t{256} << 10;
// Of expressions, joins, set operations and subqueries together.
inline constexpr size_t kMaxNestingDepth = 200;
// Table references and subqueries.
inline constexpr size_t kMaxRelationCount = 300;
// Expression nodes, after DuckDB has expanded aliases, BETWEEN and NULLIF.
inline constexpr size_t kMaxExpressionCount = 100'000;

// Throws UserError unless `sql` is one SELECT statement within the limits above, without table functions,
// sampling or, unless `permits_collations`, collations. Returns its syntax tree.
Json CheckStatement(PublicDatabase& database, const std::string& sql, bool permits_collations = false);

// The output of json_serialize_sql for `sql`, also if it has a star among the columns of an UNPIVOT.
std::string SerializeSyntaxTree(PublicDatabase& database, const std::string& sql);

// Parses the output of one of DuckDB's json_serialize functions for `sql`. Throws UserError, with the line
// and column, if it reports an error.
Json ParseSerializerOutput(const std::string& output, const std::string& sql);

}  // namespace tercet::importer
