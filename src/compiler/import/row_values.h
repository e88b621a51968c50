// Row values such as (a, b), which the plan represents by their fields.
#pragma once

#include <string>
#include <vector>

#include "compiler/import/bound_json.h"
#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// True if the bound expression `json` is a row constructor, or casts of one to other row types.
bool IsRowValue(const Json& json);

// Applies `comparison`, a name in plan/expression.h, to two rows with equal field types. As in DuckDB, the
// order is lexicographic, a NULL field equals NULL and exceeds all other values, and the result is never
// NULL.
ExpressionPtr CompareRows(Function comparison, const std::vector<ExpressionPtr>& left,
                          const std::vector<ExpressionPtr>& right);

// Rewrites `call`, a count of the distinct rows of its arguments within `groups`, as a count of the first
// occurrence of each row. Returns `input` with the row number that `call` now reads.
PlanPtr RewriteDistinctRowCount(PlanBuilder& builder, PlanPtr input, std::vector<ExpressionPtr> groups,
                                AggregateCall& call);

}  // namespace tercet::importer
