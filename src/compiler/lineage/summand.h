// The one definition of an aggregate's argument, for the guard, the disclosure rules and the feedback
// minimum.
//
//   summand := value | constant | condition::INTEGER | CASE WHEN condition THEN summand [ELSE 0] END
//            | coalesce(summand, 0) | summand cast without rounding, or to DOUBLE
//            | -summand | summand * constant | summand / constant            (one constant)
//
// A summand is *plain* if its value is a column. A row then adds nothing exactly if it fails a condition or
// that column is 0 or NULL. That is false of any other value, such as `x + 1`.
#pragma once

#include <vector>

#include "plan/plan_rewriting.h"

namespace tercet {

struct Summand {
  std::vector<ExpressionPtr> conditions;  // conjuncts, the outermost first
  ExpressionPtr value;                    // null for a constant, whose sum counts rows
  bool is_scaled = false;
  double factor = 1;  // the magnitude by which `value` is scaled, or that of the constant
  bool has_zero_default = false;
  bool replaces_nulls = false;  // those of `value`, by 0
  // The first `conditions`, which give NULL where they fail. The others give 0.
  size_t null_condition_count = 0;
  ExpressionPtr boolean_operand;  // the last condition, if it is cast to a number
};

// `expression`, or what `definitions` make of it if it is a column.
ExpressionPtr ResolveColumn(ExpressionPtr expression, const Substitution& definitions);

// Appends each conjunct of `predicate` that `conditions` lack.
void AppendConjuncts(const ExpressionPtr& predicate, const Substitution& definitions,
                     std::vector<ExpressionPtr>& conditions);

ExpressionPtr MakeZero(const SqlType& type);
// Whether `expression` is the number 0, apart from casts.
bool IsZero(const ExpressionPtr& expression);
// Likewise for NULL.
bool IsNullLiteral(const ExpressionPtr& expression);

// `conditions` are those under which `expression` is evaluated.
Summand ParseSummand(const ExpressionPtr& expression, const Substitution& definitions = {},
                     std::vector<ExpressionPtr> conditions = {});

// The first argument of `call` under its FILTER. A count counts the rows that satisfy the conditions, and
// in which the value is not NULL.
Summand ParseArgument(const AggregateCall& call, const Substitution& definitions = {});

// The sums that `call`, a count, sum or average, shows: its argument, and that of the rows in which it is not
// NULL. Where one of `stored_columns` or the key of a distinct count is NULL is not the query's choice, and
// is no condition.
std::vector<Summand> ListSummands(const AggregateCall& call, const Substitution& definitions,
                                  const ColumnSet& stored_columns);

}  // namespace tercet
