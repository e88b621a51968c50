// Carries a column of one scan up through a plan, so that each row names its contributor.
#pragma once

#include "catalog/federation.h"
#include "plan/plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {

struct ContributorPlan {
  PlanPtr plan;       // with all columns of the original
  PlanColumn column;  // NULL in a row that does not come from the scan
  ColumnSet aliases;  // the columns that equal `column` where that is not NULL
  bool has_union = false;
  // Whether a row without a contributor can stand for the absence of the scan's rows, as under NOT EXISTS.
  bool has_unmatched_rows = false;
  ColumnSet derived_columns;               // the other columns that are computed from `column`
  ColumnSet identifiers;                   // the columns that are computed from `column` or from a unique key
  bool is_selected_by_identifier = false;  // in a filter or a join condition
  ColumnSet
      sole_identifiers;  // those of `identifiers` that cannot be a period or a category of a composite key
  std::map<ColumnId, std::vector<ExpressionPtr>> constants;  // ListConstants of each column
  // The output of a union that equals `column` in the scan's rows, and names the other inputs' entities.
  std::optional<PlanColumn> united_column;

  // The few values that `expression` can have in the rows of the scan. Empty if they are unknown.
  std::vector<ExpressionPtr> ListConstants(const ExpressionPtr& expression) const;

  // Whether the rows without a contributor can do so once they are grouped by `groups`.
  bool CanGroupsShowAbsence(const std::vector<ExpressionPtr>& groups) const;
};

// The rule's column `column_index` of `table`, and the columns of its unique keys that can name a
// contributor.
std::set<size_t> ListIdentifierColumns(const TableDefinition& table, size_t column_index);

// Whether a recipient or the query's author can choose all rows of `plan`.
bool HasChosenRows(const PlanPtr& plan, const Federation& federation);

// `tree` defines each column once, and contains `scan`. `column_index` is a column of its table. Throws
// UserError, naming the operator, if a row of `tree` can depend on several values of that column.
ContributorPlan AddContributorColumn(const PlanPtr& tree, const PlanPtr& scan, size_t column_index,
                                     const Federation& federation, ColumnId& next_id);

}  // namespace tercet
