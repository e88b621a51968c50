// The few constants that columns can equal, such as the labels of a union's inputs.
#pragma once

#include <map>
#include <vector>

#include "catalog/federation.h"
#include "plan/plan.h"

namespace tercet {

// The possible values of each column. An empty or missing entry means that they are unknown.
using ColumnConstants = std::map<ColumnId, std::vector<ExpressionPtr>>;

// The few values that `expression` can have, given those of its columns. Empty if they are unknown.
std::vector<ExpressionPtr> ListConstants(const ExpressionPtr& expression, const ColumnConstants& constants);

// The constants of the outputs of `plan`, in the rows that come from its input `input_index`.
ColumnConstants PropagateConstants(const PlanPtr& plan, size_t input_index, const ColumnConstants& constants);

// The constants of the outputs of `plan`, from its literals and from declared domains.
ColumnConstants DeriveConstants(const PlanPtr& plan, const Federation& federation);

}  // namespace tercet
