// Finds the conditions of a query that can single out a contributor although every released row meets the
// disclosure rule.
//
//   WHERE customer <> k GROUP BY k                       the groups overlap, and differ by one contributor
//   (SELECT sum(x) FROM t) - (... WHERE customer <> 7)   so do two occurrences of the table
//   CASE WHEN customer = 7 THEN name::INTEGER END        an error depends on one contributor
#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/federation.h"
#include "compiler/import/contributor_column.h"
#include "plan/plan.h"

namespace tercet {

class ContributorTests {
 public:
  // `aggregate` is the last aggregate over `scan`, and defines each column once. `column_index` is the rule's
  // column. `federation` must outlive the object.
  ContributorTests(const PlanPtr& aggregate, PlanPtr scan, size_t column_index, const Federation& federation);

  // Whether a test can put a row into several groups that differ by chosen contributors.
  bool HasOverlappingGroups() const;
  // Whether `predicate` reads joined rows that can repeat a row of the scan in several groups.
  bool ReadsSeries(const ExpressionPtr& predicate) const;
  // Whether this and `other`, an occurrence of the same table, can have the same rows but for contributors
  // that constants select.
  bool DiffersByContributors(const ContributorTests& other) const;
  // Whether constants select contributors.
  bool SelectsContributors() const { return !ListSelections(/*includes_exclusions=*/false).empty(); }
  // Adds to `rows`, the input of the aggregate, the columns that joins by an identifier make depend on it.
  void AddJoinedColumns(ContributorPlan& rows) const;
  // The table columns that have the name of the rule's column, or that a join equates with it.
  std::set<ColumnReference> ListEntityCandidates() const;

 private:
  // The index of the LeafColumn that stands for a count of a leaf's rows.
  static constexpr size_t kCountColumnIndex = SIZE_MAX;

  struct LeafColumn {
    PlanPtr leaf;      // a scan, constant rows, a union without the rule's scan, or a mark join
    size_t index = 0;  // in the table, or else in the leaf

    auto operator<=>(const LeafColumn&) const = default;
  };
  using LeafColumns = std::set<LeafColumn>;
  struct Test {
    ExpressionPtr predicate;   // no AND, OR or NOT
    bool is_conjunct = false;  // of a filter or a join condition
    bool is_in_last_call = false;
  };

  void TraceNode(const PlanPtr& node);
  void CollectTests(const ExpressionPtr& expression, bool is_conjunct, bool is_in_last_call,
                    std::set<ExpressionPtr>& visited);
  LeafColumns TraceValue(const ExpressionPtr& expression) const;
  // Extends `joined_`, `lookups_`, `identifiers_` and `attributes_` by the equalities among `tests_`.
  void FollowEqualities();
  void FollowEquality(const LeafColumns& from, const LeafColumns& to);
  const TableDefinition* FindTable(const PlanPtr& leaf) const;
  // Whether `predicate` is `a = b` or its negation, and no leaf occurs on both sides.
  bool ComparesLeaves(const ExpressionPtr& predicate) const;
  bool CanRepeatRows(const PlanPtr& leaf) const;
  // Fills `series_`.
  void FindSeries();
  // Fills `contributor_values_`.
  void FindContributorValues();
  // Whether the conjuncts `lower` and `upper` confine one value to the range between two columns of a series,
  // and those ranges are disjoint. A table's ranges count as disjoint unless the value is an identifier.
  bool FormsBands(const Test& lower, const Test& upper) const;
  bool IsBandLimit(const Test& test) const;
  // Whether `predicate` is IS NOT NULL of a value that a series alone selects from a row, as in UNPIVOT.
  bool TestsUnpivotedValue(const ExpressionPtr& predicate) const;
  bool CanSeparateContributors(const Test& test) const;
  // Whether a series can decide if `expression` depends on an identifier, as in `k = 0 OR customer <> 7`.
  bool CanSwitchIdentifierTest(const ExpressionPtr& expression) const;
  // Whether `expression` reads `selected_columns`, or applies constants to the rule's column.
  bool SelectsContributors(const ExpressionPtr& expression, const ColumnSet& selected_columns,
                           std::set<ExpressionPtr>& visited) const;
  // The columns below the aggregate whose values can differ for contributors that the query's constants
  // select.
  ColumnSet ListSelectedColumns() const;
  // The tests of identifiers against constants, with all columns replaced by one.
  std::vector<ExpressionPtr> ListSelections(bool includes_exclusions) const;
  // The conjuncts that compare a column of the scan with a constant, by column index.
  std::multimap<size_t, ExpressionPtr> ListConstantBounds() const;

  const Federation& federation_;
  PlanPtr aggregate_;
  PlanPtr scan_;
  std::map<ColumnId, LeafColumns> origins_;
  std::map<ColumnId, ExpressionPtr> definitions_;  // of the computed or renamed columns
  ColumnSet scan_copies_;                          // the columns that equal one of the scan
  ColumnSet contributor_values_;                   // computed from `contributors_`, outside of predicates
  std::vector<Test> tests_;
  std::vector<ExpressionPtr> compound_conjuncts_;  // those that are a column, an OR or a NOT
  std::vector<ExpressionPtr> calculations_;        // the operations that are no predicates
  std::set<ExpressionPtr> exclusions_;  // the tests of the conjuncts `a <> b`, `a > 0` and `a NOT IN (...)`
  LeafColumns grouped_;
  LeafColumns identifiers_;           // the rule's column, the unique keys, and what equals them
  LeafColumns contributors_;          // the rule's column, and what equals it
  LeafColumns joined_;                // equal to a value of `lookups_` or `attributes_`
  std::set<PlanPtr> lookups_;         // the scan, and the leaves that have one row for each of its rows
  std::set<PlanPtr> attributes_;      // the leaves that are joined by an identifier
  std::set<PlanPtr> ancestors_;       // of the scan, with the scan
  std::set<PlanPtr> optional_nodes_;  // in the right input of a left join, without the scan
  std::set<PlanPtr>
      series_;  // the leaves that can repeat rows, and are grouped by or tested against such a leaf
};

}  // namespace tercet
