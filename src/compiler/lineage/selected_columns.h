// Finds the table columns among whose values the conditions and expressions of a plan select.
#pragma once

#include <map>
#include <set>

#include "compiler/lineage/output_lineage.h"
#include "compiler/lineage/value_selection.h"

namespace tercet {

struct SelectedColumns {
  std::map<ColumnReference, Selectivity> selectivities;
  // The numeric columns with a test that fraction_selection.h does not list.
  std::set<ColumnReference> narrowed_numbers;
  // The private columns that are joined to a public table whose other values a condition or an output tests.
  std::set<ColumnReference> publicly_selected;
  // The private columns that are related to public ones by anything but one equality of unchanged values.
  std::set<ColumnReference> indirectly_matched;
};

SelectedColumns ListSelectedColumns(
    const PlanPtr& plan, const Federation& federation,
    const ColumnPredicate& has_many_values = [](const ColumnReference&) { return true; });

}  // namespace tercet
