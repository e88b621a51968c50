// Replaces a call of a secret aggregate by a cheaper one that the query cannot tell from it:
//
//   MIN(x), MAX(x), ANY_VALUE(x), if the groups determine x    ->  one more group x
//   MAX(x) FILTER (p), if p holds in at most one row per group  ->  SUM(x) FILTER (p), which needs no
//   comparison COUNT(*) FILTER (p), if it is only tested for zero          ->  BOOL_OR(p) as 0 or 1 SUM(x)
//   FILTER (p), if it is only read by COALESCE(sum, 0)   ->  SUM(CASE WHEN p THEN x ELSE 0 END)
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr SimplifyCalls(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
