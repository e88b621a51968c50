#include "compiler/lineage/contributing_owners.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "plan/expression_traits.h"
#include "plan/plan_formatter.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

using Conditions = std::vector<ExpressionPtr>;

// Each row that satisfies `conditions` adds `amount` to a total.
struct Contribution {
  Conditions conditions;
  ExpressionPtr amount;  // null for a count
};

void AppendConjuncts(const ExpressionPtr& predicate, Conditions& conditions) {
  for (const ExpressionPtr& conjunct : SplitConjunction(predicate)) FindOrAppend(conditions, conjunct);
}

bool IsZero(const ExpressionPtr& expression) {
  if (expression->kind == ExpressionKind::kCast) return IsZero(expression->arguments.front());
  const auto* real = std::get_if<double>(&expression->value);
  return IsConstant(expression, 0) || (real != nullptr && *real == 0);
}

// `expression` without the outer operations that change no sum: lossless casts and coalesce(x, 0).
ExpressionPtr NormalizeAmount(ExpressionPtr expression) {
  expression = StripLosslessCasts(expression);
  const bool replaces_null = IsCallOf(expression, {Function::kCoalesce}) &&
                             expression->arguments.size() == 2 && IsZero(expression->arguments[1]);
  return replaces_null ? NormalizeAmount(expression->arguments[0]) : expression;
}

// Whether `expression` is `CASE WHEN condition THEN value END`, or if `allows_zero` that with `ELSE 0`.
bool IsSingleBranchCase(const ExpressionPtr& expression, bool allows_zero) {
  return expression->kind == ExpressionKind::kCase && expression->arguments.size() == 3 &&
         (IsNullConstant(expression->arguments[2]) || (allows_zero && IsZero(expression->arguments[2])));
}

// The BOOLEAN that the argument of `call` is or casts, as that of an imported count_if does, or null.
ExpressionPtr FindBooleanOperand(const AggregateCall& call) {
  ExpressionPtr operand = call.arguments.front();
  while (operand->kind == ExpressionKind::kCast && operand->type.kind != TypeKind::kBoolean)
    operand = operand->arguments.front();
  return operand->type.kind == TypeKind::kBoolean ? operand : nullptr;
}

// Whether one of `conditions` compares `first` with `second`, or with zero if that is null, by `functions`.
bool HasComparison(const Conditions& conditions, std::initializer_list<Function> functions,
                   const ExpressionPtr& first, const ExpressionPtr& second) {
  return std::ranges::any_of(conditions, [&](const ExpressionPtr& condition) {
    if (!IsCallOf(condition, functions)) return false;
    const std::vector operands = {NormalizeAmount(condition->arguments[0]),
                                  NormalizeAmount(condition->arguments[1])};
    return ContainsEqual(operands, first) &&
           (second ? ContainsEqual(operands, second) : std::ranges::any_of(operands, IsZero));
  });
}

class TotalChecker {
 public:
  TotalChecker(PlanAnalyzer& analyzer, const PlanPtr& plan, const TotalUses& uses)
      : analyzer_(analyzer), plan_(plan), input_(plan->inputs.front()), uses_(uses) {
    for (PlanPtr node = input_; node->GetIf<Filter>() != nullptr; node = node->inputs.front())
      AppendConjuncts(node->GetIf<Filter>()->predicate, input_conditions_);
    for (const auto& [call, column] : ListCalls(plan)) {
      const auto minimum = uses.minimum_counts.find(column.id);
      if (minimum == uses.minimum_counts.end() || minimum->second < kMinContributingOwners) continue;
      if (const auto contribution = FindContribution(call); contribution && CountsOwners(call))
        counted_conditions_.push_back(contribution->conditions);
    }
  }

