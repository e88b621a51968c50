#include "compiler/import/subquery_joins.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet::importer {
namespace {

const TypedCall kCountStar{{Function::kCountStar}, kBigintType};

ExpressionPtr MakeGreaterThan(const PlanColumn& count, int bound) {
  return MakePredicate(Function::kGreater, {MakeColumn(count), MakeConstant(BigInt(bound), kBigintType)});
}

ExpressionPtr MakeDisjunction(std::vector<ExpressionPtr> terms) {
  std::erase_if(terms, [](const ExpressionPtr& term) { return AreEqual(term, MakeBoolean(false)); });
  if (terms.empty()) return MakeBoolean(false);
  return terms.size() == 1 ? terms.front() : MakePredicate(Function::kOr, std::move(terms));
}

ExpressionPtr RequireOneRow(const PlanColumn& row_count, const ExpressionPtr& value) {
  const ExpressionPtr message = MakeConstant("a scalar subquery returned more than one row", kVarcharType);
  return MakeCase(
      {MakeGreaterThan(row_count, 1), MakeFunction(Function::kError, {message}, value->type), value});
}

ExpressionPtr CombineConditions(const Subquery& subquery) {
  std::vector<ExpressionPtr> conjuncts = subquery.keys;
  std::ranges::copy(subquery.comparisons, std::back_inserter(conjuncts));
  return MakeConjunction(std::move(conjuncts));
}

Relation CombineColumns(const Subquery& subquery, const JoinResult& join) {
  Relation result{join.plan, subquery.outer.columns};
  for (const ExpressionPtr& column : subquery.inner.columns) {
    result.columns.push_back(column != nullptr ? Substitute(column, join.computed) : nullptr);
  }
  return result;
}

// Joins a copy of the subquery to `outer`, and returns the two-valued EXISTS of its rows that satisfy
// `condition`.
ExpressionPtr AddExists(PlanBuilder& builder, const Subquery& subquery, ExpressionPtr condition,
                        std::optional<bool> required, PlanPtr& outer) {
  const PlanPtr inner = builder.CopyPlan(subquery.inner.plan);
  std::vector<ExpressionPtr> conjuncts = subquery.keys;
  conjuncts.push_back(std::move(condition));
  condition =
      Substitute(MakeConjunction(std::move(conjuncts)), MapColumnsByIndex(subquery.inner.plan, inner));
  const auto [extended, pulled] = Decorrelate(builder, outer, subquery.domain, inner, condition);
  condition = MakeConjunction(pulled.predicates);
  if (pulled.plan == nullptr) {
    outer = extended;
    return MakeFunction(Function::kCoalesce, {condition, MakeBoolean(false)}, kBooleanType);
  }
  if (pulled.predicates.empty()) {
    outer = builder.AddJoin(JoinType::kInner, extended, builder.AddAggregate(pulled.plan, {}, {kCountStar}),
                            condition);
    return MakeGreaterThan(outer->columns.back(), 0);
  }
  const JoinType type = !required ? JoinType::kMark : *required ? JoinType::kSemi : JoinType::kAnti;
  outer = builder.AddJoin(type, extended, pulled.plan, condition);
  return required ? MakeBoolean(*required) : MakeColumn(outer->columns.back());
}

// True if one side of the comparisons, 0 for outer or 1 for inner, has a NULL.
ExpressionPtr MakeNullTest(const Subquery& subquery, size_t side) {
  std::vector<ExpressionPtr> terms;
  terms.reserve(subquery.comparisons.size());
  for (const ExpressionPtr& comparison : subquery.comparisons) {
    terms.push_back(MakePredicate(Function::kIsNull, {comparison->arguments[side]}));
  }
  return MakeDisjunction(std::move(terms));
}

}  // namespace

