#include "compiler/lineage/plain_forms.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/summand.h"
#include "plan/column_definitions.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

[[noreturn]] void RefuseComputation() {
  throw DetailError(
      "a group, a condition or a join key computes with a hidden column; use the column itself or its "
      "calendar period, and compare it with constants");
}

[[noreturn]] void RefuseSeveralColumns() {
  throw DetailError("a group, a join key or a condition between two ANDs depends on several hidden columns");
}

bool IsNullTest(const ExpressionPtr& test, const Substitution& definitions) {
  return IsCallOf(test, {kIsNull, kIsNotNull}) &&
         IsColumn(
             ResolveColumn(StripLosslessCasts(ResolveColumn(test->arguments[0], definitions)), definitions));
}

// Whether `test` only combines other tests.
bool IsConnective(const ExpressionPtr& test) {
  return (test->kind == ExpressionKind::kCase ||
          IsCallOf(test, {kAnd, kOr, kNot, kCoalesce, kIsNull, kIsNotNull})) &&
         std::ranges::all_of(test->arguments,
                             [](const ExpressionPtr& argument) { return argument->type == kBooleanType; });
}

// The only argument that reads a column, if `value` widens it or takes a calendar period of it. Else null.
ExpressionPtr FindPlainOperand(const ExpressionPtr& value) {
  std::vector<ExpressionPtr> operands = value->arguments;
  std::erase_if(operands, [](const ExpressionPtr& operand) { return GetColumns(operand).empty(); });
  if (operands.size() != 1) return nullptr;
  const SqlType& type = operands[0]->type;
  const bool is_plain =
      value->kind == ExpressionKind::kCast
          ? IsLosslessCast(value) || (IsNumberType(type) && value->type == kDoubleType) ||
                (IsTemporal(type) && IsTemporal(value->type))
          : IsTemporal(type) && IsCallOf(value, {kYear, kIsoYear, kQuarter, kMonth, kMonthName, kWeek,
                                                 kYearWeek, kDay, kDayOfWeek, kIsoDayOfWeek, kDayName, kHour,
                                                 kLastDay, kDatePart, kDateTrunc, kStrftime});
  return is_plain ? operands[0] : nullptr;
}

}  // namespace

PlainFormChecker::PlainFormChecker(const SummedRows& rows, const ColumnSet& summed_columns,
                                   const Catalog& catalog, const std::string& recipient)
    : rows_(rows), summed_columns_(summed_columns), catalog_(catalog), recipient_(recipient) {
  for (const PlanPtr& node : ListNodes(rows.plan)) {
    for (size_t index = 0; node->GetIf<Scan>() != nullptr && index < node->columns.size(); ++index) {
      const auto& [table, column_indexes] = std::get<Scan>(node->op);
      origins_[node->columns[index].id] = {table, column_indexes[index]};
    }
    for (const auto& [column, definition] : ListDefinitions(node)) {
      if (IsColumn(definition) && origins_.contains(definition->column))
        origins_[column] = origins_.at(definition->column);
    }
  }
}

bool PlainFormChecker::IsHidden(ColumnId column) const { return rows_.hidden_columns.contains(column); }

const TableDefinition& PlainFormChecker::GetTable(ColumnId column) const {
  return catalog_.federation.tables.at(origins_.at(column).table);
}

bool PlainFormChecker::HasDeclaredCustomers(ColumnId column) const {
  const TableDefinition& table = GetTable(column);
  return std::ranges::any_of(ListEntityColumns(catalog_, table, table.keys, recipient_), [&](size_t index) {
    return !MayBeCategory(catalog_, {table.name, index}, recipient_);
  });
}

bool PlainFormChecker::IsDeclaredIdentifier(ColumnId column) const {
  const TableDefinition& table = GetTable(column);
  const size_t index = origins_.at(column).column;
  // A `unique` key of a table without hidden columns is often a code, such as that of a sector.
  return ListEntityColumns(catalog_, table, table.keys, recipient_).contains(index) ||
         (IsHidden(column) &&
          ListEntityColumns(catalog_, table, table.unique_keys, recipient_).contains(index));
}

