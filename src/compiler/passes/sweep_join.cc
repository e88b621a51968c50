#include "compiler/passes/sweep_join.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

// With at most this many rows per key on one side, the lowering joins once per row.
constexpr uint64_t kMaxRowsPerKeyOfOrdinaryJoin = 32;

// The order of rows with equal values.
enum class TieOrder { kBeforeProbe, kProbe, kAfterProbe };

ExpressionPtr MakeTieOrder(TieOrder order) { return MakeInteger(static_cast<int>(order)); }

struct SweepCondition {
  bool IsInterval() const { return inequalities.size() == 2; }
  const ExpressionPtr& GetProbeValue() const { return inequalities.front()->arguments[1]; }

  EquiJoinKeys keys;  // left: probe; right: build
  // Each is `build value <op> probe value`. An interval's start comes first.
  std::vector<ExpressionPtr> inequalities;
};

bool IsLess(const ExpressionPtr& inequality) { return IsCallOf(inequality, {"<", "<="}); }
bool IsInclusive(const ExpressionPtr& inequality) { return IsCallOf(inequality, {"<=", ">="}); }

std::optional<SweepCondition> ParseCondition(const ExpressionPtr& condition, const PlanPtr& probe,
                                             const PlanPtr& build) {
  SweepCondition result{GetEquiJoinKeys(condition, probe, build)};
  for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
    if (std::ranges::count(result.keys.conjuncts, conjunct) > 0) continue;
    if (!IsOrderComparison(conjunct) || CanFail(conjunct)) return std::nullopt;
    const ExpressionPtr inequality =
        ReadsOnly(conjunct->arguments[0], GetColumns(build)) ? conjunct : MirrorComparison(conjunct);
    if (!ReadsOnly(inequality->arguments[0], GetColumns(build)) ||
        !ReadsOnly(inequality->arguments[1], GetColumns(probe)))
      return std::nullopt;
    result.inequalities.insert(IsLess(inequality) ? result.inequalities.begin() : result.inequalities.end(),
                               inequality);
  }
  const std::vector<ExpressionPtr>& inequalities = result.inequalities;
  const bool is_interval = result.IsInterval() && IsLess(inequalities[0]) && !IsLess(inequalities[1]) &&
                           AreEqual(inequalities[1]->arguments[1], result.GetProbeValue());
  return is_interval || inequalities.size() == 1 ? std::optional(result) : std::nullopt;
}

// The union has these columns: the keys, the compared value, the tie order, the probe's columns, and the
// terms.
class Sweeper {
 public:
  Sweeper(const PlanPtr& probe, const PlanPtr& build, SweepCondition condition, PassContext& context)
      : probe_(probe), build_(build), condition_(std::move(condition)), context_(context) {}

  SweptJoin Sweep(const std::vector<DecomposableCall>& measures) {
    SweptJoin result;
    const ExpressionPtr has_match = TestPositive(AddTerm({"sum", MakeInteger(1)}));
    for (const DecomposableCall& measure : measures) {
      ExpressionPtr& total = result.totals.emplace_back(AddTerm(measure));
      // Subtracting the intervals that have ended leaves 0 where the sum of the others is NULL.
      if (condition_.IsInterval() && context_.analyzer.GetBounds(build_, measure.argument).is_nullable) {
        total = ApplyFilter(total, TestPositive(AddTerm(ToMeasure({"count", {measure.argument}}).value())));
      }
    }
    std::vector<ExpressionPtr> conjuncts = ListNotNullTests(condition_.keys.left, condition_.GetProbeValue());
    conjuncts.push_back(has_match);
    result.is_matched = MakeConjunction(std::move(conjuncts));
    result.plan = AccumulateTerms(UniteRows());
    return result;
  }

 private:
  static ExpressionPtr TestPositive(const ExpressionPtr& count) {
    return MakeFunction("coalesce",
                        {MakePredicate(">", {count, MakeInteger(0, count->type)}), MakeBoolean(false)},
                        kBooleanType);
  }

  // Returns the running aggregate of `term`.
  ExpressionPtr AddTerm(const DecomposableCall& term) {
    terms_.push_back(term);
    return MakeColumn(total_columns_.emplace_back(context_.MakeFreshColumn(term.GetType())));
  }

  std::vector<ExpressionPtr> ListNotNullTests(const std::vector<ExpressionPtr>& keys,
                                              const ExpressionPtr& value) const {
    std::vector<ExpressionPtr> tests = {MakePredicate("is_not_null", {value})};
    for (size_t index = 0; index < keys.size(); ++index) {
      if (condition_.keys.conjuncts[index]->function == "=")
        tests.push_back(MakePredicate("is_not_null", {keys[index]}));
    }
    return tests;
  }

  PlanPtr MakeUnionInput(const PlanPtr& input, std::vector<ExpressionPtr> expressions) {
    std::vector<PlanColumn> columns;
    columns.reserve(expressions.size());
    for (const ExpressionPtr& expression : expressions)
      columns.push_back(context_.MakeFreshColumn(expression->type));
    return CopyWithFreshIds(MakeNode(Project{std::move(expressions)}, {input}, std::move(columns)),
                            context_.next_column_id);
  }

