// The cells of an aggregate that is detail today, in a batch that log format 4 accepted under the guard.
//
// Its owners approved an answer that is withheld if it rests on a single row, and it cannot ask them again.
// The allow-list of that format has already limited it to linear sums and variances. This counts the cells
// that a disclosure rule would judge, and the rows that only one operand of a filter's OR admits. Those cover
// four summed values of one table, each a column or a piecewise linear function of columns without NULLs.
#pragma once

#include "compiler/lineage/cells.h"

namespace tercet {

// `rows` is the input of `aggregate`. Throws DetailError if no count can protect the rows.
Cells ListEarlierCells(Aggregate aggregate, const SummedRows& rows, PlanAnalyzer& analyzer,
                       const std::string& recipient, ColumnId& next_id);

}  // namespace tercet
