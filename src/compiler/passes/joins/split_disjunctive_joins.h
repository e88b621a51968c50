// Splits a large secret join whose only equalities are inside an OR, which would need a nested loop:
//
//   l JOIN r ON l.a = r.a OR l.b = r.b
//   ->  l JOIN r ON l.a = r.a  UNION ALL  l JOIN r ON l.b = r.b AND (l.a = r.a) IS NOT TRUE
//
// A semi, anti or mark join becomes one mark join per operand, and a left join an inner and an anti join.
// The former are also split if they have an equality outside the OR, but many rows per key: the owners can
// then reduce the right rows of each operand to one per key.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr SplitDisjunctiveJoins(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
