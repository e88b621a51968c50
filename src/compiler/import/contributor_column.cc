#include "compiler/import/contributor_column.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/error.h"
#include "compiler/import/entity_column.h"
#include "compiler/lineage/column_cardinality.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Whether `column` is the only column of a unique key that can name an entity. Of two such columns, either
// may be a period or a category, as may any column beside the rule's. Each key includes the owner.
bool IsSoleIdentifier(const TableDefinition& table, size_t column, size_t rule_column) {
  const auto can_name_entity = [&](size_t index) {
    const SqlType& type = table.columns[index].type;
    return index == rule_column ||
           (!IsOwnerColumn(table, index) && !IsTemporal(type) && type != kBooleanType);
  };
  return can_name_entity(column) && !IsOwnerColumn(table, rule_column) &&
         std::ranges::any_of(table.unique_keys, [&](const std::vector<size_t>& key) {
           return std::ranges::count(key, column) > 0 && std::ranges::count_if(key, can_name_entity) == 1;
         });
}

ContributorPlan ExtendScan(const PlanPtr& plan, size_t column_index, const Federation& federation,
                           ColumnId& next_id) {
  const TableDefinition& table = federation.tables.at(std::get<Scan>(plan->op).table);
  const EntityPlan scan = AddScanColumn(plan, column_index, federation, next_id);
  const std::vector<size_t>& indexes = std::get<Scan>(scan.plan->op).column_indexes;
  ContributorPlan result{scan.plan, scan.column, {scan.column.id}};
  result.constants = DeriveConstants(plan, federation);
  const std::set<size_t> identifiers = ListIdentifierColumns(table, column_index);
  for (size_t index = 0; index < indexes.size(); ++index) {
    const ColumnId column = scan.plan->columns[index].id;
    if (identifiers.contains(indexes[index])) result.identifiers.insert(column);
    if (indexes[index] == column_index || IsSoleIdentifier(table, indexes[index], column_index))
      result.sole_identifiers.insert(column);
  }
  return result;
}

// Records in `result`, whose aliases are complete, what its `column` depends on. `definition` is the column's
// value over `input`.
void TrackDependencies(const ContributorPlan& input, ColumnId column, const ExpressionPtr& definition,
                       ContributorPlan& result) {
  const ColumnSet columns = GetColumns(definition);
  if (Intersects(columns, input.identifiers) || Intersects(columns, input.aliases))
    result.identifiers.insert(column);
  if (Intersects(columns, input.sole_identifiers) || Intersects(columns, input.aliases))
    result.sole_identifiers.insert(column);
  if (!result.aliases.contains(column) &&
      (Intersects(columns, input.aliases) || Intersects(columns, input.derived_columns)))
    result.derived_columns.insert(column);
  if (Intersects(columns, input.merged_results)) result.merged_results.insert(column);
}

// A Project or an Aggregate.
ContributorPlan ExtendDefinitions(const PlanPtr& plan, const ContributorPlan& input, ColumnId& next_id) {
  PlanNode node = *plan;
  const PlanColumn added{next_id++, input.column.type};
  ContributorPlan result{
      .column = added, .has_union = input.has_union, .has_unmatched_rows = input.has_unmatched_rows};
  for (const auto& [column, expression] : GetDefinitions(plan)) {
    if (!IsColumn(expression) || !input.aliases.contains(expression->column)) continue;
    result.aliases.insert(column);
    if (expression->column == input.column.id) result.column.id = column;
  }
  result.is_selected_by_identifier = input.is_selected_by_identifier;
  for (const auto& [column, expression] : GetDefinitions(plan))
    TrackDependencies(input, column, expression, result);
  for (const auto& [call, column] : ListCalls(plan)) {
    if (input.has_union) result.merged_results.insert(column.id);
    if (IsCount(call)) continue;
    for (const ExpressionPtr& argument : call.arguments)
      TrackDependencies(input, column.id, argument, result);
  }
  auto* aggregate = std::get_if<Aggregate>(&node.op);
  if (aggregate != nullptr && result.aliases.empty())
    throw UserError("an inner aggregate that is not grouped by it; group it by that column");
  if (aggregate != nullptr) result.has_unmatched_rows = input.CanAbsenceSelectRows(aggregate->groups);
  result.has_merged_rows = input.has_merged_rows || (aggregate != nullptr && input.has_union);
  const auto add_output = [&](const PlanColumn& output, const PlanColumn& source) {
    node.columns.push_back(output);
    if (aggregate != nullptr) {
      aggregate->calls.push_back({Function::kMin, {MakeColumn(source)}});
    } else {
      std::get<Project>(node.op).expressions.push_back(MakeColumn(source));
    }
  };
  if (result.aliases.insert(result.column.id).second) add_output(added, input.column);
  for (const PlanColumn& entity : input.entity_columns) {
    result.entity_columns.push_back({next_id++, entity.type});
    add_output(result.entity_columns.back(), entity);
  }
  result.plan = MakeNode(node.op, {input.plan}, node.columns);
  return result;
}

