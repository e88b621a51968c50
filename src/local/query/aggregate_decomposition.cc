#include "local/query/aggregate_decomposition.h"

#include <algorithm>

#include "local/query/counted_quantile.h"
#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Smaller groups spread evenly over the tasks, and gain little from pre-aggregation.
constexpr double kMinRowsPerGroup = 64;

// The sum of a wider type could overflow where its average does not.
bool IsDecomposableAverage(const AggregateCall& call) {
  if (call.function != Function::kAvg || call.is_distinct) return false;
  const SqlType& type = call.arguments.front()->type;
  return type == kDoubleType || (IsIntegerOrDecimal(type) && GetTypeRange(type).GetBitWidth() <= 64);
}

bool IsDecomposableDistinct(const AggregateCall& call) {
  return call.is_distinct && call.arguments.size() == 1 &&
         (call.function == Function::kCount || call.function == Function::kSum ||
          call.function == Function::kAvg);
}

class AggregateDecomposer {
 public:
  explicit AggregateDecomposer(ColumnAllocator& allocator) : allocator_(allocator) {}

  PlanPtr Decompose(const PlanPtr& plan) {
    const auto& original = std::get<Aggregate>(plan->op);
    const size_t group_count = original.groups.size();
    Aggregate aggregate{.groups = original.groups};
    std::vector<PlanColumn> columns(plan->columns.begin(),
                                    plan->columns.begin() + std::ssize(original.groups));
    const auto add_call = [&](AggregateCall call, const SqlType& type) {
      aggregate.calls.push_back(std::move(call));
      return MakeColumn(columns.emplace_back(allocator_.AllocateColumn(type)));
    };
    Substitution results;
    std::vector<PlanPtr> distinct_aggregates;
    for (size_t index = 0; index < original.calls.size(); ++index) {
      const AggregateCall& call = original.calls[index];
      const PlanColumn& column = plan->columns[group_count + index];
      if (IsDecomposableDistinct(call) || IsCountableQuantile(call)) {
        distinct_aggregates.push_back(AggregateDistinctValues(plan, call, column.type));
        results[column.id] = MakeColumn(distinct_aggregates.back()->columns.back());
      } else if (IsDecomposableAverage(call)) {
        const SqlType& type = call.arguments.front()->type;
        const SqlType exact_type =
            type.kind == TypeKind::kDecimal ? MakeDecimalType(38, type.scale) : kHugeintType;
        const ExpressionPtr sum = add_call({Function::kSum, call.arguments, false, call.filter},
                                           type == kDoubleType ? type : exact_type);
        const ExpressionPtr count =
            add_call({Function::kCount, call.arguments, false, call.filter}, kBigintType);
        results[column.id] =
            MakeFunction(Function::kFinishAverage, {sum, count, MakeConstant({}, type)}, kDoubleType);
      } else {
        results[column.id] = add_call(call, column.type);
      }
    }
    if (columns.empty()) add_call({Function::kCountStar}, kBigintType);
    PlanPtr result = MakeNode(std::move(aggregate), plan->inputs, columns);
    for (const PlanPtr& other : distinct_aggregates) {
      std::vector<ExpressionPtr> equalities(group_count);
      for (size_t group = 0; group < group_count; ++group)
        equalities[group] = MakePredicate(Function::kIsNotDistinctFrom,
                                          {MakeColumn(columns[group]), MakeColumn(other->columns[group])});
      result = MakeJoin(JoinType::kInner, result, other, MakeConjunction(std::move(equalities)));
    }
    return MakeProjection(result, plan->columns, results);
  }

 private:
  // The groups of the Aggregate `plan` in new columns, and then `call`.
  PlanPtr AggregateDistinctValues(const PlanPtr& plan, const AggregateCall& call, const SqlType& type) {
    const ExpressionPtr& argument = call.arguments.front();
    Aggregate distinct{.groups = std::get<Aggregate>(plan->op).groups};
    distinct.groups.push_back(
        call.filter ? MakeCase({call.filter, argument, MakeConstant({}, argument->type)}) : argument);
    if (IsCountableQuantile(call)) {
      PlanPtr& positions = value_positions_[GetFingerprint(distinct.groups.back())];
      if (!positions) {
        std::vector<PlanColumn> count_columns = AllocateColumns(distinct.groups);
        count_columns.push_back(allocator_.AllocateColumn(kBigintType));
        distinct.calls = {{Function::kCountStar}};
        positions = AccumulateCounts(MakeNode(distinct, plan->inputs, count_columns), allocator_);
      }
      return SelectQuantile(positions, call, type, allocator_);
    }
    const PlanPtr values = MakeNode(distinct, plan->inputs, AllocateColumns(distinct.groups));
    Aggregate aggregate{.groups = MakeColumns(values->columns),
                        .calls = {{call.function, {MakeColumn(values->columns.back())}}}};
    aggregate.groups.pop_back();
    std::vector<PlanColumn> columns = AllocateColumns(aggregate.groups);
    columns.push_back(allocator_.AllocateColumn(type));
    return Decompose(MakeNode(std::move(aggregate), {values}, std::move(columns)));
  }

  std::vector<PlanColumn> AllocateColumns(const std::vector<ExpressionPtr>& expressions) {
    std::vector<PlanColumn> columns;
    columns.reserve(expressions.size());
    for (const ExpressionPtr& expression : expressions)
      columns.push_back(allocator_.AllocateColumn(expression->type));
    return columns;
  }

  ColumnAllocator& allocator_;
  std::map<std::string, PlanPtr> value_positions_;  // by the fingerprint of a quantile's argument
};

}  // namespace

PlanPtr DecomposeAggregates(const PlanPtr& plan, SizeEstimator& estimator, ColumnAllocator& allocator) {
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    const auto* aggregate = node->GetIf<Aggregate>();
    if (aggregate == nullptr || IsDecomposable(*aggregate)) return node;
    Aggregate rest = *aggregate;
    std::erase_if(rest.calls, [](const AggregateCall& call) {
      return IsDecomposableAverage(call) || IsDecomposableDistinct(call) || IsCountableQuantile(call);
    });
    const bool has_few_groups =
        estimator.EstimateRows(node) * kMinRowsPerGroup <= estimator.EstimateRows(node->inputs.front());
    return has_few_groups && CanPreaggregate(rest) ? AggregateDecomposer(allocator).Decompose(node) : node;
  });
}

}  // namespace tercet
