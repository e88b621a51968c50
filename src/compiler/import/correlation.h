// Removes a subquery's dependence on its outer rows.
//
// DuckDB flattens a correlated subquery as in Neumann and Kemper, "Unnesting Arbitrary Queries" (2015): the
// subquery reads the *domain*, which is the distinct correlated values of the outer rows, and passes the
// domain's columns up to a join with the outer rows. On shares, the domain costs a secret DISTINCT and a
// second join. So the importer puts a placeholder in its stead, and tries to pull the correlated predicates
// up:
//
//   Join(outer, Aggregate[d](Filter[t.k = d](t x domain)), outer.k = d)
//     => Join(outer, Aggregate[t.k](t), outer.k = t.k)
//
// Any predicate passes filters, projections and inner joins, and equalities pass aggregates and windows
// whose expressions can neither fail nor overflow.
#pragma once

#include <optional>
#include <vector>

#include "compiler/import/plan_builder.h"

namespace tercet::importer {

struct CorrelationDomain {
  size_t id = 0;                      // unique within the query
  std::vector<ExpressionPtr> values;  // over the outer plan; empty for an uncorrelated subquery
  // Over the outer plan. The query discards the outer rows that fail one, so the subquery need not run for
  // them.
  std::vector<ExpressionPtr> filters;
};

// A leaf with one column per value of `domain`. It must not survive the import.
PlanPtr AddDomainPlaceholder(PlanBuilder& builder, const CorrelationDomain& domain);

// The input of the inner or left join `plan` that has all of `columns` and is not padded, if the join is
// secret and keeps its row bound. An operator that needs only those columns may be local on that input.
std::optional<size_t> FindCheaperSource(PlanBuilder& builder, const PlanPtr& plan, const ColumnSet& columns);

// For one outer row, the subquery's rows are the rows of `plan` that satisfy `predicates`.
struct PulledSubquery {
  PlanPtr plan;  // reads nothing of the outer row; null stands for one row without columns
  std::vector<ExpressionPtr> predicates;  // over `plan` and the outer plan
  Substitution computed;                  // likewise; the subquery's columns that `plan` does not output
  bool has_at_most_one_row = false;       // for each outer row
  ColumnSet row_numbers;                  // columns that number the rows of each outer row from 1
};

struct Decorrelation {
  PlanPtr outer;  // the same rows as before, possibly with more columns
  PulledSubquery subquery;
};

// Pulls up `condition`, which is over `outer` and `subquery`, together with the subquery's own correlated
// predicates. Where that is impossible, replaces the placeholders by the real domain instead.
Decorrelation Decorrelate(PlanBuilder& builder, const PlanPtr& outer, const CorrelationDomain& domain,
                          const PlanPtr& subquery, const ExpressionPtr& condition);

struct JoinResult {
  PlanPtr plan;
  Substitution computed;  // the subquery's columns that `plan` does not output
};

JoinResult BuildLeftJoin(PlanBuilder& builder, const Decorrelation& decorrelation);

// True if `plan` still reads a domain, so that PlanAnalyzer cannot analyze it.
bool HasPlaceholder(const PlanPtr& plan);

}  // namespace tercet::importer
