// Lays out the local input of a quantile window in few, long sorted runs, for secure/windows/sorted_runs.h.
#pragma once

#include <optional>

#include "secure/inputs/keyed_relation.h"
#include "secure/secure_context.h"

namespace tercet {

struct SortedLayout {
  KeyedRelation relation;  // its key begins with `columns`
  std::vector<ColumnId> columns;
  size_t partition_count = 1;
};

// std::nullopt unless the local `plan` is the input of such a window, and the layout makes it cheaper.
std::optional<SortedLayout> ChooseSortedLayout(SecureContext& context, const PlanPtr& plan);

}  // namespace tercet