  std::optional<std::string> FindCause() {
    for (const PlanPtr& node : ListNodes(plan_)) {
      if (CanSelectOwner(node))
        return "a total tests the owner column; use that only to group, join and count";
      if (CanRepeatRows(node))
        return "a join or UNION can put one row into several totals; join by `unique` keys, and read each "
               "table in one branch";
    }
    std::vector<Contribution> sums;
    size_t released_count_count = 0;
    for (const auto& [call, column] : ListCalls(plan_)) {
      if (!uses_.live_columns.contains(column.id)) continue;
      const std::optional<Contribution> contribution = FindContribution(call);
      if (!contribution) {
        return fmt::format("{} is neither a count nor a sum of columns; apply constants outside of the sum",
                           FormatSql(MakeColumn(column)));
      }
      const auto& [conditions, amount] = *contribution;
      if (amount && CanCancelRows(*contribution)) return DescribeCancellation(*contribution);
      RequireMinimum(conditions, amount, nullptr);
      if (amount) sums.push_back(*contribution);
      const bool is_only_minimum = CountsOwners(call) && !uses_.released_columns.contains(column.id);
      if (call.function == Function::kAvg || (!amount && !is_only_minimum)) ++released_count_count;
    }
    if (sums.size() > 2 || released_count_count > 1)
      return "its totals can be subtracted; use at most two sums and one count, where avg is one of each";
    if (sums.size() == 2) {
      if (!HasOneRowPerOwner() || !sums[0].conditions.empty() || !sums[1].conditions.empty())
        return "its two sums can be subtracted; compute both, with their conditions, per owner and key in a "
               "subquery, and sum those subtotals";
      RequireMinimum({}, sums[0].amount, sums[1].amount);
    }
    if (missing_conjuncts_.empty()) RequireMinimum({}, nullptr, nullptr);
    if (missing_conjuncts_.empty()) return std::nullopt;
    return fmt::format(
        "it lacks a minimum of owners; add `{}` to its HAVING or QUALIFY, with your names for "
        "these columns",
        fmt::join(missing_conjuncts_, " AND "));
  }

 private:
  // Notes the conjunct that is missing, unless a minimum counts the owners with a row that satisfies
  // `conditions`, and in which `amount`, if not null, differs from `other_amount` or else from zero.
  void RequireMinimum(const Conditions& conditions, const ExpressionPtr& amount,
                      const ExpressionPtr& other_amount) {
    using enum Function;
    for (Conditions counted : counted_conditions_) {
      std::ranges::copy(input_conditions_, std::back_inserter(counted));
      if (std::ranges::all_of(conditions, std::bind_front(ContainsEqual, counted)) &&
          (!amount || HasComparison(counted, {kNotEqual, kLess, kGreater}, amount, other_amount)))
        return;
    }
    const std::string other_text = other_amount ? FormatSql(other_amount) : "0";
    missing_conjuncts_.insert(
        FormatMinimum(conditions, amount ? fmt::format("{} <> {}", FormatSql(amount), other_text) : ""));
  }

  // Whether an owner's subtotal can be zero although one of its rows is not.
  bool CanCancelRows(Contribution sum) {
    std::ranges::copy(input_conditions_, std::back_inserter(sum.conditions));
    return !HasOneRowPerOwner() &&
           !HasComparison(sum.conditions, {Function::kLess, Function::kGreater}, sum.amount, nullptr);
  }

  std::string DescribeCancellation(const Contribution& sum) {
    return fmt::format(
        "an owner's rows of {0} can add up to zero; sum them per owner and key in a subquery, and add "
        "`count(*) FILTER (subtotal <> 0) >= {1}` to HAVING or QUALIFY, or sum only the rows `WHERE {0} > "
        "0`, "
        "with `{2}`",
        FormatSql(sum.amount), kMinContributingOwners, FormatMinimum(sum.conditions, ""));
  }

  std::string FormatSql(const ExpressionPtr& expression) const {
    return FormatExpression(expression, InferColumnNames(plan_, analyzer_.GetCatalog().federation));
  }

