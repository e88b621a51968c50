// Carries a column of one scan up through a plan, so that each row names its contributor.
#pragma once

#include "plan/plan.h"

namespace tercet {

struct ContributorPlan {
  PlanPtr plan;       // with all columns of the original
  PlanColumn column;  // NULL in a row that does not come from the scan
  ColumnSet aliases;  // the columns that equal `column` where that is not NULL
};

// `tree` defines each column once, and contains `scan`. `column_index` and `type` describe a column of its
// table. Throws UserError, naming the operator, if a row of `tree` can depend on several values of that
// column.
ContributorPlan AddContributorColumn(const PlanPtr& tree, const PlanPtr& scan, size_t column_index,
                                     const SqlType& type, ColumnId& next_id);

}  // namespace tercet