  PlanPtr MakeProbeRows() {
    std::vector<ExpressionPtr> row = condition_.keys.left;
    row.push_back(condition_.GetProbeValue());
    row.push_back(MakeTieOrder(TieOrder::kProbe));
    for (const PlanColumn& column : probe_->columns) row.push_back(MakeColumn(column));
    for (const DecomposableCall& term : terms_) row.push_back(MakeConstant({}, term.GetType()));
    return MakeUnionInput(probe_, std::move(row));
  }

  PlanPtr MakeBuildRows(const PlanPtr& build, const ExpressionPtr& inequality, bool is_interval_end) {
    std::vector<ExpressionPtr> row = condition_.keys.right;
    row.push_back(inequality->arguments[0]);
    row.push_back(MakeTieOrder(IsInclusive(inequality) != is_interval_end ? TieOrder::kBeforeProbe
                                                                          : TieOrder::kAfterProbe));
    for (const PlanColumn& column : probe_->columns) row.push_back(MakeConstant({}, column.type));
    for (const DecomposableCall& term : terms_)
      row.push_back(is_interval_end ? MakeNegation(term.EvaluateOnRow()) : term.EvaluateOnRow());
    return MakeUnionInput(build, std::move(row));
  }

  PlanPtr UniteRows() {
    const ExpressionPtr& first = condition_.inequalities.front();
    const ExpressionPtr& last = condition_.inequalities.back();
    std::vector<ExpressionPtr> can_match = ListNotNullTests(condition_.keys.right, first->arguments[0]);
    if (condition_.IsInterval()) {
      can_match.push_back(MakePredicate(IsInclusive(first) && IsInclusive(last) ? "<=" : "<",
                                        {first->arguments[0], last->arguments[0]}));
    }
    const PlanPtr build = MakeFilter(build_, MakeConjunction(std::move(can_match)));
    std::vector<PlanPtr> inputs = {MakeProbeRows(), MakeBuildRows(build, first, false)};
    if (condition_.IsInterval()) inputs.push_back(MakeBuildRows(build, last, true));
    std::vector<PlanColumn> columns = inputs.front()->columns;
    for (PlanColumn& column : columns) column = context_.MakeFreshColumn(column.type);
    std::ranges::copy(probe_->columns, columns.end() - terms_.size() - probe_->columns.size());
    return MakeNode(Union{}, std::move(inputs), std::move(columns));
  }

  // Appends the running aggregates, and keeps the probe rows.
  PlanPtr AccumulateTerms(const PlanPtr& rows) const {
    std::vector<PlanColumn> columns = rows->columns;
    const size_t key_count = condition_.keys.left.size();
    const ExpressionPtr tie_order = MakeColumn(columns[key_count + 1]);
    Window window{
        .order = {{MakeColumn(columns[key_count]), !IsLess(condition_.inequalities.front())}, {tie_order}}};
    for (size_t index = 0; index < key_count; ++index)
      window.partitions.push_back(MakeColumn(columns[index]));
    for (size_t index = 0; index < terms_.size(); ++index) {
      const ExpressionPtr term = MakeColumn(columns[columns.size() - terms_.size() + index]);
      window.calls.push_back({{terms_[index].function, {term}}, {.is_range = false}});
    }
    columns.insert(columns.end(), total_columns_.begin(), total_columns_.end());
    return MakeFilter(MakeNode(std::move(window), {rows}, std::move(columns)),
                      MakePredicate("=", {tie_order, MakeTieOrder(TieOrder::kProbe)}));
  }

  const PlanPtr& probe_;
  const PlanPtr& build_;
  SweepCondition condition_;
  PassContext& context_;
  std::vector<DecomposableCall> terms_;
  std::vector<PlanColumn> total_columns_;  // parallel to terms_
};

}  // namespace

std::optional<SweptJoin> SweepJoin(const PlanPtr& probe, const PlanPtr& build, const ExpressionPtr& condition,
                                   const std::vector<DecomposableCall>& measures, PassContext& context) {
  std::optional<SweepCondition> parsed = ParseCondition(condition, probe, build);
  if (!parsed) return std::nullopt;
  const auto is_exact_sum = [](const DecomposableCall& measure) {
    return measure.function == "sum" && IsExactType(measure.GetType());
  };
  if (parsed->IsInterval() && (!std::ranges::all_of(measures, is_exact_sum) || DependsOnTies(build)))
    return std::nullopt;
  if (std::min(context.analyzer.GetGroupSizeBound(probe, GetPlainColumns(parsed->keys.left)),
               context.analyzer.GetGroupSizeBound(build, GetPlainColumns(parsed->keys.right))) <=
      kMaxRowsPerKeyOfOrdinaryJoin) {
    return std::nullopt;
  }
  return Sweeper(probe, build, std::move(*parsed), context).Sweep(measures);
}

}  // namespace tercet
