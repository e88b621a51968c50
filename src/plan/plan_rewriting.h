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
// The calls of `plan`, each with its output. Empty unless it is an Aggregate or a Window.
std::vector<std::pair<AggregateCall, PlanColumn>> ListCalls(const PlanPtr& plan);
// Applies `mapper` to each expression of GetExpressions(op).
Operator MapExpressions(Operator op, const ExpressionMapper& mapper);

// Returns `plan` over `inputs`; `plan` itself if they are its inputs already. The columns that a Filter,
// Join, Window or Sort passes through follow the new inputs. A new input of a Union is matched to the old one
// by ColumnId if it outputs all of the old one's, and by position otherwise.
PlanPtr ReplaceInputs(const PlanPtr& plan, std::vector<PlanPtr> inputs);
// Like ReplaceInputs, with `op`, an operator of the same kind that defines the same columns.
PlanPtr RebuildNode(const PlanPtr& plan, Operator op, std::vector<PlanPtr> inputs);
PlanPtr MapInputs(const PlanPtr& plan, const PlanMapper& mapper);
// Applies `mapper` once to each node, after its inputs were replaced. Shared nodes stay shared.
PlanPtr TransformBottomUp(const PlanPtr& plan, const PlanMapper& mapper);
// Each node once, inputs before their parents.
std::vector<PlanPtr> ListNodes(const PlanPtr& plan);

using ScannedColumns = std::map<std::string, std::set<size_t>>;  // column indexes, by table
ScannedColumns ListScannedColumns(const PlanPtr& plan);

// `mark` is the last output of a mark join, and is ignored for other types.
PlanPtr MakeJoin(JoinType type, PlanPtr left, PlanPtr right, ExpressionPtr condition,
                 const PlanColumn& mark = {});
// A Project with the outputs `columns`, each defined by `definitions` or else passed through. Returns `input`
// if that would change nothing.
PlanPtr MakeProjection(PlanPtr input, const std::vector<PlanColumn>& columns,
                       const Substitution& definitions);
// The expression of each output of the Project `plan`, or of each group of the Aggregate `plan`.
Substitution GetDefinitions(const PlanPtr& plan);
// Replaces each column of `from` by the column of `to` with the same index.
Substitution MapColumnsByIndex(const PlanPtr& from, const PlanPtr& to);

// A copy of `plan` as a tree in which each column is defined once, with ids from `next_id` upwards. Outputs
// correspond by position. Throws UserError if expanding the shared nodes gives too large a tree.
PlanPtr CopyWithFreshIds(const PlanPtr& plan, ColumnId& next_id);

// The ColumnIds of `columns`, in order.
std::vector<ColumnId> GetColumnIds(const std::vector<PlanColumn>& columns);
bool Intersects(const ColumnSet& left, const ColumnSet& right);

}  // namespace tercet
