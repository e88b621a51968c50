#include "compiler/passes/joins/join_small_tables_last.h"

#include <algorithm>

#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "compiler/passes/joins/group_before_lookups.h"
#include "compiler/passes/joins/join_keys.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

// The join on shares may sort the table's rows and the groups.
constexpr uint64_t kMaxJoinedRowCount = uint64_t{1} << 16;
constexpr uint64_t kMinRowsPerJoinedRow = 1024;

struct DetachedLookup {
  PlanPtr rows;  // the plan without the lookup
  PlanPtr table;
  Join join;
  Substitution equal_values;  // of the key columns of `table`, in `rows`
};

// `plan` with `lookup.rows` as its input `index`. Null if `plan` reads the table, or can fail in further
// rows.
PlanPtr RebuildWithoutLookup(const PlanPtr& plan, size_t index, const DetachedLookup& lookup) {
  const Operator op = MapExpressions(
      plan->op, [&](const ExpressionPtr& condition) { return Substitute(condition, lookup.equal_values); });
  if (Intersects(GetReferencedColumns(op), GetColumns(lookup.table)) ||
      CanRaiseError(GetExpressions(op).front()))
    return nullptr;
  std::vector<PlanPtr> inputs = plan->inputs;
  inputs[index] = lookup.rows;
  return RebuildNode(plan, op, std::move(inputs));
}

std::vector<DetachedLookup> ListSmallLookups(const PlanPtr& plan, PassContext& context) {
  const auto* join = plan->GetIf<Join>();
  if (join != nullptr ? join->type == JoinType::kFull : plan->GetIf<Filter>() == nullptr) return {};
  std::vector<DetachedLookup> lookups;
  const size_t side_count = join != nullptr && join->type == JoinType::kInner ? 2 : 1;
  for (size_t side = 0; side < side_count; ++side) {
    for (DetachedLookup& lookup : ListSmallLookups(plan->inputs[side], context)) {
      lookup.rows = RebuildWithoutLookup(plan, side, lookup);
      if (lookup.rows) lookups.push_back(std::move(lookup));
    }
    if (join == nullptr || join->type > JoinType::kLeft) continue;
    const PlanPtr& table = plan->inputs[1 - side];
    if (!context.IsPublic(table) && context.analyzer.GetRowBound(table) <= kMaxJoinedRowCount &&
        !CanRaiseError(join->condition) && IsUniqueOnJoinKey(plan, 1 - side, context.analyzer))
      lookups.push_back({plan->inputs[side], table, *join, MapToEqualValues(plan, side)});
  }
  return lookups;
}

bool ReturnsArgument(const AggregateCall& call) {
  return !call.filter && call.arguments.size() == 1 &&
         (call.function == Function::kMin || call.function == Function::kMax ||
          call.function == Function::kAnyValue);
}

// Null if the aggregate `plan` needs the table in its input.
PlanPtr JoinAfterAggregate(const PlanPtr& plan, const DetachedLookup& lookup, PassContext& context);

PlanPtr RewriteAggregate(const PlanPtr& plan, const Aggregate& /*aggregate*/, PassContext& context) {
  if (!context.IsSecret(plan->inputs.front())) return plan;
  for (const DetachedLookup& lookup : ListSmallLookups(plan->inputs.front(), context)) {
    if (PlanPtr result = JoinAfterAggregate(plan, lookup, context)) return result;
  }
  return plan;
}

PlanPtr JoinAfterAggregate(const PlanPtr& plan, const DetachedLookup& lookup, PassContext& context) {
  const auto aggregate = std::get<Aggregate>(MapExpressions(plan->op, [&](const ExpressionPtr& expression) {
    return Substitute(expression, lookup.equal_values);
  }));
  const ColumnSet row_columns = GetColumns(lookup.rows);
  const ColumnSet table_columns = GetColumns(lookup.table);
  ColumnSet joined_columns = table_columns;
  for (const ExpressionPtr& group : aggregate.groups) {
    // The rows of one group may differ in the sign of a zero.
    if (IsColumn(group) && AreEqualValuesIdentical(group->type)) joined_columns.insert(group->column);
  }
  AggregateBuilder builder(context);
  Substitution outputs;
  for (size_t index = 0; index < aggregate.groups.size(); ++index) {
    const ExpressionPtr& group = aggregate.groups[index];
    if (!ReadsOnly(group, row_columns) && !ReadsOnly(group, joined_columns)) return nullptr;
    outputs[plan->columns[index].id] = ReadsOnly(group, row_columns) ? builder.AddGroup(group) : group;
  }
  for (size_t index = 0; index < aggregate.calls.size(); ++index) {
    const AggregateCall& call = aggregate.calls[index];
    const PlanColumn& column = GetCallColumn(plan, index);
    const bool reads_table = Intersects(GetReferencedColumns(Aggregate{.calls = {call}}), table_columns);
    if (reads_table && !(ReturnsArgument(call) && ReadsOnly(call.arguments.front(), joined_columns)))
      return nullptr;
    outputs[column.id] = reads_table ? call.arguments.front() : builder.AddCall(call, column.type);
  }
  if (!builder.HasGroups() || !ReadsOnly(lookup.join.condition, joined_columns)) return nullptr;
  const PlanPtr groups = builder.Build(lookup.rows);
  const Aggregate& remainder = *groups->GetIf<Aggregate>();
  if (CanGroupingFail(remainder, lookup.rows, context.analyzer)) return nullptr;
  const uint64_t group_count = context.analyzer.GetRowBound(groups);
  if (group_count > kMaxJoinedRowCount ||
      !context.ChooseRewrite(
          "join small table last", lookup.table,
          (group_count + context.analyzer.GetRowBound(lookup.table)) * kMinRowsPerJoinedRow <=
              context.analyzer.GetRowBound(lookup.rows)))
    return nullptr;
  return MakeProjection(MakeJoin(lookup.join.type, RewriteAggregate(groups, remainder, context), lookup.table,
                                 lookup.join.condition),
                        plan->columns, outputs);
}

}  // namespace

PlanPtr JoinSmallTablesLast(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Aggregate>(plan, RewriteAggregate);
}

}  // namespace tercet
