#include "compiler/import/contributor_column.h"

#include <algorithm>
#include <ranges>

#include "common/error.h"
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

ContributorPlan ExtendScan(const PlanPtr& plan, const TableDefinition& table, size_t column_index,
                           const PlanColumn& added) {
  PlanNode node = *plan;
  std::vector<size_t>& indexes = std::get<Scan>(node.op).column_indexes;
  const size_t position = std::ranges::find(indexes, column_index) - indexes.begin();
  if (position == indexes.size()) {
    indexes.push_back(column_index);
    node.columns.push_back(added);
  }
  ContributorPlan result{
      MakeNode(node.op, {}, node.columns), node.columns[position], {node.columns[position].id}};
  const std::set<size_t> identifiers = ListIdentifierColumns(table, column_index);
  for (size_t index = 0; index < indexes.size(); ++index) {
    if (identifiers.contains(indexes[index])) result.identifiers.insert(node.columns[index].id);
    if (index == position || IsSoleIdentifier(table, indexes[index], column_index))
      result.sole_identifiers.insert(node.columns[index].id);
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
  result.constants[column] = input.ListConstants(definition);
}

// A Project or an Aggregate.
ContributorPlan ExtendDefinitions(const PlanPtr& plan, const ContributorPlan& input,
                                  const PlanColumn& added) {
  PlanNode node = *plan;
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
    if (IsCount(call)) continue;
    for (const ExpressionPtr& argument : call.arguments)
      TrackDependencies(input, column.id, argument, result);
    result.constants.erase(column.id);
  }
  auto* aggregate = std::get_if<Aggregate>(&node.op);
  if (aggregate != nullptr && result.aliases.empty())
    throw UserError("an inner aggregate that is not grouped by it; group it by that column");
  if (aggregate != nullptr) result.has_unmatched_rows = input.CanGroupsShowAbsence(aggregate->groups);
  if (result.aliases.insert(result.column.id).second) {
    node.columns.push_back(added);
    if (aggregate != nullptr) {
      aggregate->calls.push_back({Function::kMin, {MakeColumn(input.column)}});
    } else {
      std::get<Project>(node.op).expressions.push_back(MakeColumn(input.column));
    }
  }
  if (aggregate == nullptr && input.united_column) {
    result.united_column = input.united_column;
    if (!GetColumns(plan).contains(input.united_column->id)) {
      node.columns.push_back(*input.united_column);
      std::get<Project>(node.op).expressions.push_back(MakeColumn(*input.united_column));
    }
  }
  result.plan = MakeNode(node.op, {input.plan}, node.columns);
  return result;
}

