// Gives an order one sequence of its tied rows, if several parts of a query depend on it.
//
// A call breaks ties by its own argument, and a limit or a window by the columns of its own input. So a
// shared order gets each column that any of them reads as a further key. Rows that still tie are
// interchangeable.
#pragma once

#include <map>
#include <set>

#include "catalog/federation.h"
#include "compiler/import/bound_json.h"
#include "compiler/import/plan_builder.h"

namespace tercet::importer {

struct SharedOrder {
  std::set<size_t> read_outputs;  // indexes, in the operator or any of its repetitions
  bool orders_answer = false;
};

// By ORDER BY, LIMIT or window operator in `plan`: the orders with several readers, among them a call that is
// not in `unread_calls`. The readers of a CTE's references and of an operator's repetitions add up.
std::map<const Json*, SharedOrder> ListSharedOrders(const Json& plan, const Federation& federation,
                                                    const std::set<const Json*>& unread_calls);

// Appends the keys that break the ties of `relation.order`, which is `shared`.
void BreakSharedTies(PlanBuilder& builder, const SharedOrder& shared, Relation& relation);

}  // namespace tercet::importer
