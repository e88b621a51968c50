#include "compiler/passes/aggregation/join_splitter.h"

#include <algorithm>
#include <utility>

#include "compiler/passes/normalize/simplify.h"
#include "compiler/passes/numeric/split_wide_sums.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "plan/sweep_condition.h"

namespace tercet {
namespace {

constexpr size_t kCoefficient = 2;

// `left` may be null, which stands for 1.
ExpressionPtr Multiply(const ExpressionPtr& left, const ExpressionPtr& right) {
  if (!left) return right;
  if (left->type == kWideIntegerType || right->type == kWideIntegerType)
    return MakeProduct(left, right, kWideIntegerType);
  const bool is_decimal = left->type.kind == TypeKind::kDecimal || right->type.kind == TypeKind::kDecimal;
  return MakeProduct(
      left, right,
      is_decimal ? MakeDecimalType(38, std::min(left->type.scale + right->type.scale, 38)) : kHugeintType);
}

bool IsNumber(const ExpressionPtr& expression) { return IsNumberType(expression->type); }

bool IsBinaryArithmetic(const ExpressionPtr& expression, std::initializer_list<Function> functions) {
  return IsCallOf(expression, functions) && expression->arguments.size() == 2 &&
         std::ranges::all_of(expression->arguments, IsNumber);
}

}  // namespace

JoinSplitter::JoinSplitter(const PlanPtr& join, PassContext& context)
    : join_(join),
      context_(context),
      columns_{GetColumns(join->inputs[0]), GetColumns(join->inputs[1])},
      requirements_{AggregationRequirement(context), AggregationRequirement(context)} {}

std::optional<size_t> JoinSplitter::FindSide(const ExpressionPtr& expression) const {
  if (GetColumns(expression).empty() || CanFail(expression)) return std::nullopt;
  // PushFailingExpressions has guarded only what lies above a secret join.
  const bool is_guarded = context_.IsSecret(join_);
  for (const size_t side : {0, 1}) {
    if (ReadsOnly(expression, columns_[side]) &&
        (is_guarded || !CanRaiseError(expression, join_->inputs[side], context_.analyzer)))
      return side;
  }
  return std::nullopt;
}

ExpressionPtr JoinSplitter::SplitKey(const ExpressionPtr& expression, bool keeps_sign_of_zero) {
  keeps_sign_of_zero = keeps_sign_of_zero && CanBeNegativeZero(expression);
  if (const std::optional<size_t> side = FindSide(expression)) {
    if (keeps_sign_of_zero && !IsFreeKey(expression))
      requirements_[*side].AddKey(TestPositiveSign(expression));
    return requirements_[*side].AddKey(expression);
  }
  size_t index = 0;
  return MapArguments(expression, [&](const ExpressionPtr& argument) {
    const bool observes_sign = ObservesSignOfZero(expression, index++) || keeps_sign_of_zero;
    // SolveComparisons needs the exact operand. PushExpressions returns a remaining cast to the owners.
    if (const ExpressionPtr operand = FindCastOperand(argument);
        operand && IsColumn(operand) && IsCallOf(expression, {Function::kMultiply, Function::kDivide}))
      return ReplaceArguments(argument, {SplitKey(operand, false)});
    return SplitKey(argument, observes_sign);
  });
}

ExpressionPtr JoinSplitter::CompareExtremes(const ExpressionPtr& conjunct,
                                            std::array<bool, 2> tests_existence) {
  if (!IsComparison(conjunct) || conjunct->function == Function::kEqual) return nullptr;
  const ExpressionPtr inequality =
      FindSide(conjunct->arguments[0]) == 0 ? conjunct : MirrorComparison(conjunct);
  for (const size_t side : {0, 1}) {
    const ExpressionPtr& operand = inequality->arguments[side];
    if (FindSide(operand) != side) return nullptr;
    // An owner column is constant in each owner's rows, so it costs nothing as a key.
    const auto& owner_columns = context_.analyzer.GetPlacement(join_->inputs[side]).owner_columns;
    if (std::ranges::all_of(GetColumns(operand),
                            [&](ColumnId column) { return owner_columns.contains(column); }))
      tests_existence[side] = false;
  }
  if (!tests_existence[0] && !tests_existence[1]) return nullptr;
  std::vector<ExpressionPtr> alternatives;
  for (const bool is_less : {true, false}) {
    if (!IsCallWith(inequality, is_less ? FunctionProperty::kHoldsIfLess : FunctionProperty::kHoldsIfGreater))
      continue;
    std::vector<ExpressionPtr> operands = inequality->arguments;
    for (const size_t side : {0, 1}) {
      const Function extreme = is_less == (side == 0) ? Function::kMin : Function::kMax;
      operands[side] = tests_existence[side] ? requirements_[side].AddMeasure({extreme, operands[side]})
                                             : requirements_[side].AddKey(operands[side]);
    }
    alternatives.push_back(ReplaceArguments(inequality, std::move(operands)));
  }
  return MakePredicate(Function::kOr, std::move(alternatives));
}

ExpressionPtr JoinSplitter::SplitCondition(const ExpressionPtr& condition,
                                           const std::array<bool, 2>& tests_existence) {
  std::vector<ExpressionPtr> conjuncts = SplitConjunction(condition);
  // Only one conjunct may use them: the extremes of two operands can come from different rows. A range is
  // left to SweepJoin.
  bool may_use_extremes = std::ranges::count_if(conjuncts, IsOrderComparison) <= 1;
  for (ExpressionPtr& conjunct : conjuncts) {
    if (ExpressionPtr comparison = may_use_extremes ? CompareExtremes(conjunct, tests_existence) : nullptr) {
      conjunct = std::move(comparison);
      may_use_extremes = false;
      continue;
    }
    const auto [left, right, equalities] = GetEquiJoinKeys(conjunct, join_->inputs[0], join_->inputs[1]);
    conjunct = left.empty() ? SplitKey(conjunct)
                            : ReplaceArguments(conjunct, {requirements_[0].AddKey(left.front()),
                                                          requirements_[1].AddKey(right.front())});
  }
  return MakeConjunction(std::move(conjuncts));
}

ExpressionPtr JoinSplitter::SplitMeasure(const DecomposableCall& measure) {
  const ExpressionPtr& argument = measure.argument;
  const std::optional<size_t> side = FindSide(argument);
  if (!side && IsCallOf(argument, {Function::kCoalesce}) && argument->arguments.size() == 2 &&
      ContainsCallOf(argument, Function::kDivide) && !CanFail(argument)) {
    const std::vector<ExpressionPtr>& operands = argument->arguments;
    const ExpressionPtr is_defined = SimplifyWithBounds(MakePredicate(Function::kIsNotNull, {operands[0]}),
                                                        context_.analyzer.GetColumnBounds(join_), context_);
    return SplitMeasure({measure.function, MakeCase({is_defined, operands[0], operands[1]})});
  }
  if (!side && argument->kind == ExpressionKind::kCase) {
    if (const ExpressionPtr nested = NestConditions(argument)) return SplitMeasure({measure.function, nested});
    // The conditions become keys, so all pairs of two partial rows take the same branch.
    std::vector<ExpressionPtr> operands = argument->arguments;
    for (size_t index = 0; index < operands.size(); ++index) {
      const bool is_condition = index % 2 == 0 && index + 1 < operands.size();
      operands[index] =
          is_condition ? SplitKey(operands[index]) : SplitMeasure({measure.function, operands[index]});
    }
    return MakeCase(std::move(operands));
  }
  if (ExpressionPtr quotient = side ? nullptr : SplitQuotient(measure)) return quotient;
  if (measure.function != Function::kSum)
    return side ? requirements_[*side].AddMeasure(measure) : SplitKey(argument);
  if (IsConstant(argument, 0) || IsNullConstant(argument)) return measure.EvaluateOnRow();
  // The distance from the origin is its own first operand.
  if (const auto operands = side || CanFail(argument) ? std::nullopt : SplitDistance(argument);
      operands && !AreEqual(operands->front(), argument))
    return SplitAddition(
        MakeFunction(Function::kSubtract, {operands->begin(), operands->end()}, argument->type));
  if (side || !IsBinaryArithmetic(argument, {Function::kAdd, Function::kSubtract, Function::kExactAdd}))
    return SplitProduct(argument);
  return SplitAddition(argument);
}

// CASE WHEN l AND r THEN x ELSE y END is CASE WHEN r THEN (CASE WHEN l THEN x ELSE y END) ELSE y END.
ExpressionPtr JoinSplitter::NestConditions(const ExpressionPtr& argument) const {
  const std::vector<ExpressionPtr>& operands = argument->arguments;
  if (operands.size() != 3 || !IsCallOf(operands[0], {Function::kAnd}) || !IsConstant(operands[2]) ||
      CanRaiseError(argument, join_, context_.analyzer))
    return nullptr;
  for (const size_t side : {0, 1}) {
    std::vector<ExpressionPtr> own_conjuncts;
    std::vector<ExpressionPtr> other_conjuncts;
    for (const ExpressionPtr& conjunct : SplitConjunction(operands[0]))
      (FindSide(conjunct) == side ? own_conjuncts : other_conjuncts).push_back(conjunct);
    if (own_conjuncts.empty() || other_conjuncts.empty()) continue;
    const ExpressionPtr inner = MakeCase({MakeConjunction(own_conjuncts), operands[1], operands[2]});
    if (FindSide(inner) == side && !IsFreeKey(inner))
      return MakeCase({MakeConjunction(other_conjuncts), inner, operands[2]});
  }
  return nullptr;
}

void JoinSplitter::CollectFactors(const ExpressionPtr& expression, Factors& factors) const {
  const std::optional<size_t> side = FindSide(expression);
  if (!side && IsBinaryArithmetic(expression, {Function::kMultiply, Function::kExactMultiply})) {
    for (const ExpressionPtr& argument : expression->arguments) {
      // Two factors of one side must not overflow where the wide product does not.
      const std::optional<size_t> factor_side = FindSide(argument);
      const bool widens = expression->type == kWideIntegerType && factor_side && factors.at(*factor_side);
      CollectFactors(widens ? ConvertUnscaled(argument, kWideIntegerType) : argument, factors);
    }
  } else if (!side && IsLosslessCast(expression)) {
    const ExpressionPtr& operand = expression->arguments.front();
    CollectFactors(operand, factors);
    const int added_scale = expression->type.scale - operand->type.scale;
    if (added_scale > 0)
      CollectFactors(MakeConstant(GetPowerOfTen(added_scale), MakeDecimalType(38, added_scale)), factors);
  } else {
    ExpressionPtr& product = factors[side.value_or(kCoefficient)];
    product = Multiply(product, expression);
  }
}

ExpressionPtr JoinSplitter::SplitProduct(const ExpressionPtr& product) {
  Factors factors;
  CollectFactors(product, factors);
  std::vector<Limb> terms = {{factors[kCoefficient] ? SplitKey(factors[kCoefficient]) : nullptr}};
  // Semi, anti and mark joins do not repeat their left rows.
  const size_t side_count = join_->GetIf<Join>()->type <= JoinType::kFull ? 2 : 1;
  for (size_t side = 0; side < side_count; ++side) {
    const std::vector<Limb> previous_terms = std::exchange(terms, {});
    for (const Limb& limb :
         SplitSummand(factors[side] ? factors[side] : MakeInteger(1), join_->inputs[side], context_)) {
      ExpressionPtr sum = requirements_[side].AddMeasure({Function::kSum, limb.value});
      if (product->type == kWideIntegerType) sum = ConvertUnscaled(sum, kWideIntegerType);
      for (const Limb& term : previous_terms)
        terms.push_back({Multiply(term.value, sum), term.shift + limb.shift});
    }
  }
  return CombineLimbs(std::move(terms), GetSumType(product->type));
}

bool JoinSplitter::IsFreeKey(const ExpressionPtr& expression) const {
  const std::optional<size_t> side = FindSide(expression);
  if (!side) return GetColumns(expression).empty();
  const EquiJoinKeys keys =
      GetEquiJoinKeys(join_->GetIf<Join>()->condition, join_->inputs[0], join_->inputs[1]);
  const ColumnSet columns = GetPlainColumns(side == 0 ? keys.left : keys.right);
  const PlanPtr& input = join_->inputs[*side];
  return !context_.IsLocal(input) ? context_.analyzer.IsUnique(input, columns)
                                  : context_.analyzer.IsUniquePerOwner(input, columns);
}

ExpressionPtr JoinSplitter::DivideByZero(const ExpressionPtr& dividend) const {
  if (FindSide(dividend)) return MakeRealFunction(Function::kDivide, {dividend, MakeReal(0)});
  const ExpressionPtr product = FindCastOperand(dividend);
  if (!product || !IsBinaryArithmetic(product, {Function::kMultiply})) return nullptr;
  for (const size_t index : {0, 1}) {
    const ExpressionPtr& other = product->arguments[1 - index];
    if (IsFreeKey(product->arguments[index]) && FindSide(other))
      return MakeProduct(product->arguments[index], DivideByZero(other), kDoubleType);
  }
  return nullptr;
}

// For a zero divisor, the measure of dividend / 0 tells which infinity or NaN results.
ExpressionPtr JoinSplitter::SplitQuotient(const DecomposableCall& measure) {
  const ExpressionPtr& quotient = measure.argument;
  if (quotient->type != kDoubleType || !IsBinaryArithmetic(quotient, {Function::kDivide}) ||
      CanFail(quotient))
    return nullptr;
  const ExpressionPtr& dividend = quotient->arguments[0];
  const ExpressionPtr& divisor = quotient->arguments[1];
  const DoubleBounds bounds = context_.analyzer.GetBounds(join_, divisor).real;
  // An extreme needs a divisor that is finite and never -0. A negative one does not reverse the order of NaN.
  const bool is_monotone =
      FindCastOperand(divisor) &&
      (!bounds.may_be_negative || !context_.analyzer.GetBounds(join_, dividend).real.may_be_nonfinite);
  if (!is_monotone || IsFreeKey(dividend) || (!FindSide(divisor) && !GetColumns(divisor).empty()))
    return nullptr;
  const ExpressionPtr infinity = DivideByZero(dividend);
  if (bounds.may_be_zero && !infinity) return nullptr;
  const ExpressionPtr key = SplitKey(divisor, /*keeps_sign_of_zero=*/true);
  std::vector<ExpressionPtr> branches;
  if (bounds.may_be_zero)
    branches = {MakePredicate(Function::kEqual, {key, MakeReal(0)}),
                SplitMeasure({measure.function, infinity})};
  if (bounds.may_be_negative) {
    branches.insert(
        branches.end(),
        {MakePredicate(Function::kLess, {key, MakeReal(0)}),
         SplitMeasure({measure.function == Function::kMax ? Function::kMin : Function::kMax, dividend})});
  }
  branches.push_back(SplitMeasure({measure.function, dividend}));
  return MakeRealFunction(Function::kDivide,
                          {branches.size() == 1 ? branches.front() : MakeCase(branches), key});
}

ExpressionPtr JoinSplitter::SplitAddition(const ExpressionPtr& addition) {
  const ExpressionPtr left = SplitMeasure({Function::kSum, addition->arguments[0]});
  const ExpressionPtr right = SplitMeasure({Function::kSum, addition->arguments[1]});
  const ExpressionPtr sum =
      MakeSum(left, addition->function == Function::kSubtract ? MakeNegation(right) : right,
              GetSumType(addition->type));
  // A pair contributes neither term if one of them is NULL.
  const ExpressionPtr is_defined = SimplifyWithBounds(MakePredicate(Function::kIsNotNull, {addition}),
                                                      context_.analyzer.GetColumnBounds(join_), context_);
  return ApplyFilter(sum, SplitKey(is_defined));
}

}  // namespace tercet
