#include "plan/constant_bytes.h"

#include <set>

#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Of a SqlValue or BigInt with its first limb, and of an Expression without its value.
constexpr uint64_t kValueBytes = 48;
constexpr uint64_t kExpressionBytes = 160;

uint64_t CountExpressionBytes(const ExpressionPtr& expression, std::set<const Expression*>& counted) {
  if (!counted.insert(expression.get()).second) return 0;
  uint64_t byte_count = kExpressionBytes + CountConstantBytes({&expression->value, 1});
  for (const ExpressionPtr& argument : expression->arguments)
    byte_count += CountExpressionBytes(argument, counted);
  return byte_count;
}

}  // namespace

uint64_t CountConstantBytes(std::span<const SqlValue> values) {
  uint64_t byte_count = kValueBytes * values.size();
  for (const SqlValue& value : values) {
    if (const auto* text = std::get_if<std::string>(&value)) byte_count += text->size();
    if (const auto* exact = std::get_if<BigInt>(&value)) byte_count += GetBitLength(*exact) / 64 * 8;
  }
  return byte_count;
}

uint64_t CountConstantBytes(const PlanPtr& plan) {
  uint64_t byte_count = 0;
  std::set<const Expression*> counted;
  for (const PlanPtr& node : ListNodes(plan)) {
    for (const ExpressionPtr& expression : GetExpressions(node->op))
      byte_count += CountExpressionBytes(expression, counted);
    if (const auto* values = node->GetIf<Values>()) {
      for (const SqlRow& row : values->rows) byte_count += CountConstantBytes(row);
    }
  }
  return byte_count;
}

uint64_t CountConstantBytes(const BatchPlan& plan) {
  uint64_t byte_count = 0;
  for (const Operation& operation : plan.program.operations) {
    const auto* constant = std::get_if<operation::Constant>(&operation.parameters);
    if (constant == nullptr) continue;
    for (const BigInt& value : *constant->values) byte_count += kValueBytes + GetBitLength(value) / 64 * 8;
  }
  for (const LocalRelation& relation : plan.relations) byte_count += CountConstantBytes(relation.plan);
  for (const QueryPlan& query : plan.queries) {
    for (const OutputColumn& column : query.columns) {
      if (column.bounds.domain) byte_count += CountConstantBytes(*column.bounds.domain);
    }
  }
  return byte_count;
}

}  // namespace tercet
