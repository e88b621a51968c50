// The allow-list of the operators below a guarded aggregate: filters, projections, and joins in which the
// recipient cannot choose how often a hidden row counts. The groups of such rows do not overlap.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "common/error.h"
#include "plan/plan_rewriting.h"
#include "plan/properties.h"

namespace tercet {

// The query is outside of the allow-list. The message completes "because ...".
class DetailError : public UserError {
 public:
  using UserError::UserError;
};

// How to count the rows and customers of one hidden table that a set of SummedRows rests on.
struct HiddenSource {
  // Null if each of its rows occurs at most once. Otherwise different values imply different rows.
  ExpressionPtr row_key;
  ExpressionPtr is_foreign;  // false in the recipient's own rows; null if it has none
  ColumnSet columns;
  ColumnSet entity_columns;  // each names the customers, accounts or other entities that its rows belong to
};

// The equalities of a join, as seen from an input with hidden rows.
struct KeyMatch {
  std::vector<ExpressionPtr> keys;
  std::vector<ExpressionPtr> other_keys;
  PlanPtr other;
  bool has_hidden_other = false;
  ColumnSet looked_up_columns;  // those of `other` if it has no hidden rows, and a mark
};

struct SummedRows {
  PlanPtr plan;  // also outputs all columns of `sources` and `definitions`, but for those of a subquery
  std::vector<HiddenSource> sources;
  ColumnSet hidden_columns;              // of the scans of hidden tables
  ColumnSet measures;                    // those of the sources without a row_key
  std::vector<ExpressionPtr> conjuncts;  // of the filters and joins above the sources, but for `matches`
  Substitution definitions;              // of the projections above the sources
  std::vector<KeyMatch> matches;         // the lower joins first
  bool has_computed_match = false;       // an outer join or a subquery has another condition on these rows
  bool has_uncounted_customers = false;  // a joined table or a subquery has `keys` that no source counts
};

// The scans of `hidden_tables` in the tree `plan`, by table name.
std::multiset<std::string> ListHiddenScans(const PlanPtr& plan, const std::set<std::string>& hidden_tables);

// Makes each of `columns` that `rows` output an entity column: of its source, or if it is looked up, of the
// source whose rows are not repeated.
void AddEntityColumns(const ColumnSet& columns, SummedRows& rows);

// `plan` defines each column once, with IDs below `next_id`. Throws DetailError.
SummedRows TraceSummedRows(const PlanPtr& plan, const std::set<std::string>& hidden_tables,
                           const std::string& recipient, PlanAnalyzer& analyzer, ColumnId& next_id);

}  // namespace tercet
