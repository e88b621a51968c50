// Rewrites ASOF JOIN as a union of both inputs under one window: O(n log n), without a pair of rows.
#pragma once

#include <vector>

#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// `type` is kInner or kLeft. The first argument of each of `comparisons` reads `left`, and the second reads
// `right`. Throws UserError unless they are one inequality and any number of equalities. Outputs the left
// columns, then those of the nearest matching right row; among right rows that tie, an arbitrary one.
Relation BuildAsofJoin(PlanBuilder& builder, JoinType type, const Relation& left, const Relation& right,
                       const std::vector<ExpressionPtr>& comparisons);

}  // namespace tercet::importer
