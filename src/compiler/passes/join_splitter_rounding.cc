// The methods of JoinSplitter that limit the rounding errors which splitting adds to a DOUBLE sum (I9).
#include <algorithm>

#include "compiler/passes/join_splitter.h"
#include "compiler/passes/simplify.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// The leading 26 bits of `real`, by Veltkamp's splitting. 0 where that would overflow.
ExpressionPtr GetUpperHalf(const ExpressionPtr& real) {
  const ExpressionPtr scaled = MakeProduct(real, MakeReal(0x1p27 + 1), kDoubleType);
  return MakeCase(
      {MakePredicate(Function::kLess, {MakeRealFunction(Function::kAbs, {real}), MakeReal(0x1p996)}),
       MakeRealFunction(Function::kSubtract, {scaled, MakeRealFunction(Function::kSubtract, {scaled, real})}),
       MakeReal(0)});
}

}  // namespace

// Two close DOUBLEs, such as epoch(start) and epoch(end), have an exact difference, but their sums do not.
bool JoinSplitter::CanCancel(const ExpressionPtr& addition) const {
  return addition->type == kDoubleType && context_.analyzer.GetBounds(join_, addition).real.may_be_negative &&
         std::ranges::all_of(addition->arguments,
                             [&](const ExpressionPtr& operand) { return FindSide(operand).has_value(); });
}

// Sums of upper halves of similar magnitudes are exact, and the lower halves are 2^26 times smaller.
ExpressionPtr JoinSplitter::SplitAdditionByHalves(const ExpressionPtr& addition) {
  const ExpressionPtr upper = SplitAddition(MapArguments(addition, GetUpperHalf));
  const ExpressionPtr lower = SplitAddition(MapArguments(addition, [](const ExpressionPtr& operand) {
    return MakeRealFunction(Function::kSubtract, {operand, GetUpperHalf(operand)});
  }));
  return MakeSum(upper, lower, kDoubleType);
}

// By side, the maximal subexpressions that can differ between the rows behind one partial row.
void JoinSplitter::CollectSummedOperands(const ExpressionPtr& expression, Operands& operands) const {
  const std::optional<size_t> side = FindSide(expression);
  if (!side) {
    for (const ExpressionPtr& argument : expression->arguments) CollectSummedOperands(argument, operands);
    return;
  }
  if (!IsFreeKey(expression) && !ContainsEqual(requirements_[*side].ListKeys(), expression))
    FindOrAppend(operands[*side], expression);
}

// If at most two rows behind a partial row pass `filter`: the one or two `operands` in each of them.
JoinSplitter::Operands JoinSplitter::AddOperandsOfTwoRows(size_t side,
                                                          const std::vector<ExpressionPtr>& operands,
                                                          const ExpressionPtr& filter) {
  const auto add_extreme = [&](Function function, const ExpressionPtr& value) {
    return requirements_[side].AddMeasure({function, SimplifyOperation(ApplyFilter(value, filter))});
  };
  Operands rows;
  for (const ExpressionPtr& operand : operands) {
    rows[0].push_back(add_extreme(Function::kMin, operand));
    rows[1].push_back(add_extreme(Function::kMax, operand));
  }
  if (operands.size() == 1) return rows;
  // The sum absorbs an operand that is much smaller than the other, and the product can overflow or
  // underflow.
  std::vector<ExpressionPtr> tests = {MakePredicate(
      Function::kEqual, {add_extreme(Function::kMin, MakeRealFunction(Function::kAdd, operands)),
                         MakeRealFunction(Function::kAdd, rows[0])})};
  for (const Function extreme : {Function::kMin, Function::kMax}) {
    const ExpressionPtr expected = MakeRealFunction(GetDefinition(extreme).relations.combiner,
                                                    {MultiplyAll(rows[0]), MultiplyAll(rows[1])});
    tests.push_back(MakePredicate(Function::kEqual, {add_extreme(extreme, MultiplyAll(operands)), expected}));
  }
  const ExpressionPtr has_both_minimums = MakeConjunction(std::move(tests));
  return {{{rows[0][0], MakeCase({has_both_minimums, rows[0][1], rows[1][1]})},
           {rows[1][0], MakeCase({has_both_minimums, rows[1][1], rows[0][1]})}}};
}

// A sum of one or two terms does not depend on their order, so it must have DuckDB's bits. The extremes of
// the operands are then their values, and the terms are evaluated as written.
ExpressionPtr JoinSplitter::SplitProtectedSum(const ExpressionPtr& summand) {
  const ExpressionPtr& term = summand->arguments.front();
  const ExpressionPtr factored_sum = SplitMeasure({Function::kSum, term});
  Operands operands;
  CollectSummedOperands(term, operands);
  const auto is_unsupported = [&](const std::vector<ExpressionPtr>& side_operands) {
    return side_operands.size() > 2 || std::ranges::any_of(side_operands, [&](const ExpressionPtr& operand) {
             return context_.analyzer.GetBounds(join_, operand).is_nullable &&
                    !IsNullConstant(SimplifyExpression(
                        ReplaceSubexpression(term, operand, MakeConstant({}, operand->type))));
           });
  };
  // SplitProduct makes each operand of a unary plus a key.
  if ((operands[0].empty() && operands[1].empty()) || std::ranges::any_of(operands, is_unsupported))
    return SplitProduct(summand);

  ExpressionPtr indicator = MakeInteger(1);
  std::array<Operands, 2> values;  // by side, then by row
  for (const size_t side : {0, 1}) {
    if (operands[side].empty()) continue;
    std::vector<ExpressionPtr> conditions;
    for (const ExpressionPtr& operand : operands[side])
      conditions.push_back(MakePredicate(Function::kIsNotNull, {operand}));
    const ExpressionPtr filter =
        SimplifyWithBounds(MakeConjunction(conditions), context_.analyzer.GetColumnBounds(join_), context_);
    indicator = MakeProduct(indicator, ToMeasure({Function::kCountStar, {}, false, filter}).value().argument,
                            kBigintType);
    values[side] = AddOperandsOfTwoRows(side, operands[side], filter);
  }
  const auto evaluate_term = [&](size_t row) {
    const ExpressionMapper substitute = [&](const ExpressionPtr& expression) {
      const std::optional<size_t> side = FindSide(expression);
      if (!side) return MapArguments(expression, substitute);
      std::vector<ExpressionPtr> candidates = operands[*side];
      const size_t index = FindOrAppend(candidates, expression);
      return index < operands[*side].size() ? values[*side][row][index] : expression;
    };
    return SplitKey(substitute(term));
  };
  const ExpressionPtr count = SplitProduct(indicator);
  const ExpressionPtr first = evaluate_term(0);
  const ExpressionPtr second = evaluate_term(1);
  return MakeCase({MakePredicate(Function::kEqual, {count, MakeInteger(1, count->type)}), first,
                   MakePredicate(Function::kEqual, {count, MakeInteger(2, count->type)}),
                   MakeSum(first, second, kDoubleType), factored_sum});
}

}  // namespace tercet
