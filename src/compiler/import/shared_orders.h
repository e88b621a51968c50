// Finds the orders whose ties several parts of a query must break in the same way.
//
// A call breaks ties by its own argument, and a limit or a window by the columns of its own input. So the
// importer appends a row_number() to such an order, whose copies UnifyRepeatedSubplans gives one result.
#pragma once

#include <set>

#include "compiler/import/bound_json.h"

namespace tercet::importer {

// The ORDER BY, LIMIT and window operators in `plan` whose order has several readers, among them a call that
// is not in `unread_calls`. The readers of a CTE's references and of an operator's repetitions add up.
std::set<const Json*> ListSharedOrders(const Json& plan, const std::set<const Json*>& unread_calls);

}  // namespace tercet::importer
