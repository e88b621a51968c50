// The tables that the plan of a statement on answer tables scans: those tables, its recursive CTEs and its
// materialized parts. DuckDB iterates the imported step of such a CTE, so a recursion has the corrections of
// reports at any depth.
#pragma once

#include <map>
#include <string>

#include "catalog/catalog.h"
#include "common/duckdb.h"
#include "common/sql_type.h"
#include "compiler/import/recursive_cte.h"
#include "server/postgres/answer_tables/join_conditions.h"

namespace tercet::postgres {

// Exceeds the rows of a table, and the bytes of a string, that one query can load.
inline constexpr uint64_t kAnswerSizeBound = uint64_t{1} << 31;

// The schema-qualified name of the view of CreateAnswerTable that has the ordinal column.
std::string FormatOrdinalTableName(const std::string& report_name);

class AnswerCatalog {
 public:
  // Private tables of one owner. The compiler assumes only the types, and that the last column is unique.
  const Catalog& GetCatalog() const { return catalog_; }
  void AddTable(const std::string& name, const RowSet& columns);
  // For ImportOptions::list_recursive_rows. Applies `apply_passes` to the anchor and the step.
  PlanPtr AddRecursiveCte(importer::PlanBuilder& builder, const importer::RecursiveCte& cte,
                          const PlanMapper& apply_passes);
  // Stores the rows of `plan` in a new table of `connection`, and returns its scan with the same columns.
  PlanPtr MaterializePlan(const PlanPtr& plan, DuckDbConnection& connection);
  // Prints `plan` and the CTEs that it scans, each after `rewrite`.
  std::string PrintStatement(const PlanPtr& plan, const PlanMapper& rewrite = MoveComparisonsIntoJoins) const;

 private:
  std::string PrintTableSource(const std::string& table, const PlanMapper& rewrite) const;

  Catalog catalog_;
  std::map<std::string, importer::RecursiveCte> recursive_ctes_;  // by the name of their table
  size_t materialized_table_count_ = 0;
};

}  // namespace tercet::postgres
