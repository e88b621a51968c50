#include "compiler/import/summand_terms.h"

#include <algorithm>
#include <map>

#include "common/error.h"
#include "compiler/import/linear_dependence.h"
#include "compiler/lineage/divisions.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

bool IsDerived(const ExposedRows& rows, const ExpressionPtr& value) {
  return value && Intersects(GetColumns(value), rows.derived_columns);
}

// `results` has the values that were visited, since definitions share their operands.
ExpressionPtr RemoveNestedFactors(const ExpressionPtr& value, const Substitution& definitions,
                                  std::map<ExpressionPtr, ExpressionPtr>& results) {
  const auto [entry, is_new] = results.emplace(value, value);
  ExpressionPtr& result = entry->second;
  if (!is_new || !IsNumberType(value->type)) return result;
  const Summand summand = ParseSummand(value, definitions);
  if (!summand.value || !summand.conditions.empty()) return result;
  if (summand.is_scaled) return result = RemoveNestedFactors(summand.value, definitions, results);
  if (!IsCallOf(summand.value, {kMultiply, kDivide})) return result;
  std::vector<ExpressionPtr> operands = summand.value->arguments;
  for (ExpressionPtr& operand : operands) operand = RemoveNestedFactors(operand, definitions, results);
  if (operands == summand.value->arguments) return result;
  // Without a small factor, an exact product could overflow.
  for (ExpressionPtr& operand : operands) operand = MakeCast(operand, kDoubleType);
  return result = MakeFunction(summand.value->function, std::move(operands), kDoubleType);
}

bool IsProductOfColumns(const ExposedRows& rows, const Summand& term) {
  std::vector<Summand> parts = TermCollector(rows, term).operands;
  parts.push_back(term);
  return std::ranges::all_of(parts, [&](const Summand& part) {
    const auto reads_table = [&](const ExpressionPtr& factor) {
      return IsDerived(rows, ParseSummand(factor, rows.definitions).value);
    };
    return IsColumn(part.value) ||
           (IsCallOf(part.value, {kMultiply}) && std::ranges::all_of(part.value->arguments, reads_table));
  });
}

// Appends each subset of `columns` that extends `subset` by those from `first_index` on, and that cancels
// within `span`. Of many columns, only pairs are combined.
void AppendCancellingSubsets(const LinearSpan& span, const std::vector<ExpressionPtr>& columns,
                             size_t first_index, const std::vector<ColumnId>& subset,
                             std::vector<std::vector<ColumnId>>& subsets) {
  if (subset.size() > 1 && span.CancelsWithColumns(subset)) subsets.push_back(subset);
  if (subset.size() == 2 && columns.size() > kMaxCombinedValueCount) return;
  for (size_t index = first_index; index < columns.size(); ++index) {
    std::vector<ColumnId> extended = subset;
    extended.push_back(columns[index]->column);
    AppendCancellingSubsets(span, columns, index + 1, extended, subsets);
  }
}

}  // namespace

TermCollector::TermCollector(const ExposedRows& rows, const Summand& summand) : rows_(rows) {
  if (IsDerived(rows_, summand.value) && !IsColumn(summand.value)) CollectParts(summand, /*is_added=*/true);
}

void TermCollector::CollectOperand(const ExpressionPtr& operand, const std::vector<ExpressionPtr>& conditions,
                                   bool is_added) {
  const Summand summand = ParseSummand(operand, rows_.definitions, conditions);
  if (!IsDerived(rows_, summand.value)) {
    has_known_term |= is_added && !IsZero(operand) && !IsNullLiteral(operand);
    return;
  }
  if (!IsNumberType(summand.value->type)) return;
  (is_added ? terms : operands).push_back(summand);
  if (visited_.insert(summand.value).second) CollectParts(summand, is_added);
}

