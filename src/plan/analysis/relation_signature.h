// Names the rows and columns of a local or public plan by what they compute, so that a bound published for
// one plan applies to its variants. Names do not depend on ColumnIds, projections, unused columns and calls,
// the order of inner joins of different tables, or the position of conjuncts among those joins.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "plan/properties.h"

namespace tercet {

// Plans with equal `id` have corresponding rows at each owner. Columns with equal names have equal values in
// those rows, unless they depend on ties. A small public table's rows are part of its name. Those of a large
// one are not, so no statistic reads it.
struct RelationSignature {
  // The rows are those of the cross product of `sources` that satisfy all `conjuncts`.
  std::set<std::string> sources;
  std::set<std::string> conjuncts;
  std::map<ColumnId, std::string> column_names;
  std::string id;

  std::string GetName(const ExpressionPtr& expression) const;
};

// PlanAnalyzer::GetSignature caches the result. `table_names` caches the hashes of public tables.
RelationSignature ComputeSignature(const PlanPtr& plan, PlanAnalyzer& analyzer,
                                   std::map<std::string, std::string>& table_names);

// `key` by name, without the expressions that are constant at each owner of `input`.
std::map<std::string, ExpressionPtr> NameKey(const PlanPtr& input, const std::vector<ExpressionPtr>& key,
                                             PlanAnalyzer& analyzer);

}  // namespace tercet
