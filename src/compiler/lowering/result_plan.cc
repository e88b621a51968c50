#include "compiler/lowering/result_plan.h"

#include <algorithm>

#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

bool IsSorted(const PlanPtr& plan) {
  return plan->GetIf<Project>() != nullptr ? IsSorted(plan->inputs.front()) : plan->GetIf<Sort>() != nullptr;
}

void MapResultExpressions(ResultPlan& result, const ExpressionMapper& mapper) {
  for (ExpressionPtr& output : result.outputs) output = mapper(output);
  for (SortKey& key : result.sort.keys) key.expression = mapper(key.expression);
}

// Moves the Project at the top of `result.rows` into the result's expressions.
void AbsorbProjection(ResultPlan& result) {
  const Substitution definitions = GetDefinitions(result.rows);
  MapResultExpressions(result,
                       [&](const ExpressionPtr& expression) { return Substitute(expression, definitions); });
  result.rows = result.rows->inputs.front();
}

// Moves the result's expressions into a Project at the top of `result.rows`.
void PushExpressions(ResultPlan& result) {
  Project project;
  std::vector<PlanColumn> columns;
  ColumnId next_id = GetUnusedColumnId(result.rows);
  MapResultExpressions(result, [&](const ExpressionPtr& expression) {
    const size_t index = FindOrAppend(project.expressions, expression);
    if (index == columns.size()) columns.push_back({next_id++, expression->type});
    return MakeColumn(columns[index]);
  });
  result.rows = MakeNode(std::move(project), {result.rows}, std::move(columns));
}

}  // namespace

ResultPlan SeparateResult(PlanAnalyzer& analyzer, const PlanPtr& root) {
  ResultPlan result{.rows = root};
  for (const PlanColumn& column : root->columns) result.outputs.push_back(MakeColumn(column));
  const auto is_secret = [&] { return analyzer.GetProperties(result.rows).placement == Placement::kSecret; };
  if (IsSorted(root)) {
    while (result.rows->GetIf<Project>() != nullptr) AbsorbProjection(result);
    const Sort sort = *result.rows->GetIf<Sort>();
    const auto can_fail = [&](const ExpressionPtr& output) {
      return CanRaiseError(output, result.rows, analyzer);
    };
    // A limit that owners can apply stays with them. An output must not fail in a row that the limit removes.
    const bool stays_in_rows =
        (sort.limit || sort.offset > 0) && (!is_secret() || std::ranges::any_of(result.outputs, can_fail));
    result.sort = stays_in_rows ? Sort{.keys = sort.keys} : sort;
    const PlanPtr input = result.rows->inputs.front();
    if (!stays_in_rows) {
      result.rows = input;
    } else if (is_secret()) {
      // Operands that the answer omits may only order the rows that agree on all other outputs (I5).
      std::vector<ExpressionPtr> tie_breakers = result.outputs;
      std::erase_if(tie_breakers, can_fail);
      result.rows =
          MakeNode(Sort{BreakTies(analyzer, input, sort.keys, tie_breakers), sort.limit, sort.offset},
                   {input}, input->columns);
    }
  }
  while (is_secret() && result.rows->GetIf<Project>() != nullptr) AbsorbProjection(result);
  if (!is_secret()) PushExpressions(result);
  result.sort.keys = BreakTies(analyzer, result.rows, result.sort.keys, result.outputs);
  return result;
}

}  // namespace tercet