PlainFormChecker::ColumnKind PlainFormChecker::GetKind(ColumnId column) const {
  if (key_copies_.contains(column) && GetKind(key_copies_.at(column)) != ColumnKind::kCategory)
    return ColumnKind::kIdentifier;
  if (!origins_.contains(column) || GetTable(column).is_public) return ColumnKind::kCategory;
  const TableDefinition& table = GetTable(column);
  const ColumnReference& origin = origins_.at(column);
  if (IsDeclaredIdentifier(column)) return ColumnKind::kIdentifier;
  if (summed_columns_.contains(column)) return ColumnKind::kQuantity;
  const SqlType& type = table.columns[origin.column].type;
  if (IsTemporal(type) || HasFewValues(catalog_, origin, recipient_)) return ColumnKind::kCategory;
  return IsNumberType(type) ? ColumnKind::kQuantity : ColumnKind::kIdentifier;
}

void PlainFormChecker::RefuseColumn(ColumnId column, std::string_view use) const {
  if (key_copies_.contains(column)) column = key_copies_.at(column);
  const TableDefinition& table = GetTable(column);
  throw DetailError(fmt::format(
      "{} {}.{}, which {}", use, table.name, table.columns[origins_.at(column).column].name,
      summed_columns_.contains(column) ? "it also sums" : "can identify one row or one customer"));
}

PlainFormChecker::Operands PlainFormChecker::TraceOperands(const ExpressionPtr& expression) const {
  Operands operands;
  ColumnSet visited;
  for (ColumnSet pending = GetColumns(expression); !pending.empty();) {
    const ColumnId column = pending.extract(pending.begin()).value();
    if (!visited.insert(column).second) continue;
    if (rows_.definitions.contains(column)) {
      pending.merge(GetColumns(rows_.definitions.at(column)));
    } else if (IsHidden(column)) {
      operands.hidden.insert(column);
      operands.determinants.insert(column);
    } else {
      operands.looked_up.insert(column);
      operands.determinants.merge(ColumnSet(lookup_keys_.at(column)));
    }
  }
  return operands;
}

PlainFormChecker::Operands PlainFormChecker::TraceSingleOperand(const ExpressionPtr& expression) const {
  Operands operands = TraceOperands(expression);
  if (operands.determinants.size() > 1) RefuseSeveralColumns();
  return operands;
}

ColumnId PlainFormChecker::GetPlainColumn(const ExpressionPtr& value) const {
  const ExpressionPtr resolved = ResolveColumn(value, rows_.definitions);
  if (IsColumn(resolved) && IsHidden(resolved->column)) return resolved->column;
  const ExpressionPtr operand = FindPlainOperand(resolved);
  if (!operand) RefuseComputation();
  return GetPlainColumn(operand);
}

void PlainFormChecker::CheckLookups(const ColumnSet& columns, std::string_view use) const {
  for (const ColumnId column : columns) {
    if (GetKind(column) == ColumnKind::kIdentifier) RefuseColumn(column, use);
  }
}

void PlainFormChecker::CountMatchedCustomers(const ExpressionPtr& key, const ExpressionPtr& other_key) {
  const ExpressionPtr other = StripLosslessCasts(other_key);
  if (!IsColumn(other) || !origins_.contains(other->column) || IsHidden(other->column) ||
      GetTable(other->column).is_public || !IsDeclaredIdentifier(other->column))
    return;
  ExpressionPtr value = key;
  for (ExpressionPtr previous; previous != value;)
    previous = std::exchange(value, ResolveColumn(StripLosslessCasts(value), rows_.definitions));
  if (!IsColumn(value)) throw DetailError("a join matches a customer's key with a computed value");
  if (!IsHidden(value->column) || CanNameEntity(catalog_, origins_.at(value->column)))
    undeclared_keys_.insert(value->column);
}

