#include "local/query/aggregate_reduction.h"

#include <algorithm>
#include <numeric>

#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// True if one comparison is the negation of the other, and both are NULL on the same rows.
bool AreComplements(const ExpressionPtr& left, const ExpressionPtr& right) {
  return IsComparison(left) && IsComparison(right) &&
         GetDefinition(left->function).relations.negation == right->function &&
         std::ranges::equal(left->arguments, right->arguments, AreEqual);
}

bool IsPlainSum(const AggregateCall& call) {
  return call.function == Function::kSum && !call.is_distinct && !call.filter;
}

size_t CountNodes(const ExpressionPtr& expression) {
  size_t node_count = 1;
  for (const ExpressionPtr& argument : expression->arguments) node_count += CountNodes(argument);
  return node_count;
}

// Moves the outputs of an Aggregate either to a smaller Aggregate or to the Project above it.
class AggregateReducer {
 public:
  explicit AggregateReducer(const PlanPtr& plan) : plan_(plan), original_(std::get<Aggregate>(plan->op)) {}

  ReducedAggregate ReduceOutputs() {
    std::vector<size_t> order(original_.groups.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t group) {
      return std::pair(IsConstant(original_.groups[group]), CountNodes(original_.groups[group]));
    });
    for (const size_t group : order) {
      const ExpressionPtr& expression = original_.groups[group];
      if (KeepOutput(plan_->columns[group], DeriveFromGroups(expression)))
        reduced_.groups.push_back(expression);
    }
    for (size_t call = 0; call < original_.calls.size(); ++call) {
      if (KeepOutput(GetCallColumn(call), DeriveCall(call))) reduced_.calls.push_back(original_.calls[call]);
    }
    return {definitions_.empty() ? plan_ : MakeNode(reduced_, plan_->inputs, columns_), definitions_};
  }

 private:
  const PlanColumn& GetCallColumn(size_t call) const {
    return plan_->columns[original_.groups.size() + call];
  }

  // Returns true if `column` has no `definition`, so that the Aggregate must compute it.
  bool KeepOutput(const PlanColumn& column, const ExpressionPtr& definition) {
    if (definition) {
      definitions_[column.id] = definition;
    } else {
      columns_.push_back(column);
    }
    return !definition;
  }

  // `expression` over the groups kept so far, or null if they do not determine it.
  ExpressionPtr DeriveFromGroups(const ExpressionPtr& expression) const {
    // Without a group, an aggregation of no rows would give one row.
    if (reduced_.groups.empty()) return nullptr;
    for (size_t i = 0; i < reduced_.groups.size(); ++i) {
      // One group holds both zeros of a DOUBLE, and equal values of other types may differ too.
      if (!IsExactType(columns_[i].type) && columns_[i].type.kind != TypeKind::kVarchar) continue;
      if (AreEqual(reduced_.groups[i], expression)) return MakeColumn(columns_[i]);
      if (AreComplements(reduced_.groups[i], expression))
        return MakePredicate(Function::kNot, {MakeColumn(columns_[i])});
    }
    if (IsColumn(expression)) return nullptr;
    std::vector<ExpressionPtr> arguments;
    for (const ExpressionPtr& argument : expression->arguments) {
      if (!arguments.emplace_back(DeriveFromGroups(argument))) return nullptr;
    }
    return ReplaceArguments(expression, std::move(arguments));
  }

  ExpressionPtr DeriveCall(size_t call) {
    const auto [entry, is_new] = call_values_.try_emplace(GetFingerprint(original_.calls[call]));
    if (!is_new) return MakeCast(entry->second, GetCallColumn(call).type);
    ExpressionPtr definition = DeriveConditionalSum(call);
    entry->second = definition ? definition : MakeColumn(GetCallColumn(call));
    return definition;
  }

  // For sum(CASE WHEN condition THEN value ELSE 0 END), if the groups determine the condition and another
  // call is sum(value). Null otherwise.
  ExpressionPtr DeriveConditionalSum(size_t call) const {
    const auto is_conditional = [](const AggregateCall& sum) {
      return sum.arguments[0]->kind == ExpressionKind::kCase;
    };
    const AggregateCall& sum = original_.calls[call];
    const SqlType& type = GetCallColumn(call).type;
    if (!IsPlainSum(sum) || !is_conditional(sum) || !IsExactType(type)) return nullptr;
    const std::vector<ExpressionPtr>& branches = sum.arguments[0]->arguments;
    if (branches.size() != 3 || !IsConstant(branches[2], 0)) return nullptr;
    const ExpressionPtr condition = DeriveFromGroups(branches[0]);
    const auto total = std::ranges::find_if(original_.calls, [&](const AggregateCall& other) {
      return IsPlainSum(other) && !is_conditional(other) && AreEqual(other.arguments[0], branches[1]);
    });
    if (!condition || total == original_.calls.end()) return nullptr;
    return MakeCase({condition, MakeColumn(GetCallColumn(total - original_.calls.begin())),
                     MakeConstant(BigInt(0), type)});
  }

  const PlanPtr& plan_;
  const Aggregate& original_;
  Aggregate reduced_;
  std::map<std::string, ExpressionPtr> call_values_;  // by fingerprint
  std::vector<PlanColumn> columns_;                   // of reduced_
  Substitution definitions_;                          // of the other outputs
};

}  // namespace

ReducedAggregate ReduceAggregate(const PlanPtr& aggregate) {
  return AggregateReducer(aggregate).ReduceOutputs();
}

}  // namespace tercet
