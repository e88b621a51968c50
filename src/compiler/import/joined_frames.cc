#include "compiler/import/joined_frames.h"

#include <algorithm>

namespace tercet::importer {
namespace {

// A Relation whose columns identify the frame of each row: the partition keys, the number of the partition's
// rows before the frame, and the number of those up to its end.
Relation IdentifyFrames(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                        const RangeBounds& bounds) {
  const Window counting{window.partitions, window.order, {{.call = {Function::kCountStar}}}};
  const Relation sizes = BuildRangeWindow(builder, input, counting, bounds, {kBigintType});
  const Relation ends = BuildRangeWindow(builder, sizes.plan, counting, {nullptr, bounds.end}, {kBigintType});
  Relation frames{ends.plan, window.partitions};
  frames.columns.push_back(
      MakeFunction(Function::kSubtract, {ends.columns.front(), sizes.columns.front()}, kBigintType));
  frames.columns.push_back(ends.columns.front());
  return frames;
}

// Compares the first columns of `plan` with `keys`.
std::vector<ExpressionPtr> MatchKeys(const PlanPtr& plan, const std::vector<ExpressionPtr>& keys) {
  std::vector<ExpressionPtr> conditions;
  conditions.reserve(keys.size());
  for (const ExpressionPtr& key : keys)
    conditions.push_back(
        MakePredicate(Function::kIsNotDistinctFrom, {key, MakeColumn(plan->columns[conditions.size()])}));
  return conditions;
}

// The columns of `frames`, and the calls of `window`, for each frame that has a row.
PlanPtr AggregateFrames(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                        const Relation& frames, const std::vector<SqlType>& call_types) {
  const PlanPtr distinct_frames = builder.CopyPlan(builder.AddAggregate(frames.plan, frames.columns, {}));
  const std::vector<ExpressionPtr> keys = MakeColumns(distinct_frames->columns);
  // A frame has all peers of a row or none, so their order does not matter.
  const PlanPtr rows = builder.AddRowNumber(input, window.partitions, window.order);
  const ExpressionPtr position = MakeColumn(rows->columns.back());
  std::vector<ExpressionPtr> conditions = MatchKeys(distinct_frames, window.partitions);
  conditions.push_back(MakePredicate(Function::kGreater, {position, keys[keys.size() - 2]}));
  conditions.push_back(MakePredicate(Function::kLessEqual, {position, keys.back()}));
  std::vector<TypedCall> calls;
  calls.reserve(window.calls.size());
  for (const WindowCall& call : window.calls) calls.push_back({call.call, call_types[calls.size()]});
  const PlanPtr pairs =
      builder.AddJoin(JoinType::kInner, rows, distinct_frames, MakeConjunction(std::move(conditions)));
  return builder.CopyPlan(builder.AddAggregate(pairs, keys, calls));
}

}  // namespace

Relation BuildJoinedRangeWindow(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                                const RangeBounds& bounds, const std::vector<SqlType>& call_types) {
  const auto is_aggregate = [](const WindowCall& call) {
    return GetDefinition(call.call.function).kind == FunctionKind::kAggregate;
  };
  if (!std::ranges::all_of(window.calls, is_aggregate))
    return BuildRangeWindow(builder, input, window, bounds, call_types);
  const Relation frames = IdentifyFrames(builder, input, window, bounds);
  const PlanPtr aggregates = AggregateFrames(builder, input, window, frames, call_types);
  Relation result{builder.AddJoin(JoinType::kLeft, frames.plan, aggregates,
                                  MakeConjunction(MatchKeys(aggregates, frames.columns)))};
  for (const WindowCall& call : window.calls) {
    ExpressionPtr value = MakeColumn(aggregates->columns[frames.columns.size() + result.columns.size()]);
    if (IsCount(call.call) || call.call.function == Function::kRegrCount)
      value = MakeFunction(Function::kCoalesce, {value, MakeConstant(BigInt(0), value->type)}, value->type);
    result.columns.push_back(std::move(value));
  }
  return result;
}

Relation JoinPeerResults(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                         const Relation& results) {
  std::vector<ExpressionPtr> keys = window.partitions;
  for (const SortKey& key : window.order) keys.push_back(key.expression);
  std::vector<ExpressionPtr> groups = keys;
  std::ranges::copy(results.columns, std::back_inserter(groups));
  const PlanPtr peers = builder.CopyPlan(builder.AddAggregate(results.plan, groups, {}));
  return {builder.AddJoin(JoinType::kInner, input, peers, MakeConjunction(MatchKeys(peers, keys))),
          MakeColumns({peers->columns.begin() + std::ssize(keys), peers->columns.end()})};
}

}  // namespace tercet::importer
