#include "compiler/passes/joins/split_disjunctive_joins.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/sweep_condition.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

// With fewer rows in one input, a nested loop sends less than the sorts of several joins.
constexpr uint64_t kMinRowCount = 128;
constexpr size_t kMaxOperandCount = 4;

// The operands of an OR, or the equalities that an IN stands for.
std::vector<ExpressionPtr> ListAlternatives(const ExpressionPtr& conjunct) {
  if (IsCallOf(conjunct, {Function::kOr})) return conjunct->arguments;
  std::vector<ExpressionPtr> equalities;
  for (size_t index = 1; IsCallOf(conjunct, {Function::kIn}) && index < conjunct->arguments.size(); ++index)
    equalities.push_back(
        MakePredicate(Function::kEqual, {conjunct->arguments.front(), conjunct->arguments[index]}));
  return equalities;
}

class DisjunctiveJoin {
 public:
  // The condition of `plan` is `other_conjuncts` and the OR of `alternatives`.
  DisjunctiveJoin(const PlanPtr& plan, std::vector<ExpressionPtr> alternatives,
                  std::vector<ExpressionPtr> other_conjuncts, PassContext& context)
      : plan_(plan),
        alternatives_(std::move(alternatives)),
        other_conjuncts_(std::move(other_conjuncts)),
        context_(context) {}

  PlanPtr Split() {
    const JoinType type = plan_->GetIf<Join>()->type;
    PlanPtr left = plan_->inputs[0];
    const ExpressionPtr has_match = MarkMatches(left);
    const PlanPtr unmatched = MakeFilter(left, MakePredicate(Function::kNot, {has_match}));
    if (type == JoinType::kMark)
      return MakeProjection(left, plan_->columns, {{plan_->columns.back().id, has_match}});
    if (type == JoinType::kSemi) return MakeFilter(left, has_match);
    if (type == JoinType::kAnti) return MakeProjection(unmatched, plan_->columns, {});
    std::vector<PlanPtr> branches = ListInnerJoins();
    if (type == JoinType::kLeft) {
      Substitution nulls;
      for (const PlanColumn& column : plan_->inputs[1]->columns)
        nulls[column.id] = MakeConstant({}, column.type);
      branches.push_back(MakeProjection(unmatched, plan_->columns, nulls));
    }
    for (PlanPtr& branch : branches) branch = context_.CopyPlan(branch);
    return MakeNode(Union{}, std::move(branches), plan_->columns);
  }

 private:
  // Adds a mark join per alternative to `left`, and returns the OR of the marks.
  ExpressionPtr MarkMatches(PlanPtr& left) {
    std::vector<ExpressionPtr> marks;
    for (const ExpressionPtr& alternative : alternatives_) {
      Substitution renaming;
      const PlanPtr right = context_.CopyPlan(plan_->inputs[1], renaming);
      const PlanColumn mark = context_.MakeFreshColumn(kBooleanType);
      left = MakeJoin(JoinType::kMark, left, right,
                      Substitute(Conjoin(alternative, other_conjuncts_), renaming), mark);
      marks.push_back(MakeColumn(mark));
    }
    return MakePredicate(Function::kOr, std::move(marks));
  }

  // A pair belongs to the first alternative that it satisfies.
  std::vector<PlanPtr> ListInnerJoins() const {
    std::vector<ExpressionPtr> conjuncts = other_conjuncts_;
    std::vector<PlanPtr> joins;
    for (const ExpressionPtr& alternative : alternatives_) {
      joins.push_back(
          MakeJoin(JoinType::kInner, plan_->inputs[0], plan_->inputs[1], Conjoin(alternative, conjuncts)));
      conjuncts.push_back(MakePredicate(Function::kIsDistinctFrom, {alternative, MakeBoolean(true)}));
    }
    return joins;
  }

  static ExpressionPtr Conjoin(const ExpressionPtr& alternative, std::vector<ExpressionPtr> conjuncts) {
    std::ranges::copy(SplitConjunction(alternative), std::back_inserter(conjuncts));
    return MakeConjunction(std::move(conjuncts));
  }

  const PlanPtr& plan_;
  std::vector<ExpressionPtr> alternatives_;
  std::vector<ExpressionPtr> other_conjuncts_;
  PassContext& context_;
};

PlanPtr SplitJoin(const PlanPtr& plan, const Join& join, PassContext& context) {
  PlanAnalyzer& analyzer = context.analyzer;
  const auto has_equality = [&](const ExpressionPtr& condition) {
    return !GetEquiJoinKeys(condition, plan->inputs[0], plan->inputs[1]).left.empty();
  };
  if (join.type == JoinType::kFull || CanFail(join.condition)) return plan;
  const bool has_key = has_equality(join.condition);
  if (has_key && (join.type < JoinType::kFull ||
                  BoundRowsPerKey(join.condition, plan->inputs[0], plan->inputs[1], analyzer) <= kMaxLookedUpRowsPerKey))
    return plan;
  std::vector<ExpressionPtr> conjuncts = SplitConjunction(join.condition);
  const auto disjunction = std::ranges::find_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    const std::vector<ExpressionPtr> alternatives = ListAlternatives(conjunct);
    return alternatives.size() > 1 && alternatives.size() <= kMaxOperandCount &&
           (has_key ? IsCallOf(conjunct, {Function::kOr}) && !ParseSweepCondition({conjunct}, plan->inputs[0], plan->inputs[1])
                    : std::ranges::all_of(alternatives, has_equality));
  });
  if (disjunction == conjuncts.end() || DependsOnTies(analyzer, plan)) return plan;
  const uint64_t smaller_row_count =
      std::min(analyzer.GetRowBound(plan->inputs[0]), analyzer.GetRowBound(plan->inputs[1]));
  if (!context.ChooseRewrite("split disjunction", plan, smaller_row_count >= kMinRowCount)) return plan;
  std::vector<ExpressionPtr> alternatives = ListAlternatives(*disjunction);
  conjuncts.erase(disjunction);
  return DisjunctiveJoin(plan, std::move(alternatives), std::move(conjuncts), context).Split();
}

}  // namespace

PlanPtr SplitDisjunctiveJoins(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, SplitJoin);
}

}  // namespace tercet
