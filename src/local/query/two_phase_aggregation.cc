#include "local/query/two_phase_aggregation.h"

#include <algorithm>

namespace tercet {
namespace {

bool IsDecomposableCall(const AggregateCall& call) {
  return !call.is_distinct && !call.is_reproducible && call.arguments.size() <= 1 &&
         (IsCount(call) || HasProperty(call.function, FunctionProperty::kSelfCombining));
}

bool IsVariance(const AggregateCall& call) {
  return !call.is_distinct && !call.is_reproducible &&
         HasProperty(call.function, FunctionProperty::kVariance | FunctionProperty::kStandardDeviation);
}

bool IsArgumentOfExtreme(const AggregateCall& call) {
  return !call.is_distinct && HasProperty(call.function, FunctionProperty::kArgumentOfExtreme) &&
         call.arguments.size() == 2;
}

// The aggregation of partial results.
struct Combination {
  ColumnAllocator& allocator;
  PlanPtr input;
  Aggregate aggregate;
  std::vector<PlanColumn> columns;

  PlanColumn AddCall(AggregateCall call, const SqlType& type) {
    aggregate.calls.push_back(std::move(call));
    return columns.emplace_back(allocator.AllocateColumn(type));
  }
};

// Adds the variance between the parts' means to that within the parts. Subtracting the mean of the largest
// part first avoids cancellation.
ExpressionPtr CombineVariances(Combination& combination, Function function, const ExpressionPtr& variance,
                               const ExpressionPtr& row_count, const ExpressionPtr& mean) {
  const auto apply = [](Function function, const ExpressionPtr& left, const ExpressionPtr& right) {
    return MakeFunction(function, {left, right}, kDoubleType);
  };
  const ExpressionPtr weight = MakeCast(row_count, kDoubleType);
  const auto sum_weighted = [&](const ExpressionPtr& value) {
    return MakeColumn(
        combination.AddCall({Function::kSum, {apply(Function::kMultiply, weight, value)}}, kDoubleType));
  };
  std::vector<PlanColumn> columns = combination.input->columns;
  columns.push_back(combination.allocator.AllocateColumn(kDoubleType));
  const Window window{.partitions = combination.aggregate.groups,
                      .calls = {{{Function::kArgMax, {mean, row_count}}}}};
  combination.input = MakeNode(window, {combination.input}, columns);
  const ExpressionPtr offset = apply(Function::kSubtract, mean, MakeColumn(columns.back()));
  const ExpressionPtr zero = MakeConstant(0.0, kDoubleType);
  const ExpressionPtr one = MakeConstant(1.0, kDoubleType);
  const ExpressionPtr count = sum_weighted(one);
  const ExpressionPtr offset_sum = sum_weighted(offset);
  const ExpressionPtr square_sum =
      sum_weighted(apply(Function::kAdd, variance, apply(Function::kMultiply, offset, offset)));
  const ExpressionPtr deviation_sum =
      apply(Function::kGreatest,
            apply(Function::kSubtract, square_sum,
                  apply(Function::kMultiply, offset_sum, apply(Function::kDivide, offset_sum, count))),
            zero);
  const ExpressionPtr divisor =
      HasProperty(function, FunctionProperty::kOfSample) ? apply(Function::kSubtract, count, one) : count;
  const ExpressionPtr result =
      MakeCase({MakePredicate(Function::kGreater, {divisor, zero}),
                apply(Function::kDivide, deviation_sum, divisor), MakeConstant({}, kDoubleType)});
  return HasProperty(function, FunctionProperty::kStandardDeviation)
             ? MakeFunction(Function::kSqrt, {result}, kDoubleType)
             : result;
}

}  // namespace

PlanPtr RenameColumns(const PlanPtr& plan, std::vector<PlanColumn> columns) {
  Project renaming;
  for (const PlanColumn& column : plan->columns) renaming.expressions.push_back(MakeColumn(column));
  return MakeNode(std::move(renaming), {plan}, std::move(columns));
}

bool IsDecomposable(const Aggregate& aggregate) {
  return std::ranges::all_of(aggregate.calls, IsDecomposableCall);
}

AggregateCall MakeCombiningCall(const AggregateCall& call, ExpressionPtr partial) {
  return {.function = IsCount(call) ? Function::kSum : call.function, .arguments = {std::move(partial)}};
}

SqlType GetCombinedType(const AggregateCall& call, const SqlType& type) {
  return IsCount(call) ? kHugeintType : type;
}

ExpressionPtr FinishCombinedResult(const AggregateCall& call, const PlanColumn& combined,
                                   const SqlType& type) {
  if (!IsCount(call)) return MakeColumn(combined);
  return MakeFunction(Function::kCoalesce,
                      {MakeCast(MakeColumn(combined), type), MakeConstant(BigInt(0), type)}, type);
}

bool CanPreaggregate(const Aggregate& aggregate) {
  return std::ranges::all_of(aggregate.calls, [](const AggregateCall& call) {
    return IsDecomposableCall(call) || IsVariance(call) || IsArgumentOfExtreme(call);
  });
}

PlanPtr BuildPartialAggregate(const PlanPtr& aggregate, ColumnAllocator& allocator) {
  const auto& original = std::get<Aggregate>(aggregate->op);
  Aggregate partial = original;
  std::vector<PlanColumn> columns = aggregate->columns;
  const auto add_call = [&](AggregateCall call, const SqlType& type) {
    partial.calls.push_back(std::move(call));
    columns.push_back(allocator.AllocateColumn(type));
  };
  for (size_t index = 0; index < original.calls.size(); ++index) {
    const AggregateCall& call = original.calls[index];
    if (IsVariance(call)) {
      partial.calls[index].function = Function::kVarPop;
      add_call({Function::kCount, call.arguments, false, call.filter}, kBigintType);
      // Unlike avg, it is exact if all values are equal.
      add_call({Function::kMin, call.arguments, false, call.filter}, kDoubleType);
      add_call({Function::kKahanAvg, call.arguments, false, call.filter}, kDoubleType);
    } else if (IsArgumentOfExtreme(call)) {
      const ExpressionPtr has_value = MakePredicate(Function::kIsNotNull, {call.arguments[0]});
      add_call({call.function == Function::kArgMin ? Function::kMin : Function::kMax,
                {call.arguments[1]},
                false,
                call.filter ? MakeConjunction({call.filter, has_value}) : has_value},
               call.arguments[1]->type);
    }
  }
  return MakeNode(std::move(partial), aggregate->inputs, std::move(columns));
}

PlanPtr CombinePartials(const PlanPtr& aggregate, const PlanPtr& partials, ColumnAllocator& allocator) {
  const auto& original = std::get<Aggregate>(aggregate->op);
  Combination combination{allocator, partials};
  Project results;
  auto extra_column = partials->columns.begin() + std::ssize(aggregate->columns);
  for (size_t i = 0; i < aggregate->columns.size(); ++i) {
    const ExpressionPtr partial = MakeColumn(partials->columns[i]);
    if (i < original.groups.size()) {
      combination.aggregate.groups.push_back(partial);
      results.expressions.push_back(
          MakeColumn(combination.columns.emplace_back(allocator.AllocateColumn(partial->type))));
      continue;
    }
    const AggregateCall& call = original.calls[i - original.groups.size()];
    if (IsVariance(call)) {
      const ExpressionPtr is_constant =
          MakePredicate(Function::kEqual, {partial, MakeConstant(0.0, kDoubleType)});
      const ExpressionPtr mean =
          MakeCase({is_constant, MakeColumn(extra_column[1]), MakeColumn(extra_column[2])});
      results.expressions.push_back(
          CombineVariances(combination, call.function, partial, MakeColumn(extra_column[0]), mean));
      extra_column += 3;
    } else if (IsArgumentOfExtreme(call)) {
      results.expressions.push_back(MakeColumn(
          combination.AddCall({call.function, {partial, MakeColumn(*extra_column++)}}, partial->type)));
    } else {
      const PlanColumn combined =
          combination.AddCall(MakeCombiningCall(call, partial), GetCombinedType(call, partial->type));
      results.expressions.push_back(FinishCombinedResult(call, combined, partial->type));
    }
  }
  return MakeNode(std::move(results),
                  {MakeNode(combination.aggregate, {combination.input}, combination.columns)},
                  aggregate->columns);
}

}  // namespace tercet
