#include "compiler/passes/decompose_calls.h"

#include "compiler/passes/moments.h"
#include "compiler/passes/ordered_aggregates.h"
#include "plan/expression_traits.h"
#include "plan/ordered_call.h"

namespace tercet {
namespace {

void RestrictCall(AggregateCall& call, const ExpressionPtr& condition) {
  call.filter = call.filter ? MakeConjunction({call.filter, condition}) : condition;
}

ExpressionPtr TestPosition(const ExpressionPtr& position, const ExpressionPtr& expected) {
  return MakePredicate("=", {position, expected});
}

// Replaces DISTINCT by a filter for each value's first row, if every frame that has the value has that row. A
// ROWS frame need not, because the two windows may order peers differently.
void KeepFirstOccurrences(AggregateCall& call, CallRewriter& rewriter) {
  const WindowFrame& frame = rewriter.GetFrame();
  if (!rewriter.CoversPartition() && (frame.start || !frame.is_range)) return;
  std::vector<ExpressionPtr> values;
  values.reserve(call.arguments.size());
  for (const ExpressionPtr& argument : call.arguments) values.push_back(ApplyFilter(argument, call.filter));
  const std::vector<SortKey> order =
      rewriter.CoversPartition() ? std::vector<SortKey>() : rewriter.GetOrder();
  RestrictCall(call, TestPosition(rewriter.AddPosition(values, order), MakeInteger(1)));
  call.is_distinct = false;
}

ExpressionPtr DecomposeAverage(const AggregateCall& call, CallRewriter& rewriter) {
  const SqlType& type = call.arguments.front()->type;
  if (type.kind != TypeKind::kInteger && type.kind != TypeKind::kDecimal && type != kDoubleType)
    return nullptr;
  const ExpressionPtr sum =
      rewriter.AddCall({"sum", call.arguments, call.is_distinct, call.filter}, GetSumType(type));
  const ExpressionPtr count =
      rewriter.AddCall({"count", call.arguments, call.is_distinct, call.filter}, kBigintType);
  return MakeFunction("average", {sum, count, MakeConstant({}, type)}, kDoubleType);
}

// DuckDB skips the rows in which either argument is NULL. Of rows that tie, the smallest value counts,
// whatever its owner.
ExpressionPtr DecomposeArgumentOfExtreme(AggregateCall call, CallRewriter& rewriter) {
  if (!rewriter.CoversPartition()) return nullptr;
  const ExpressionPtr value = call.arguments.at(0);
  RestrictCall(call, MakePredicate("is_not_null", {value}));
  const ExpressionPtr key = ApplyFilter(call.arguments.at(1), call.filter);
  const ExpressionPtr position = rewriter.AddPosition({}, {{key, call.function == "arg_max"}, {value}});
  const ExpressionPtr is_first =
      MakeConjunction({TestPosition(position, MakeInteger(1)), MakePredicate("is_not_null", {key})});
  return rewriter.AddCall({"max", {value}, false, is_first}, value->type);
}

// In a frame that starts with the partition, the value is that of the partition's n-th row once the frame has
// n rows.
ExpressionPtr DecomposeNthValue(const AggregateCall& call, CallRewriter& rewriter) {
  const ExpressionPtr& value = call.arguments.at(0);
  if (rewriter.GetFrame().start || !IsConstant(call.arguments.at(1))) return nullptr;
  const ExpressionPtr ordinal = MakeCast(call.arguments[1], kBigintType);
  const ExpressionPtr is_selected = TestPosition(rewriter.AddPosition({}, rewriter.GetOrder()), ordinal);
  const ExpressionPtr selected =
      rewriter
          .AddInputWindow({}, {}, {{{"max", {value}, false, is_selected}, kWholePartition}}, {value->type})
          .front();
  return ApplyFilter(rewriter.AddCall({"first_value", {selected}}, value->type),
                     MakePredicate(">=", {rewriter.AddCall({"count_star"}, kBigintType), ordinal}));
}

ExpressionPtr DecomposeMedianDeviation(const AggregateCall& call, const SqlType& type,
                                       CallRewriter& rewriter) {
  if (!rewriter.CoversPartition() || (type.kind != TypeKind::kDecimal && type != kDoubleType)) return nullptr;
  const auto make_median = [&](const ExpressionPtr& value) {
    return AggregateCall{
        "quantile_cont", {value, MakeConstant(BigInt(5), MakeDecimalType(2, 1))}, false, call.filter};
  };
  const ExpressionPtr value = MakeCast(call.arguments.front(), type);
  const ExpressionPtr median =
      rewriter.AddInputWindow({}, {}, {{make_median(value), kWholePartition}}, {type}).front();
  return rewriter.AddCall(make_median(MakeFunction("abs", {MakeFunction("-", {value, median}, type)}, type)),
                          type);
}

// DuckDB interpolates the microseconds in floating point, and rounds. An infinite value fails the query.
ExpressionPtr DecomposeTimestampQuantile(AggregateCall call, const SqlType& type, CallRewriter& rewriter) {
  const ExpressionPtr moment = MakeCast(call.arguments.front(), type);
  const ExpressionPtr microseconds = MakeFunction("epoch_us", {moment}, kBigintType);
  const ExpressionPtr is_infinite =
      MakeConjunction({MakePredicate("is_null", {microseconds}), MakePredicate("is_not_null", {moment})});
  const ExpressionPtr has_infinity =
      rewriter.AddCall({"bool_or", {is_infinite}, false, call.filter}, kBooleanType);
  call.arguments.front() = microseconds;
  const ExpressionPtr rounded = MakeRealFunction("round", {rewriter.AddCall(std::move(call), kDoubleType)});
  return MakeErrorGuard(has_infinity, MakeFunction("make_timestamp", {MakeCast(rounded, kBigintType)}, type));
}

ExpressionPtr DecomposeCall(AggregateCall call, const SqlType& type, CallRewriter& rewriter) {
  static const std::set<std::string> kIdempotent = {"min",      "max",     "bool_or",
                                                    "bool_and", "arg_min", "arg_max"};
  if (DependsOnRowOrder(call.function)) return DecomposeOrderedCall(call, rewriter);
  if (kIdempotent.contains(call.function)) call.is_distinct = false;
  if (call.is_distinct && call.arguments.size() == 1) ExtractFilter(call);
  // RemoveDistinct has cheaper methods for the other calls of an Aggregate.
  if (call.is_distinct && (rewriter.IsWindow() || IsMoment(call) || call.function == "mad"))
    KeepFirstOccurrences(call, rewriter);
  ExpressionPtr result;
  if (call.function == "avg") result = DecomposeAverage(call, rewriter);
  if (call.function == "arg_min" || call.function == "arg_max")
    result = DecomposeArgumentOfExtreme(call, rewriter);
  if (call.function == "mad" && !call.is_distinct) result = DecomposeMedianDeviation(call, type, rewriter);
  if (call.function == "quantile_cont" && type.kind == TypeKind::kTimestamp)
    result = DecomposeTimestampQuantile(call, type, rewriter);
  if (call.function == "nth_value") result = DecomposeNthValue(call, rewriter);
  if (IsMoment(call) && !call.is_distinct) result = DecomposeMoment(call, rewriter);
  return result ? result : rewriter.AddCall(std::move(call), type);
}

}  // namespace

PlanPtr DecomposeCalls(const PlanPtr& plan, PassContext& context) {
  return CallRewriter::RewriteCalls(plan, context, DecomposeCall);
}

}  // namespace tercet