// The other inputs supply NULL, so that they cannot add contributors.
ContributorPlan ExtendUnion(const PlanPtr& plan, size_t input_index, const ContributorPlan& input,
                            const PlanColumn& added, const Federation& federation, ColumnId& next_id) {
  PlanNode node = *plan;
  bool has_unmatched_rows = input.has_unmatched_rows;
  ColumnSet aliases = {added.id};
  for (size_t column = 0; column < node.columns.size(); ++column) {
    if (input.aliases.contains(node.inputs[input_index]->columns[column].id))
      aliases.insert(node.columns[column].id);
  }
  for (size_t index = 0; index < node.inputs.size(); ++index) {
    has_unmatched_rows |= index != input_index && HasChosenRows(node.inputs[index], federation);
    std::vector<PlanColumn> columns = node.inputs[index]->columns;
    columns.push_back({next_id++, added.type});
    const ExpressionPtr value =
        index == input_index ? MakeColumn(input.column) : MakeConstant({}, added.type);
    node.inputs[index] = MakeProjection(index == input_index ? input.plan : node.inputs[index], columns,
                                        {{columns.back().id, value}});
  }
  node.columns.push_back(added);
  ContributorPlan result{MakeNode(node.op, node.inputs, node.columns), added, aliases, /*has_union=*/true,
                         has_unmatched_rows};
  result.is_selected_by_identifier = input.is_selected_by_identifier;
  const auto united = std::ranges::find_first_of(plan->columns, aliases, {}, &PlanColumn::id);
  if (united != plan->columns.end()) result.united_column = *united;
  for (size_t column = 0; column < plan->columns.size(); ++column)
    TrackDependencies(input, plan->columns[column].id, MakeColumn(plan->inputs[input_index]->columns[column]),
                      result);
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

// Each of `calls` with each of `values` as its argument `index`.
std::vector<ExpressionPtr> VaryArgument(const std::vector<ExpressionPtr>& calls, size_t index,
                                        const std::vector<ExpressionPtr>& values) {
  std::vector<ExpressionPtr> results;
  for (const ExpressionPtr& call : calls) {
    std::vector<ExpressionPtr> arguments = call->arguments;
    for (const ExpressionPtr& value : values) {
      arguments[index] = value;
      results.push_back(ReplaceArguments(call, arguments));
    }
  }
  return results;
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

std::vector<ExpressionPtr> ContributorPlan::ListConstants(const ExpressionPtr& expression) const {
  constexpr size_t kMaxConstantCount = 64;
  if (IsColumn(expression))
    return constants.contains(expression->column) ? constants.at(expression->column)
                                                  : std::vector<ExpressionPtr>();
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  const bool is_case = expression->kind == ExpressionKind::kCase;
  std::vector<ExpressionPtr> results;
  if (!is_case) results.push_back(expression);
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (is_case && index % 2 == 0 && index + 1 < arguments.size()) continue;
    const std::vector<ExpressionPtr> values = ListConstants(arguments[index]);
    if (is_case) {
      for (const ExpressionPtr& value : values) FindOrAppend(results, value);
    } else {
      results = VaryArgument(results, index, values);
    }
    if (values.empty() || results.size() > kMaxConstantCount) return {};
  }
  return std::ranges::all_of(results, CanRelocate) ? results : std::vector<ExpressionPtr>();
}

bool ContributorPlan::CanGroupsShowAbsence(const std::vector<ExpressionPtr>& groups) const {
  const auto reads_alias = [&](const ExpressionPtr& group) { return Intersects(GetColumns(group), aliases); };
  return has_unmatched_rows || (has_union && std::ranges::any_of(groups, reads_alias));
}

ContributorPlan AddContributorColumn(const PlanPtr& tree, const PlanPtr& scan, size_t column_index,
                                     const Federation& federation, ColumnId& next_id) {
  const TableDefinition& table = federation.tables.at(std::get<Scan>(scan->op).table);
  const PlanColumn added{next_id++, table.columns[column_index].type};
  if (tree == scan) return ExtendScan(tree, table, column_index, added);
  std::vector<PlanPtr> inputs = tree->inputs;
  const auto contains_scan = [&](const PlanPtr& input) {
    return std::ranges::count(ListNodes(input), scan) > 0;
  };
  const size_t index = std::ranges::find_if(inputs, contains_scan) - inputs.begin();
  ContributorPlan result = AddContributorColumn(inputs.at(index), scan, column_index, federation, next_id);
  if (tree->GetIf<Project>() != nullptr || tree->GetIf<Aggregate>() != nullptr)
    return ExtendDefinitions(tree, result, added);
  if (tree->GetIf<Union>() != nullptr) return ExtendUnion(tree, index, result, added, federation, next_id);
  const auto* sort = tree->GetIf<Sort>();
  if (tree->GetIf<Window>() != nullptr || (sort != nullptr && (sort->limit || sort->offset > 0)))
    throw UserError("a window or a LIMIT below the last aggregate; apply it to the aggregate's rows");
  if (const auto* join = tree->GetIf<Join>()) ExtendJoin(tree, *join, index, result);
  if (sort == nullptr)
    result.is_selected_by_identifier |= Intersects(GetReferencedColumns(tree->op), result.sole_identifiers);
  inputs[index] = result.plan;
  result.plan = ReplaceInputs(tree, std::move(inputs));
  return result;
}

}  // namespace tercet