void PlainFormChecker::CheckJoin(const KeyMatch& match) {
  ColumnSet determinants;
  for (size_t index = 0; index < match.keys.size(); ++index) {
    CountMatchedCustomers(match.keys[index], match.other_keys[index]);
    Operands operands = TraceOperands(match.keys[index]);
    if (operands.hidden.empty()) {
      determinants.merge(operands.determinants);
      continue;
    }
    const ColumnId column = GetPlainColumn(match.keys[index]);
    const ColumnKind kind = GetKind(column);
    const bool has_constant_rows = ListScannedColumns(match.other).empty();
    if (summed_columns_.contains(column) || (has_constant_rows && kind != ColumnKind::kCategory))
      RefuseColumn(column, "a join or a subquery selects values of");
    if (match.keys.size() == 1 || !IsOwnerColumn(GetTable(column), origins_.at(column).column))
      determinants.insert(column);
    bool names_entity = kind != ColumnKind::kCategory;
    for (const ColumnId other : GetPlainColumns({match.other_keys[index]})) {
      // Nothing else tells the few customers of a small table from codes.
      names_entity |= origins_.contains(other) && !GetTable(other).is_public &&
                      !HasDeclaredCustomers(column) && CanNameEntity(catalog_, origins_.at(column));
      if (match.looked_up_columns.contains(other)) key_copies_[other] = column;
    }
    if (names_entity) undeclared_keys_.insert(column);
  }
  if (determinants.size() > 1) RefuseSeveralColumns();
  grouping_columns_.insert(determinants.begin(), determinants.end());
  for (const ColumnId column : match.looked_up_columns) lookup_keys_[column] = determinants;
}

void PlainFormChecker::CheckRows() {
  if (rows_.has_computed_match)
    throw DetailError("an outer join or a subquery matches hidden rows other than by equal keys");
  if (rows_.has_uncounted_customers) {
    throw DetailError(
        "a subquery or a filtered left join reads a table whose `keys` name other customers than the column "
        "that it matches; use an inner join");
  }
  for (const KeyMatch& match : rows_.matches) CheckJoin(match);
  std::vector<ExpressionPtr> conjuncts;
  for (const ExpressionPtr& conjunct : rows_.conjuncts)
    AppendConjuncts(conjunct, rows_.definitions, conjuncts);
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (const std::optional<ColumnId> column = CheckTest(conjunct)) grouping_columns_.insert(*column);
  }
  // A subquery without hidden columns can select a customer for the rows that it is joined with.
  for (const KeyMatch& match : rows_.matches) {
    for (const PlanPtr& node : ListNodes(match.other)) {
      if (node->GetIf<Filter>() == nullptr || match.has_hidden_other) continue;
      for (const ExpressionPtr& conjunct : SplitConjunction(std::get<Filter>(node->op).predicate)) {
        if (GetColumns(conjunct).size() == 1 && !IsNullTest(conjunct, {}))
          CheckLookups(GetColumns(conjunct), "a condition tests");
      }
    }
  }
}

void PlainFormChecker::CheckSummedColumn(ColumnId column) const {
  const TableDefinition& table = GetTable(column);
  const size_t index = origins_.at(column).column;
  if (IsDeclaredIdentifier(column) || IsOwnerColumn(table, index)) {
    throw DetailError(
        fmt::format("it sums or averages the key {}.{}, which can tell the members of each group", table.name,
                    table.columns[index].name));
  }
}

bool PlainFormChecker::IsFlag(ColumnId column, const ValueBounds& bounds) const {
  return bounds.domain || HasFewValues(catalog_, origins_.at(column), recipient_);
}

std::vector<ExpressionPtr> PlainFormChecker::ListDeclaredExtremes(const ExpressionPtr& column,
                                                                  const ValueBounds& bounds) const {
  const bool has_range =
      GetTable(column->column).columns[origins_.at(column->column).column].range.has_value();
  if (!IsExactType(column->type) || !(bounds.domain || has_range)) return {};
  std::vector<ExpressionPtr> constants;
  for (const BigInt& value : {bounds.range.minimum, bounds.range.maximum}) {
    if (value != 0) FindOrAppend(constants, MakeConstant(value, column->type));
  }
  return constants;
}

