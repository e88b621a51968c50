// Imports the calls of a GROUP BY, some of which become several calls and an expression over their results.
#pragma once

#include "compiler/import/call_importer.h"

namespace tercet::importer {

struct ImportedAggregate {
  std::vector<TypedCall> calls;
  ExpressionPtr result;  // its column i is the result of calls[i]
};

// Handles ORDER BY among the arguments, and lists of quantiles. The result of list() is its text, a VARCHAR.
// `input_order` applies to a call without an ORDER BY of its own, and with `breaks_ties_by_input_order` to
// the ties of any call. If IsDistinctRowCount holds, the caller must apply RewriteDistinctRowCount. Throws
// UserError outside the allow-list.
ImportedAggregate ImportAggregateCall(const Json& json, const ExpressionImporter& importer,
                                      const std::vector<SortKey>& input_order,
                                      const std::vector<SortKey>& tie_breakers,
                                      bool breaks_ties_by_input_order);

// If `call` is an arg_min or arg_max, makes it select the first row in `tie_order` among those that tie.
void BreakTiesOfExtreme(AggregateCall& call, const std::vector<SortKey>& tie_order);

// DuckDB binds list(x ORDER BY x) as list_sort(list(x)). Moves each such order back into its call, in the
// operator `json` and its descendants.
void RestoreListOrders(Json& json);

// True for count(DISTINCT (a, b, ...)).
bool IsDistinctRowCount(const Json& json);

}  // namespace tercet::importer
