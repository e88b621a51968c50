#include "compiler/passes/reorder_joins.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

// Lower is better. A cleartext join without a unique key multiplies the row bound, so a lookup goes first.
enum class JoinRank {
  kCleartext,
  kCleartextOnKey,
  kCleartextOnCondition,
  kOnUniqueKey,
  kOnKey,
  kOnCondition,
  kDirected,
  kCrossProduct
};

// A maximal tree of joins and filters, taken apart and put together again.
class JoinGraph {
 public:
  explicit JoinGraph(PassContext& context) : context_(context) {}

  PlanPtr Reorder(const PlanPtr& plan) {
    Flatten(plan);
    for (PlanPtr& component : components_) component = ApplyFilters(component);
    while (components_.size() > 1 || !directed_joins_.empty()) ApplyStep(ChooseStep());
    return components_.front();
  }

 private:
  // A join of the components `left` and `right`, or of `left` and directed_joins_[right].
  struct Step {
    JoinRank rank = JoinRank::kCrossProduct;
    PlanPtr join;
    size_t left = 0;
    size_t right = 0;
  };

  void Flatten(const PlanPtr& plan) {
    const auto reorder = [&](const PlanPtr& input) { return JoinGraph(context_).Reorder(input); };
    const auto* filter = plan->GetIf<Filter>();
    const auto* join = plan->GetIf<Join>();
    if (filter != nullptr && !CanFail(filter->predicate)) {
      Flatten(plan->inputs[0]);
      AddConjuncts(filter->predicate);
    } else if (join == nullptr || join->type == JoinType::kFull) {
      components_.push_back(MapInputs(plan, reorder));
    } else if (join->type == JoinType::kInner) {
      Flatten(plan->inputs[0]);
      Flatten(plan->inputs[1]);
      AddConjuncts(join->condition);
    } else {
      Flatten(plan->inputs[0]);
      directed_joins_.push_back(ReplaceInputs(plan, {plan->inputs[0], reorder(plan->inputs[1])}));
    }
  }

