#include "local/query/scan_branch.h"

#include <algorithm>

#include "local/snapshot/row_validation.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/substitution_size.h"

namespace tercet {
namespace {

ScanBranch WidenScan(const TableDefinition& table, const Scan& scan) {
  Scan full_scan{.table = scan.table};
  std::vector<PlanColumn> columns;
  for (size_t i = 0; i < table.columns.size(); ++i) {
    full_scan.column_indexes.push_back(i);
    columns.push_back({static_cast<ColumnId>(i), table.columns[i].type});
  }
  ScanBranch branch{.source = MakeNode(std::move(full_scan), {}, columns)};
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

// Removes the equalities of a column below `boundary` and one from `boundary` on, and returns them sorted.
std::vector<ExpressionPtr> ExtractEqualities(std::vector<ExpressionPtr>& conjuncts, ColumnId boundary) {
  std::map<std::pair<ColumnId, ColumnId>, ExpressionPtr> by_columns;
  std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    if (!IsCallOf(conjunct, {Function::kEqual}) || !std::ranges::all_of(conjunct->arguments, IsColumn))
      return false;
    const auto [left, right] = std::ranges::minmax(conjunct->arguments, {}, &Expression::column);
    if (left->column >= boundary || right->column < boundary) return false;
    by_columns[{left->column, right->column}] = MakePredicate(Function::kEqual, {left, right});
    return true;
  });
  std::vector<ExpressionPtr> equalities;
  equalities.reserve(by_columns.size());
  for (const auto& [columns, equality] : by_columns) equalities.push_back(equality);
  return equalities;
}

// Adds input `right_side` of `join`, whose source is a Scan, to the branch of the other input.
std::optional<ScanBranch> JoinBranches(const PlanPtr& join, size_t right_side, ScanBranch branch,
                                       const ScanBranch& unshifted_right) {
  const auto& [type, condition, summed_matches] = std::get<Join>(join->op);
  const auto boundary = static_cast<ColumnId>(branch.source->columns.size());
  ScanBranch right = ShiftColumnIds(unshifted_right, boundary);
  Substitution outputs = GetBranchOutputs(join->inputs[1 - right_side], branch);
  outputs.merge(GetBranchOutputs(join->inputs[right_side], right));
  std::vector<ExpressionPtr> residuals = SplitConjunction(Substitute(condition, outputs));
  std::vector<ExpressionPtr> equalities = ExtractEqualities(residuals, boundary);
  if (equalities.empty() || (type != JoinType::kInner && !residuals.empty())) return std::nullopt;
  if (type == JoinType::kInner) {
    branch.conjuncts.insert(branch.conjuncts.end(), right.conjuncts.begin(), right.conjuncts.end());
    AppendConjuncts(branch.conjuncts, residuals);
  } else {
    right.source = MakeFilter(right.source, MakeConjunction(right.conjuncts));
  }
  branch.source = MakeJoin(type, branch.source, right.source, MakeConjunction(std::move(equalities)));
  branch.outputs.clear();
  for (const PlanColumn& column : join->columns) branch.outputs.push_back(outputs.at(column.id));
  return branch;
}

std::optional<ScanBranch> FlattenJoin(const Federation& federation, const PlanPtr& plan) {
  const JoinType type = plan->GetIf<Join>()->type;
  if (type != JoinType::kInner && type != JoinType::kSemi && type != JoinType::kAnti) return std::nullopt;
  const std::array sides = {FlattenScan(federation, plan->inputs[0]),
                            FlattenScan(federation, plan->inputs[1])};
  if (!sides[0] || !sides[1]) return std::nullopt;
  for (const size_t side : {1, 0}) {
    const auto* scan = sides[side]->source->GetIf<Scan>();
    if (scan != nullptr &&
        (type == JoinType::kInner ? federation.tables.at(scan->table).is_public : side == 1)) {
      return JoinBranches(plan, side, *sides[1 - side], *sides[side]);
    }
  }
  return std::nullopt;
}

}  // namespace

void AppendConjuncts(std::vector<ExpressionPtr>& conjuncts, const std::vector<ExpressionPtr>& later) {
  const ExpressionPtr guard = MakeConjunction(conjuncts);
  const bool has_guard = !conjuncts.empty();
  std::vector<ExpressionPtr> guarded;
  for (const ExpressionPtr& conjunct : later)
    (has_guard && CanRaiseError(conjunct) ? guarded : conjuncts).push_back(conjunct);
  if (guarded.empty()) return;
  // Each earlier conjunct that can raise an error moves into the guard, so that a chain grows linearly.
  std::erase_if(conjuncts, [](const ExpressionPtr& conjunct) { return CanRaiseError(conjunct); });
  conjuncts.push_back(MakeCase({guard, MakeConjunction(std::move(guarded)), MakeBoolean(false)}));
}

Substitution GetBranchOutputs(const PlanPtr& plan, const ScanBranch& branch) {
  Substitution outputs;
  for (size_t i = 0; i < plan->columns.size(); ++i) outputs[plan->columns[i].id] = branch.outputs[i];
  return outputs;
}

std::optional<ScanBranch> FlattenScan(const Federation& federation, const PlanPtr& plan) {
  if (const auto* scan = plan->GetIf<Scan>()) return WidenScan(federation.tables.at(scan->table), *scan);
  if (plan->GetIf<Join>()) return FlattenJoin(federation, plan);
  if (!plan->GetIf<Filter>() && !plan->GetIf<Project>()) return std::nullopt;
  std::optional<ScanBranch> branch = FlattenScan(federation, plan->inputs[0]);
  if (!branch) return std::nullopt;
  const Substitution inputs = GetBranchOutputs(plan->inputs[0], *branch);
  if (!CanSubstitute(GetExpressions(plan->op), inputs)) return std::nullopt;
  const Operator op = MapExpressions(
      plan->op, [&](const ExpressionPtr& expression) { return Substitute(expression, inputs); });
  if (const auto* filter = std::get_if<Filter>(&op)) {
    AppendConjuncts(branch->conjuncts, SplitConjunction(filter->predicate));
  } else {
    branch->outputs = std::get<Project>(op).expressions;
  }
  return branch;
}

bool IsLosslessLookup(const OwnerData& data, const PlanPtr& source) {
  const auto* join = source->GetIf<Join>();
  if (join == nullptr || join->type != JoinType::kInner || !IsCallOf(join->condition, {Function::kEqual}))
    return false;
  PlanPtr base = source;
  while (!base->inputs.empty()) base = base->inputs[0];
  const ColumnReference key{base->GetIf<Scan>()->table, join->condition->arguments[0]->column};
  const ColumnReference lookup_key{source->inputs[1]->GetIf<Scan>()->table,
                                   join->condition->arguments[1]->column - source->inputs[0]->columns.size()};
  if (key.column >= base->columns.size() || !data.snapshots.contains(key.table)) return false;
  const auto& tables = data.catalog.federation.tables;
  const ColumnDefinition& column = tables.at(key.table).columns[key.column];
  return !column.is_nullable && column.domain_source == lookup_key &&
         std::ranges::count(tables.at(lookup_key.table).unique_keys, std::vector{lookup_key.column}) > 0 &&
         IsValidatedDomain(data.snapshots.at(key.table), key.column, data.catalog.GetDomain(key).value());
}

}  // namespace tercet
