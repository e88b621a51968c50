// What DuckDB's syntax tree of a statement says about its use of answer tables.
#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

namespace tercet::postgres {

// One occurrence of `answers.NAME`.
struct AnswerScan {
  std::string table_name;  // as written
  // Conjuncts of its WHERE clause whose only column is its business date, there without a qualifier. Rows
  // that fail one do not affect the result.
  std::vector<nlohmann::json> date_filters;
};

std::vector<AnswerScan> ListAnswerScans(const nlohmann::json& syntax_tree);

// Throws PostgresError if the statement names other tables than answer tables and its own CTEs.
// `hidden_tables` has the database's other tables and views, in lower case.
void CheckAnswerStatement(const nlohmann::json& syntax_tree, const std::set<std::string>& hidden_tables);

}  // namespace tercet::postgres
