// Interval arithmetic, domains, string lengths and nullability of expressions.
#pragma once

#include "plan/properties.h"

namespace tercet {

// An exact value with at most this many possible values gets a domain.
inline constexpr size_t kMaxEnumeratedRangeSize = 128;

// The bounds that admit every value of `type`.
ValueBounds GetTypeBounds(const SqlType& type);
// The tightest bounds that admit `values`, which may repeat and include NULL.
ValueBounds GetBoundsOfValues(std::vector<SqlValue> values, const SqlType& type);
// Gives a small range a domain, and makes the range and the length agree with the domain. In cleartext,
// where DuckDB raises an error on overflow, it first clamps the range to that of `type`, which sets
// assumes_no_error. Such bounds also admit NULL if they would otherwise be those of a constant.
ValueBounds TightenBounds(ValueBounds bounds, const SqlType& type, bool is_cleartext);

ValueBounds ComputeExpressionBounds(const ExpressionPtr& expression, const BoundsByColumn& columns,
                                    bool is_cleartext, PublicDatabase& database);

// Narrows `columns` to the rows in which `predicate` is TRUE.
void NarrowBounds(const ExpressionPtr& predicate, BoundsByColumn& columns, PublicDatabase& database);

}  // namespace tercet
