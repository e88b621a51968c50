#include "compiler/import/contributor_tests.h"

#include <algorithm>

#include "compiler/import/contributor_column.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

bool IsEquality(const ExpressionPtr& predicate) {
  return IsCallOf(predicate, {Function::kEqual, Function::kIsNotDistinctFrom});
}

// The columns that `expression` reads outside of predicates.
void CollectOperands(const ExpressionPtr& expression, ColumnSet& operands) {
  if (IsColumn(expression)) operands.insert(expression->column);
  if (expression->type.kind == TypeKind::kBoolean) return;
  for (const ExpressionPtr& argument : expression->arguments) CollectOperands(argument, operands);
}

}  // namespace

ContributorTests::ContributorTests(const PlanPtr& aggregate, PlanPtr scan, size_t column_index,
                                   const Federation& federation)
    : federation_(federation),
      aggregate_(aggregate),
      scan_(std::move(scan)),
      lookups_{scan_},
      ancestors_{scan_} {
  for (const size_t index : ListIdentifierColumns(*FindTable(scan_), column_index))
    identifiers_.insert({scan_, index});
  for (const PlanPtr& node : ListNodes(aggregate)) TraceNode(node);
  for (const ExpressionPtr& group : std::get<Aggregate>(aggregate->op).groups)
    grouped_.merge(TraceValue(group));
  FollowEqualities();
  FindSeries();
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
      if (IsColumn(definition) && scan_copies_.contains(definition->column)) scan_copies_.insert(column);
    }
  }
  for (const auto& [call, column] : ListCalls(node)) {
    for (const ExpressionPtr& argument : call.arguments) origins_[column.id].merge(TraceValue(argument));
    // A rank or a count of the rows of another table is one more of its columns.
    if (contains_scan || !origins_[column.id].empty()) continue;
    for (const PlanColumn& input : node->inputs[0]->columns)
      origins_[column.id].merge(TraceValue(MakeColumn(input)));
  }
  const auto* join = node->GetIf<Join>();
  if (join != nullptr && join->type == JoinType::kLeft && !ancestors_.contains(node->inputs[1]))
    std::ranges::copy(ListNodes(node->inputs[1]), std::inserter(optional_nodes_, optional_nodes_.end()));
  const bool keeps_matches =
      node->GetIf<Filter>() != nullptr || (join != nullptr && join->type <= JoinType::kSemi);
  for (const ExpressionPtr& expression : GetExpressions(node->op)) {
    std::set<ExpressionPtr> visited;
    CollectTests(expression, keeps_matches,
                 node == aggregate_ && !ContainsEqual(aggregate->groups, expression), visited);
    can_fail_ |= CanFail(expression);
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
  if (expression->type.kind == TypeKind::kBoolean &&
      !IsCallOf(expression, {Function::kAnd, Function::kOr, Function::kNot}))
    tests_.push_back({expression, is_conjunct, is_in_last_call});
  if (expression->type.kind != TypeKind::kBoolean) calculations_.push_back(expression);
  for (const ExpressionPtr& argument : expression->arguments)
    CollectTests(argument, is_conjunct && IsCallOf(expression, {Function::kAnd}), is_in_last_call, visited);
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

bool ContributorTests::CanSeparateContributors(const Test& test) const {
  const ExpressionPtr& predicate = test.predicate;
  const bool compares_leaves = ComparesLeaves(predicate);
  if (!ReadsSeries(predicate)) return false;
  bool reads_identifier = false;
  bool reads_scan = false;
  bool reads_attribute = false;
  bool reads_unjoined_series = false;
  for (const LeafColumn& column : TraceValue(predicate)) {
    reads_identifier |= identifiers_.contains(column);
    reads_scan |= column.leaf == scan_;
    reads_attribute |= attributes_.contains(column.leaf);
    reads_unjoined_series |=
        CanRepeatRows(column.leaf) && std::ranges::count(joined_, column.leaf, &LeafColumn::leaf) == 0;
  }
  // The rule counts the contributors on each side of a predicate in a call.
  if (reads_identifier) return !(compares_leaves && test.is_in_last_call);
  if (!reads_unjoined_series ||
      (compares_leaves && IsEquality(predicate) && (test.is_conjunct || test.is_in_last_call)))
    return false;
  if (!reads_scan) return reads_attribute;
  // A threshold of an amount or a date names no contributor.
  return !IsOrderComparison(predicate) || predicate->arguments[0]->type.kind == TypeKind::kVarchar;
}

bool ContributorTests::HasOverlappingGroups() const {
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
    const auto is_identifier = [&](const LeafColumn& column) { return identifiers_.contains(column); };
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

std::map<size_t, SqlValue> ContributorTests::ListFixedColumns() const {
  std::map<size_t, SqlValue> fixed;
  for (const Test& test : tests_) {
    const std::vector<ExpressionPtr>& operands = test.predicate->arguments;
    if (test.is_conjunct && IsEquality(test.predicate) && IsColumn(operands[0]) && IsConstant(operands[1]) &&
        scan_copies_.contains(operands[0]->column))
      fixed[TraceValue(operands[0]).begin()->index] = operands[1]->value;
  }
  return fixed;
}

bool ContributorTests::DiffersByContributors(const ContributorTests& other) const {
  const std::map<size_t, SqlValue> other_fixed = other.ListFixedColumns();
  for (const auto& [column, value] : ListFixedColumns()) {
    if (other_fixed.contains(column) && other_fixed.at(column) != value) return false;
  }
  return !std::ranges::is_permutation(
      ListSelections(/*includes_exclusions=*/true), other.ListSelections(/*includes_exclusions=*/true),
      [](const ExpressionPtr& left, const ExpressionPtr& right) { return AreEqual(left, right); });
}

bool ContributorTests::CanFailForContributor() const {
  return can_fail_ && !ListSelections(/*includes_exclusions=*/false).empty();
}

}  // namespace tercet
