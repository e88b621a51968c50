#include "compiler/passes/reorder_joins.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

#include "plan/expression_traits.h"
#include "plan/plan_formatter.h"

namespace tercet {
namespace {

// A cleartext join that can repeat rows more often than this gives way to a secret lookup in one of its
// inputs.
constexpr uint64_t kMaxCleartextGrowth = 128;

// Lower is better. A cleartext join without a unique key multiplies the row bound, so a lookup goes first.
enum class JoinRank {
  kCleartext,
  kCleartextOnKey,
  kCleartextOnCondition,
  kOnUniqueKey,
  kDeferredCleartext,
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
    if (components_.size() + directed_joins_.size() > 1) SortCanonically(plan);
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

  // The columns that `plan` scans, and those that its outputs are equated with.
  std::string DescribeInput(const PlanPtr& plan) const {
    std::multiset<std::string> names;
    for (const auto& [table, columns] : ListScannedColumns(plan))
      names.insert(fmt::format("{}{}", table, columns));
    const ColumnSet columns = GetColumns(plan);
    const auto is_output = [&](const ExpressionPtr& member) { return columns.contains(member->column); };
    for (const std::vector<ExpressionPtr>& members : equal_columns_) {
      if (std::ranges::any_of(members, is_output)) names.insert(DescribeColumns(members));
    }
    return fmt::format("{} {}", names, ListNodes(plan).size());
  }

  std::string DescribeColumns(const std::vector<ExpressionPtr>& columns) const {
    std::multiset<std::string> names;
    for (const ExpressionPtr& column : columns)
      names.insert(names_.contains(column->column) ? names_.at(column->column) : "");
    return fmt::format("{}", names);
  }

  // A component with more rows comes first, and so becomes the left input, whose rows stay where they are.
  void SortCanonically(const PlanPtr& plan) {
    names_ = InferColumnNames(plan, context_.analyzer.GetCatalog().federation);
    std::map<PlanPtr, std::tuple<uint64_t, std::string>> ranks;
    for (const PlanPtr& component : components_)
      ranks[component] = {UINT64_MAX - context_.analyzer.GetRowBound(component), DescribeInput(component)};
    std::ranges::stable_sort(components_, {}, [&](const PlanPtr& component) { return ranks.at(component); });
    std::map<ColumnId, size_t> component_indexes;
    for (size_t index = 0; index < components_.size(); ++index) {
      for (const PlanColumn& column : components_[index]->columns) component_indexes[column.id] = index;
    }
    for (std::vector<ExpressionPtr>& members : equal_columns_) {
      std::ranges::stable_sort(members, {}, [&](const ExpressionPtr& member) {
        return component_indexes.contains(member->column) ? component_indexes.at(member->column) : SIZE_MAX;
      });
    }
  }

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

