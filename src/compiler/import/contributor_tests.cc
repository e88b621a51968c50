#include "compiler/import/contributor_tests.h"

#include <algorithm>

#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/literals.h"
#include "plan/column_definitions.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

bool IsEquality(const ExpressionPtr& predicate) {
  return IsCallOf(predicate, {Function::kEqual, Function::kIsNotDistinctFrom});
}

// Whether `condition` is `high IS NULL OR comparison`, where `comparison` has the operand `high`.
bool IsOptionalBound(const ExpressionPtr& condition, const ExpressionPtr& comparison) {
  return IsCallOf(condition, {Function::kOr}) && condition->arguments.size() == 2 &&
         IsOrderComparison(comparison) && GetColumns(comparison).size() > 1 &&
         std::ranges::any_of(condition->arguments, [&](const ExpressionPtr& test) {
           return IsCallOf(test, {Function::kIsNull}) && IsColumn(test->arguments[0]) &&
                  ReadsOnly(test, GetPlainColumns(comparison->arguments));
         });
}

// The columns that `expression` reads outside of predicates.
void CollectOperands(const ExpressionPtr& expression, ColumnSet& operands) {
  if (IsColumn(expression)) operands.insert(expression->column);
  if (expression->type.kind == TypeKind::kBoolean) return;
  for (const ExpressionPtr& argument : expression->arguments) CollectOperands(argument, operands);
}

bool HasOperandAmong(const ExpressionPtr& expression, const ColumnSet& columns) {
  ColumnSet operands;
  CollectOperands(expression, operands);
  return Intersects(operands, columns);
}

// Whether every value that passes `upper` is smaller than all that pass `lower`. Both compare one column with
// a constant.
bool EndsBefore(const ExpressionPtr& upper, const ExpressionPtr& lower) {
  if ((!IsEquality(upper) && !IsCallOf(upper, {Function::kLess, Function::kLessEqual})) ||
      (!IsEquality(lower) && !IsCallOf(lower, {Function::kGreater, Function::kGreaterEqual})))
    return false;
  const SqlValue& end = upper->arguments[1]->value;
  const SqlValue& start = lower->arguments[1]->value;
  return end < start ||
         (end == start && (upper->function == Function::kLess || lower->function == Function::kGreater));
}

}  // namespace

ContributorTests::ContributorTests(const PlanPtr& aggregate, PlanPtr scan, size_t column_index,
                                   const Federation& federation)
    : federation_(federation),
      aggregate_(aggregate),
      scan_(std::move(scan)),
      contributors_{{scan_, column_index}},
      lookups_{scan_},
      ancestors_{scan_} {
  for (const size_t index : ListIdentifierColumns(*FindTable(scan_), column_index))
    identifiers_.insert({scan_, index});
  for (const PlanPtr& node : ListNodes(aggregate)) TraceNode(node);
  for (const ExpressionPtr& group : std::get<Aggregate>(aggregate->op).groups)
    grouped_.merge(TraceValue(group));
  FollowEqualities();
  FindSeries();
  FindContributorValues();
}

