#include "secure/operators/join_condition.h"

#include <algorithm>

namespace tercet {

std::vector<JoinEquality> FindJoinEqualities(const PlanPtr& join) {
  const auto reads_only = [&](const ExpressionPtr& expression, size_t input) {
    const ColumnSet columns = GetColumns(expression);
    return !columns.empty() && std::ranges::includes(GetColumns(join->inputs[input]), columns);
  };
  std::vector<JoinEquality> equalities;
  for (const ExpressionPtr& conjunct : SplitConjunction(join->GetIf<Join>()->condition)) {
    const bool matches_nulls = conjunct->function == "is_not_distinct_from";
    if (conjunct->function != "=" && !matches_nulls) continue;
    for (const size_t left : {0, 1}) {
      const std::array<ExpressionPtr, 2> sides = {conjunct->arguments[left], conjunct->arguments[1 - left]};
      if (reads_only(sides[0], 0) && reads_only(sides[1], 1))
        equalities.push_back({conjunct, sides, matches_nulls});
    }
  }
  return equalities;
}

}  // namespace tercet
