#include "tests/compiler/support/plan_outline.h"

#include <array>

#include "plan/plan_formatter.h"
#include "tests/compiler/support/plan_checker.h"
#include "tests/compiler/support/reference_comparison.h"

namespace tercet {
namespace {

std::string GetOperatorName(const PlanPtr& plan) {
  static const std::array<std::string, std::variant_size_v<Operator>> kOperators = {
      "Scan", "Values", "Filter", "Project", "Join", "Aggregate", "Window", "Union", "Limit"};
  static const std::array<std::string, 6> kJoinTypes = {"Inner", "Left", "Full", "Semi", "Anti", "Mark"};
  if (const auto* scan = plan->GetIf<Scan>()) return scan->table;
  const auto* join = plan->GetIf<Join>();
  return (join != nullptr ? kJoinTypes.at(static_cast<size_t>(join->type)) : "") +
         kOperators.at(plan->op.index());
}

std::string FormatOutline(const PlanPtr& plan, bool is_parent_secret, PlanAnalyzer& analyzer) {
  const bool is_secret = analyzer.GetPlacement(plan).placement == Placement::kSecret;
  if (is_parent_secret && !is_secret) return "[" + FormatOutline(plan, false, analyzer) + "]";
  std::string inputs;
  for (const PlanPtr& input : plan->inputs)
    inputs += (inputs.empty() ? "" : ", ") + FormatOutline(input, is_secret, analyzer);
  const auto* sort = plan->GetIf<Sort>();
  if (plan->GetIf<Project>() != nullptr || (sort != nullptr && !sort->limit)) return inputs;
  return inputs.empty() ? GetOperatorName(plan) : GetOperatorName(plan) + "(" + inputs + ")";
}

}  // namespace

std::string OptimizeToOutline(const std::string& sql, const std::set<std::string>& disabled_passes) {
  PlanChecker& checker = GetPlanChecker("clinics");
  const PlanPtr plan = checker.Optimize(sql, disabled_passes).root;
  EXPECT_TRUE(CompareWithReference({"clinics", "query", sql}, checker.Evaluate(plan))) << FormatPlan(plan);
  checker.ExpectSoundProperties(plan);
  return FormatOutline(plan, true, checker.GetAnalyzer());
}

}  // namespace tercet