void ContributorTests::TraceNode(const PlanPtr& node) {
  const auto* scan = node->GetIf<Scan>();
  const auto scan_input = std::ranges::find_first_of(node->inputs, ancestors_);
  const bool contains_scan = scan_input != node->inputs.end();
  if (contains_scan) ancestors_.insert(node);
  for (const PlanColumn& column : node->columns) origins_.try_emplace(column.id);
  for (size_t index = 0;
       index < node->columns.size() && (node->inputs.empty() || node->GetIf<Union>() != nullptr); ++index) {
    // The other inputs of a union do not meet the scan's rows.
    origins_[node->columns[index].id] =
        contains_scan ? TraceValue(MakeColumn((*scan_input)->columns[index]))
                      : LeafColumns{{node, scan != nullptr ? scan->column_indexes[index] : index}};
  }
  if (node == scan_) scan_copies_ = GetColumns(node);
  const auto* aggregate = node->GetIf<Aggregate>();
  if (aggregate != nullptr || node->GetIf<Project>() != nullptr) {
    for (const auto& [column, definition] : GetDefinitions(node)) {
      origins_[column] = TraceValue(definition);
      if (!GetColumns(definition).contains(column)) definitions_[column] = definition;
      if (IsColumn(definition) && scan_copies_.contains(definition->column)) scan_copies_.insert(column);
    }
  }
  for (const auto& [call, column] : ListCalls(node)) {
    LeafColumns operands;
    for (const ExpressionPtr& argument : call.arguments) operands.merge(TraceValue(argument));
    // A rank or a count of the rows of another table is one more of its columns.
    if (!contains_scan && operands.empty()) {
      for (const PlanColumn& input : node->inputs[0]->columns) operands.merge(TraceValue(MakeColumn(input)));
    }
    for (LeafColumn operand : operands) {
      // A count of identifiers is no identifier.
      if (aggregate != nullptr && IsCount(call)) {
        if (operand.leaf == scan_) continue;
        operand.index = kCountColumnIndex;
      }
      origins_[column.id].insert(operand);
    }
  }
  const auto* join = node->GetIf<Join>();
  if (join != nullptr && join->type == JoinType::kLeft && !ancestors_.contains(node->inputs[1]))
    std::ranges::copy(ListNodes(node->inputs[1]), std::inserter(optional_nodes_, optional_nodes_.end()));
  if (join != nullptr && join->type == JoinType::kMark) {
    origins_[node->columns.back().id] = {{node, 0}};
    lookups_.insert(node);
  }
  const bool keeps_matches =
      node->GetIf<Filter>() != nullptr || (join != nullptr && join->type <= JoinType::kSemi);
  for (const ExpressionPtr& expression : GetExpressions(node->op)) {
    std::set<ExpressionPtr> visited;
    CollectTests(expression, keeps_matches,
                 node == aggregate_ && !ContainsEqual(aggregate->groups, expression), visited);
    if (join == nullptr && !keeps_matches) continue;
    for (const ExpressionPtr& conjunct : SplitConjunction(expression)) {
      if (IsColumn(conjunct) || IsCallOf(conjunct, {Function::kOr, Function::kNot}))
        compound_conjuncts_.push_back(conjunct);
    }
  }
}

void ContributorTests::CollectTests(const ExpressionPtr& expression, bool is_conjunct, bool is_in_last_call,
                                    std::set<ExpressionPtr>& visited) {
  if (expression->arguments.empty() || !visited.insert(expression).second) return;
  const ExpressionPtr first = StripLosslessCasts(expression->arguments[0]);
  // `a - b = 0` matches like `a = b`.
  if (IsEquality(expression) && IsConstant(expression->arguments[1]) &&
      IsCallOf(first, {Function::kSubtract}) && first->arguments.size() == 2)
    return CollectTests(MakePredicate(Function::kEqual, first->arguments), is_conjunct, is_in_last_call,
                        visited);
  if (is_conjunct && IsCallOf(expression, {Function::kNotEqual})) exclusions_.insert(expression);
  if (is_conjunct && IsCallOf(expression, {Function::kNot}) && IsCallOf(first, {Function::kIn}))
    exclusions_.insert(first);
  // `customer > 0` excludes placeholders.
  if (is_conjunct && IsCallOf(expression, {Function::kGreater, Function::kGreaterEqual}) && IsColumn(first) &&
      scan_copies_.contains(first->column) &&
      FindLiteralNumber(expression->arguments[1]).value_or(2) <=
          (expression->function == Function::kGreater ? 0 : 1))
    exclusions_.insert(expression);
  if (expression->type.kind == TypeKind::kBoolean &&
      !IsCallOf(expression, {Function::kAnd, Function::kOr, Function::kNot}))
    tests_.push_back({expression, is_conjunct, is_in_last_call});
  if (expression->type.kind != TypeKind::kBoolean) calculations_.push_back(expression);
  for (const ExpressionPtr& argument : expression->arguments) {
    const bool is_required = IsCallOf(expression, {Function::kAnd}) || IsOptionalBound(expression, argument);
    CollectTests(argument, is_conjunct && is_required, is_in_last_call, visited);
  }
}

