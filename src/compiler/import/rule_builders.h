// Builds the operators by which a disclosure rule tests groups.
#pragma once

#include <utility>
#include <vector>

#include "plan/plan.h"

namespace tercet::rule_builders {

inline ExpressionPtr CompareCount(Function comparison, const ExpressionPtr& count, uint64_t value) {
  return MakePredicate(comparison, {count, MakeConstant(BigInt(value), kBigintType)});
}

class AggregateBuilder {
 public:
  AggregateBuilder(std::vector<ExpressionPtr> groups, ColumnId& next_id)
      : aggregate_{std::move(groups)}, next_id_(next_id) {
    for (const ExpressionPtr& group : aggregate_.groups) columns_.push_back({next_id_++, group->type});
  }

  std::vector<ExpressionPtr> ListFirstOutputs(size_t count) const {
    std::vector<ExpressionPtr> outputs = MakeColumns(columns_);
    outputs.resize(count);
    return outputs;
  }
  ExpressionPtr AddCall(AggregateCall call, const SqlType& type) {
    aggregate_.calls.push_back(std::move(call));
    columns_.push_back({next_id_++, type});
    return MakeColumn(columns_.back());
  }
  PlanPtr BuildNode(PlanPtr input) const { return MakeNode(aggregate_, {std::move(input)}, columns_); }

 private:
  Aggregate aggregate_;
  ColumnId& next_id_;
  std::vector<PlanColumn> columns_;
};

}  // namespace tercet::rule_builders
