#include "plan/domain_check.h"

#include "plan/plan_rewriting.h"

namespace tercet {

PlanPtr MakeDomainCheck(const TableDefinition& table, size_t column_index) {
  return MakeFilter(
      MakeNode(Scan{table.name, {column_index}}, {}, {{0, table.columns.at(column_index).type}}),
      MakeBoolean(false));
}

PlanPtr SkipDomainCheck(const PlanPtr& plan) {
  const auto* filter = plan->GetIf<Filter>();
  if (filter == nullptr || !AreEqual(filter->predicate, MakeBoolean(false)) ||
      plan->inputs.front()->GetIf<Scan>() == nullptr)
    return plan;
  return ReplaceInputs(plan, {MakeNode(Values{{SqlRow(plan->columns.size())}}, {}, plan->columns)});
}

}  // namespace tercet
