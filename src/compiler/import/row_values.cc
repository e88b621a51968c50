#include "compiler/import/row_values.h"

#include "plan/expression_traits.h"

namespace tercet::importer {
namespace {

// `left` < `right` for distinct values, where NULL is the largest value.
ExpressionPtr MakeFieldLessThan(const ExpressionPtr& left, const ExpressionPtr& right) {
  return MakePredicate(Function::kCoalesce, {MakePredicate(Function::kLess, {left, right}),
                                             MakePredicate(Function::kIsNotNull, {left})});
}

ExpressionPtr MakeRowLessThan(const std::vector<ExpressionPtr>& first,
                              const std::vector<ExpressionPtr>& second) {
  std::vector<ExpressionPtr> branches;
  for (size_t index = 0; index < first.size(); ++index) {
    branches.push_back(MakePredicate(Function::kIsDistinctFrom, {first[index], second[index]}));
    branches.push_back(MakeFieldLessThan(first[index], second[index]));
  }
  branches.push_back(MakeBoolean(false));
  return MakeCase(std::move(branches));
}

}  // namespace

bool IsRowValue(const Json& json) {
  if (!json.contains("return_type") || json.at("return_type").at("id") != "STRUCT") return false;
  if (json.at("expression_class") == "BOUND_CAST")
    return !HasValue(json, "try_cast") && IsRowValue(json.at("child"));
  return json.value("name", "") == "row" && HasValue(json, "children");
}

ExpressionPtr CompareRows(Function comparison, const std::vector<ExpressionPtr>& left,
                          const std::vector<ExpressionPtr>& right) {
  if (comparison == Function::kLess || comparison == Function::kGreaterEqual) {
    const ExpressionPtr is_less = MakeRowLessThan(left, right);
    return comparison == Function::kLess ? is_less : MakePredicate(Function::kNot, {is_less});
  }
  if (comparison == Function::kGreater || comparison == Function::kLessEqual) {
    const ExpressionPtr is_greater = MakeRowLessThan(right, left);
    return comparison == Function::kGreater ? is_greater : MakePredicate(Function::kNot, {is_greater});
  }
  std::vector<ExpressionPtr> equalities;
  equalities.reserve(left.size());
  for (size_t index = 0; index < left.size(); ++index)
    equalities.push_back(MakePredicate(Function::kIsNotDistinctFrom, {left[index], right[index]}));
  const ExpressionPtr are_equal = MakeConjunction(std::move(equalities));
  return comparison == Function::kEqual || comparison == Function::kIsNotDistinctFrom
             ? are_equal
             : MakePredicate(Function::kNot, {are_equal});
}

PlanPtr RewriteDistinctRowCount(PlanBuilder& builder, PlanPtr input, std::vector<ExpressionPtr> groups,
                                AggregateCall& call) {
  for (const ExpressionPtr& field : call.arguments) FindOrAppend(groups, field);
  if (call.filter != nullptr) FindOrAppend(groups, call.filter);
  PlanPtr numbered = builder.AddRowNumber(std::move(input), std::move(groups), {});
  const ExpressionPtr is_first = MakePredicate(
      Function::kEqual, {MakeColumn(numbered->columns.back()), MakeConstant(BigInt(1), kBigintType)});
  call = {.function = Function::kCountStar,
          .filter = call.filter != nullptr ? MakeConjunction({call.filter, is_first}) : is_first};
  return numbered;
}

}  // namespace tercet::importer