  // The conjuncts that are not applied yet and read only `columns`.
  std::vector<ExpressionPtr> ListApplicableConjuncts(const ColumnSet& columns) const {
    std::vector<ExpressionPtr> applicable;
    for (const std::vector<ExpressionPtr>& members : equal_columns_) {
      ExpressionPtr first;
      for (const ExpressionPtr& member : members) {
        if (!columns.contains(member->column)) continue;
        if (first) applicable.push_back(MakePredicate(Function::kEqual, {first, member}));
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

  // Stops at the first step of JoinRank::kCleartext.
  std::vector<Step> ListSteps() const {
    std::vector<Step> steps;
    const auto add_step = [&](std::optional<Step> step) {
      if (step) steps.push_back(std::move(*step));
      return !steps.empty() && steps.back().rank == JoinRank::kCleartext;
    };
    for (size_t left = 0; left < components_.size(); ++left) {
      for (size_t right = left + 1; right < components_.size(); ++right) {
        if (add_step(MakeInnerStep(left, right))) return {steps.back()};
      }
      for (size_t index = 0; index < directed_joins_.size(); ++index) {
        if (add_step(MakeDirectedStep(left, index))) return {steps.back()};
      }
    }
    return steps;
  }

  // Whether `step` is a secret join that finds at most one row of the component `index`.
  bool LooksUp(const Step& step, size_t index) const {
    if (step.rank != JoinRank::kOnUniqueKey || (step.left != index && step.right != index)) return false;
    const EquiJoinKeys keys = GetEquiJoinKeys(step.join->GetIf<Join>()->condition, components_[index],
                                              components_[step.left + step.right - index]);
    return context_.analyzer.IsUnique(components_[index], GetPlainColumns(keys.left));
  }

  // Two lookups in one register whose results are compared must not become the register's join with itself.
  bool DefersCleartextJoin(const Step& step, const std::vector<Step>& steps) const {
    if (step.rank != JoinRank::kCleartextOnKey && step.rank != JoinRank::kCleartextOnCondition) return false;
    const PlanPtr& left = step.join->inputs[0];
    const PlanPtr& right = step.join->inputs[1];
    const auto looks_up_input = [&](const Step& other) {
      return LooksUp(other, step.left) || LooksUp(other, step.right);
    };
    if (std::ranges::none_of(steps, looks_up_input)) return false;
    PlanAnalyzer& analyzer = context_.analyzer;
    const bool multiplies_rows =
        !context_.IsPublic(right) && analyzer.GetRowBound(step.join) / kMaxCleartextGrowth >
                                         std::max(analyzer.GetRowBound(left), analyzer.GetRowBound(right));
    return context_.decisions.ChooseBoolean({DecisionKind::kJoinOrder, "defer " + DescribeInput(step.join)},
                                            multiplies_rows);
  }

  // Whether the join `step` is on a key by which a secret join has already aligned one of its inputs.
  bool ContinuesAlignment(const Step& step) const {
    const ColumnSet columns = GetColumns(step.join->GetIf<Join>()->condition);
    return std::ranges::any_of(step.join->inputs, [&](const PlanPtr& input) {
      const auto* join = input->GetIf<Join>();
      return join != nullptr && context_.IsSecret(input) &&
             std::ranges::find_first_of(columns, GetColumns(join->condition)) != columns.end();
    });
  }

  Step ChooseStep() const {
    std::vector<Step> steps = ListSteps();
    for (Step& step : steps) {
      if (DefersCleartextJoin(step, steps)) step.rank = JoinRank::kDeferredCleartext;
    }
    std::ranges::stable_sort(steps, {}, &Step::rank);
    if (steps.size() == 1 || steps.front().rank < JoinRank::kOnUniqueKey ||
        steps.front().rank == JoinRank::kCrossProduct)
      return steps.front();
    std::erase_if(steps, [](const Step& step) { return step.rank == JoinRank::kCrossProduct; });
    std::ranges::stable_sort(steps, {}, [&](const Step& step) {
      return std::tuple(step.rank, context_.analyzer.GetRowBound(step.join), !ContinuesAlignment(step));
    });
    return steps[context_.decisions.Choose(
        {{DecisionKind::kJoinOrder, DescribeInput(steps.front().join)}, steps.size()})];
  }

  void ApplyStep(const Step& step) {
    const bool is_inner = step.join->GetIf<Join>()->type == JoinType::kInner;
    if (is_inner) MarkApplied(GetColumns(step.join));
    components_[step.left] = ApplyFilters(step.join);
    std::vector<PlanPtr>& consumed = is_inner ? components_ : directed_joins_;
    consumed.erase(consumed.begin() + static_cast<ptrdiff_t>(step.right));
  }

  PassContext& context_;
  ColumnNames names_;
  std::vector<PlanPtr> components_;  // joined by inner joins
  // Left, semi, anti and mark joins, whose left input is yet to be chosen.
  std::vector<PlanPtr> directed_joins_;
  std::vector<ExpressionPtr> conjuncts_;
  std::vector<std::vector<ExpressionPtr>> equal_columns_;
};

}  // namespace

PlanPtr ReorderJoins(const PlanPtr& plan, PassContext& context) { return JoinGraph(context).Reorder(plan); }

}  // namespace tercet
