// DISTINCT, INTERSECT and EXCEPT as aggregations, in which NULLs are equal as SQL requires.
#pragma once

#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// Returns `input` if it is the result of this function already.
PlanPtr RemoveDuplicates(PlanBuilder& builder, const PlanPtr& input);

enum class SetOperation { kIntersect, kExcept };

// Groups the union of both inputs, and filters on which of them each group occurs in. With `keeps_duplicates`
// (ALL), equal rows of one input are numbered first, so that the k-th copy matches only a k-th copy.
Relation BuildSetOperation(PlanBuilder& builder, SetOperation operation, bool keeps_duplicates, PlanPtr left,
                           PlanPtr right);

}  // namespace tercet::importer
