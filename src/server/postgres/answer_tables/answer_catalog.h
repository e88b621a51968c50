// The tables that the plan of a statement on answer tables scans: those tables, and its recursive CTEs.
// DuckDB iterates the imported step of such a CTE, so a recursion has the corrections of reports at any
// depth.
#pragma once

#include <map>
#include <string>

#include "catalog/catalog.h"
#include "common/sql_type.h"
#include "compiler/import/recursive_cte.h"

namespace tercet::postgres {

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
  // Prints `plan` and the CTEs that it scans, each after `rewrite`.
  std::string PrintStatement(const PlanPtr& plan, const PlanMapper& rewrite) const;

 private:
  std::string PrintTableSource(const std::string& table, const PlanMapper& rewrite) const;

  Catalog catalog_;
  std::map<std::string, importer::RecursiveCte> recursive_ctes_;  // by the name of their table
};

}  // namespace tercet::postgres