Relation BuildMarkJoin(PlanBuilder& builder, const Subquery& subquery, std::optional<bool> required) {
  Relation result = subquery.outer;
  const auto add_exists = [&](ExpressionPtr condition, std::optional<bool> required_result) {
    return AddExists(builder, subquery, std::move(condition), required_result, result.plan);
  };
  ExpressionPtr mark;
  if (subquery.comparisons.size() > 1 && IsCallOf(subquery.comparisons.front(), {Function::kNotEqual})) {
    // Two rows differ if any field does. Each field has a join of its own, with one inequality.
    std::vector<ExpressionPtr> differences;
    differences.reserve(subquery.comparisons.size());
    for (const ExpressionPtr& comparison : subquery.comparisons)
      differences.push_back(add_exists(comparison, required == false ? required : std::nullopt));
    mark = MakeDisjunction(std::move(differences));
  } else {
    mark = add_exists(MakeConjunction(subquery.comparisons), required);
  }
  // A comparison of row values is never NULL.
  const auto can_be_null = [](const ExpressionPtr& comparison) { return IsComparison(comparison); };
  if (required != true && std::ranges::any_of(subquery.comparisons, can_be_null)) {
    // Without a match, the result is NULL if any comparison was. Testing the two sides for NULL separately
    // keeps every join an equi-join.
    const ExpressionPtr inner_has_null = add_exists(MakeNullTest(subquery, 1), required);
    const ExpressionPtr has_rows = add_exists(MakeBoolean(true), std::nullopt);
    const ExpressionPtr is_unknown =
        MakeDisjunction({inner_has_null, MakeConjunction({MakeNullTest(subquery, 0), has_rows})});
    mark = MakeDisjunction({mark, MakeConjunction({is_unknown, MakeConstant({}, kBooleanType)})});
  }
  result.columns.push_back(mark);
  return result;
}

Relation BuildLateralJoin(PlanBuilder& builder, const Subquery& subquery, JoinType type) {
  const Decorrelation decorrelation = Decorrelate(builder, subquery.outer.plan, subquery.domain,
                                                  subquery.inner.plan, CombineConditions(subquery));
  if (type == JoinType::kLeft) return CombineColumns(subquery, BuildLeftJoin(builder, decorrelation));
  const auto& [outer, pulled] = decorrelation;
  const ExpressionPtr condition = MakeConjunction(pulled.predicates);
  return CombineColumns(subquery,
                        {pulled.plan != nullptr ? builder.AddJoin(type, outer, pulled.plan, condition)
                                                : MakeFilter(outer, condition),
                         pulled.computed});
}

Relation BuildScalarJoin(PlanBuilder& builder, const Subquery& subquery) {
  const Decorrelation decorrelation = Decorrelate(builder, subquery.outer.plan, subquery.domain,
                                                  subquery.inner.plan, CombineConditions(subquery));
  if (decorrelation.subquery.has_at_most_one_row)
    return CombineColumns(subquery, BuildLeftJoin(builder, decorrelation));

  std::vector<ExpressionPtr> groups;
  groups.reserve(subquery.keys.size());
  for (const ExpressionPtr& key : subquery.keys) groups.push_back(key->arguments[1]);
  const ExpressionPtr value = subquery.inner.columns.at(0);
  const PlanPtr counted = builder.AddAggregate(subquery.inner.plan, groups,
                                               {{{Function::kMin, {value}}, value->type}, kCountStar});
  Subquery grouped{
      subquery.outer,
      {counted, {RequireOneRow(counted->columns.back(), MakeColumn(counted->columns[groups.size()]))}},
      subquery.domain};
  for (size_t index = 0; index < groups.size(); ++index) {
    grouped.keys.push_back(
        MakePredicate(Function::kIsNotDistinctFrom,
                      {subquery.keys[index]->arguments[0], MakeColumn(counted->columns[index])}));
  }
  // Nothing reads the subquery's other columns, which are the keys and ORDER BY expressions.
  grouped.inner.columns.resize(subquery.inner.columns.size());
  return BuildLateralJoin(builder, grouped, JoinType::kLeft);
}

Relation BuildScalarValue(PlanBuilder& builder, const PlanPtr& plan, const ExpressionPtr& value) {
  if (HasExactlyOneRow(plan)) return {plan, {value}};
  const TypedCall only_value{{Function::kMin, {value}}, value->type};
  if (HasAtMostOneRow(plan)) return MakeRelation(builder.AddAggregate(plan, {}, {only_value}));
  const PlanPtr counted = builder.AddAggregate(plan, {}, {only_value, kCountStar});
  return MakeRelation(
      builder.AddProject(counted, {RequireOneRow(counted->columns[1], MakeColumn(counted->columns[0]))}));
}

}  // namespace tercet::importer