  std::string FormatMinimum(const Conditions& conditions, const std::string& comparison) {
    std::vector<std::string> texts;
    for (const ExpressionPtr& condition : conditions)
      texts.push_back(IsCallOf(condition, {Function::kOr}) ? "(" + FormatSql(condition) + ")"
                                                           : FormatSql(condition));
    if (!comparison.empty()) texts.push_back(comparison);
    const ColumnSet owner_columns = ListInputOwnerColumns(plan_);
    return fmt::format(
        "count(DISTINCT {}){} >= {}",
        owner_columns.empty() ? "owner_column"
                              : FormatSql(MakeColumn(FindColumn(input_, *owner_columns.begin()))),
        texts.empty() ? "" : fmt::format(" FILTER ({})", fmt::join(texts, " AND ")), kMinContributingOwners);
  }

  // std::nullopt if `call` can select rows in another way, as max(x) and sum(x * flag) do.
  std::optional<Contribution> FindContribution(const AggregateCall& call) {
    using enum Function;
    if (call.function == kMin || call.function == kMax || call.function == kBoolAnd) return std::nullopt;
    Contribution contribution;
    if (call.filter != nullptr) AppendConjuncts(call.filter, contribution.conditions);
    if (call.is_distinct && !CountsOwners(call)) return std::nullopt;
    if (call.arguments.empty()) return contribution;
    if (const ExpressionPtr condition = FindBooleanOperand(call); condition && !IsCount(call)) {
      AppendConjuncts(condition, contribution.conditions);
      return call.function == kAvg ? std::nullopt : std::optional(contribution);
    }
    ExpressionPtr operand = StripLosslessCasts(call.arguments.front());
    if (IsSingleBranchCase(operand, !IsCount(call))) {
      AppendConjuncts(operand->arguments[0], contribution.conditions);
      operand = StripLosslessCasts(operand->arguments[1]);
    }
    if (call.function != kAvg && IsConstant(operand)) return contribution;
    if (IsCount(call)) {
      if (!Intersects(GetPlainColumns({operand}), ListInputOwnerColumns(plan_)))
        contribution.conditions.push_back(MakePredicate(kIsNotNull, {operand}));
      return contribution;
    }
    contribution.amount = NormalizeAmount(operand);
    return IsAmount(input_, operand) ? std::optional(contribution) : std::nullopt;
  }

  // Whether `expression` adds, subtracts or omits private values. A constant addend would make a zero count
  // as a contribution, and a factor could pack two totals into one.
  bool IsAmount(const PlanPtr& input, ExpressionPtr expression) {
    expression = NormalizeAmount(expression);
    if (IsColumn(expression)) return IsAmountColumn(input, expression->column);
    if (IsSingleBranchCase(expression, true)) return IsAmount(input, expression->arguments[1]);
    return (expression->kind == ExpressionKind::kCast ||
            IsCallOf(expression, {Function::kAdd, Function::kSubtract})) &&
           std::ranges::all_of(expression->arguments, std::bind_front(&TotalChecker::IsAmount, this, input));
  }

