// Row-by-row operations on secret values. None of them opens anything.
#pragma once

#include <map>
#include <vector>

#include "plan/batch_plan.h"
#include "plan/expression.h"
#include "plan/public_database.h"
#include "secure/secret_value.h"

namespace tercet {

Condition Conjoin(const Condition& left, const Condition& right);
// The strongest conjunction that both conditions imply term by term.
Condition GetCommonTerms(const Condition& left, const Condition& right);
// The terms of `condition` that `known` lacks.
Condition GetMissingTerms(const Condition& condition, const Condition& known);

SecretValue MakeConstantValue(const SqlValue& value, const SqlType& type);
// A BOOLEAN that is never NULL.
SecretValue MakeBooleanValue(ProgramBuilder& builder, const Condition& condition);

// A constant if `value` admits one value only; else `value`, with `bounds.is_nullable` set from `not_null`.
SecretValue SimplifyValue(SecretValue value);

// Operations on values of one shape. Circuits favor few gates for many rows, and few rounds for few rows.
class RowOperations {
 public:
  RowOperations(ProgramBuilder& builder, Shape shape);

  ProgramBuilder& GetBuilder() const { return builder_; }
  Shape GetShape() const { return shape_; }

  // The one-plane value of `condition`.
  ValueId GetBit(const Condition& condition) const;
  Condition Negate(const Condition& condition) const;
  Condition Disjoin(const std::vector<Condition>& conditions) const;
  // Holds where the BOOLEAN `value` is TRUE.
  Condition TestTrue(const SecretValue& value) const;
  // Holds where the arithmetic `value`, which lies in `range`, is not zero.
  Condition TestNonzero(ValueId value, const Range& range) const;
  // Holds where two Boolean values of one width are equal.
  Condition TestEqualBits(ValueId left, ValueId right) const;
  // Compares two unsigned Boolean values.
  Condition TestLessBits(ValueId left, ValueId right) const;
  // Holds where the arithmetic `value`, which is at most `magnitude` in absolute value, is negative.
  Condition TestNegative(ValueId value, const BigInt& magnitude) const;
  // Compare two values of one type. The outcome is arbitrary where either is NULL.
  Condition TestEqualValues(const SecretValue& left, const SecretValue& right) const;
  Condition TestLessValues(const SecretValue& left, const SecretValue& right) const;
  // SQL comparison ("=", "<", "is_not_distinct_from", ...) of two values of one type.
  SecretValue Compare(Function function, const SecretValue& left, const SecretValue& right) const;

  // The encoding of `value` in either form, converted or made from the constant if needed.
  ValueId GetArithmetic(const SecretValue& value) const;
  ValueId GetBits(const SecretValue& value) const;
  // The planes of `values`, the first least significant.
  ValueId ConcatenateBits(const std::vector<ValueId>& values) const;
  ValueId SliceBits(ValueId value, size_t first_plane, size_t plane_count) const;

  // `value` encoded by `bounds`, which admit its value in every row that matters. Never a constant.
  SecretValue Reencode(const SecretValue& value, const ValueBounds& bounds) const;
  // `value`, but NULL where `condition` fails. Costs nothing, and leaves the encoding as it is.
  SecretValue Restrict(const SecretValue& value, const Condition& condition) const;
  // `value`, but NULL where `condition` fails, and encoded as zero wherever it is NULL. Never a constant,
  // unless the result is NULL everywhere. The range then includes 0.
  SecretValue Mask(const SecretValue& value, const Condition& condition) const;
  SecretValue Select(const Condition& condition, const SecretValue& if_true,
                     const SecretValue& if_false) const;
  // Unsigned planes that order rows as ORDER BY does, and that are equal exactly where the values are not
  // distinct. The width depends only on the type and the bounds.
  ValueId GetSortKey(const SecretValue& value, bool is_descending = false,
                     bool are_nulls_first = false) const;

 private:
  ProgramBuilder& builder_;
  Shape shape_;
};

// An error of `error_class` occurs if `condition` holds in any row of `shape`.
struct RowError {
  ErrorClass error_class = ErrorClass::kOutOfRange;
  Shape shape;
  Condition condition;
  bool is_from_owner = false;
};

// Evaluates `expression` on `columns` with DuckDB's semantics (I9). Exact arithmetic widens instead of
// overflowing. Appends to `errors` the failures in rows where `is_valid` holds and the failing branch is
// taken. Throws UserError, naming the function and a remedy, if it has no form on shares.
SecretValue EvaluateExpression(ProgramBuilder& builder, PublicDatabase& database, Shape shape,
                               const ExpressionPtr& expression,
                               const std::map<ColumnId, SecretValue>& columns, const Condition& is_valid,
                               std::vector<RowError>& errors);

}  // namespace tercet
