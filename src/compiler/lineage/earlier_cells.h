// The cells of an aggregate that is detail today, in a batch that log format 4 accepted under the guard.
//
// Its owners approved an answer that is withheld if it rests on a single row, and it cannot ask them again.
// The allow-list of that format has already limited it to linear sums and variances, so this only counts: the
// cells that a disclosure rule would judge, and the rows that only one operand of a filter's OR admits.
#pragma once

#include "compiler/lineage/cells.h"

namespace tercet {

// `rows` is the input of `aggregate`. Throws DetailError if no count can protect the rows.
Cells ListEarlierCells(Aggregate aggregate, const SummedRows& rows, const Catalog& catalog,
                       ColumnId& next_id);

}  // namespace tercet
