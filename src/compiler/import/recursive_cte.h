// WITH RECURSIVE as a plan without recursion.
//
// A recursion over small public tables is evaluated at compile time. Any other is unrolled to
// limits.max_recursion_depth steps, as R(0) = anchor and R(i + 1) = anchor UNION step(R(i)), so a recursion
// over one owner's tables is a local plan. The query fails if one more step would add a row.
//
// A union loses the keys of its inputs. Two inductive proofs restore those of a hierarchy: a walk down from
// the roots reaches each row once, and a walk up from each row reaches one root.
#pragma once

#include "compiler/import/plan_builder.h"

namespace tercet::importer {

struct RecursiveCte {
  PlanPtr anchor;
  PlanPtr step;                 // reads the previous step's rows through a result of AddDomainPlaceholder
  size_t working_table_id = 0;  // CorrelationDomain::id of that placeholder
  bool keeps_duplicates = true;
};

// Whether `plan` is a result of AddDomainPlaceholder, which in an uncorrelated step is its working table.
bool IsWorkingTable(const PlanPtr& plan);
// Throws UserError if `cte` reads a column of an outer query.
void CheckUncorrelated(const RecursiveCte& cte);

// Throws UserError if `cte` is correlated, or if its step reads a private or large table and does not apply
// to each row of the working table separately.
PlanPtr ExpandRecursiveCte(PlanBuilder& builder, const RecursiveCte& cte);

}  // namespace tercet::importer
