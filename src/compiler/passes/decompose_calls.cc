#include "compiler/passes/decompose_calls.h"

#include <functional>

#include "compiler/passes/aggregate_algebra.h"
#include "compiler/passes/remove_distinct.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

// Adds a call to the rewritten node, and returns its output.
using CallAdder = std::function<ExpressionPtr(const AggregateCall& call, const SqlType& type)>;

bool IsExactNumber(const SqlType& type) {
  return type.kind == TypeKind::kInteger || type.kind == TypeKind::kDecimal;
}

// Moves the condition of a first argument CASE WHEN condition THEN value END into the FILTER.
void ExtractFilter(AggregateCall& call) {
  const ExpressionPtr argument = call.arguments.front();
  const std::vector<ExpressionPtr>& operands = argument->arguments;
  if (argument->kind != ExpressionKind::kCase || operands.size() != 3 || !IsNullConstant(operands[2]) ||
      CanFail(argument))
    return;
  call.filter = call.filter ? MakeConjunction({call.filter, operands[0]}) : operands[0];
  call.arguments.front() = operands[1];
}

class CallDecomposer {
 public:
  CallDecomposer(AggregateCall call, const CallAdder& add_call)
      : call_(std::move(call)), add_call_(add_call) {}

  ExpressionPtr Decompose(const SqlType& type) {
    static const std::set<std::string> kIdempotent = {"min", "max", "bool_or", "bool_and"};
    // Rows have no order, so any value is a correct choice.
    if (call_.function == "any_value") call_.function = "min";
    if (kIdempotent.contains(call_.function)) call_.is_distinct = false;
    if (call_.is_distinct && call_.arguments.size() == 1) ExtractFilter(call_);
    const std::string& function = call_.function;
    ExpressionPtr result;
    if (function == "avg") result = DecomposeAverage();
    if (function == "count_if") result = AddSum(MakeCast(call_.arguments.front(), kBigintType));
    if (function == "var_samp" || function == "var_pop") result = DecomposeVariance();
    if (function == "stddev_samp" || function == "stddev_pop") {
      result = DecomposeVariance();
      if (result) result = MakeRealFunction("sqrt", {result});
    }
    return result ? MakeCast(result, type) : add_call_(call_, type);
  }

 private:
  ExpressionPtr AddSum(const ExpressionPtr& argument) const {
    return add_call_({"sum", {argument}, call_.is_distinct, call_.filter}, GetSumType(argument->type));
  }

  ExpressionPtr AddCount(const ExpressionPtr& argument) const {
    return add_call_({"count", {argument}, call_.is_distinct, call_.filter}, kBigintType);
  }

  ExpressionPtr DecomposeAverage() const {
    const ExpressionPtr& argument = call_.arguments.front();
    if (!IsExactNumber(argument->type) && argument->type != kDoubleType) return nullptr;
    const ExpressionPtr sum = AddSum(argument);
    return MakeFunction("average", {sum, AddCount(argument), MakeConstant({}, argument->type)}, kDoubleType);
  }

  // Null unless the argument is an exact number: in floating point the difference would cancel.
  ExpressionPtr DecomposeVariance() const {
    const ExpressionPtr& argument = call_.arguments.front();
    const ExpressionPtr& exact =
        argument->kind == ExpressionKind::kCast ? argument->arguments.front() : argument;
    if (!IsExactNumber(exact->type) || call_.is_distinct) return nullptr;
    const auto multiply = [](const ExpressionPtr& left, const ExpressionPtr& right) {
      return MakeProduct(left, right, kHugeintType);
    };
    const ExpressionPtr count = AddCount(exact);
    const ExpressionPtr sum = AddSum(exact);
    const ExpressionPtr square_sum = AddSum(multiply(exact, exact));
    const ExpressionPtr numerator =
        MakeSum(multiply(count, square_sum), MakeNegation(multiply(sum, sum)), kHugeintType);
    const ExpressionPtr degrees =
        call_.function.ends_with("_pop") ? count : MakeSum(count, MakeInteger(-1), kBigintType);
    const ExpressionPtr unit = MakeConstant(GetPowerOfTen(2 * exact->type.scale).get_d(), kDoubleType);
    return ApplyFilter(
        MakeRealFunction("/", {numerator, MakeRealFunction("*", {multiply(count, degrees), unit})}),
        MakePredicate(">", {degrees, MakeInteger(0)}));
  }

  AggregateCall call_;
  const CallAdder& add_call_;
};

PlanPtr DecomposeAggregate(const PlanPtr& plan, const Aggregate& aggregate, PassContext& context) {
  AggregateBuilder builder(context);
  builder.AddGroupsOf(plan, aggregate.groups);
  const CallAdder add_call = [&](AggregateCall call, const SqlType& type) {
    call.is_distinct = call.is_distinct && !AreArgumentsDistinct(call, plan, context);
    return builder.AddCall(std::move(call), type);
  };
  Substitution results;
  for (size_t index = 0; index < aggregate.calls.size(); ++index) {
    const PlanColumn& column = GetCallColumn(plan, index);
    results[column.id] = CallDecomposer(aggregate.calls[index], add_call).Decompose(column.type);
  }
  return MakeProjection(builder.Build(plan->inputs.front()), plan->columns, results);
}

PlanPtr DecomposeWindow(const PlanPtr& plan, const Window& original, PassContext& context) {
  Window window{original.partitions, original.order};
  std::vector<PlanColumn> columns = plan->inputs.front()->columns;
  size_t index = columns.size();
  Substitution results;
  for (const WindowCall& call : original.calls) {
    const CallAdder add_call = [&](const AggregateCall& part, const SqlType& type) {
      window.calls.push_back({part, call.frame});
      return MakeColumn(columns.emplace_back(context.MakeFreshColumn(type)));
    };
    const PlanColumn& column = plan->columns[index++];
    results[column.id] = CallDecomposer(call.call, add_call).Decompose(column.type);
  }
  return MakeProjection(MakeNode(std::move(window), plan->inputs, std::move(columns)), plan->columns,
                        results);
}

}  // namespace

PlanPtr DecomposeCalls(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Window>(context.RewriteSecretNodes<Aggregate>(plan, DecomposeAggregate),
                                            DecomposeWindow);
}

}  // namespace tercet