  bool IsAmountColumn(const PlanPtr& plan, ColumnId column) {
    if (IsPublic(plan)) return false;
    if (plan->inputs.empty()) return true;
    const PlanPtr& input = plan->inputs.front();
    for (const auto& [call, output] : ListCalls(plan)) {
      if (output.id != column) continue;
      return plan->GetIf<Aggregate>() != nullptr && call.function == Function::kSum &&
             IsAmount(input, call.arguments.front());
    }
    if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr)
      return IsAmount(input, GetDefinitions(plan).at(column));
    if (plan->GetIf<Union>() != nullptr) {
      return std::ranges::all_of(plan->inputs, [&](const PlanPtr& branch) {
        return IsAmount(branch, MapColumnsByIndex(plan, branch).at(column));
      });
    }
    for (size_t side = 0; side < plan->inputs.size(); ++side) {
      if (!GetColumns(plan->inputs[side]).contains(column)) continue;
      return !CanRepeatSide(plan, side) && IsAmountColumn(plan->inputs[side], column);
    }
    return false;
  }

  bool IsPublic(const PlanPtr& plan) { return analyzer_.GetPlacement(plan).placement == Placement::kPublic; }

  // Whether the local `node` is a join that can output a row of its input `side` more than once.
  bool CanRepeatSide(const PlanPtr& node, size_t side) {
    const auto* join = node->GetIf<Join>();
    if (join == nullptr || (join->type > JoinType::kFull && side == 0)) return false;
    const EquiJoinKeys keys = GetEquiJoinKeys(join->condition, node->inputs[0], node->inputs[1]);
    const ColumnSet columns = GetPlainColumns(side == 0 ? keys.right : keys.left);
    const PlanPtr& other = node->inputs[1 - side];
    return IsPublic(other) ? !analyzer_.IsUnique(other, columns)
                           : !analyzer_.IsUniquePerOwner(other, columns);
  }

  // Whether the groups above `node` can overlap, so that the totals of two keys can be subtracted.
  bool CanRepeatRows(const PlanPtr& node) {
    if (IsPublic(node)) return false;
    if (node->GetIf<Join>() != nullptr) {
      return (IsPublic(node->inputs[0]) || CanRepeatSide(node, 0)) &&
             (IsPublic(node->inputs[1]) || CanRepeatSide(node, 1));
    }
    if (node->GetIf<Union>() == nullptr) return false;
    std::set<std::string> tables;
    for (const PlanPtr& branch : node->inputs) {
      for (const auto& [table, columns] : ListScannedColumns(branch)) {
        if (!analyzer_.GetCatalog().federation.tables.at(table).is_public && !tables.insert(table).second)
          return true;
      }
    }
    return false;
  }

  ColumnSet ListInputOwnerColumns(const PlanPtr& plan) {
    ColumnSet columns;
    for (const PlanPtr& input : plan->inputs) {
      for (const ColumnId column : std::views::keys(analyzer_.GetPlacement(input).owner_columns))
        columns.insert(column);
    }
    return columns;
  }

  bool HasOneRowPerOwner() {
    const auto* window = plan_->GetIf<Window>();
    return analyzer_.IsUniquePerOwner(
        input_, GetPlainColumns(window != nullptr ? window->partitions : plan_->GetIf<Aggregate>()->groups));
  }

  // Whether `call` counts each owner at most once per group.
  bool CountsOwners(const AggregateCall& call) {
    if (!IsCount(call) && (call.function != Function::kSum || !FindBooleanOperand(call))) return false;
    if (call.is_distinct && Intersects(GetPlainColumns(call.arguments), ListInputOwnerColumns(plan_)))
      return call.arguments.size() == 1;
    return !call.is_distinct && HasOneRowPerOwner();
  }

  // Whether `node` computes with an owner column, as `FILTER (bank_id = 3)` does, which defeats a minimum.
  bool CanSelectOwner(const PlanPtr& node) {
    const ColumnSet owner_columns = ListInputOwnerColumns(node);
    const auto is_owner_column = [&](const ExpressionPtr& expression) {
      return IsColumn(expression) && owner_columns.contains(expression->column);
    };
    for (const auto& [call, column] : ListCalls(node)) {
      if (!IsCount(call) && std::ranges::any_of(call.arguments, is_owner_column)) return true;
    }
    for (const ExpressionPtr& expression : GetExpressions(node->op)) {
      for (const ExpressionPtr& conjunct : SplitConjunction(expression)) {
        const bool joins_owners = IsCallOf(conjunct, {Function::kEqual, Function::kIsNotDistinctFrom}) &&
                                  std::ranges::all_of(conjunct->arguments, is_owner_column);
        if (!IsColumn(conjunct) && !joins_owners && Intersects(GetColumns(conjunct), owner_columns))
          return true;
      }
    }
    return false;
  }

  PlanAnalyzer& analyzer_;
  const PlanPtr& plan_;
  const PlanPtr& input_;
  const TotalUses& uses_;
  Conditions input_conditions_;                 // hold in every row of input_
  std::vector<Conditions> counted_conditions_;  // of each count of owners that has the minimum
  std::set<std::string> missing_conjuncts_;
};

}  // namespace

std::optional<std::string> FindFewOwnersCause(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                              const TotalUses& uses) {
  return TotalChecker(analyzer, plan, uses).FindCause();
}

}  // namespace tercet
