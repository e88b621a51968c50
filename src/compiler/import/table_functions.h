// Imports generate_series, range, UNNEST and UNPIVOT, whose number of rows follows from the query's text.
#pragma once

#include "compiler/import/bound_json.h"
#include "compiler/import/plan_builder.h"
#include "plan/public_database.h"

namespace tercet::importer {

inline constexpr size_t kMaxGeneratedRowCount = 100'000;

SqlType GetElementType(const SqlType& list_type);
bool IsRowGenerator(std::string_view name);

// Throws UserError unless `list` reads no column, and has at most kMaxGeneratedRowCount elements.
void CheckListSize(PublicDatabase& database, const ExpressionPtr& list);

// The rows of the LOGICAL_GET `json` of such a function, as a public table. Throws UserError if an argument
// is not constant, or if there are more than kMaxGeneratedRowCount rows.
Relation ImportRowGenerator(PlanBuilder& builder, PublicDatabase& database, const Json& json);

// Repeats each row of `input` once per index of `lists`, and appends the element of each list, or NULL past
// its end. Throws UserError unless each list is constant, or written as [a, b, ...].
Relation UnnestLists(PlanBuilder& builder, PublicDatabase& database, Relation input,
                     const std::vector<ExpressionPtr>& lists);

}  // namespace tercet::importer