// The column of `input`, an input of the Union `plan`, that is united with one of `aliases` and is no
// literal.
std::optional<EntityPlan> FindUnitedColumn(const PlanPtr& plan, const PlanPtr& input,
                                           const ColumnSet& aliases) {
  for (size_t index = 0; index < plan->columns.size(); ++index) {
    if (aliases.contains(plan->columns[index].id) && !IsPlaceholderColumn(input, input->columns[index].id))
      return EntityPlan{input, input->columns[index]};
  }
  return std::nullopt;
}

// The one of `columns` that has `type`, or else NULL.
ExpressionPtr SelectColumnByType(const std::vector<PlanColumn>& columns, const SqlType& type) {
  const auto column = std::ranges::find(columns, type, &PlanColumn::type);
  return column == columns.end() ? MakeConstant({}, type) : MakeColumn(*column);
}

// The other inputs supply NULL, so that they cannot add contributors.
ContributorPlan ExtendUnion(const PlanPtr& plan, size_t input_index, const ContributorPlan& input,
                            const std::set<ColumnReference>& entity_candidates, const Federation& federation,
                            ColumnId& next_id) {
  PlanNode node = *plan;
  const PlanColumn added{next_id++, input.column.type};
  ContributorPlan result{nullptr, added, {added.id}, /*has_union=*/true, input.has_unmatched_rows};
  result.is_selected_by_identifier = input.is_selected_by_identifier;
  result.has_merged_rows = input.has_merged_rows;
  for (size_t column = 0; column < node.columns.size(); ++column) {
    const PlanColumn& source = plan->inputs[input_index]->columns[column];
    if (input.aliases.contains(source.id)) result.aliases.insert(node.columns[column].id);
    TrackDependencies(input, node.columns[column].id, MakeColumn(source), result);
  }
  std::vector<std::vector<PlanColumn>> entities(node.inputs.size());  // by input
  node.inputs[input_index] = input.plan;
  entities[input_index] = input.entity_columns;
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    if (index == input_index) continue;
    const PlanPtr& other = plan->inputs[index];
    result.has_unmatched_rows |= HasChosenRows(other, federation);
    std::optional<EntityPlan> entity = FindUnitedColumn(plan, other, result.aliases);
    if (!entity) entity = AddEntityColumn(other, entity_candidates, federation, next_id);
    result.other_inputs.push_back(
        {PropagateConstants(plan, index, DeriveConstants(other, federation)), entity.has_value()});
    if (!entity) continue;
    node.inputs[index] = entity->plan;
    entities[index] = {entity->column};
  }
  node.columns.push_back(added);
  for (const PlanColumn& entity : std::views::join(entities)) {
    if (IsColumn(SelectColumnByType(result.entity_columns, entity.type))) continue;
    result.entity_columns.push_back({next_id++, entity.type});
    node.columns.push_back(result.entity_columns.back());
  }
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    std::vector<PlanColumn> columns = plan->inputs[index]->columns;
    columns.push_back({next_id++, added.type});
    Substitution definitions = {
        {columns.back().id, index == input_index ? MakeColumn(input.column) : MakeConstant({}, added.type)}};
    for (const PlanColumn& entity : result.entity_columns) {
      columns.push_back({next_id++, entity.type});
      definitions[columns.back().id] = SelectColumnByType(entities[index], entity.type);
    }
    node.inputs[index] = MakeProjection(node.inputs[index], columns, definitions);
  }
  result.plan = MakeNode(node.op, node.inputs, node.columns);
  return result;
}

void ExtendJoin(const PlanPtr& plan, const Join& join, size_t input_index, ContributorPlan& rows) {
  if (join.type > JoinType::kFull) {
    if (input_index == 1)
      throw UserError("an EXISTS or IN subquery; join with a subquery that is grouped by that column");
    return;
  }
  rows.has_unmatched_rows |= IsNullSupplying(join.type, input_index);
  if (IsNullSupplying(join.type, 1 - input_index)) return;
  const EquiJoinKeys keys =
      GetEquiJoinKeys(join.condition, plan->inputs[input_index], plan->inputs[1 - input_index]);
  for (size_t key = 0; key < keys.left.size(); ++key) {
    if (IsColumn(keys.left[key]) && IsColumn(keys.right[key]) &&
        rows.aliases.contains(keys.left[key]->column))
      rows.aliases.insert(keys.right[key]->column);
  }
}

