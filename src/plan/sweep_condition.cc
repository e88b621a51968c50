#include "plan/sweep_condition.h"

#include <algorithm>

#include "plan/expression_simplifier.h"

namespace tercet {
namespace {

using Operands = std::array<ExpressionPtr, 2>;

// The inequalities between a build value and a probe value that bound a distance as `conjunct` does. Empty if
// it is no such bound.
std::vector<ExpressionPtr> ExpandDistanceBound(const ExpressionPtr& conjunct,
                                               const ColumnSet& build_columns) {
  const ExpressionPtr& limit = conjunct->arguments[1];
  ExpressionPtr distance = StripLosslessCasts(conjunct->arguments[0]);
  const bool is_absolute = IsCallOf(distance, {Function::kAbs}) && IsLess(conjunct);
  if (is_absolute) distance = distance->arguments.front();
  const std::optional<Operands> operands = SplitDistance(distance);
  if (!operands || !IsConstant(limit) || !std::holds_alternative<BigInt>(limit->value) ||
      ReadsOnly((*operands)[0], build_columns) == ReadsOnly((*operands)[1], build_columns))
    return {};
  const SqlType type =
      limit->type.kind == TypeKind::kDecimal ? MakeDecimalType(38, limit->type.scale) : kHugeintType;
  const auto add_limit = [&](const ExpressionPtr& value, int sign) {
    return MakeFunction(Function::kExactAdd,
                        {value, MakeConstant(BigInt(sign * std::get<BigInt>(limit->value)), type)}, type);
  };
  // The limit moves to the build value, so that both bounds of an interval have the same probe value.
  const auto compare = [&](size_t minuend) {
    const ExpressionPtr left = MakeCast((*operands)[minuend], type);
    const ExpressionPtr right = MakeCast((*operands)[1 - minuend], type);
    return ReplaceArguments(conjunct, ReadsOnly(left, build_columns)
                                          ? std::vector{add_limit(left, -1), right}
                                          : std::vector{left, add_limit(right, 1)});
  };
  return is_absolute ? std::vector{compare(0), compare(1)} : std::vector{compare(0)};
}

// False unless `conjunct` compares a build value with a probe value.
bool AddInequality(const ExpressionPtr& conjunct, const PlanPtr& probe, const PlanPtr& build,
                   SweepCondition& condition) {
  if (!IsOrderComparison(conjunct) || CanFail(conjunct)) return false;
  const ColumnSet build_columns = GetColumns(build);
  if (const std::vector<ExpressionPtr> bounds = ExpandDistanceBound(conjunct, build_columns);
      !bounds.empty()) {
    return std::ranges::all_of(
        bounds, [&](const ExpressionPtr& bound) { return AddInequality(bound, probe, build, condition); });
  }
  const ExpressionPtr inequality =
      ReadsOnly(conjunct->arguments[0], build_columns) ? conjunct : MirrorComparison(conjunct);
  // Simplification moves a constant to the right, where it would be taken for the probe value.
  if (GetColumns(inequality->arguments[0]).empty() || !ReadsOnly(inequality->arguments[0], build_columns) ||
      !ReadsOnly(inequality->arguments[1], GetColumns(probe)))
    return false;
  std::vector<ExpressionPtr>& inequalities = condition.inequalities;
  inequalities.insert(IsLess(inequality) ? inequalities.begin() : inequalities.end(), inequality);
  return true;
}

// False unless `conjunct` is an OR of a predicate of the build row and the end of its interval.
bool AddOptionalEnd(const ExpressionPtr& conjunct, const PlanPtr& probe, const PlanPtr& build,
                    SweepCondition& condition) {
  if (!IsCallOf(conjunct, {Function::kOr}) || conjunct->arguments.size() != 2 || CanFail(conjunct))
    return false;
  const size_t predicate_index = ReadsOnly(conjunct->arguments[0], GetColumns(build)) ? 0 : 1;
  SweepCondition end;
  if (!ReadsOnly(conjunct->arguments[predicate_index], GetColumns(build)) ||
      !AddInequality(conjunct->arguments[1 - predicate_index], probe, build, end) ||
      IsLess(end.inequalities.front()))
    return false;
  condition.is_endless = conjunct->arguments[predicate_index];
  condition.inequalities.push_back(end.inequalities.front());
  return true;
}

}  // namespace

bool IsLess(const ExpressionPtr& inequality) {
  return IsCallOf(inequality, {Function::kLess, Function::kLessEqual});
}
bool IsInclusive(const ExpressionPtr& inequality) {
  return IsCallOf(inequality, {Function::kLessEqual, Function::kGreaterEqual});
}

std::optional<SweepCondition> ParseSweepCondition(const std::vector<ExpressionPtr>& conjuncts,
                                                  const PlanPtr& probe, const PlanPtr& build) {
  SweepCondition result{GetEquiJoinKeys(MakeConjunction(conjuncts), probe, build)};
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (std::ranges::count(result.keys.conjuncts, conjunct) == 0 &&
        !AddInequality(conjunct, probe, build, result) && !AddOptionalEnd(conjunct, probe, build, result))
      return std::nullopt;
  }
  const std::vector<ExpressionPtr>& inequalities = result.inequalities;
  if (inequalities.size() == 1 && !result.is_endless) return result;
  if (!result.IsInterval() || !IsLess(inequalities[0]) || IsLess(inequalities[1])) return std::nullopt;
  const bool has_one_build_value = AreEqual(inequalities[0]->arguments[0], inequalities[1]->arguments[0]);
  return result.HasOneProbeValue() || (has_one_build_value && !result.is_endless) ? std::optional(result)
                                                                                  : std::nullopt;
}