ContributorTests::LeafColumns ContributorTests::TraceValue(const ExpressionPtr& expression) const {
  LeafColumns result;
  for (const ColumnId column : GetColumns(expression))
    result.insert(origins_.at(column).begin(), origins_.at(column).end());
  return result;
}

void ContributorTests::FollowEqualities() {
  const auto count_facts = [&] { return joined_.size() + identifiers_.size(); };
  for (size_t fact_count = 0; std::exchange(fact_count, count_facts()) < count_facts();) {
    for (const Test& test : tests_) {
      if (!test.is_conjunct || !IsEquality(test.predicate) || !ComparesLeaves(test.predicate)) continue;
      const LeafColumns left = TraceValue(test.predicate->arguments[0]);
      const LeafColumns right = TraceValue(test.predicate->arguments[1]);
      FollowEquality(left, right);
      FollowEquality(right, left);
    }
  }
}

void ContributorTests::FollowEquality(const LeafColumns& from, const LeafColumns& to) {
  const auto is_known = [&](const LeafColumn& column) {
    return lookups_.contains(column.leaf) || attributes_.contains(column.leaf);
  };
  if (std::ranges::none_of(from, is_known)) return;
  const bool is_identifier =
      std::ranges::any_of(from, [&](const LeafColumn& column) { return identifiers_.contains(column); });
  // A missing match restricts no other leaf.
  const auto is_optional = [&](const LeafColumn& column) { return optional_nodes_.contains(column.leaf); };
  for (const LeafColumn& column : to) {
    if (column.leaf == scan_ || (std::ranges::all_of(from, is_optional) && !is_optional(column))) continue;
    joined_.insert(column);
    if (std::ranges::find_first_of(from, contributors_) != from.end()) contributors_.insert(column);
    if (is_identifier) {
      identifiers_.insert(column);
      attributes_.insert(column.leaf);
    }
    const auto is_joined_key = [&](const std::vector<size_t>& key) {
      return std::ranges::all_of(key, [&](size_t index) { return joined_.contains({column.leaf, index}); });
    };
    if (const TableDefinition* table = FindTable(column.leaf);
        table != nullptr && std::ranges::any_of(table->unique_keys, is_joined_key))
      lookups_.insert(column.leaf);
  }
}

const TableDefinition* ContributorTests::FindTable(const PlanPtr& leaf) const {
  const auto* scan = leaf->GetIf<Scan>();
  return scan == nullptr ? nullptr : &federation_.tables.at(scan->table);
}

bool ContributorTests::ComparesLeaves(const ExpressionPtr& predicate) const {
  if (!IsEquality(predicate) && !IsCallOf(predicate, {Function::kNotEqual, Function::kIsDistinctFrom}))
    return false;
  const LeafColumns left = TraceValue(predicate->arguments[0]);
  const LeafColumns right = TraceValue(predicate->arguments[1]);
  // `customer = k + j` matches a range of customers for each k.
  const auto mixes_series = [&](const LeafColumns& side) {
    return !side.empty() && side.begin()->leaf != side.rbegin()->leaf &&
           std::ranges::any_of(
               side, [](const LeafColumn& column) { return ListScannedColumns(column.leaf).empty(); });
  };
  return !mixes_series(left) && !mixes_series(right) &&
         std::ranges::find_first_of(left, right, {}, &LeafColumn::leaf, &LeafColumn::leaf) == left.end();
}

bool ContributorTests::CanRepeatRows(const PlanPtr& leaf) const {
  const auto* constants = leaf->GetIf<Values>();
  return !lookups_.contains(leaf) && !attributes_.contains(leaf) &&
         (constants == nullptr || constants->rows.size() > 1);
}