  void AddConjuncts(const ExpressionPtr& predicate) {
    for (const ExpressionPtr& conjunct : SplitConjunction(predicate)) {
      const std::vector<ExpressionPtr>& operands = conjunct->arguments;
      if (!IsCallOf(conjunct, {"="}) || !std::ranges::all_of(operands, IsColumn) ||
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

  // The conjuncts that are not applied yet and read only `columns`.
  std::vector<ExpressionPtr> ListApplicableConjuncts(const ColumnSet& columns) const {
    std::vector<ExpressionPtr> applicable;
    for (const std::vector<ExpressionPtr>& members : equal_columns_) {
      ExpressionPtr first;
      for (const ExpressionPtr& member : members) {
        if (!columns.contains(member->column)) continue;
        if (first) applicable.push_back(MakePredicate("=", {first, member}));
        if (!first) first = member;
      }
    }
    std::ranges::copy_if(conjuncts_, std::back_inserter(applicable),
                         [&](const ExpressionPtr& conjunct) { return ReadsOnly(conjunct, columns); });
    return applicable;
  }

  // Afterwards each class of equal columns has at most one member among `columns`.
  void MarkApplied(const ColumnSet& columns) {
    for (std::vector<ExpressionPtr>& members : equal_columns_) {
      size_t member_count = 0;
      std::erase_if(members, [&](const ExpressionPtr& member) {
        return columns.contains(member->column) && member_count++ > 0;
      });
    }
    std::erase_if(conjuncts_, [&](const ExpressionPtr& conjunct) { return ReadsOnly(conjunct, columns); });
  }

  PlanPtr ApplyFilters(const PlanPtr& component) {
    const ColumnSet columns = GetColumns(component);
    PlanPtr filtered = MakeFilter(component, MakeConjunction(ListApplicableConjuncts(columns)));
    MarkApplied(columns);
    return filtered;
  }

  Step MakeInnerStep(size_t left_index, size_t right_index) const {
    PlanPtr left = components_[left_index];
    PlanPtr right = components_[right_index];
    if (context_.IsPublic(left) && !context_.IsPublic(right)) std::swap(left, right);
    ColumnSet columns = GetColumns(left);
    columns.merge(GetColumns(right));
    const ExpressionPtr condition = MakeConjunction(ListApplicableConjuncts(columns));
    Step step{JoinRank::kCrossProduct, MakeJoin(JoinType::kInner, left, right, condition), left_index,
              right_index};
    if (IsConstant(condition, 1)) {
      // A single row, such as a scalar subquery's, is worth attaching early.
      const bool is_one_row = context_.IsPublic(right) && context_.analyzer.IsUnique(right, {});
      if (is_one_row && !context_.IsSecret(step.join)) step.rank = JoinRank::kCleartext;
      return step;
    }
    const EquiJoinKeys keys = GetEquiJoinKeys(condition, left, right);
    if (!context_.IsSecret(step.join)) {
      const bool is_lookup =
          context_.analyzer.IsUniquePerOwner(right, GetPlainColumns(keys.right)) ||
          (!context_.IsPublic(right) && context_.analyzer.IsUniquePerOwner(left, GetPlainColumns(keys.left)));
      step.rank = is_lookup           ? JoinRank::kCleartext
                  : keys.left.empty() ? JoinRank::kCleartextOnCondition
                                      : JoinRank::kCleartextOnKey;
    } else if (keys.left.empty()) {
      step.rank = JoinRank::kOnCondition;
    } else {
      const bool has_unique_key = context_.analyzer.IsUnique(left, GetPlainColumns(keys.left)) ||
                                  context_.analyzer.IsUnique(right, GetPlainColumns(keys.right));
      step.rank = has_unique_key ? JoinRank::kOnUniqueKey : JoinRank::kOnKey;
    }
    return step;
  }

  std::optional<Step> MakeDirectedStep(size_t component, size_t join_index) const {
    const PlanPtr& original = directed_joins_[join_index];
    ColumnSet columns = GetColumns(components_[component]);
    columns.merge(GetColumns(original->inputs[1]));
    if (!ReadsOnly(original->GetIf<Join>()->condition, columns)) return std::nullopt;
    const PlanPtr join = ReplaceInputs(original, {components_[component], original->inputs[1]});
    return Step{context_.IsSecret(join) ? JoinRank::kDirected : JoinRank::kCleartext, join, component,
                join_index};
  }

  Step ChooseStep() const {
    std::optional<Step> best;
    const auto consider = [&](std::optional<Step> step) {
      if (step && (!best || step->rank < best->rank)) best = std::move(step);
    };
    for (size_t left = 0; left < components_.size() && (!best || best->rank != JoinRank::kCleartext);
         ++left) {
      for (size_t right = left + 1; right < components_.size(); ++right) consider(MakeInnerStep(left, right));
      for (size_t index = 0; index < directed_joins_.size(); ++index) consider(MakeDirectedStep(left, index));
    }
    return best.value();
  }

  void ApplyStep(const Step& step) {
    const bool is_inner = step.join->GetIf<Join>()->type == JoinType::kInner;
    if (is_inner) MarkApplied(GetColumns(step.join));
    components_[step.left] = ApplyFilters(step.join);
    std::vector<PlanPtr>& consumed = is_inner ? components_ : directed_joins_;
    consumed.erase(consumed.begin() + static_cast<ptrdiff_t>(step.right));
  }

  PassContext& context_;
  std::vector<PlanPtr> components_;  // joined by inner joins
  std::vector<PlanPtr>
      directed_joins_;  // left, semi, anti and mark joins, whose left input is yet to be chosen
  std::vector<ExpressionPtr> conjuncts_;
  std::vector<std::vector<ExpressionPtr>> equal_columns_;
};

}  // namespace

PlanPtr ReorderJoins(const PlanPtr& plan, PassContext& context) { return JoinGraph(context).Reorder(plan); }

}  // namespace tercet
