#include "compiler/import/row_constraints.h"

#include <algorithm>

#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"

namespace tercet::importer {
namespace {

void AddConstraints(const PlanPtr& plan, Substitution& definitions, RowConstraints& constraints) {
  const auto* join = plan->GetIf<Join>();
  const bool is_projection = plan->GetIf<Project>() != nullptr;
  if (join != nullptr && join->type != JoinType::kInner && join->type != JoinType::kFull)
    return AddConstraints(plan->inputs.front(), definitions, constraints);
  if (!is_projection && plan->GetIf<Filter>() == nullptr &&
      (join == nullptr || join->type == JoinType::kFull))
    return constraints.sources.push_back(plan);
  for (const PlanPtr& input : plan->inputs) AddConstraints(input, definitions, constraints);
  if (is_projection) {
    for (const auto& [column, definition] : GetDefinitions(plan))
      definitions.emplace(column, Substitute(definition, definitions));
  } else {
    std::ranges::copy(SplitConjunction(Substitute(GetExpressions(plan->op).front(), definitions)),
                      std::back_inserter(constraints.conjuncts));
  }
}

// A scan whose row determines an output, and the conjuncts that read only that row. ColumnId i is column i of
// the table.
struct KeyedScan {
  std::string table;
  ColumnId key = 0;
  RowConstraints constraints;
};

std::optional<KeyedScan> FindKeyedScan(const RowConstraints& constraints, size_t output_index,
                                       PlanAnalyzer& analyzer) {
  const ExpressionPtr& key = constraints.outputs[output_index];
  for (const PlanPtr& source : constraints.sources) {
    const auto* scan = source->GetIf<Scan>();
    const ColumnSet columns = GetColumns(source);
    if (scan == nullptr || !IsColumn(key) || !columns.contains(key->column) ||
        !analyzer.IsUnique(source, {key->column}))
      continue;
    Substitution renaming;
    for (size_t index = 0; index < source->columns.size(); ++index) {
      const PlanColumn& column = source->columns[index];
      renaming[column.id] = MakeColumn(scan->column_indexes[index], column.type);
    }
    KeyedScan result{scan->table, renaming.at(key->column)->column};
    for (const ExpressionPtr& conjunct : constraints.conjuncts) {
      if (ReadsOnly(conjunct, columns))
        result.constraints.conjuncts.push_back(Substitute(conjunct, renaming));
    }
    for (const PlanColumn& column : source->columns) {
      if (RejectsNull(constraints, MakeColumn(column)))
        result.constraints.conjuncts.push_back(MakePredicate(Function::kIsNotNull, {renaming.at(column.id)}));
    }
    return result;
  }
  return std::nullopt;
}

bool ExcludesPredicate(const RowConstraints& constraints, const ExpressionPtr& predicate) {
  if (IsCallOf(predicate, {Function::kOr})) {
    return std::ranges::all_of(predicate->arguments, [&](const ExpressionPtr& term) {
      return ExcludesPredicate(constraints, term);
    });
  }
  if (IsCallOf(predicate, {Function::kIsNull})) return RejectsNull(constraints, predicate->arguments.front());
  if (!IsCallOf(predicate, {Function::kEqual})) return false;
  const ExpressionPtr negation = MakePredicate(Function::kNotEqual, predicate->arguments);
  return std::ranges::any_of(constraints.conjuncts, [&](const ExpressionPtr& conjunct) {
    return AreEqual(conjunct, negation) || AreEqual(conjunct, MirrorComparison(negation));
  });
}

}  // namespace

RowConstraints CollectRowConstraints(const PlanPtr& plan) {
  RowConstraints constraints;
  Substitution definitions;
  AddConstraints(plan, definitions, constraints);
  for (const PlanColumn& column : plan->columns)
    constraints.outputs.push_back(Substitute(MakeColumn(column), definitions));
  return constraints;
}

bool RejectsNull(const RowConstraints& constraints, const ExpressionPtr& value) {
  return IsColumn(value) && std::ranges::any_of(constraints.conjuncts, [&](const ExpressionPtr& conjunct) {
           return RejectsNulls(conjunct, {value->column});
         });
}

bool HaveDisjointKeys(const RowConstraints& left, const RowConstraints& right, size_t index,
                      PlanAnalyzer& analyzer) {
  const std::optional<KeyedScan> first = FindKeyedScan(left, index, analyzer);
  const std::optional<KeyedScan> second = FindKeyedScan(right, index, analyzer);
  return first && second && first->table == second->table && first->key == second->key &&
         std::ranges::any_of(first->constraints.conjuncts, [&](const ExpressionPtr& conjunct) {
           return ExcludesPredicate(second->constraints, conjunct);
         });
}

}  // namespace tercet::importer
