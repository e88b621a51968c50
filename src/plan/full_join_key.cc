#include "plan/full_join_key.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/signed_zero.h"

namespace tercet {

std::optional<std::array<ColumnId, 2>> FindCoalescedKey(const PlanPtr& plan,
                                                        const ExpressionPtr& expression) {
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr || join->type != JoinType::kFull || !IsCallOf(expression, {Function::kCoalesce}) ||
      !AreEqualValuesIdentical(expression->type) || !std::ranges::all_of(expression->arguments, IsColumn))
    return std::nullopt;
  const EquiJoinKeys keys = GetEquiJoinKeys(join->condition, plan->inputs[0], plan->inputs[1]);
  for (size_t index = 0; index < keys.left.size(); ++index) {
    if (std::ranges::is_permutation(expression->arguments, std::array{keys.left[index], keys.right[index]},
                                    AreEqual))
      return std::array{keys.left[index]->column, keys.right[index]->column};
  }
  return std::nullopt;
}

}  // namespace tercet
