// The row order of a plan, which is that of a Sort below any number of Project nodes.
#pragma once

#include <cstdint>
#include <optional>

#include "plan/plan.h"

namespace tercet::importer {

// Removes the Sort that orders `plan`, unless it has a LIMIT or OFFSET.
PlanPtr RemoveOrder(const PlanPtr& plan);
// Merges LIMIT and OFFSET into the Sort that orders `plan`, or adds a Sort without keys.
PlanPtr ApplyLimit(const PlanPtr& plan, std::optional<uint64_t> limit, uint64_t offset);

}  // namespace tercet::importer
