#include "compiler/lineage/contributing_owners.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/summand.h"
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

// `expression` without the outer operations that change no sum, such as casts and coalesce(x, 0).
ExpressionPtr NormalizeAmount(const ExpressionPtr& expression) {
  const Summand summand = ParseSummand(expression);
  return summand.value && summand.conditions.empty() && !summand.is_scaled ? summand.value : expression;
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
      AppendConjuncts(node->GetIf<Filter>()->predicate, {}, input_conditions_);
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
        return fmt::format(
            "{} is neither a count nor a sum of one column that is no key; sum each column by itself, and "
            "apply constants outside of the sum",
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
    if (call.is_distinct && !CountsOwners(call)) return std::nullopt;
    const Summand summand = ParseArgument(call);
    Contribution contribution{summand.conditions};
    if (IsCount(call)) {
      if (summand.value && !Intersects(GetPlainColumns({summand.value}), ListInputOwnerColumns(plan_)))
        contribution.conditions.push_back(MakePredicate(kIsNotNull, {summand.value}));
      return contribution;
    }
    if (call.function == kBoolOr && summand.value) {
      AppendConjuncts(summand.value, {}, contribution.conditions);
      return contribution;
    }
    if (!summand.value) return call.function == kAvg ? std::nullopt : std::optional(contribution);
    contribution.amount = summand.value;
    return IsAmount(input_, call.arguments.front()) ? std::optional(contribution) : std::nullopt;
  }

  // Whether `expression` is a plain summand of a private column. A factor could pack two totals into one, or
  // make two equal sums differ.
  bool IsAmount(const PlanPtr& input, const ExpressionPtr& expression) {
    const Summand summand = ParseSummand(expression);
    const ExpressionPtr& value = summand.value;
    if (!value) return false;
    if (IsColumn(value))
      return (!summand.is_scaled || uses_.was_accepted) && IsAmountColumn(input, value->column);
    return uses_.was_accepted &&
           (value->kind == ExpressionKind::kCast || IsCallOf(value, {Function::kAdd, Function::kSubtract})) &&
           std::ranges::all_of(value->arguments, std::bind_front(&TotalChecker::IsAmount, this, input));
  }

  // An owner knows the keys that it asks about.
  bool IsKeyColumn(const PlanPtr& plan, const Scan& scan, ColumnId column) {
    const auto index = std::ranges::find(plan->columns, column, &PlanColumn::id) - plan->columns.begin();
    const TableDefinition& table = analyzer_.GetCatalog().federation.tables.at(scan.table);
    const size_t column_index = scan.column_indexes.at(index);
    return IsOwnerColumn(table, column_index) || IsInAnyKey(table.keys, column_index) ||
           IsInAnyKey(table.unique_keys, column_index);
  }

  bool IsAmountColumn(const PlanPtr& plan, ColumnId column) {
    if (IsPublic(plan)) return false;
    if (const auto* scan = plan->GetIf<Scan>()) return !IsKeyColumn(plan, *scan, column);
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
    const Summand summand = ParseArgument(call);
    const bool is_count_if = call.function == Function::kSum && summand.boolean_operand && !summand.is_scaled;
    if (!IsCount(call) && !is_count_if) return false;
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
