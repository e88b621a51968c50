#include "local/query/partial_aggregation.h"

#include <algorithm>
#include <set>

namespace tercet {
namespace {

bool IsCount(const AggregateCall& call) { return call.function == "count" || call.function == "count_star"; }

bool IsDecomposableCall(const AggregateCall& call) {
  static const std::set<std::string> kSelfCombining = {"sum", "min", "max", "bool_and", "bool_or"};
  return !call.is_distinct && call.arguments.size() <= 1 &&
         (IsCount(call) || kSelfCombining.contains(call.function));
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
  return {.function = IsCount(call) ? "sum" : call.function, .arguments = {std::move(partial)}};
}

SqlType GetCombinedType(const AggregateCall& call, const SqlType& type) {
  return IsCount(call) ? kHugeintType : type;
}

ExpressionPtr FinishCombinedResult(const AggregateCall& call, const PlanColumn& combined,
                                   const SqlType& type) {
  if (!IsCount(call)) return MakeColumn(combined);
  return MakeFunction("coalesce", {MakeCast(MakeColumn(combined), type), MakeConstant(BigInt(0), type)},
                      type);
}

PlanPtr CombinePartials(const PlanPtr& aggregate, const PlanPtr& partials, ColumnAllocator& allocator) {
  const auto& original = std::get<Aggregate>(aggregate->op);
  Aggregate combination;
  std::vector<PlanColumn> columns;
  Project results;
  for (size_t i = 0; i < partials->columns.size(); ++i) {
    const PlanColumn& partial = partials->columns[i];
    if (i < original.groups.size()) {
      combination.groups.push_back(MakeColumn(partial));
      columns.push_back(allocator.AllocateColumn(partial.type));
      results.expressions.push_back(MakeColumn(columns.back()));
    } else {
      const AggregateCall& call = original.calls[i - original.groups.size()];
      combination.calls.push_back(MakeCombiningCall(call, MakeColumn(partial)));
      columns.push_back(allocator.AllocateColumn(GetCombinedType(call, partial.type)));
      results.expressions.push_back(FinishCombinedResult(call, columns.back(), partial.type));
    }
  }
  return MakeNode(std::move(results), {MakeNode(std::move(combination), {partials}, std::move(columns))},
                  aggregate->columns);
}

}  // namespace tercet
