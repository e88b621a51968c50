// Finds the column that names the entities of a union's input, as a rule's column names the contributors of
// another input.
#pragma once

#include <optional>
#include <set>

#include "catalog/federation.h"
#include "plan/plan.h"

namespace tercet {

struct EntityPlan {
  PlanPtr plan;  // with all columns of the original
  PlanColumn column;
};

// Makes `scan` output the column `column_index` of its table.
EntityPlan AddScanColumn(const PlanPtr& scan, size_t column_index, const Federation& federation,
                         ColumnId& next_id);

// Whether the output `column` of `tree` is a literal, also in only one input of a union.
bool IsPlaceholderColumn(const PlanPtr& tree, ColumnId column);

// Makes `tree`, which defines each column once, output one of `candidates` for each of its rows. std::nullopt
// if it reads none, or if that could change its rows.
std::optional<EntityPlan> AddEntityColumn(const PlanPtr& tree, const std::set<ColumnReference>& candidates,
                                          const Federation& federation, ColumnId& next_id);

}  // namespace tercet