void TermCollector::CollectParts(const Summand& summand, bool is_added) {
  const ExpressionPtr& value = summand.value;
  const std::vector<ExpressionPtr>& arguments = value->arguments;
  std::vector<ExpressionPtr> conditions = summand.conditions;
  const auto collect_branch = [&](const ExpressionPtr& condition, const ExpressionPtr& result) {
    conditions.push_back(condition);
    CollectOperand(result, conditions, is_added);
    conditions.back() = MakePredicate(kNot, {MakePredicate(kCoalesce, {condition, MakeBoolean(false)})});
  };
  if (value->kind == ExpressionKind::kCase) {
    for (size_t index = 0; index + 1 < arguments.size(); index += 2)
      collect_branch(arguments[index], arguments[index + 1]);
    CollectOperand(arguments.back(), conditions, is_added);
  } else if (IsCallOf(value, {kCoalesce})) {
    for (const ExpressionPtr& argument : arguments)
      collect_branch(MakePredicate(kIsNotNull, {argument}), argument);
  } else if (IsCallOf(value, {kGreatest, kLeast}) && arguments.size() == 2) {
    // A row that equals a constant limit hides no row beyond it.
    const size_t first = GetColumns(arguments[0]).empty() ? 1 : 0;
    const Function comparison = value->function == kGreatest ? kGreater : kLess;
    collect_branch(MakePredicate(comparison, {arguments[first], arguments[1 - first]}), arguments[first]);
    CollectOperand(arguments[1 - first], conditions, is_added);
  } else if (IsCallOf(value, {kTry})) {
    for (const ColumnId column : GetColumns(value))
      CollectOperand(MakeColumn(FindColumn(rows_.plan, column)), conditions, /*is_added=*/false);
  } else {
    const bool is_linear = IsCallOf(value, {kAdd, kSubtract}) || value->kind == ExpressionKind::kCast;
    for (const ExpressionPtr& argument : arguments)
      CollectOperand(argument, conditions, is_added && is_linear);
  }
}

void CheckValueCount(const std::vector<Summand>& summands, size_t max_count) {
  if (ListValues(summands).size() > max_count)
    throw UserError("that many terms in the arguments of one aggregate; split the query");
}

ExpressionPtr MakeTermValue(const Summand& term) {
  if (term.conditions.empty()) return term.value;
  return MakeCase({CombineConditions(term.conditions), term.value, MakeConstant({}, term.value->type)});
}

bool IsRounding(const ExpressionPtr& value) {
  return (IsCallOf(value, {kRound, kTrunc, kFloor, kCeil}) || value->kind == ExpressionKind::kCast) &&
         IsNumberType(value->type) && IsNumberType(value->arguments[0]->type);
}

std::vector<Summand> ListParts(const Summand& summand, const TermCollector& collector) {
  std::vector<Summand> parts = collector.terms;
  parts.push_back(summand);
  std::ranges::copy(collector.operands, std::back_inserter(parts));
  return parts;
}

Summand RemoveFactors(const ExposedRows& rows, Summand summand) {
  std::map<ExpressionPtr, ExpressionPtr> results;
  while (summand.value) {
    Summand inner = ParseSummand(summand.value, rows.definitions, summand.conditions);
    if (!inner.is_scaled) {
      inner = ParseSummand(RemoveNestedFactors(summand.value, rows.definitions, results), rows.definitions,
                           summand.conditions);
      if (inner.value == summand.value) break;
    }
    summand = {.conditions = inner.conditions, .value = inner.value, .is_scaled = true};
  }
  return summand;
}

std::vector<Summand> ListSimpleTerms(const ExposedRows& rows, const Summand& summand) {
  std::vector<Summand> terms = TermCollector(rows, summand).terms;
  terms.push_back(summand);
  std::erase_if(terms, [&](const Summand& term) { return !TermCollector(rows, term).terms.empty(); });
  for (Summand& term : terms) term = RemoveFactors(rows, term);
  std::erase_if(terms, [&](const Summand& term) {
    return !IsDerived(rows, term.value) || !IsNumberType(term.value->type);
  });
  return terms;
}

std::vector<std::vector<Summand>> ListCancellableColumns(const ExposedRows& rows,
                                                         const std::vector<Summand>& terms) {
  if (std::ranges::all_of(terms, [&](const Summand& term) { return IsProductOfColumns(rows, term); }))
    return {};
  std::vector<Summand> columns;
  for (const Summand& term : terms) {
    for (const Summand& part : ListParts(term, TermCollector(rows, term))) {
      if (IsColumn(part.value)) columns.push_back({.conditions = term.conditions, .value = part.value});
    }
  }
  CheckValueCount(terms);
  CheckValueCount(columns);
  std::vector<std::vector<ColumnId>> subsets;
  std::vector<ExpressionPtr> values = ListValues(terms);
  for (const Summand& term : terms) FindOrAppend(values, MakeTermValue(term));
  AppendCancellingSubsets(LinearSpan(std::move(values), rows.definitions), ListValues(columns), 0, {},
                          subsets);
  std::vector<std::vector<Summand>> groups;
  for (const std::vector<ColumnId>& subset : subsets) {
    std::ranges::copy_if(columns, std::back_inserter(groups.emplace_back()), [&](const Summand& column) {
      return std::ranges::count(subset, column.value->column) > 0;
    });
  }
  return groups;
}

}  // namespace tercet
