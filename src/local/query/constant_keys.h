// Removes constants, such as the owner column, from groups, window partitions and join keys.
//
//   GROUP BY bank_id, customer                    ->  GROUP BY customer
//   ON a.bank_id = b.bank_id AND a.loan = b.loan  ->  ON a.loan = b.loan
//
// DuckDB groups by a single column once per entry of its dictionary instead of once per row, and operators
// on equal keys need no exchange between them.
#pragma once

#include "local/query/size_estimator.h"

namespace tercet {

PlanPtr RemoveConstantKeys(const PlanPtr& plan, const OwnerData& data);

}  // namespace tercet
