#include "local/query/scan_branch.h"

#include <algorithm>

namespace tercet {
namespace {

using Branches = std::optional<std::vector<ScanBranch>>;

ScanBranch FlattenScan(const TableDefinition& table, const Scan& scan) {
  Scan full_scan{.table = scan.table};
  std::vector<PlanColumn> columns;
  for (size_t i = 0; i < table.columns.size(); ++i) {
    full_scan.column_indexes.push_back(i);
    columns.push_back({static_cast<ColumnId>(i), table.columns[i].type});
  }
  ScanBranch branch{.source = MakeNode(std::move(full_scan), {}, columns), .is_public = table.is_public};
  for (const size_t column : scan.column_indexes) branch.outputs.push_back(MakeColumn(columns[column]));
  return branch;
}

// `branch` has a Scan as its source.
ScanBranch ShiftColumnIds(ScanBranch branch, ColumnId offset) {
  std::vector<PlanColumn> columns = branch.source->columns;
  Substitution shifted;
  for (PlanColumn& column : columns) {
    shifted[column.id] = MakeColumn(column.id + offset, column.type);
    column.id += offset;
  }
  branch.source = MakeNode(branch.source->op, {}, std::move(columns));
  for (ExpressionPtr& conjunct : branch.conjuncts) conjunct = Substitute(conjunct, shifted);
  for (ExpressionPtr& output : branch.outputs) output = Substitute(output, shifted);
  return branch;
}

// The IDs that `conjunct` equates, if one is below `boundary` and the other is not.
std::optional<std::pair<ColumnId, ColumnId>> GetEquatedColumns(const ExpressionPtr& conjunct,
                                                               ColumnId boundary) {
  const auto is_column = [](const ExpressionPtr& argument) {
    return argument->kind == ExpressionKind::kColumn;
  };
  if (conjunct->function != "=" || !std::ranges::all_of(conjunct->arguments, is_column)) return std::nullopt;
  const auto [first, second] = std::minmax(conjunct->arguments[0]->column, conjunct->arguments[1]->column);
  if (first >= boundary || second < boundary) return std::nullopt;
  return std::pair(first, second);
}

std::optional<ScanBranch> JoinLookup(const PlanPtr& join, size_t lookup_side, ScanBranch branch,
                                     const ScanBranch& unshifted_lookup) {
  std::vector<PlanColumn> columns = branch.source->columns;
  const auto boundary = static_cast<ColumnId>(columns.size());
  const ScanBranch lookup = ShiftColumnIds(unshifted_lookup, boundary);
  columns.insert(columns.end(), lookup.source->columns.begin(), lookup.source->columns.end());
  Substitution outputs = GetBranchOutputs(join->inputs[1 - lookup_side], branch);
  outputs.merge(GetBranchOutputs(join->inputs[lookup_side], lookup));

  branch.conjuncts.insert(branch.conjuncts.end(), lookup.conjuncts.begin(), lookup.conjuncts.end());
  std::set<std::pair<ColumnId, ColumnId>> equated_columns;
  for (const ExpressionPtr& conjunct :
       SplitConjunction(Substitute(join->GetIf<Join>()->condition, outputs))) {
    if (const auto equated = GetEquatedColumns(conjunct, boundary)) {
      equated_columns.insert(*equated);
    } else {
      branch.conjuncts.push_back(conjunct);
    }
  }
  if (equated_columns.empty()) return std::nullopt;
  std::vector<ExpressionPtr> equalities;
  equalities.reserve(equated_columns.size());
  for (const auto& [first, second] : equated_columns) {
    equalities.push_back(MakePredicate("=", {MakeColumn(columns[first]), MakeColumn(columns[second])}));
  }
  branch.source = MakeNode(Join{JoinType::kInner, MakeConjunction(std::move(equalities))},
                           {branch.source, lookup.source}, std::move(columns));
  branch.outputs.clear();
  for (const PlanColumn& column : join->columns) branch.outputs.push_back(outputs.at(column.id));
  return branch;
}

bool IsLookup(const std::vector<ScanBranch>& branches) {
  return branches.size() == 1 && branches[0].is_public && branches[0].source->GetIf<Scan>() != nullptr;
}

Branches FlattenInnerJoin(const PlanPtr& join, const std::vector<std::vector<ScanBranch>>& sides) {
  const size_t lookup_side = IsLookup(sides[1]) ? 1 : 0;
  if (!IsLookup(sides[lookup_side])) return std::nullopt;
  std::vector<ScanBranch> branches;
  for (const ScanBranch& branch : sides[1 - lookup_side]) {
    auto joined = JoinLookup(join, lookup_side, branch, sides[lookup_side][0]);
    if (!joined) return std::nullopt;
    branches.push_back(std::move(*joined));
  }
  return branches;
}

// `plan` is a Filter, Project or Union, and `branch` belongs to its `input`.
ScanBranch ApplyOperator(const PlanPtr& plan, const PlanPtr& input, ScanBranch branch) {
  const Substitution outputs = GetBranchOutputs(input, branch);
  if (const auto* filter = plan->GetIf<Filter>()) {
    std::ranges::move(SplitConjunction(Substitute(filter->predicate, outputs)),
                      std::back_inserter(branch.conjuncts));
  } else if (const auto* project = plan->GetIf<Project>()) {
    branch.outputs.clear();
    for (const ExpressionPtr& expression : project->expressions)
      branch.outputs.push_back(Substitute(expression, outputs));
  }
  return branch;
}

}  // namespace

Substitution GetBranchOutputs(const PlanPtr& plan, const ScanBranch& branch) {
  Substitution outputs;
  for (size_t i = 0; i < plan->columns.size(); ++i) outputs[plan->columns[i].id] = branch.outputs[i];
  return outputs;
}

Branches FlattenScans(const Federation& federation, const PlanPtr& plan) {
  if (const auto* scan = plan->GetIf<Scan>())
    return std::vector{FlattenScan(federation.tables.at(scan->table), *scan)};
  const auto* join = plan->GetIf<Join>();
  if (join ? join->type != JoinType::kInner
           : !plan->GetIf<Filter>() && !plan->GetIf<Project>() && !plan->GetIf<Union>()) {
    return std::nullopt;
  }
  std::vector<std::vector<ScanBranch>> inputs;
  for (const PlanPtr& input : plan->inputs) {
    Branches branches = FlattenScans(federation, input);
    if (!branches) return std::nullopt;
    inputs.push_back(std::move(*branches));
  }
  if (join) return FlattenInnerJoin(plan, inputs);
  std::vector<ScanBranch> branches;
  for (size_t i = 0; i < inputs.size(); ++i) {
    for (ScanBranch& branch : inputs[i])
      branches.push_back(ApplyOperator(plan, plan->inputs[i], std::move(branch)));
  }
  return branches;
}

}  // namespace tercet
