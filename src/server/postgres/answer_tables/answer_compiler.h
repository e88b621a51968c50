// Compiles a statement on answer tables with the importer of reports, so that it has a report's meaning
// (docs/sql.md). The functions bind users' SQL, so they belong in a child process.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/sql_type.h"
#include "server/api/released_report.h"
#include "server/postgres/answer_tables/answer_catalog.h"

namespace tercet::postgres {

// The columns of each table, by its report's name.
using AnswerSchema = std::map<std::string, RowSet>;

struct CompiledAnswerQuery {
  RowSet columns;         // of the result
  PlanPtr plan;           // null if DuckDB evaluates the user's text (direct_evaluation.h)
  AnswerCatalog catalog;  // of `plan`
};

AnswerSchema MakeAnswerSchema(const std::vector<ReleasedReport>& reports);

// DuckDB parses `current_date` and `current_timestamp` as column names. They become today() and now().
std::string ReplaceTimeKeywords(const std::string& sql);
// The statements that define today() and now().
std::string FormatTimeMacros(int64_t unix_time);
// Those, and the statements that create the tables of `schema` without rows.
std::string FormatAnswerDefinitions(const AnswerSchema& schema, int64_t unix_time);

// `sql` has no time keywords. Throws UserError if the importer refuses it and CanEvaluateDirectly is false.
CompiledAnswerQuery CompileAnswerQuery(const AnswerSchema& schema, const std::string& sql, int64_t unix_time);

}  // namespace tercet::postgres
