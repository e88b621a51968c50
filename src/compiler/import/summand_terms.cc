#include "compiler/import/summand_terms.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

using enum Function;

// With a larger constant, or a smaller factor of its column, a factor could be nearly constant.
constexpr double kMaxConstantRatio = 100;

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

// `summand`, its terms and its operands.
std::vector<Summand> ListAllParts(const ExposedRows& rows, const Summand& summand) {
  return ListParts(summand, TermCollector(rows, summand));
}

void AppendFactors(const ExposedRows& rows, const ExpressionPtr& value, std::vector<Summand>& factors) {
  constexpr size_t kMaxFactorCount = 64;  // definitions share their operands
  const Summand factor = ParseSummand(value, rows.definitions);
  if (!IsDerived(rows, factor.value)) return;
  if (IsCallOf(factor.value, {kMultiply, kDivide}) && factors.size() < kMaxFactorCount) {
    for (const ExpressionPtr& operand : factor.value->arguments) AppendFactors(rows, operand, factors);
  } else {
    factors.push_back(factor);
  }
}

// The factors and divisors of the term `value` that read the table, apart from a rounding of the whole term.
std::vector<Summand> ListFactors(const ExposedRows& rows, const ExpressionPtr& value) {
  std::vector<Summand> factors;
  AppendFactors(rows, IsCallOf(value, {kRound}) ? value->arguments[0] : value, factors);
  return factors;
}

// The column of a `factor` such as `x` or `1 - x / 100`, or null.
ExpressionPtr FindLinearColumn(const ExposedRows& rows, const ExpressionPtr& factor) {
  if (IsColumn(factor)) return factor;
  if (!IsCallOf(factor, {kAdd, kSubtract}) || factor->arguments.size() != 2) return nullptr;
  for (const size_t index : {0, 1}) {
    const std::optional<double> constant = FindLiteralNumber(factor->arguments[index]);
    const Summand other = ParseSummand(factor->arguments[1 - index], rows.definitions);
    if (constant && other.value && IsColumn(other.value) && other.conditions.empty() &&
        std::abs(*constant) <= kMaxConstantRatio * other.factor)
      return other.value;
  }
  return nullptr;
}

// The column of a strictly monotone `factor` such as `exp(-x)`, `sqrt(x)` or `pow(1 + x, -5)`, or null.
ExpressionPtr FindMonotoneColumn(const ExposedRows& rows, const ExpressionPtr& factor) {
  if (IsCallOf(factor, {kPow})) {
    const double exponent = std::abs(FindLiteralNumber(factor->arguments[1]).value_or(0));
    // An even power is not monotone, and a small one is nearly constant.
    if (!(exponent >= 0.5 && exponent <= kMaxConstantRatio) || std::fmod(exponent, 2) == 0) return nullptr;
  } else if (!IsCallOf(factor, {kExp, kSqrt, kLn, kLog, kLog2, kLog10}) || factor->arguments.size() != 1) {
    return nullptr;
  }
  Summand operand{.value = factor->arguments[0]};
  double scale = 1;
  do {
    operand = ParseSummand(operand.value, rows.definitions);
    if (!operand.value || !operand.conditions.empty()) return nullptr;
    scale *= operand.factor;
  } while (operand.is_scaled);
  if (scale < 1 / kMaxConstantRatio || scale > kMaxConstantRatio) return nullptr;
  if (factor->function == kExp && !IsColumn(operand.value)) return nullptr;  // two scales would multiply
  return FindLinearColumn(rows, operand.value);
}

// Counts the reads of each column in `expression`, also through `definitions`. Counts above 1 are not exact.
void CountColumnReads(const ExpressionPtr& expression, const Substitution& definitions,
                      std::map<ExpressionPtr, size_t>& visit_counts,
                      std::map<ColumnId, size_t>& read_counts) {
  if (++visit_counts[expression] > 2) return;  // definitions share their operands
  for (const ExpressionPtr& argument : expression->arguments)
    CountColumnReads(argument, definitions, visit_counts, read_counts);
  if (!IsColumn(expression)) return;
  ++read_counts[expression->column];
  if (const auto entry = definitions.find(expression->column); entry != definitions.end())
    CountColumnReads(entry->second, definitions, visit_counts, read_counts);
}

// Whether `term` has no function, such as a quotient, by which its own columns can cancel each other.
bool IsPolynomial(const ExposedRows& rows, const Summand& term) {
  return std::ranges::all_of(ListAllParts(rows, term), [](const Summand& part) {
    return IsColumn(part.value) || part.value->kind == ExpressionKind::kCase ||
           IsCallOf(part.value, {kAdd, kSubtract, kMultiply, kCoalesce, kGreatest, kLeast, kRound});
  });
}