// Whether `conjunct` removes only NULL or listed values of one of `columns`.
bool IsExclusion(const ExpressionPtr& conjunct, const ColumnSet& columns) {
  const bool is_list =
      IsCallOf(conjunct, {Function::kNot}) && IsCallOf(conjunct->arguments[0], {Function::kIn});
  if (!is_list && !IsCallOf(conjunct, {Function::kNotEqual, Function::kIsNotNull})) return false;
  const std::vector<ExpressionPtr>& operands = (is_list ? conjunct->arguments[0] : conjunct)->arguments;
  const ExpressionPtr value = StripLosslessCasts(operands[0]);
  return IsColumn(value) && columns.contains(value->column) &&
         std::all_of(operands.begin() + 1, operands.end(),
                     [](const ExpressionPtr& operand) { return GetColumns(operand).empty(); });
}

// An operator that passes the columns of its input `input_index` through.
ContributorPlan ExtendSelection(const PlanPtr& plan, size_t input_index, ContributorPlan rows) {
  const auto* sort = plan->GetIf<Sort>();
  if (plan->GetIf<Window>() != nullptr || (sort != nullptr && (sort->limit || sort->offset > 0)))
    throw UserError("a window or a LIMIT below the last aggregate; apply it to the aggregate's rows");
  if (const auto* join = plan->GetIf<Join>()) ExtendJoin(plan, *join, input_index, rows);
  if (sort == nullptr) {
    for (const ExpressionPtr& conjunct : SplitConjunction(GetExpressions(plan->op).front())) {
      rows.is_selected_by_identifier |=
          Intersects(GetColumns(conjunct), rows.sole_identifiers) && !IsExclusion(conjunct, rows.aliases);
      rows.has_unmatched_rows |= Intersects(GetColumns(conjunct), rows.merged_results);
    }
  }
  std::vector<PlanPtr> inputs = plan->inputs;
  inputs[input_index] = rows.plan;
  rows.plan = ReplaceInputs(plan, std::move(inputs));
  return rows;
}

}  // namespace

std::set<size_t> ListIdentifierColumns(const TableDefinition& table, size_t column_index) {
  std::set<size_t> identifiers = {column_index};
  for (const std::vector<size_t>& key : table.unique_keys) {
    for (const size_t column : key) {
      // Each contributor of a table of daily rows has the same dates.
      if (key.size() == 1 || !IsTemporal(table.columns[column].type)) identifiers.insert(column);
    }
  }
  return identifiers;
}

bool HasChosenRows(const PlanPtr& plan, const Federation& federation) {
  return std::ranges::all_of(std::views::keys(ListScannedColumns(plan)), [&](const std::string& name) {
    const TableDefinition& table = federation.tables.at(name);
    return table.is_public ||
           (table.owners.size() == 1 && std::ranges::count(federation.recipients, table.owners.front()) > 0);
  });
}

bool ContributorPlan::CanAbsenceSelectRows(const std::vector<ExpressionPtr>& groups) const {
  return has_unmatched_rows || Intersects(GetReferencedColumns(Aggregate{groups}), merged_results);
}

bool ContributorPlan::CanGroupsShowAbsence(const std::vector<ExpressionPtr>& groups) const {
  const auto reads_alias = [&](const ExpressionPtr& group) { return Intersects(GetColumns(group), aliases); };
  return has_unmatched_rows || has_merged_rows || (has_union && std::ranges::any_of(groups, reads_alias));
}

ContributorPlan AddContributorColumn(const PlanPtr& tree, const PlanPtr& scan, size_t column_index,
                                     const std::set<ColumnReference>& entity_candidates,
                                     const Federation& federation, ColumnId& next_id) {
  if (tree == scan) return ExtendScan(tree, column_index, federation, next_id);
  const std::vector<PlanPtr>& inputs = tree->inputs;
  const auto contains_scan = [&](const PlanPtr& input) {
    return std::ranges::count(ListNodes(input), scan) > 0;
  };
  const size_t index = std::ranges::find_if(inputs, contains_scan) - inputs.begin();
  ContributorPlan input =
      AddContributorColumn(inputs.at(index), scan, column_index, entity_candidates, federation, next_id);
  const std::vector<OtherInput> other_inputs = std::exchange(input.other_inputs, {});
  ContributorPlan result;
  if (tree->GetIf<Project>() != nullptr || tree->GetIf<Aggregate>() != nullptr) {
    result = ExtendDefinitions(tree, input, next_id);
  } else if (tree->GetIf<Union>() != nullptr) {
    result = ExtendUnion(tree, index, input, entity_candidates, federation, next_id);
  } else {
    result = ExtendSelection(tree, index, input);
  }
  result.constants = PropagateConstants(tree, index, input.constants);
  for (const auto& [constants, has_entity_column] : other_inputs)
    result.other_inputs.push_back({PropagateConstants(tree, index, constants), has_entity_column});
  return result;
}

}  // namespace tercet
