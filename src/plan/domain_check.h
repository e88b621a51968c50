// A plan relies on the domains of all columns that its statement reads, also of those that it folds away.
// An owner checks a changed domain wherever a relation scans its column, so each such column gets a relation
// that only scans it.
#pragma once

#include "catalog/federation.h"
#include "plan/plan.h"

namespace tercet {

// A relation without rows.
PlanPtr MakeDomainCheck(const TableDefinition& table, size_t column_index);
// `plan` without its scan if MakeDomainCheck built it; otherwise `plan`.
PlanPtr SkipDomainCheck(const PlanPtr& plan);

}  // namespace tercet
