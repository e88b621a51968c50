// The parts of an aggregate's argument that a disclosure rule judges.
//
//   x + 2 * y * floor(z)      terms: x, 2 * y * floor(z)      operands: y, floor(z), z
#pragma once

#include <set>
#include <vector>

#include "compiler/lineage/summand.h"

namespace tercet {

// The projections above `source`, which is the scan, or the last aggregate or union of its rows.
struct ExposedRows {
  PlanPtr plan;  // they also output their operands
  PlanPtr source;
  Substitution definitions;
  ColumnSet derived_columns;  // those of `source`, and what is computed from them
};

// The parts of one summand that read the table.
class TermCollector {
 public:
  TermCollector(const ExposedRows& rows, const Summand& summand);

  std::vector<Summand> terms;     // which it adds or chooses among
  std::vector<Summand> operands;  // of its other functions
  bool has_known_term = false;    // one that does not read the table

 private:
  void CollectOperand(const ExpressionPtr& operand, const std::vector<ExpressionPtr>& conditions,
                      bool is_added);
  void CollectParts(const Summand& summand, bool is_added);

  const ExposedRows& rows_;
  std::set<ExpressionPtr> visited_;  // definitions share their operands
};

// `summand`, and the terms and operands that `collector` found in it.
std::vector<Summand> ListParts(const Summand& summand, const TermCollector& collector);

// `summand` without any of its constant factors, also those within a product of columns.
Summand RemoveFactors(const ExposedRows& rows, Summand summand);

// The terms of `summand` that have no terms themselves, without their factors.
std::vector<Summand> ListSimpleTerms(const ExposedRows& rows, const Summand& summand);

// The columns of the scan that `aggregate` and its `rows` read exactly once, so that no group, filter or join
// makes a factor of them constant. Empty above an inner aggregate or a union, and if `rows` scan the table
// twice.
ColumnSet ListSingleUseColumns(const Aggregate& aggregate, const ExposedRows& rows);

// The groups of the table's numeric columns that can cancel each other within `terms`, which are results of
// ListSimpleTerms. Each column is under its term's conditions. Empty if all `terms` are products of such
// columns, which cancel only as they are written. A column is grouped with no other term if it is multiplied
// or divided by a *unique factor*: another column, or one plus a constant, that no other factor reads, or a
// strictly monotone function of such a factor whose column is one of `single_use_columns`.
std::vector<std::vector<Summand>> ListCancellableColumns(const ExposedRows& rows,
                                                         const std::vector<Summand>& terms,
                                                         const ColumnSet& single_use_columns = {});

}  // namespace tercet
