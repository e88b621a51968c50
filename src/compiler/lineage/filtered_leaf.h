// The rows of one scan, or of constant rows, that pass the conditions of a plan on that leaf alone.
#pragma once

#include <vector>

#include "compiler/lineage/sources.h"
#include "plan/plan_rewriting.h"

namespace tercet::lineage {

struct FilteredLeaf {
  PlanPtr leaf;              // null if the plan does not contain it
  PlanPtr rows;              // a superset of those that the plan uses, with all columns of `leaf`
  Substitution definitions;  // of the plan's outputs that depend on one of `rows` alone

  bool HasKnownRows(const LineageOptions& options) const;
  bool CanEvaluate(const ExpressionPtr& expression) const;
  // The output of `leaf` that `origin` names.
  ExpressionPtr GetColumn(const Origin& origin) const;
  // The predicates of `rows` that read only `column` of `leaf`.
  std::vector<ExpressionPtr> ListConditions(ColumnId column) const;
};

// Applies to the leaf `scan_id` the conjuncts in `plan` that read only that leaf.
FilteredLeaf FilterLeaf(const PlanPtr& plan, ColumnId scan_id);
// Also defines the columns that are equated with the leaf's, follows them through all operators, and applies
// the windows, limits and subqueries that `options` can evaluate. The rows are those that can reach the
// outputs of `plan`: an aggregate or a window in it may read others too.
FilteredLeaf DeriveLeaf(const PlanPtr& plan, ColumnId scan_id, const LineageOptions& options);

PlanPtr SelectDistinctValues(const PlanPtr& rows, std::vector<ExpressionPtr> expressions);

}  // namespace tercet::lineage