void PlainFormChecker::CheckDistinctColumn(ColumnId column, bool is_plain_minimum) const {
  if (!origins_.contains(column)) throw DetailError("it counts the distinct values of a computed column");
  const TableDefinition& table = GetTable(column);
  if (IsDeclaredIdentifier(column)) {
    // The recipient can give one row a key of its own, and all others a common one. The count then marks the
    // group of that row, which must follow from the join's key alone.
    if (IsHidden(column) ||
        (is_plain_minimum && std::ranges::includes(lookup_keys_.at(column), grouping_columns_)))
      return;
    throw DetailError(fmt::format(
        "it counts the distinct values of {}.{}, which are not hidden and can mark the group of one chosen "
        "row; "
        "such a count may only be a minimum in HAVING, with groups and filters on that table's columns",
        table.name, table.columns[origins_.at(column).column].name));
  }
  throw DetailError(fmt::format(
      "it counts the distinct values of {}.{}, which is no identifier in `keys` or `unique`, so that one row "
      "with a rare value marks its group",
      table.name, table.columns[origins_.at(column).column].name));
}

void PlainFormChecker::CheckLabel(const ExpressionPtr& label) {
  grouping_columns_.merge(TraceOperands(label).determinants);
  if (label->type == kBooleanType) {
    CheckTest(label);
    return;
  }
  const Operands operands = TraceSingleOperand(label);
  if (operands.hidden.empty()) return CheckLookups(operands.looked_up, "it is grouped by");
  const ColumnId column = GetPlainColumn(label);
  if (GetKind(column) != ColumnKind::kCategory) RefuseColumn(column, "it is grouped by");
}

std::optional<ColumnId> PlainFormChecker::CheckTest(const ExpressionPtr& test) {
  const ColumnSet determinants = TraceSingleOperand(test).determinants;
  std::set<ExpressionPtr> visited;
  std::set<ExpressionPtr> comparisons;
  CollectComparisons(test, visited, comparisons);
  for (const ExpressionPtr& comparison : comparisons) CheckComparison(comparison);
  if (determinants.empty()) return std::nullopt;
  const ColumnId column = *determinants.begin();
  // The rows of one range can have a known value, and then hide nothing of the only row of another.
  if (comparisons.size() > 1 && GetKind(column) != ColumnKind::kCategory)
    RefuseColumn(column, "a condition combines several ranges of");
  return column;
}

void PlainFormChecker::CollectComparisons(const ExpressionPtr& test, std::set<ExpressionPtr>& visited,
                                          std::set<ExpressionPtr>& comparisons) const {
  const ExpressionPtr resolved = ResolveColumn(test, rows_.definitions);
  if (!visited.insert(resolved).second || IsNullTest(resolved, rows_.definitions)) return;
  if (!IsColumn(resolved) && IsConnective(resolved)) {
    for (const ExpressionPtr& argument : resolved->arguments)
      CollectComparisons(argument, visited, comparisons);
    return;
  }
  const Operands operands = TraceOperands(resolved);
  CheckLookups(operands.looked_up, "a condition tests");
  if (!operands.hidden.empty() && !IsColumn(resolved)) comparisons.insert(resolved);
}

void PlainFormChecker::CheckComparison(const ExpressionPtr& comparison) {
  std::vector<ExpressionPtr> operands = comparison->arguments;
  std::erase_if(operands,
                [&](const ExpressionPtr& operand) { return TraceOperands(operand).determinants.empty(); });
  if (operands.size() != 1 ||
      (!IsComparison(comparison) && !IsCallOf(comparison, {kIsDistinctFrom, kIsNotDistinctFrom, kIn, kLike,
                                                           kNotLike, kIlike, kNotIlike, kStartsWith})))
    RefuseComputation();
  const ColumnId column = GetPlainColumn(operands[0]);
  const ColumnKind kind = GetKind(column);
  if (kind == ColumnKind::kCategory) return;
  if (kind == ColumnKind::kIdentifier) RefuseColumn(column, "a condition tests");
  if (comparison->arguments.size() == 2 && std::ranges::any_of(comparison->arguments, IsZero)) return;
  if (!IsOrderComparison(comparison)) RefuseColumn(column, "a condition selects single values of");
  const SqlType& type = GetTable(column).columns[origins_.at(column).column].type;
  if (type.kind == TypeKind::kInteger && !summed_columns_.contains(column) && !HasDeclaredCustomers(column))
    undeclared_keys_.insert(column);
}

}  // namespace tercet
