// Building blocks for code that rewrites plans.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "plan/plan.h"

namespace tercet {

using ExpressionMapper = std::function<ExpressionPtr(const ExpressionPtr&)>;
using PlanMapper = std::function<PlanPtr(const PlanPtr&)>;
using Substitution = std::map<ColumnId, ExpressionPtr>;

// The expressions that `op` holds, without their subexpressions.
std::vector<ExpressionPtr> GetExpressions(const Operator& op);
// The input columns that the expressions of `op` read.
ColumnSet GetReferencedColumns(const Operator& op);
// Applies `mapper` to each expression of GetExpressions(op).
Operator MapExpressions(Operator op, const ExpressionMapper& mapper);

// Returns `plan` over `inputs`; `plan` itself if they are its inputs already. The columns that a Filter,
// Join, Window or Sort passes through follow the new inputs.
PlanPtr ReplaceInputs(const PlanPtr& plan, std::vector<PlanPtr> inputs);
// Applies `mapper` once to each node, after its inputs were replaced. Shared nodes stay shared.
PlanPtr TransformBottomUp(const PlanPtr& plan, const PlanMapper& mapper);
// Each node once, inputs before their parents.
std::vector<PlanPtr> ListNodes(const PlanPtr& plan);

// The ColumnIds of `columns`, in order.
std::vector<ColumnId> GetColumnIds(const std::vector<PlanColumn>& columns);

}  // namespace tercet
