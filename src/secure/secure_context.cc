#include "secure/secure_context.h"

#include <algorithm>

namespace tercet {

SecretValue SecureContext::Evaluate(const Block& block, const ExpressionPtr& expression) {
  if (expression->kind == ExpressionKind::kColumn) return block.columns.at(expression->column);
  return EvaluateExpression(builder_, analyzer_.GetDatabase(), block.shape, expression, block.columns,
                            block.is_valid, errors_);
}

Condition SecureContext::TestConjuncts(const Block& block, std::vector<ExpressionPtr> conjuncts) {
  // Conjuncts over constants come first, because they may discard the block.
  std::ranges::stable_partition(conjuncts, [&](const ExpressionPtr& conjunct) {
    return std::ranges::all_of(
        GetColumns(conjunct), [&](ColumnId column) { return block.columns.at(column).constant.has_value(); });
  });
  Condition condition = block.is_valid;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (condition.is_false) break;
    const SecretValue value = EvaluateExpression(builder_, analyzer_.GetDatabase(), block.shape, conjunct,
                                                 block.columns, condition, errors_);
    condition = Conjoin(condition, GetRows(block.shape).TestTrue(value));
  }
  return condition;
}

size_t SecureContext::ChooseMethod(const std::vector<MethodOption>& options) {
  const auto get_rank = [&](const MethodOption& option) {
    const uint64_t bytes = ConvertToBytes(option.cost, analyzer_.GetCatalog().federation.network);
    return std::pair(option.name != forced_method_ || bytes == kUnaffordableCost.bytes, bytes);
  };
  return std::ranges::min_element(options, {}, get_rank) - options.begin();
}

ValueId SecureContext::GetIndicator(Shape shape, const Condition& condition) const {
  if (condition.terms.empty() || condition.is_false) {
    return builder_.AddConstant(ShareKind::kArithmetic, shape, {condition.is_false ? 0 : 1});
  }
  Condition reduced = condition;
  for (const ValueId term : condition.terms) {
    if (const auto found = consequences_.find(term); found != consequences_.end()) {
      reduced.terms.erase(found->second);
    }
  }
  return builder_.AddArithmetic(GetRows(shape).GetBit(reduced), false);
}

}  // namespace tercet
