#include "compiler/import/table_functions.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "compiler/import/function_allow_list.h"
#include "compiler/import/ordering.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet::importer {
namespace {

[[noreturn]] void RefuseVariableList() {
  RefuseConstruct("UNNEST, generate_series or range with a number of rows that depends on a column",
                  "join with a series of constant bounds, and filter it by the column");
}

// The elements of a list that reads no column.
std::vector<SqlRow> EvaluateElements(PublicDatabase& database, const ExpressionPtr& list) {
  CheckListSize(database, list);
  const auto elements = database.EvaluateExpression(
      MakeFunction(Function::kUnnest, {list}, GetElementType(list->type)), {}, {{}});
  if (!elements)
    RefuseConstruct("a list of type " + list->type.name,
                    "list numbers, strings, Booleans, dates or timestamps");
  std::vector<SqlRow> rows;
  for (const SqlValue& element : *elements) rows.push_back({element});
  return rows;
}

// The elements of `list`, as expressions.
std::vector<ExpressionPtr> ListElements(PublicDatabase& database, const ExpressionPtr& list) {
  std::vector<ExpressionPtr> elements;
  if (GetColumns(list).empty()) {
    for (const SqlRow& row : EvaluateElements(database, list))
      elements.push_back(MakeConstant(row.front(), GetElementType(list->type)));
    return elements;
  }
  if (list->kind == ExpressionKind::kCast && list->function == Function::kNone)
    elements = ListElements(database, list->arguments.front());
  else if (IsCallOf(list, {Function::kListValue}))
    elements = list->arguments;
  else
    RefuseVariableList();
  for (ExpressionPtr& element : elements) element = MakeCast(element, GetElementType(list->type));
  return elements;
}

// Removes the projection at the top of `relation`, in which UNPIVOT builds its lists.
Substitution InlineTopProjection(Relation& relation) {
  if (relation.plan->GetIf<Project>() == nullptr) return {};
  Substitution definitions = GetDefinitions(relation.plan);
  relation.plan = relation.plan->inputs.front();
  for (ExpressionPtr& column : relation.columns) {
    if (column != nullptr) column = Substitute(column, definitions);
  }
  for (SortKey& key : relation.order) key.expression = Substitute(key.expression, definitions);
  return definitions;
}

}  // namespace

SqlType GetElementType(const SqlType& list_type) {
  return ParseType(list_type.name.substr(0, list_type.name.size() - 2));
}

bool IsRowGenerator(std::string_view name) {
  return name == "generate_series" || name == "range" || name == "unnest";
}

void CheckListSize(PublicDatabase& database, const ExpressionPtr& list) {
  if (!GetColumns(list).empty()) RefuseVariableList();
  const auto length =
      database.EvaluateExpression(MakeFunction(Function::kArrayLength, {list}, kBigintType), {}, {{}});
  if (!length || length->front() > SqlValue(BigInt(kMaxGeneratedRowCount))) {
    throw UserError(
        fmt::format("a series or list is invalid, or has more than {} elements; check its bounds and its "
                    "step, or publish it as a public table",
                    kMaxGeneratedRowCount));
  }
}

Relation ImportRowGenerator(PlanBuilder& builder, PublicDatabase& database, const Json& json) {
  if (HasValue(json, "children")) RefuseVariableList();
  std::vector<ExpressionPtr> arguments;
  std::ranges::transform(json.at("parameters"), std::back_inserter(arguments), ImportValue);
  if (json.at("returned_types").size() != 1)
    RefuseConstruct("WITH ORDINALITY, or UNNEST of structs,", "write a VALUES list");
  const SqlType type = ImportType(json.at("returned_types").at(0));
  const std::string& name = GetString(json, "name");
  const ExpressionPtr list =
      name == "unnest" ? arguments.at(0)
                       : MakeFunction(ResolveScalarFunction(name), arguments, ParseType(type.name + "[]"));
  Values values{EvaluateElements(database, list)};
  for (size_t index = 0; index < values.rows.size(); ++index) values.rows[index].emplace_back(BigInt(index));
  return MakeListing(builder.AddLeaf(std::move(values), {type, kBigintType}));
}

Relation UnnestLists(PlanBuilder& builder, PublicDatabase& database, Relation input,
                     const std::vector<ExpressionPtr>& lists) {
  const Substitution definitions = InlineTopProjection(input);
  std::vector<std::vector<ExpressionPtr>> elements;
  size_t row_count = 0;
  for (const ExpressionPtr& list : lists) {
    row_count = std::max(row_count,
                         elements.emplace_back(ListElements(database, Substitute(list, definitions))).size());
  }
  // One row per index: the index, then the constant elements.
  Values constants{std::vector<SqlRow>(row_count)};
  std::vector<SqlType> types = {kBigintType};
  for (const ExpressionPtr& list : lists) types.push_back(GetElementType(list->type));
  for (size_t index = 0; index < row_count; ++index) {
    constants.rows[index].emplace_back(BigInt(index));
    for (const auto& list : elements)
      constants.rows[index].push_back(index < list.size() ? list[index]->value : SqlValue());
  }
  const PlanPtr indexes = builder.AddLeaf(std::move(constants), types);
  if (input.order.empty()) input.order_source = OrderSource::kListing;
  if (!input.order.empty() || HasAtMostOneRow(input.plan))
    input.order.push_back({MakeColumn(indexes->columns.front())});
  input.plan = builder.AddJoin(JoinType::kInner, input.plan, indexes, MakeBoolean(true));
  for (size_t list = 0; list < lists.size(); ++list) {
    std::vector<ExpressionPtr> branches;
    for (size_t index = 0; index < elements[list].size(); ++index) {
      if (IsConstant(elements[list][index])) continue;
      branches.push_back(MakePredicate(Function::kEqual, {MakeColumn(indexes->columns.front()),
                                                          MakeConstant(BigInt(index), kBigintType)}));
      branches.push_back(elements[list][index]);
    }
    branches.push_back(MakeColumn(indexes->columns[list + 1]));
    input.columns.push_back(MakeCase(std::move(branches)));
  }
  return input;
}

}  // namespace tercet::importer
