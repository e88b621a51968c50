// Restates what is needed of a join's output in terms of what is needed of its two inputs.
#pragma once

#include <array>
#include <optional>

#include "compiler/passes/aggregation/partial_aggregation.h"

namespace tercet {

// Each Split function adds items to the inputs' requirements, and returns an expression over their
// placeholders that gives the value for a pair of partially aggregated rows.
class JoinSplitter {
 public:
  JoinSplitter(const PlanPtr& join, PassContext& context);

  // Each maximal subexpression that reads one input, and cannot fail, becomes a key of that input.
  ExpressionPtr SplitKey(const ExpressionPtr& expression, bool keeps_sign_of_zero = false);
  // Like SplitKey. The operands of an equi-join may fail, since any join evaluates them on all rows.
  // Of a side for which it only matters whether some row matches, one inequality needs just the extremes of
  // its operand.
  ExpressionPtr SplitCondition(const ExpressionPtr& condition, const std::array<bool, 2>& tests_existence);
  // Over the pairs, SUM(l.x) is SUM(x) * COUNT(r), and SUM(l.x * r.y) is SUM(x) * SUM(y). With y as a key,
  // MAX(l.x / r.y) is MAX(x) / y.
  ExpressionPtr SplitMeasure(const DecomposableCall& measure);

  AggregationRequirement& GetRequirement(size_t side) { return requirements_[side]; }

 private:
  // A product's factors from the left input, from the right input, and the others. Each may be null.
  using Factors = std::array<ExpressionPtr, 3>;

  // The input whose owners may evaluate `expression`, which is not constant.
  std::optional<size_t> FindSide(const ExpressionPtr& expression) const;
  // Null unless `conjunct` is an inequality between the sides that extremes can decide.
  ExpressionPtr CompareExtremes(const ExpressionPtr& conjunct, std::array<bool, 2> tests_existence);
  void CollectFactors(const ExpressionPtr& expression, Factors& factors) const;
  ExpressionPtr SplitProduct(const ExpressionPtr& product);
  // Whether `expression` is constant, or reads an input of which an owner has one row per join key.
  bool IsFreeKey(const ExpressionPtr& expression) const;
  // The CASE `argument` with the conjuncts of one input in an inner CASE, which that input can aggregate. Null
  // unless that saves it a key.
  ExpressionPtr NestConditions(const ExpressionPtr& argument) const;
  // dividend / 0 in a form that SplitMeasure can split, or null.
  ExpressionPtr DivideByZero(const ExpressionPtr& dividend) const;
  // Null unless `measure` is an extreme of a DOUBLE quotient that reads both sides.
  ExpressionPtr SplitQuotient(const DecomposableCall& measure);
  ExpressionPtr SplitAddition(const ExpressionPtr& addition);

  PlanPtr join_;
  PassContext& context_;
  std::array<ColumnSet, 2> columns_;
  std::array<AggregationRequirement, 2> requirements_;
};

}  // namespace tercet