std::optional<Operands> SplitDistance(const ExpressionPtr& distance) {
  static const std::set<SqlValue> kAdditiveParts = {"year", "quarter", "month", "day",
                                                    "hour", "minute",  "second"};
  const std::vector<ExpressionPtr>& arguments = distance->arguments;
  const auto subtract_origin = [&](size_t index) {
    const ExpressionPtr origin = MakeConstant(BigInt(0), arguments[index]->type);
    return ReplaceArguments(distance, arguments.size() == 3
                                          ? std::vector{arguments[0], origin, arguments[index]}
                                          : std::vector{arguments[index], origin});
  };
  if (IsCallOf(distance, {Function::kDateDiff}) && kAdditiveParts.contains(arguments[0]->value))
    return Operands{subtract_origin(2), subtract_origin(1)};
  const bool is_number = IsIntegerOrDecimal(distance->type);
  if (!IsCallOf(distance, {Function::kSubtract}) || arguments.size() != 2 || !is_number) return std::nullopt;
  if (arguments[0]->type.kind == TypeKind::kDate) return Operands{subtract_origin(0), subtract_origin(1)};
  return Operands{arguments[0], arguments[1]};
}

bool ComparesInputs(const ExpressionPtr& conjunct, const PlanPtr& join) {
  if (!IsComparison(conjunct) && !IsCallOf(conjunct, {Function::kIsNotDistinctFrom})) return false;
  return !GetEquiJoinKeys(MakePredicate(Function::kEqual, conjunct->arguments), join->inputs[0],
                          join->inputs[1])
              .left.empty();
}

bool NeedsMatch(JoinType type, size_t side) {
  return side == 1 ? type != JoinType::kFull : type == JoinType::kInner || type == JoinType::kSemi;
}

uint64_t BoundRowsPerKey(const ExpressionPtr& condition, const PlanPtr& left, const PlanPtr& right,
                         PlanAnalyzer& analyzer) {
  const EquiJoinKeys keys = GetEquiJoinKeys(condition, left, right);
  return std::min(analyzer.GetGroupSizeBound(left, GetPlainColumns(keys.left)),
                  analyzer.GetGroupSizeBound(right, GetPlainColumns(keys.right)));
}

bool HasManyRowsPerKey(const ExpressionPtr& condition, const PlanPtr& left, const PlanPtr& right,
                       PlanAnalyzer& analyzer) {
  constexpr uint64_t kMaxRowsPerKeyOfOrdinaryJoin = 32;
  return BoundRowsPerKey(condition, left, right, analyzer) > kMaxRowsPerKeyOfOrdinaryJoin;
}

}  // namespace tercet
