// A plan relies on the domains of all columns that its statement reads, also of those that it folds away.
// An owner checks a changed domain wherever a relation scans its column, so each such column gets a relation
// that only scans it. A plan never relies on the domain table of any other column, such as a key that only
// the guard reads: that table is no input of the query, so its publisher can change it without an approval.
#pragma once

#include "catalog/catalog.h"
#include "plan/plan_rewriting.h"

namespace tercet {

// `catalog` with the domain tables of `read_columns` only. Each other column that has one becomes its own
// `domain_source`, for which Catalog::GetDomain knows no values.
Catalog IgnoreUnreadDomains(Catalog catalog, const ScannedColumns& read_columns);
// Whether IgnoreUnreadDomains has removed the domain table of `column`.
bool HasIgnoredDomain(const Catalog& catalog, const ColumnReference& column);

// A relation without rows.
PlanPtr MakeDomainCheck(const TableDefinition& table, size_t column_index);
// `plan` without its scan if MakeDomainCheck built it; otherwise `plan`.
PlanPtr SkipDomainCheck(const PlanPtr& plan);

}  // namespace tercet
