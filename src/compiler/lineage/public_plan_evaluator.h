// Evaluates the public parts of one query for the row-level check. Unlike PublicDatabase, it also reads the
// columns of large public tables that the log holds.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "plan/plan_rewriting.h"
#include "plan/public_database.h"

namespace tercet {

// Not thread-safe.
class PublicPlanEvaluator {
 public:
  // `catalog` and its `database` must outlive the object. Each plan may read the columns that `query` scans.
  PublicPlanEvaluator(const Catalog& catalog, PublicDatabase& database, const PlanPtr& query)
      : catalog_(catalog), database_(database), query_columns_(ListScannedColumns(query)) {}

  // Null unless the log has all values that `plan` reads, or if it fails. The rows live as long as the
  // object.
  const std::vector<SqlRow>* EvaluatePlan(const PlanPtr& plan);

 private:
  // The columns of `table` that the log holds; of a large table, only those that the query scans.
  std::vector<size_t> ListLoggedColumns(const std::string& table) const;
  // A database in which each of `tables` has only those columns.
  PublicDatabase& LoadTables(const std::set<std::string>& tables);

  const Catalog& catalog_;
  PublicDatabase& database_;
  ScannedColumns query_columns_;
  std::map<std::set<std::string>, PublicDatabase> databases_;  // by their tables
};

}  // namespace tercet
