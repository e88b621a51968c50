// The table `answers.NAME` of one report: its columns, and its construction in DuckDB.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/duckdb.h"
#include "server/answers/packed_rows.h"
#include "server/api/released_report.h"

namespace tercet::postgres {

inline constexpr std::string_view kAnswerSchema = "answers";
inline constexpr std::string_view kBusinessDateColumn = "business_date";
// Has each table with one more column, which ascends with the answer's index and then tercet_row_number.
inline constexpr std::string_view kOrdinalSchema = "tercet_ordinals";
inline constexpr std::string_view kOrdinalColumn = "tercet_ordinal";

// By index in ReleasedReport::answers.
using LoadedAnswers = std::map<size_t, PackedRows>;

// kBusinessDateColumn, the report's columns, then those that describe each row's answer.
RowSet MakeTableColumns(const ReleasedReport& report);

// Creates the table, in both schemas, with the rows of `answers`. A column of an earlier answer whose values
// do not have the table's type raises an error when a statement reads it. So does one whose type is
// unverified, if its values can be of another type than VARCHAR. Throws DuckDbError.
void CreateAnswerTable(DuckDbConnection& connection, const ReleasedReport& report,
                       const LoadedAnswers& answers);

// An answer holds a FLOAT, an INTERVAL and the like as text. Gives its `columns` those types again.
// `computed_columns` are those of its report, and if their count differs, it only returns false.
bool RestoreComputedTypes(RowSet& columns, const RowSet& computed_columns);

}  // namespace tercet::postgres
