// Finds where a plan reads one of its columns.
#pragma once

#include <vector>

#include "plan/plan.h"

namespace tercet {

struct ColumnUse {
  PlanPtr source;       // the node whose output is read
  ColumnId column = 0;  // the name of the value there
  // If the value is only compared with constants here: that comparison or IN, with the value first.
  ExpressionPtr comparison;
  bool reads_null_as_zero = false;  // the use is COALESCE(value, 0)
};

// The uses of `column` and of its aliases in `root`. Being an output of `root` is a use.
std::vector<ColumnUse> ListColumnUses(const PlanPtr& root, ColumnId column);

}  // namespace tercet
