// Traces each output column of a query to the table columns that it comes from, and tells whether it still
// holds the values of single rows.
//
//   SELECT currency, sum(amount) FROM loans GROUP BY currency    currency: kGroup     amount: kAggregate
//   SELECT DISTINCT amount FROM loans                            amount: kRowValue, if amount is protected
//   SELECT currency FROM loans WHERE amount > 0                  currency: kRowValue  amount: kRowSelector
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "catalog/federation.h"
#include "compiler/lineage/factors.h"
#include "compiler/lineage/known_values.h"
#include "compiler/lineage/value_selection.h"
#include "plan/plan.h"
#include "plan/value_bounds.h"

namespace tercet {

enum class SourceUse {
  kRowValue,     // the output is computed from the column's value in one row
  kRowSelector,  // that value decides whether the output row exists, or its position
  kGroup,        // the output labels a group of several rows
  kAggregate,    // the output summarizes the column over such a group
  kPickedValue,  // the output is the value of one of the group's rows, such as a maximum or a median
};

struct OutputSource {
  SourceUse use = SourceUse::kRowValue;
  ColumnReference column;
  bool is_from_small_group = false;  // a kRowValue that is an aggregate of a group with few rows

  auto operator<=>(const OutputSource&) const = default;
};

// What the tracing needs to know beyond the policy. The defaults identify rows by unique keys only.
struct LineageOptions {
  using ColumnPredicate = std::function<bool(const ColumnReference&)>;

  ColumnPredicate has_many_values = [](const ColumnReference&) { return true; };
  // A group per value of a protected column counts as a single row of its table.
  ColumnPredicate is_protected = [](const ColumnReference&) { return false; };
  // Whether the recipient may see every row of `table`.
  std::function<bool(const std::string& table)> is_releasable = [](const std::string&) { return false; };
  // Whether most values of `keys[key_index]` of `table` occur in a single row.
  std::function<bool(const std::string& table, size_t key_index)> is_nearly_unique =
      [](const std::string&, size_t) { return false; };
  // A public bound on the number of values of `expression` on the rows of `input`.
  std::function<uint64_t(const PlanPtr& input, const ExpressionPtr& expression)> count_results =
      [](const PlanPtr&, const ExpressionPtr&) { return UINT64_MAX; };
  // The bounds of a column whose values are public, or the recipient's choice.
  std::function<std::optional<lineage::Factor>(const ColumnReference&)> bound_chosen_values =
      [](const ColumnReference&) { return std::nullopt; };
  // The values of a public column.
  std::function<lineage::KnownValues(const ColumnReference&)> list_public_values =
      [](const ColumnReference&) { return std::nullopt; };
  // A public bound on the rows of `table`.
  std::function<uint64_t(const std::string& table)> count_rows = [](const std::string&) {
    return UINT64_MAX;
  };
  // A public bound on the combinations of the values of `columns` of `table`.
  std::function<uint64_t(const std::string& table, const std::set<size_t>& columns)> count_combinations =
      [](const std::string&, const std::set<size_t>&) { return UINT64_MAX; };
  // A public bound on the rows of `table` that have equal values of `columns`.
  std::function<uint64_t(const std::string& table, const std::set<size_t>& columns)> count_matches =
      [](const std::string&, const std::set<size_t>&) { return UINT64_MAX; };
  // The rows of `plan`, or null if the compiler cannot evaluate it. They outlive the tracing.
  std::function<const std::vector<SqlRow>*(const PlanPtr& plan)> evaluate_plan = [](const PlanPtr&) {
    return nullptr;
  };
  // The public bounds of `expression` on the rows of `input`.
  std::function<ValueBounds(const PlanPtr& input, const ExpressionPtr& expression)> get_bounds =
      [](const PlanPtr&, const ExpressionPtr& expression) {
        return ValueBounds{.range = IsExactType(expression->type) ? GetTypeRange(expression->type) : Range()};
      };
  // Whether a column would be protected, but for its repeated dates.
  ColumnPredicate is_repeated_date = [](const ColumnReference&) { return false; };
  // Whether a column of a releasable table would have many values, but for its repeated dates.
  ColumnPredicate has_many_chosen_dates = [](const ColumnReference&) { return false; };
  // Whether an earlier release added the large public table of a column, so that only statistics describe it.
  ColumnPredicate predates_logged_rows = [](const ColumnReference&) { return false; };
  // IsSmallKey, of a hidden table.
  ColumnPredicate is_small_key = [](const ColumnReference&) { return false; };
  // Whether a public column has several rows per value.
  ColumnPredicate is_coarse_label = [](const ColumnReference&) { return false; };
  // Whether a group per result of an aggregate counts as that aggregate's group, unless count_results is
  // small.
  bool expands_summaries = false;
  // Whether the ranges of row numbers are judged. That needs has_many_values, to tell keys from categories.
  bool traces_positions = false;
  // AdmitsLargeCount.
  std::function<bool(const ExpressionPtr& condition, const PlanColumn& count)> admits_large_count =
      [](const ExpressionPtr&, const PlanColumn&) { return true; };
};

struct OutputLineage {
  std::vector<std::set<OutputSource>> sources;  // parallel to the query's columns
  // The columns by whose exact values the answer's rows are grouped, even if it does not output them.
  std::set<ColumnReference> grouping_columns;
  std::map<ColumnReference, Selectivity> selected_columns;
  // The private columns that are joined to a public table whose other values a condition or an output tests.
  std::set<ColumnReference> publicly_selected_columns;
  // The hidden dates whose single days some groups name by a calendar's labels, or beside a key.
  std::set<ColumnReference> separated_dates;
};

OutputLineage TraceOutputs(const Query& query, const Federation& federation,
                           const LineageOptions& options = {});

}  // namespace tercet
