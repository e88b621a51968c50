// What an import may do if one process evaluates the whole plan in cleartext, as on answer tables.
#pragma once

#include <functional>

#include "plan/plan.h"

namespace tercet {

namespace importer {
class PlanBuilder;
struct RecursiveCte;
}  // namespace importer

struct ImportOptions {
  // The order of a subquery also breaks the ties of an ORDER BY, of a window, of an ordered call, and of
  // arg_min, arg_max and mode. On shares, each further sort key would have a cost.
  bool breaks_ties_by_input_order = false;
  // Accepts TIMESTAMPTZ, in the time zone of the databases, and the collations of cleartext_types.h. Also
  // string_agg as a window function, and a LIMIT or OFFSET that is a subquery.
  bool permits_cleartext_types = false;
  // Accepts any aggregate over a RANGE or GROUPS offset (joined_frames.h), and lists and series of variable
  // length (variable_lists.h).
  bool uses_auxiliary_joins = false;
  // If set, replaces ExpandRecursiveCte. Returns the rows of the CTE, with their position as one more column.
  // If the step depends on the order of its working table, that has such a column too.
  std::function<PlanPtr(importer::PlanBuilder&, const importer::RecursiveCte&)> list_recursive_rows;
};

}  // namespace tercet
