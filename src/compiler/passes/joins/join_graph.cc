#include "compiler/passes/joins/join_graph.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

#include "plan/analysis/overflow.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "plan/sweep_condition.h"

namespace tercet {
namespace {

// Whether a part of `expression` that reads only `input` can raise an error.
bool CanFailOnInput(const ExpressionPtr& expression, const PlanPtr& input, PlanAnalyzer& analyzer) {
  if (GetColumns(expression).empty()) return false;
  if (ReadsOnly(expression, GetColumns(input))) return CanRaiseError(expression, input, analyzer);
  return std::ranges::any_of(expression->arguments, [&](const ExpressionPtr& argument) {
    return CanFailOnInput(argument, input, analyzer);
  });
}

// Whether the condition of `join` can raise an error in a row of its descendant `input`. The operands of a
// comparison of both inputs run on single rows, and other conjuncts on the pairs that match.
bool CanConditionFail(const PlanPtr& join, const PlanPtr& input, PlanAnalyzer& analyzer) {
  const auto can_fail = [&](const ExpressionPtr& conjunct) {
    const auto is_read = [&](const PlanPtr& side) {
      return Intersects(GetColumns(conjunct), GetColumns(side));
    };
    if (ComparesInputs(conjunct, join) || !std::ranges::all_of(join->inputs, is_read))
      return CanFailOnInput(conjunct, input, analyzer);
    const PlanPtr pairs = MakeJoin(JoinType::kInner, join->inputs[0], join->inputs[1], MakeBoolean(true));
    return is_read(input) && CanRaiseError(conjunct, pairs, analyzer);
  };
  return std::ranges::any_of(SplitConjunction(join->GetIf<Join>()->condition), can_fail);
}

bool IsFilteredJoin(const PlanPtr& plan) {
  return plan->GetIf<Filter>() != nullptr ? IsFilteredJoin(plan->inputs.front())
                                          : plan->GetIf<Join>() != nullptr;
}

// Whether the joins at the top of `plan` include a cross product of two inputs with several rows each, which
// a join above may connect.
bool HasUnconnectedInputs(const PlanPtr& plan, PlanAnalyzer& analyzer) {
  const auto has_several_rows = [&](const PlanPtr& input) { return analyzer.GetRowBound(input) > 1; };
  if (IsCrossProduct(plan) && std::ranges::all_of(plan->inputs, has_several_rows)) return true;
  return IsFilteredJoin(plan) && std::ranges::any_of(plan->inputs, [&](const PlanPtr& input) {
           return HasUnconnectedInputs(input, analyzer);
         });
}

}  // namespace

bool IsCrossProduct(const PlanPtr& plan) {
  const auto* join = plan->GetIf<Join>();
  return join != nullptr && join->type == JoinType::kInner && IsConstant(join->condition, 1);
}

JoinGraph::JoinGraph(const PlanPtr& plan, PassContext& context) : context_(context) {
  Flatten(plan, {});
  for (JoinOperand& operand : operands_) {
    if (!operand.directed_join)
      operand.plan = MakeFilter(operand.plan, BuildCondition(GetColumns(operand.plan), {}));
  }
  if (operands_.size() == 1) return;
  names_ = InferColumnNames(plan, context.analyzer.GetCatalog().federation);
  SortOperands();
}

PlanPtr JoinGraph::JoinOperands(const PlanPtr& left, const JoinOperand& right) const {
  ColumnSet columns = GetColumns(left);
  columns.merge(GetColumns(right.plan));
  if (!right.directed_join)
    return MakeJoin(JoinType::kInner, left, right.plan,
                    BuildCondition(columns, {GetColumns(left), GetColumns(right.plan)}));
  Join directed = *right.directed_join->GetIf<Join>();
  directed.condition = Substitute(directed.condition, MapToEqualColumns(GetColumns(left), columns));
  if (!ReadsOnly(directed.condition, columns)) return nullptr;
  const PlanPtr join = RebuildNode(right.directed_join, directed, {left, right.plan});
  return MakeFilter(join, BuildCondition(GetColumns(join), {GetColumns(left)}));
}

ColumnSet JoinGraph::ListPendingColumns(const PlanPtr& plan) const {
  const ColumnSet columns = GetColumns(plan);
  ColumnSet pending;
  const auto add_unless_applied = [&](const ColumnSet& read) {
    if (!std::ranges::includes(columns, read))
      std::ranges::set_intersection(columns, read, std::inserter(pending, pending.end()));
  };
  for (const std::vector<ExpressionPtr>& members : equal_columns_)
    add_unless_applied(GetPlainColumns(members));
  for (const ExpressionPtr& conjunct : conjuncts_) add_unless_applied(GetColumns(conjunct));
  const std::vector<PlanPtr> nodes = ListNodes(plan);
  for (const JoinOperand& operand : operands_) {
    if (!operand.directed_join) continue;
    const auto joins_operand = [&](const PlanPtr& node) {
      return node->GetIf<Join>() != nullptr &&
             std::ranges::includes(GetColumns(node->inputs[1]), GetColumns(operand.plan));
    };
    if (std::ranges::none_of(nodes, joins_operand))
      add_unless_applied(GetReferencedColumns(operand.directed_join->op));
  }
  return pending;
}

std::string JoinGraph::DescribePlan(const PlanPtr& plan) const {
  std::multiset<std::string> parts;
  for (const auto& [table, columns] : ListScannedColumns(plan))
    parts.insert(fmt::format("{}{}", table, columns));
  for (const std::vector<ExpressionPtr>& members : equal_columns_) {
    if (!Intersects(GetPlainColumns(members), GetColumns(plan))) continue;
    std::multiset<std::string> names;
    for (const ExpressionPtr& member : members)
      names.insert(names_.contains(member->column) ? names_.at(member->column) : "");
    parts.insert(fmt::format("{}", names));
  }
  return fmt::format("{} {}", parts, ListNodes(plan).size());
}

// The joins of `plan` stay together if the condition of one of `ancestor_joins` can raise an error in a row
// that they remove (I9).
void JoinGraph::Flatten(const PlanPtr& plan, std::vector<PlanPtr> ancestor_joins) {
  const auto* filter = plan->GetIf<Filter>();
  const auto* join = plan->GetIf<Join>();
  const auto can_fail = [&](const PlanPtr& ancestor) {
    return CanConditionFail(ancestor, plan, context_.analyzer);
  };
  const bool is_divisible = filter != nullptr
                                ? !CanRaiseError(filter->predicate, plan->inputs.front(), context_.analyzer)
                                : join != nullptr && join->type != JoinType::kFull;
  if (!is_divisible || (std::ranges::any_of(ancestor_joins, can_fail) && IsFilteredJoin(plan) &&
                        !HasUnconnectedInputs(plan, context_.analyzer))) {
    operands_.push_back({plan});
  } else if (filter != nullptr) {
    Flatten(plan->inputs[0], ancestor_joins);
    AddConjuncts(filter->predicate);
  } else {
    ancestor_joins.push_back(plan);
    Flatten(plan->inputs[0], ancestor_joins);
    if (join->type == JoinType::kInner) {
      Flatten(plan->inputs[1], ancestor_joins);
      AddConjuncts(join->condition);
    } else {
      AddDirectedJoin(plan);
    }
  }
}

// (A LEFT JOIN B) LEFT JOIN C equals A LEFT JOIN (B LEFT JOIN C) if the second condition reads only B and C,
// and rejects the padded rows of B. That is cheaper if owners can join B and C, or if A is a short list.
void JoinGraph::AddDirectedJoin(const PlanPtr& plan) {
  const auto is_left_join = [](const PlanPtr& join) {
    return join && join->GetIf<Join>()->type == JoinType::kLeft;
  };
  const ExpressionPtr& condition = plan->GetIf<Join>()->condition;
  for (JoinOperand& operand : operands_) {
    if (!is_left_join(plan) || !is_left_join(operand.directed_join) || CanRaiseError(condition)) continue;
    const PlanPtr nested = ReplaceInputs(plan, {operand.plan, plan->inputs[1]});
    if (ReadsOnly(condition, GetColumns(nested)) && RejectsNulls(condition, GetColumns(operand.plan)) &&
        (!context_.IsSecret(nested) ||
         (context_.analyzer.GetRowBound(operand.directed_join->inputs[0]) <= kFewValuesBound &&
          context_.ChooseRewrite("nest left joins", nested, true)))) {
      operand.plan = nested;
      return;
    }
  }
  operands_.push_back({plan->inputs[1], plan});
}

void JoinGraph::AddConjuncts(const ExpressionPtr& predicate) {
  for (const ExpressionPtr& conjunct : SplitConjunction(predicate)) {
    const std::vector<ExpressionPtr>& operands = conjunct->arguments;
    if (!IsCallOf(conjunct, {Function::kEqual}) || !std::ranges::all_of(operands, IsColumn) ||
        operands[0]->type != operands[1]->type || operands[0]->column == operands[1]->column) {
      conjuncts_.push_back(conjunct);
      continue;
    }
    std::vector<ExpressionPtr> merged;
    std::erase_if(equal_columns_, [&](const std::vector<ExpressionPtr>& members) {
      const bool overlaps = std::ranges::find_first_of(members, operands, AreEqual) != members.end();
      if (overlaps) merged.insert(merged.end(), members.begin(), members.end());
      return overlaps;
    });
    for (const ExpressionPtr& operand : operands) FindOrAppend(merged, operand);
    equal_columns_.push_back(std::move(merged));
  }
}

void JoinGraph::SortOperands() {
  std::map<PlanPtr, std::tuple<bool, uint64_t, std::string>> ranks;
  for (const auto& [plan, directed_join] : operands_)
    ranks[plan] = {directed_join != nullptr, UINT64_MAX - context_.analyzer.GetRowBound(plan),
                   DescribePlan(plan)};
  std::ranges::stable_sort(operands_, {}, [&](const JoinOperand& operand) { return ranks.at(operand.plan); });
  std::map<ColumnId, size_t> operand_indexes;
  for (size_t index = 0; index < operands_.size(); ++index) {
    for (const PlanColumn& column : operands_[index].plan->columns) operand_indexes[column.id] = index;
  }
  for (std::vector<ExpressionPtr>& members : equal_columns_) {
    std::ranges::stable_sort(members, {}, [&](const ExpressionPtr& member) {
      return operand_indexes.contains(member->column) ? operand_indexes.at(member->column) : SIZE_MAX;
    });
  }
}

// Replaces columns outside `available` by equal ones of `targets`. Equal DOUBLEs may differ in the sign of
// zero.
Substitution JoinGraph::MapToEqualColumns(const ColumnSet& targets, const ColumnSet& available) const {
  Substitution substitution;
  for (const std::vector<ExpressionPtr>& members : equal_columns_) {
    const auto target = std::ranges::find_if(
        members, [&](const ExpressionPtr& member) { return targets.contains(member->column); });
    if (target == members.end() || !AreEqualValuesIdentical((*target)->type)) continue;
    for (const ExpressionPtr& member : members) {
      if (!available.contains(member->column)) substitution[member->column] = *target;
    }
  }
  return substitution;
}

// The conjuncts that read only `columns`, apart from those that read only one of `filtered_parts`.
ExpressionPtr JoinGraph::BuildCondition(const ColumnSet& columns,
                                        const std::vector<ColumnSet>& filtered_parts) const {
  const auto is_applied = [&](const ExpressionPtr& conjunct) {
    return std::ranges::any_of(filtered_parts,
                               [&](const ColumnSet& part) { return ReadsOnly(conjunct, part); });
  };
  std::vector<ExpressionPtr> conjuncts;
  for (const std::vector<ExpressionPtr>& members : equal_columns_) {
    std::vector<ExpressionPtr> representatives;
    for (const ExpressionPtr& member : members) {
      const auto is_equated = [&](const ExpressionPtr& other) {
        return is_applied(MakePredicate(Function::kEqual, {other, member}));
      };
      if (!columns.contains(member->column) || std::ranges::any_of(representatives, is_equated)) continue;
      if (!representatives.empty())
        conjuncts.push_back(MakePredicate(Function::kEqual, {representatives.front(), member}));
      representatives.push_back(member);
    }
  }
  std::ranges::copy_if(conjuncts_, std::back_inserter(conjuncts), [&](const ExpressionPtr& conjunct) {
    return ReadsOnly(conjunct, columns) && !is_applied(conjunct);
  });
  return MakeConjunction(std::move(conjuncts));
}

}  // namespace tercet
