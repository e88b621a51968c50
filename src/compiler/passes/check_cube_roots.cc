#include "compiler/passes/check_cube_roots.h"

#include "common/error.h"
#include "plan/analysis/rounding_sensitivity.h"
#include "plan/expression_traits.h"

namespace tercet {

PlanPtr CheckCubeRoots(const PlanPtr& plan, PassContext& context) {
  VisitRoundingSensitiveExpressions(plan, [&](const PlanPtr& node, const ExpressionPtr& expression) {
    if (IsCallOf(expression, {Function::kCbrt}) && context.IsSecret(node)) {
      throw UserError(
          "cbrt(x) on secret shares cannot be rounded, compared, ordered or subtracted, because its last bit "
          "would differ from DuckDB's; write pow(x, 1 / 3), or compare x with a cube");
    }
  });
  return plan;
}

}  // namespace tercet