// Finds the columns that are a linear factor of one term, and that no other factor of any term reads. No
// combination of the terms' totals cancels such a factor. Beside one linear factor, a monotone function of
// one of `single_use_columns` is such a factor too.
class UniqueFactors {
 public:
  UniqueFactors(const ExposedRows& rows, const std::vector<Summand>& terms,
                const ColumnSet& single_use_columns)
      : rows_(rows), single_use_columns_(single_use_columns) {
    std::vector<ExpressionPtr> values;
    for (const Summand& term : terms) FindOrAppend(values, term.value);
    for (const ExpressionPtr& value : values) {
      for (const Summand& factor : ListFactors(rows, value)) {
        for (const Summand& part : ListAllParts(rows, factor)) {
          if (IsColumn(part.value)) ++use_counts_[part.value->column];
        }
      }
    }
  }

  // Those of `term`, which is one of the terms.
  ColumnSet ListColumns(const Summand& term) const {
    ColumnSet columns;
    const std::vector<Summand> factors = ListFactors(rows_, term.value);
    for (size_t index = 0; index < factors.size(); ++index) {
      ExpressionPtr column = FindLinearColumn(rows_, factors[index].value);
      if (!column && factors.size() == 2 && FindLinearColumn(rows_, factors[1 - index].value)) {
        column = FindMonotoneColumn(rows_, factors[index].value);
        if (column && !single_use_columns_.contains(column->column)) continue;
      }
      const auto entry = column ? use_counts_.find(column->column) : use_counts_.end();
      if (entry != use_counts_.end() && entry->second == 1) columns.insert(entry->first);
    }
    return columns;
  }

 private:
  const ExposedRows& rows_;
  const ColumnSet& single_use_columns_;
  std::map<ColumnId, size_t> use_counts_;
};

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

ColumnSet ListSingleUseColumns(const Aggregate& aggregate, const ExposedRows& rows) {
  const auto* scan = rows.source->GetIf<Scan>();
  if (scan == nullptr) return {};
  const auto scans_table = [&](const PlanPtr& input) {
    return ListScannedColumns(input).contains(scan->table);
  };
  std::vector<ExpressionPtr> expressions = GetExpressions(aggregate);
  for (const PlanPtr& node : ListNodes(rows.plan)) {
    // A second occurrence of the table reads the same values under other column IDs.
    if (std::ranges::count_if(node->inputs, scans_table) > 1) return {};
    if (node->GetIf<Project>() == nullptr)
      std::ranges::copy(GetExpressions(node->op), std::back_inserter(expressions));
  }
  std::map<ExpressionPtr, size_t> visit_counts;
  std::map<ColumnId, size_t> read_counts;
  for (const ExpressionPtr& expression : expressions)
    CountColumnReads(expression, rows.definitions, visit_counts, read_counts);
  ColumnSet columns = GetColumns(rows.source);
  std::erase_if(columns, [&](const ColumnId column) { return read_counts[column] != 1; });
  return columns;
}

std::vector<std::vector<Summand>> ListCancellableColumns(const ExposedRows& rows,
                                                         const std::vector<Summand>& terms,
                                                         const ColumnSet& single_use_columns) {
  if (std::ranges::all_of(terms, [&](const Summand& term) { return IsProductOfColumns(rows, term); }))
    return {};
  const UniqueFactors unique_factors(rows, terms, single_use_columns);
  std::vector<std::vector<Summand>> groups(1);  // the first one combines all terms
  for (const Summand& term : terms) {
    const ColumnSet unique_columns = unique_factors.ListColumns(term);
    std::vector<Summand> term_columns;
    for (const Summand& part : ListAllParts(rows, term)) {
      if (!IsColumn(part.value)) continue;
      term_columns.push_back({.conditions = term.conditions, .value = part.value});
      // No other term cancels a column that is multiplied by a unique factor.
      if (unique_columns.size() == unique_columns.count(part.value->column))
        groups.front().push_back(term_columns.back());
    }
    // With more than two unique factors, each pair of the term's own columns has a third.
    if (!unique_columns.empty() && unique_columns.size() <= 2 && term_columns.size() > 1 &&
        !IsPolynomial(rows, term))
      groups.push_back(std::move(term_columns));
  }
  std::erase_if(groups, [](const std::vector<Summand>& group) { return group.empty(); });
  return groups;
}

}  // namespace tercet
