// Traces each output column of a query to the table columns that it comes from, and tells whether it still
// holds the values of single rows.
//
//   SELECT currency, sum(amount) FROM loans GROUP BY currency    currency: kGroup     amount: kAggregate
//   SELECT DISTINCT amount FROM loans                            amount: kRowValue, if amount is protected
//   SELECT currency FROM loans WHERE amount > 0                  currency: kRowValue  amount: kRowSelector
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "catalog/federation.h"
#include "plan/plan.h"

namespace tercet {

enum class SourceUse {
  kRowValue,     // the output is computed from the column's value in one row
  kRowSelector,  // that value decides whether the output row exists, or its position
  kGroup,        // the output labels a group of several rows
  kAggregate,    // the output summarizes the column over such a group
};

struct OutputSource {
  SourceUse use = SourceUse::kRowValue;
  ColumnReference column;

  auto operator<=>(const OutputSource&) const = default;
};

// What the tracing needs to know beyond the policy. The defaults identify rows by unique keys only.
struct LineageOptions {
  using ColumnPredicate = std::function<bool(const ColumnReference&)>;

  ColumnPredicate has_many_values = [](const ColumnReference&) { return true; };
  // A group per value of a protected column counts as a single row of its table.
  ColumnPredicate is_protected = [](const ColumnReference&) { return false; };
  // A public bound on the number of values of `expression` on the rows of `input`.
  std::function<uint64_t(const PlanPtr& input, const ExpressionPtr& expression)> count_results =
      [](const PlanPtr&, const ExpressionPtr&) { return UINT64_MAX; };
};

struct OutputLineage {
  std::vector<std::set<OutputSource>> sources;  // parallel to the query's columns
  // The columns by whose exact values the answer's rows are grouped, even if it does not output them.
  std::set<ColumnReference> grouping_columns;
};

OutputLineage TraceOutputs(const Query& query, const Federation& federation,
                           const LineageOptions& options = {});

}  // namespace tercet
