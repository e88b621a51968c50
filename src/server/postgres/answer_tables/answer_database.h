// Evaluates a statement on answer tables in child processes. A child's database has no access to files or
// extensions, and holds only the answers that the caller passes.
//
// The functions are thread-safe, and throw UserError or EnvironmentError.
#pragma once

#include <cstdint>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "server/isolation/isolated_call.h"
#include "server/postgres/answer_tables/answer_table.h"

namespace tercet::postgres {

extern const IsolatedFunction kListAnswerTableNames;
extern const IsolatedFunction kPlanAnswerQuery;
extern const IsolatedFunction kRunAnswerQuery;

struct AnswerQuery {
  std::string sql;
  std::vector<ReleasedReport> reports;  // that `sql` names; their names differ in more than case
  int64_t unix_time = 0;                // of now() and current_date
};

struct AnswerQueryPlan {
  RowSet columns;  // of the result
  // Parallel to AnswerQuery::reports: the answers that can affect the result.
  std::vector<std::set<size_t>> answer_indexes;
};

// Each NAME of a table `answers.NAME` in `sql`, as written. `sql` may have parameters.
std::set<std::string> ListAnswerTableNames(const std::string& sql);
AnswerQueryPlan PlanAnswerQuery(const AnswerQuery& query);
// `answers` is parallel to `query.reports`.
PackedRows RunAnswerQuery(const AnswerQuery& query, std::vector<LoadedAnswers> answers,
                          const std::stop_token& stop_token = {});

}  // namespace tercet::postgres