void ContributorTests::FindSeries() {
  const auto add_series = [&](const LeafColumns& columns) {
    for (const LeafColumn& column : columns) {
      if (CanRepeatRows(column.leaf)) series_.insert(column.leaf);
    }
  };
  add_series(grouped_);
  for (size_t known_count = 0; std::exchange(known_count, series_.size()) < series_.size();) {
    for (const Test& test : tests_) {
      const LeafColumns columns = TraceValue(test.predicate);
      if (std::ranges::find_first_of(columns, series_, {}, &LeafColumn::leaf) != columns.end())
        add_series(columns);
    }
  }
}

bool ContributorTests::ReadsSeries(const ExpressionPtr& predicate) const {
  return std::ranges::any_of(TraceValue(predicate), [&](const LeafColumn& column) {
    // The rule of another occurrence of the table removes the groups of its single contributors.
    if (FindTable(column.leaf) == FindTable(scan_) && identifiers_.contains({scan_, column.index}))
      return false;
    return series_.contains(column.leaf) &&
           (grouped_.contains(column) || HasChosenRows(column.leaf, federation_));
  });
}

bool ContributorTests::TestsUnpivotedValue(const ExpressionPtr& predicate) const {
  if (!IsCallOf(predicate, {Function::kIsNotNull})) return false;
  ExpressionPtr value = predicate->arguments[0];
  while (IsColumn(value) && definitions_.contains(value->column)) value = definitions_.at(value->column);
  if (value->kind != ExpressionKind::kCase) return false;
  const auto is_series = [&](const LeafColumn& column) { return series_.contains(column.leaf); };
  for (size_t index = 0; index < value->arguments.size(); ++index) {
    const LeafColumns columns = TraceValue(value->arguments[index]);
    const bool is_condition = index % 2 == 0 && index + 1 < value->arguments.size();
    if (!std::ranges::all_of(columns, is_series) && (is_condition || std::ranges::any_of(columns, is_series)))
      return false;
  }
  return true;
}

bool ContributorTests::CanSeparateContributors(const Test& test) const {
  const ExpressionPtr& predicate = test.predicate;
  const bool compares_leaves = ComparesLeaves(predicate);
  if (!ReadsSeries(predicate) || IsBandLimit(test)) return false;
  bool reads_identifier = false;
  bool reads_scan = false;
  bool reads_attribute = false;
  bool reads_chosen_attribute = false;
  bool reads_unjoined_series = false;
  for (const LeafColumn& column : TraceValue(predicate)) {
    reads_identifier |= identifiers_.contains(column);
    reads_scan |= column.leaf == scan_;
    reads_attribute |= attributes_.contains(column.leaf);
    reads_chosen_attribute |= attributes_.contains(column.leaf) && HasChosenRows(column.leaf, federation_);
    reads_unjoined_series |=
        CanRepeatRows(column.leaf) && std::ranges::count(joined_, column.leaf, &LeafColumn::leaf) == 0;
  }
  // The rule counts the contributors on each side of a predicate in a call.
  if (reads_identifier) return !(compares_leaves && test.is_in_last_call);
  if (!reads_unjoined_series ||
      (compares_leaves && IsEquality(predicate) && (test.is_conjunct || test.is_in_last_call)))
    return false;
  if (!reads_scan && !reads_attribute) return false;
  // The recipient can give each contributor a value of its own.
  if (!reads_scan && reads_chosen_attribute) return true;
  if (TestsUnpivotedValue(predicate)) return false;
  // A threshold of an amount or a date names no contributor.
  return !IsOrderComparison(predicate) || predicate->arguments[0]->type.kind == TypeKind::kVarchar;
}

