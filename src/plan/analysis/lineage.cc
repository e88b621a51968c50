#include "plan/analysis/lineage.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

void Restrict(Organizations& organizations, const Organizations& allowed) {
  std::erase_if(organizations, [&](const std::string& name) { return !allowed.contains(name); });
}

void RestrictToViewers(Organizations& organizations, const ExpressionPtr& expression,
                       const std::map<ColumnId, Organizations>& columns) {
  for (const ColumnId column : GetColumns(expression)) Restrict(organizations, columns.at(column));
}

// The expressions that decide which rows `plan` outputs.
std::vector<ExpressionPtr> GetRowExpressions(const PlanPtr& plan) {
  if (const auto* aggregate = plan->GetIf<Aggregate>()) return aggregate->groups;
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Window>() != nullptr) return {};
  return GetExpressions(plan->op);
}

// Rewrites `columns` into columns of the input `side` of an inner join, using its equalities.
std::vector<ColumnId> MapToJoinInput(const PlanPtr& plan, const Join& join, size_t side,
                                     std::vector<ColumnId> columns) {
  if (join.type != JoinType::kInner) return columns;
  const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, plan->inputs[side], plan->inputs[1 - side]);
  for (size_t index = 0; index < keys.left.size(); ++index) {
    const ExpressionPtr& own = keys.left[index];
    const ExpressionPtr& other = keys.right[index];
    if (IsColumn(own) && IsColumn(other) && own->type == other->type)
      std::ranges::replace(columns, other->column, own->column);
  }
  return columns;
}

std::set<KeyOrigin> TraceThroughJoin(const PlanPtr& plan, const Join& join,
                                     const std::vector<ColumnId>& columns, const Catalog& catalog) {
  if (join.type == JoinType::kFull) return {};
  for (size_t side = 0; side < (join.type == JoinType::kInner ? 2 : 1); ++side) {
    auto origins = TraceColumnOrigins(plan->inputs[side], MapToJoinInput(plan, join, side, columns), catalog);
    if (!origins.empty()) return origins;
  }
  return {};
}

// COALESCE of one column of each input of a full join is never a padded NULL.
std::set<KeyOrigin> TraceFullJoinKey(PlanPtr plan, const ExpressionPtr& key, const Catalog& catalog) {
  while (plan->GetIf<Filter>() != nullptr) plan = plan->inputs.front();
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr || join->type != JoinType::kFull || key->arguments.size() != 2 ||
      !std::ranges::all_of(key->arguments, IsColumn))
    return {};
  const size_t left_operand = GetColumns(plan->inputs[0]).contains(key->arguments[0]->column) ? 0 : 1;
  std::set<KeyOrigin> left =
      TraceColumnOrigins(plan->inputs[0], {key->arguments[left_operand]->column}, catalog);
  std::set<KeyOrigin> right =
      TraceColumnOrigins(plan->inputs[1], {key->arguments[1 - left_operand]->column}, catalog);
  if (left.empty() || right.empty()) return {};
  left.merge(right);
  return left;
}

std::set<KeyOrigin> TraceThroughUnion(const PlanPtr& plan, const std::vector<size_t>& indexes,
                                      const Catalog& catalog) {
  std::set<KeyOrigin> origins;
  for (const PlanPtr& input : plan->inputs) {
    std::vector<ColumnId> columns;
    columns.reserve(indexes.size());
    for (const size_t index : indexes) columns.push_back(input->columns[index].id);
    std::set<KeyOrigin> input_origins = TraceColumnOrigins(input, columns, catalog);
    if (input_origins.empty()) return {};
    origins.merge(input_origins);
  }
  return origins;
}

}  // namespace

