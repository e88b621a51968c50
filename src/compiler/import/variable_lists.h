// UNNEST and series whose length depends on a column. Each hexadecimal digit of an element's index comes from
// a join with 16 rows, and a filter after each join keeps the indexes below the length.
#pragma once

#include "compiler/import/bound_json.h"
#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// The member that marks a call of generate_series, range, repeat, lpad or rpad whose size the importer does
// not check.
inline constexpr const char* kUncheckedSizeKey = "has_unchecked_size";

// Marks all such calls in the bound `plan`, and resolves the columns in the arguments of table
// functions, which DuckDB serializes unresolved. Throws UserError for a subquery there that is not plain.
void PrepareVariableLists(Json& plan);

// Like UnnestLists. The plan fails for a list of more than 2^24 elements.
Relation UnnestVariableLists(PlanBuilder& builder, Relation input, const std::vector<ExpressionPtr>& lists);
// Like ImportRowGenerator, for a LOGICAL_GET `json` whose arguments are the first columns of `input`.
Relation ImportVariableRowGenerator(PlanBuilder& builder, const Json& json, const Relation& input);

}  // namespace tercet::importer
