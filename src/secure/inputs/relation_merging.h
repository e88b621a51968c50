// Recombines the columns of a shared table, which lowering registers as one LocalRelation each, so that its
// owner evaluates the table's joins and windows and encodes its keys once (journal/local_priorities.md).
#pragma once

#include <map>
#include <vector>

#include "plan/batch_plan.h"

namespace tercet {

// A relation's rows are these `columns` of `plan`.
struct RelationSource {
  PlanPtr plan;
  std::vector<ColumnId> columns;
};

// Replaces relations of one source by one relation, if the same ErrorInputs report them. An error of one
// column therefore fails no further query. `sources` is by index in `plan.relations`.
void MergeRelations(BatchPlan& plan, const std::map<size_t, RelationSource>& sources);

}  // namespace tercet
