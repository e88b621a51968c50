// Finds the operators with several valid results that a rewrite has copied. Each copy could choose another.
#pragma once

#include <map>

#include "plan/properties.h"

namespace tercet {

// For each column of a copied subplan, that of the original.
using ColumnOrigins = std::map<ColumnId, ColumnId>;

struct CopiedResults {
  // Of floating-point calls in cleartext. It suffices to pass them to MarkReproducibleCalls.
  ColumnSet cleartext_results;
  // A limit or window that depends on ties, or a floating-point call on shares that is not below a barrier.
  bool has_other_results = false;
};

// Omits the calls whose last bit matters in no copy.
CopiedResults FindCopiedResults(const PlanPtr& plan, const ColumnOrigins& origins, PlanAnalyzer& analyzer);

}  // namespace tercet