bool ContributorTests::CanSwitchIdentifierTest(const ExpressionPtr& expression) const {
  const LeafColumns columns = TraceValue(expression);
  if (!ReadsSeries(expression)) return false;
  bool reads_identifier = false;
  std::set<ExpressionPtr> visited;
  for (std::vector<ExpressionPtr> pending = {expression}; !pending.empty();) {
    const ExpressionPtr part = pending.back();
    pending.pop_back();
    if (!visited.insert(part).second) continue;
    // A NULL test of a stored identifier, as after an outer join, names no contributor.
    if (IsCallOf(part, {Function::kIsNull, Function::kIsNotNull})) {
      ExpressionPtr value = part->arguments[0];
      while (IsColumn(value) && definitions_.contains(value->column)) value = definitions_.at(value->column);
      if (IsColumn(value) && std::ranges::all_of(TraceValue(value), [&](const LeafColumn& origin) {
            return FindTable(origin.leaf) != nullptr && GetColumns(origin.leaf).contains(value->column);
          }))
        continue;
    }
    if (IsColumn(part))
      reads_identifier |=
          std::ranges::find_first_of(identifiers_, origins_.at(part->column)) != identifiers_.end();
    pending.insert(pending.end(), part->arguments.begin(), part->arguments.end());
  }
  if (!reads_identifier) return false;
  return std::ranges::any_of(columns, [&](const LeafColumn& column) {
    const auto limits_band = [&](const Test& test) {
      return std::ranges::count(TraceValue(test.predicate), column.leaf, &LeafColumn::leaf) > 0 &&
             IsBandLimit(test);
    };
    return series_.contains(column.leaf) &&
           std::ranges::count(joined_, column.leaf, &LeafColumn::leaf) == 0 &&
           std::ranges::none_of(tests_, limits_band);
  });
}

bool ContributorTests::HasOverlappingGroups() const {
  const auto switches_test = [&](const ExpressionPtr& expression) {
    return CanSwitchIdentifierTest(expression);
  };
  if (std::ranges::any_of(compound_conjuncts_, switches_test) ||
      std::ranges::any_of(std::get<Aggregate>(aggregate_->op).groups, switches_test))
    return true;
  // Arithmetic can replace a comparison, as in sign(customer - k).
  const auto combines_identifier = [&](const ExpressionPtr& calculation) {
    ColumnSet operands;
    CollectOperands(calculation, operands);
    return operands.size() > 1 &&
           std::ranges::any_of(operands,
                               [&](ColumnId operand) {
                                 return std::ranges::find_first_of(identifiers_, origins_.at(operand)) !=
                                        identifiers_.end();
                               }) &&
           std::ranges::any_of(
               operands, [&](ColumnId operand) { return ReadsSeries(MakeColumn({operand, kBigintType})); });
  };
  return std::ranges::any_of(calculations_, combines_identifier) ||
         std::ranges::any_of(tests_, [&](const Test& test) { return CanSeparateContributors(test); });
}

std::vector<ExpressionPtr> ContributorTests::ListSelections(bool includes_exclusions) const {
  std::vector<ExpressionPtr> selections;
  for (const Test& test : tests_) {
    if (!includes_exclusions && exclusions_.contains(test.predicate)) continue;
    const LeafColumns columns = TraceValue(test.predicate);
    // Another key of the table, such as a name, can exclude a contributor too.
    const auto is_identifier = [&](const LeafColumn& column) {
      return identifiers_.contains(column) ||
             (includes_exclusions && column.leaf == scan_ &&
              IsLeadingIdentifier(federation_, {FindTable(scan_)->name, column.index}));
    };
    const auto is_stored = [&](const LeafColumn& column) { return FindTable(column.leaf) != nullptr; };
    if (std::ranges::none_of(columns, is_identifier) ||
        (GetColumns(test.predicate).size() > 1 && std::ranges::count_if(columns, is_stored) > 1) ||
        (IsCallOf(test.predicate, {Function::kIsNull, Function::kIsNotNull}) &&
         IsColumn(test.predicate->arguments[0])))
      continue;
    Substitution erased;
    for (const ColumnId column : GetColumns(test.predicate)) erased[column] = MakeColumn({0, kBigintType});
    FindOrAppend(selections, Substitute(test.predicate, erased));
  }
  return selections;
}

