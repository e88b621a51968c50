// DuckDB pushes no conjunct that can fail through a projection, so in a printed plan it would compare all
// pairs of rows for `FROM a, b WHERE a.id = b.id + 1`.
#pragma once

#include "plan/plan.h"

namespace tercet::postgres {

// Moves each comparison of a Filter into the inner join below it whose two inputs it reads. The result has
// the rows of `plan`, but evaluates such a comparison's operands on more rows, and so can fail where `plan`
// does not.
PlanPtr MoveComparisonsIntoJoins(const PlanPtr& plan);

}  // namespace tercet::postgres
