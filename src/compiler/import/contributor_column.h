// Carries a column of one scan up through a plan, so that each row names its contributor.
#pragma once

#include "catalog/federation.h"
#include "compiler/import/column_constants.h"
#include "plan/plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {

// An input of a union, other than the one that contains the scan.
struct OtherInput {
  ColumnConstants constants;  // in its rows
  bool has_entity_column = false;
};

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
  ColumnConstants constants;  // in all rows but those of `other_inputs`
  std::vector<OtherInput> other_inputs;
  // They name the entities of `other_inputs`, and have different types. All other rows have NULL.
  std::vector<PlanColumn> entity_columns;
  bool has_merged_rows = false;  // an aggregate can combine rows of the scan with those of `other_inputs`
  ColumnSet merged_results;      // computed from the calls of such an aggregate

  // Whether a row without a contributor can be in one of `groups` because rows of the scan are absent.
  bool CanAbsenceSelectRows(const std::vector<ExpressionPtr>& groups) const;
  // Whether the rows without a contributor can show that absence once they are grouped by `groups`.
  bool CanGroupsShowAbsence(const std::vector<ExpressionPtr>& groups) const;
};

// The rule's column `column_index` of `table`, and the columns of its unique keys that can name a
// contributor.
std::set<size_t> ListIdentifierColumns(const TableDefinition& table, size_t column_index);

// Whether a recipient or the query's author can choose all rows of `plan`.
bool HasChosenRows(const PlanPtr& plan, const Federation& federation);

// `tree` defines each column once, and contains `scan`. `column_index` is a column of its table. Throws
// UserError, naming the operator, if a row of `tree` can depend on several values of that column.
// `entity_candidates` are the columns of other tables that name the same entities.
ContributorPlan AddContributorColumn(const PlanPtr& tree, const PlanPtr& scan, size_t column_index,
                                     const std::set<ColumnReference>& entity_candidates,
                                     const Federation& federation, ColumnId& next_id);

}  // namespace tercet