std::multimap<size_t, ExpressionPtr> ContributorTests::ListConstantBounds() const {
  std::multimap<size_t, ExpressionPtr> bounds;
  for (const Test& test : tests_) {
    const std::vector<ExpressionPtr>& operands = test.predicate->arguments;
    if (test.is_conjunct && (IsEquality(test.predicate) || IsOrderComparison(test.predicate)) &&
        IsColumn(operands[0]) && IsConstant(operands[1]) && scan_copies_.contains(operands[0]->column))
      bounds.emplace(TraceValue(operands[0]).begin()->index, test.predicate);
  }
  return bounds;
}

bool ContributorTests::DiffersByContributors(const ContributorTests& other) const {
  const std::multimap<size_t, ExpressionPtr> other_bounds = other.ListConstantBounds();
  for (const auto& [column, bound] : ListConstantBounds()) {
    for (const auto& [other_column, other_bound] : other_bounds) {
      if (column == other_column && (EndsBefore(bound, other_bound) || EndsBefore(other_bound, bound)))
        return false;
    }
  }
  return !std::ranges::is_permutation(
      ListSelections(/*includes_exclusions=*/true), other.ListSelections(/*includes_exclusions=*/true),
      [](const ExpressionPtr& left, const ExpressionPtr& right) { return AreEqual(left, right); });
}

void ContributorTests::FindContributorValues() {
  const auto has_value = [&](const ExpressionPtr& expression) {
    return HasOperandAmong(expression, contributor_values_);
  };
  for (const PlanPtr& node : ListNodes(aggregate_->inputs[0])) {
    for (const PlanColumn& column : node->columns) {
      const LeafColumns& origins = origins_.at(column.id);
      if (origins.size() == 1 && origins.begin()->leaf == node && contributors_.contains(*origins.begin()))
        contributor_values_.insert(column.id);
    }
    for (const auto& [column, definition] : ListDefinitions(node)) {
      if (has_value(definition)) contributor_values_.insert(column);
    }
    for (const auto& [call, column] : ListCalls(node)) {
      if (!IsCount(call) && std::ranges::any_of(call.arguments, has_value))
        contributor_values_.insert(column.id);
    }
  }
}

bool ContributorTests::SelectsContributors(const ExpressionPtr& expression, const ColumnSet& selected_columns,
                                           std::set<ExpressionPtr>& visited) const {
  if (IsColumn(expression)) return selected_columns.contains(expression->column);
  if (!visited.insert(expression).second) return false;
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  const auto has_value = [&](const ExpressionPtr& argument) {
    return HasOperandAmong(argument, contributor_values_);
  };
  const auto is_column = [](const ExpressionPtr& argument) { return IsColumn(StripLosslessCasts(argument)); };
  if (expression->type.kind == TypeKind::kBoolean && std::ranges::any_of(arguments, has_value) &&
      !std::ranges::all_of(arguments, is_column)) {
    const LeafColumns columns = TraceValue(expression);
    const bool excludes_placeholders = IsCallOf(expression, {Function::kGreater}) && IsColumn(arguments[0]) &&
                                       !definitions_.contains(arguments[0]->column) &&
                                       FindLiteralNumber(arguments[1]) == 0;
    if (!excludes_placeholders && (columns.empty() || columns.begin()->leaf == columns.rbegin()->leaf))
      return true;
  }
  return std::ranges::any_of(arguments, [&](const ExpressionPtr& argument) {
    return SelectsContributors(argument, selected_columns, visited);
  });
}