Visibility ComputeVisibility(const PlanPtr& plan, const std::vector<const Visibility*>& inputs,
                             PlanAnalyzer& analyzer) {
  const Federation& federation = analyzer.GetCatalog().federation;
  const Organizations& owners = analyzer.GetPlacement(plan).owners;
  Visibility result;
  for (const auto& [name, organization] : federation.organizations) result.rows.insert(name);
  const Organizations sole_viewers = owners.empty()       ? result.rows
                                     : owners.size() == 1 ? owners
                                                          : Organizations{};
  std::map<ColumnId, Organizations> input_columns;
  for (const Visibility* input : inputs) {
    Restrict(result.rows, input->rows);
    input_columns.insert(input->columns.begin(), input->columns.end());
  }
  for (const ExpressionPtr& expression : GetRowExpressions(plan))
    RestrictToViewers(result.rows, expression, input_columns);
  if (const auto* sort = plan->GetIf<Sort>(); sort != nullptr && (sort->limit || sort->offset > 0))
    Restrict(result.rows, sole_viewers);

  const bool has_definitions = plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr;
  const Substitution definitions = has_definitions ? GetDefinitions(plan) : Substitution{};
  for (size_t index = 0; index < plan->columns.size(); ++index) {
    const ColumnId column = plan->columns[index].id;
    Organizations& viewers = result.columns[column] = result.rows;
    if (const auto* scan = plan->GetIf<Scan>()) {
      Organizations annotated =
          federation.tables.at(scan->table).columns[scan->column_indexes[index]].visible_to;
      annotated.insert(sole_viewers.begin(), sole_viewers.end());
      if (!analyzer.GetPlacement(plan).owner_columns.contains(column)) Restrict(viewers, annotated);
    } else if (plan->GetIf<Union>() != nullptr) {
      for (size_t input = 0; input < inputs.size(); ++input)
        Restrict(viewers, inputs[input]->columns.at(plan->inputs[input]->columns[index].id));
    } else if (definitions.contains(column)) {
      RestrictToViewers(viewers, definitions.at(column), input_columns);
    } else {
      Restrict(viewers,
               !has_definitions && input_columns.contains(column) ? input_columns.at(column) : sole_viewers);
    }
  }
  return result;
}

std::set<KeyOrigin> TraceColumnOrigins(const PlanPtr& plan, const std::vector<ColumnId>& columns,
                                       const Catalog& catalog) {
  std::vector<size_t> indexes;
  for (const ColumnId column : columns) {
    indexes.push_back(std::ranges::find(plan->columns, column, &PlanColumn::id) - plan->columns.begin());
    if (indexes.back() == plan->columns.size()) return {};
  }
  if (const auto* scan = plan->GetIf<Scan>()) {
    if (catalog.federation.tables.at(scan->table).is_public) return {};
    for (size_t& index : indexes) index = scan->column_indexes[index];
    return {{scan->table, indexes}};
  }
  if (plan->inputs.empty()) return {};
  if (plan->GetIf<Union>() != nullptr) return TraceThroughUnion(plan, indexes, catalog);
  if (const auto* join = plan->GetIf<Join>()) return TraceThroughJoin(plan, *join, columns, catalog);
  const auto* aggregate = plan->GetIf<Aggregate>();
  if (aggregate == nullptr && plan->GetIf<Project>() == nullptr)
    return TraceColumnOrigins(plan->inputs.front(), columns, catalog);
  if (aggregate != nullptr && aggregate->groups.empty()) return {};
  const Substitution definitions = GetDefinitions(plan);
  std::vector<ColumnId> input_columns;
  for (const ColumnId column : columns) {
    const auto definition = definitions.find(column);
    if (definition == definitions.end()) return {};
    if (columns.size() == 1 && IsCallOf(definition->second, {Function::kCoalesce}))
      return TraceFullJoinKey(plan->inputs.front(), definition->second, catalog);
    if (!IsColumn(definition->second)) return {};
    input_columns.push_back(definition->second->column);
  }
  return TraceColumnOrigins(plan->inputs.front(), input_columns, catalog);
}

}  // namespace tercet
