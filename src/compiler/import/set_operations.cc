#include "compiler/import/set_operations.h"

namespace tercet::importer {

PlanPtr RemoveDuplicates(PlanBuilder& builder, const PlanPtr& input) {
  if (const auto* aggregate = input->GetIf<Aggregate>(); aggregate != nullptr && aggregate->calls.empty())
    return input;
  return builder.AddAggregate(input, MakeColumns(input->columns), {});
}

Relation BuildSetOperation(PlanBuilder& builder, SetOperation operation, bool keeps_duplicates, PlanPtr left,
                           PlanPtr right) {
  const size_t column_count = left->columns.size();
  const auto tag_rows = [&](PlanPtr input, bool is_left) {
    if (keeps_duplicates) input = builder.AddRowNumber(input, MakeColumns(input->columns), {});
    std::vector<ExpressionPtr> outputs = MakeColumns(input->columns);
    outputs.push_back(MakeBoolean(is_left));
    return builder.AddProject(input, std::move(outputs));
  };
  const PlanPtr tagged =
      builder.AddUnion({tag_rows(std::move(left), true), tag_rows(std::move(right), false)});
  std::vector<ExpressionPtr> groups = MakeColumns(tagged->columns);
  const ExpressionPtr is_left = groups.back();
  groups.pop_back();
  const PlanPtr grouped = builder.AddAggregate(
      tagged, groups,
      {{{Function::kBoolOr, {is_left}}, kBooleanType}, {{Function::kBoolAnd, {is_left}}, kBooleanType}});
  const ExpressionPtr occurs_left = MakeColumn(grouped->columns[groups.size()]);
  const ExpressionPtr occurs_only_left = MakeColumn(grouped->columns.back());
  Relation result = MakeRelation(MakeFilter(
      grouped, operation == SetOperation::kExcept
                   ? occurs_only_left
                   : MakeConjunction({occurs_left, MakePredicate(Function::kNot, {occurs_only_left})})));
  result.columns.resize(column_count);
  return result;
}

}  // namespace tercet::importer