ColumnSet ContributorTests::ListSelectedColumns() const {
  ColumnSet selected;
  // Constant rows that are tested against an identifier act as a CASE.
  for (const Test& test : tests_) {
    const LeafColumns columns = TraceValue(test.predicate);
    if (test.is_in_last_call || std::ranges::find_first_of(columns, identifiers_) == columns.end()) continue;
    for (const LeafColumn& column : columns) {
      if (ListScannedColumns(column.leaf).empty()) selected.merge(GetColumns(column.leaf));
    }
  }
  const auto selects_contributors = [&](const ExpressionPtr& expression) {
    std::set<ExpressionPtr> visited;
    return SelectsContributors(expression, selected, visited);
  };
  std::set<PlanPtr> filtered_nodes;
  for (const PlanPtr& node : ListNodes(aggregate_->inputs[0])) {
    for (const auto& [column, definition] : ListDefinitions(node)) {
      if (selects_contributors(definition)) selected.insert(column);
    }
    for (const auto& [call, column] : ListCalls(node)) {
      if (std::ranges::any_of(GetExpressions(Aggregate{.calls = {call}}), selects_contributors))
        selected.insert(column.id);
    }
    const auto* join = node->GetIf<Join>();
    const bool has_condition = (join != nullptr || node->GetIf<Filter>() != nullptr) &&
                               selects_contributors(GetExpressions(node->op).front());
    for (size_t index = 0; index < node->inputs.size(); ++index) {
      const PlanPtr& input = node->inputs[index];
      if (!has_condition && !filtered_nodes.contains(input)) continue;
      filtered_nodes.insert(node);
      // The result of such a join tells the selected contributors from the others.
      if (join == nullptr || ancestors_.contains(input)) continue;
      if (IsNullSupplying(join->type, index)) selected.merge(GetColumns(input));
      if (join->type == JoinType::kMark && index == 1) selected.insert(node->columns.back().id);
    }
  }
  return selected;
}

void ContributorTests::AddJoinedColumns(ContributorPlan& rows) const {
  const auto is_chosen_identifier = [&](const LeafColumn& origin) {
    const auto* join = origin.leaf->GetIf<Join>();
    if (join == nullptr)
      return origin.leaf != scan_ && identifiers_.contains(origin) && HasChosenRows(origin.leaf, federation_);
    const LeafColumns columns = TraceValue(join->condition);
    return HasChosenRows(origin.leaf->inputs[1], federation_) &&
           std::ranges::find_first_of(columns, identifiers_) != columns.end();
  };
  const ColumnSet selected = ListSelectedColumns();
  for (const ColumnId column : GetColumns(aggregate_->inputs[0])) {
    if (rows.aliases.contains(column)) continue;
    if (!selected.contains(column) && std::ranges::none_of(origins_.at(column), is_chosen_identifier))
      continue;
    rows.identifiers.insert(column);
    if (selected.contains(column) || contributor_values_.contains(column))
      rows.derived_columns.insert(column);
  }
}

std::set<ColumnReference> ContributorTests::ListEntityCandidates() const {
  std::set<ColumnReference> candidates;
  for (const auto& [leaf, index] : contributors_) {
    const TableDefinition* table = FindTable(leaf);
    if (table == nullptr || index == kCountColumnIndex) continue;
    candidates.insert({table->name, index});
    if (leaf != scan_) continue;
    for (const auto& [name, other] : federation_.tables) {
      const auto column =
          std::ranges::find(other.columns, table->columns[index].name, &ColumnDefinition::name);
      if (column != other.columns.end())
        candidates.insert({name, static_cast<size_t>(column - other.columns.begin())});
    }
  }
  // Another input of a union can match its own scan of a candidate by an outer join or a subquery.
  for (const Test& test : tests_) {
    if (!IsEquality(test.predicate) || test.is_in_last_call) continue;
    std::vector<ColumnReference> operands;
    for (const ExpressionPtr& argument : test.predicate->arguments) {
      const LeafColumns origins = TraceValue(argument);
      if (!IsColumn(StripLosslessCasts(argument)) || origins.size() != 1) continue;
      const auto& [leaf, index] = *origins.begin();
      if (const TableDefinition* table = FindTable(leaf); table != nullptr && index != kCountColumnIndex)
        operands.push_back({table->name, index});
    }
    for (size_t index = 0; operands.size() == 2 && index < 2; ++index) {
      if (candidates.contains(operands[1 - index]) &&
          std::ranges::count(candidates, operands[index].table, &ColumnReference::table) == 0)
        candidates.insert(operands[index]);
    }
  }
  return candidates;
}

}  // namespace tercet
