// Whether expressions of one column can select a few of its values.
//
//   id = 7      id IN (7, 8)           kListedValues
//   id + 1 = 8  id > 6 AND id < 9      kFewValues
//   abs(id - 7) < 1      id < 3        kUnknown
//   id >= 5000                         kWideRange
//   id % 10 = 0      id = other.id     no selection
#pragma once

#include <optional>
#include <set>

#include "plan/expression.h"

namespace tercet {

// What a value is compared with.
enum class ComparedOperand {
  kOther,
  kAggregatedColumn,  // an aggregate of a column of another scan
  kJoinedColumn,      // such a column itself, or another identifier of the same row
  kJoinedExpression,  // an expression of it
};

// How the conditions and expressions of a plan select among a column's values, by increasing certainty that
// they select few.
enum class Selectivity {
  kWideRange,
  kUnknown,
  kFewValues,     // by constants
  kListedValues,  // the column itself equals constants, or a public column with few values
};

class ValueSelection {
 public:
  // The selection of `call`, given that this is the one of its argument `argument_index`, which tells all
  // values apart. `is_coarse` is whether `call` no longer does.
  ValueSelection ApplyCall(const ExpressionPtr& call, size_t argument_index, ComparedOperand operand,
                           bool is_coarse) const;
  void Merge(const ValueSelection& other);

  // Whether the value is the column itself, up to lossless casts and NULLs.
  bool IsIdentity() const { return !is_transformed_; }
  // Whether no CASE replaces the column in some rows.
  bool IsUnconditional() const { return !is_conditional_; }
  bool HasEquality() const { return has_equality_; }
  // std::nullopt if nothing selects among the values. Remainders split each range into `residue_count` parts.
  std::optional<Selectivity> GetSelectivity(double residue_count) const;

 private:
  // Returns false if `call` is no recognized comparison with constants.
  bool RecordComparison(const ExpressionPtr& call, size_t argument_index);

  bool is_transformed_ = false;
  bool is_conditional_ = false;
  bool has_unknown_test_ = false;
  bool has_equality_ = false;
  bool has_plain_equality_ = false;
  std::set<double> boundaries_;  // the first value of each range that comparisons separate
};

}  // namespace tercet
