// The methods of JoinSplitter that limit the rounding errors which splitting adds to a DOUBLE sum (I9).
#include <algorithm>

#include "compiler/passes/join_splitter.h"
#include "plan/expression_traits.h"

namespace tercet {
// Two close DOUBLEs, such as epoch(start) and epoch(end), have an exact difference, but their sums do not.
bool JoinSplitter::CanCancel(const ExpressionPtr& addition) const {
  return addition->type == kDoubleType && context_.analyzer.GetBounds(join_, addition).real.may_be_negative &&
         std::ranges::all_of(addition->arguments,
                             [&](const ExpressionPtr& operand) { return FindSide(operand).has_value(); });
}

// Sums of upper halves of similar magnitudes are exact, and the lower halves are 2^26 times smaller.
ExpressionPtr JoinSplitter::SplitAdditionByHalves(const ExpressionPtr& addition) {
  const ExpressionPtr upper = SplitAddition(MapArguments(addition, GetUpperHalf));
  const ExpressionPtr lower = SplitAddition(MapArguments(addition, [](const ExpressionPtr& operand) {
    return MakeRealFunction(Function::kSubtract, {operand, GetUpperHalf(operand)});
  }));
  return MakeSum(upper, lower, kDoubleType);
}

}  // namespace tercet
