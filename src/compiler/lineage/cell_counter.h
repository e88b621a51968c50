// Adds to an aggregate the calls that tell whether a cell (cells.h) rests on one row or one entity.
#pragma once

#include <vector>

#include "compiler/lineage/summed_rows.h"

namespace tercet {

// `key`, or a short hash of it, whose extremes are cheap.
ExpressionPtr ShortenKey(const ExpressionPtr& key);

// Holds if one of `tests` does.
ExpressionPtr MakeDisjunction(std::vector<ExpressionPtr> tests);

// Tests of the number of entities that a cell has of one HiddenSource.
struct CellSize {
  ExpressionPtr has_rows;
  ExpressionPtr is_small;  // exactly one row or entity
  ExpressionPtr is_large;  // more
};

class CellCounter {
 public:
  // `input` replaces that of the Aggregate `plan`. `analyzer` and `next_id` must outlive the object.
  CellCounter(const PlanPtr& plan, PlanPtr input, PlanAnalyzer& analyzer, ColumnId& next_id);
  // For a new aggregate of `input` by `groups`.
  CellCounter(std::vector<ExpressionPtr> groups, PlanPtr input, PlanAnalyzer& analyzer, ColumnId& next_id);

  CellSize MeasureCell(const ExpressionPtr& cell, const HiddenSource& source);
  // Appends tests, of which one holds if `cell` has exactly one row or entity of `source`, or too few rows.
  void AppendViolations(ExpressionPtr cell, const HiddenSource& source, bool needs_three_rows,
                        std::vector<ExpressionPtr>& violations);
  // Holds if the counts that `cells` divide, which are Cells::count_cells, can be combined so that they show
  // one row or entity of `source`. Unless `is_witness` is null, only the rows that satisfy it make a cell
  // large.
  ExpressionPtr TestCountCells(const std::vector<ExpressionPtr>& cells, const HiddenSource& source,
                               const ExpressionPtr& is_witness = nullptr);
  // Compares the number of rows in `cell` with `row_count`.
  ExpressionPtr CompareCount(Function comparison, const ExpressionPtr& cell, int row_count);

  // The aggregate with the calls that those expressions read.
  PlanPtr BuildNode() const { return MakeNode(aggregate_, {input_}, columns_); }
  // A counter for the rows of BuildNode(), grouped by its first `group_count` outputs.
  CellCounter AggregateByFirstGroups(size_t group_count) const;
  // Joins `plan`, whose first outputs are the groups, with BuildNode().
  PlanPtr JoinByGroups(const PlanPtr& plan) const;

 private:
  ExpressionPtr CompareExtremes(Function comparison, const ExpressionPtr& key, const ExpressionPtr& cell);
  ExpressionPtr AddCall(AggregateCall call, const ExpressionPtr& cell, const SqlType& type);

  Aggregate aggregate_;
  std::vector<PlanColumn> columns_;
  const PlanPtr input_;
  PlanAnalyzer& analyzer_;
  ColumnId& next_id_;
};

}  // namespace tercet
