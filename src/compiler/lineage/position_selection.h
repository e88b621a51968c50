// Where the expressions of one row number `n` split the numbered rows. An unrecognized function can select
// any row.
//
//   n <= 10      (n - 1) // 10      n <= k, with k in (10, 20)      known boundaries
//   n <= 0.1 * count(*) OVER ()     running_total > 5000            a threshold at an unknown position
//   abs(n - 7) < 1                  n = recipient_table.k           arbitrary
#pragma once

#include <limits>
#include <map>
#include <set>

#include "compiler/lineage/known_values.h"

namespace tercet {

// The other arguments of a call on a row number.
struct PositionOperands {
  lineage::KnownValues values;
  bool is_data_dependent = false;  // on hidden rows, as the size of a partition is
  bool reads_number = false;       // the same one
};

class PositionSelection {
 public:
  // That of a value that does not depend on a row number.
  PositionSelection() = default;
  // That of a number that grows by `step` in each row.
  static PositionSelection MakeRowNumber(double step);
  // That of a number that grows by at most `step` in each row, in at most `max_step_count` rows.
  static PositionSelection MakeRunningCount(double step, double max_step_count);
  // That of a fraction of the rows, or of a running total of hidden values.
  static PositionSelection MakeDataDependent();
  static PositionSelection MakeTiles(const ExpressionPtr& tile, double tile_count);

  // The selection of `call`, given that this is the one of its argument `argument_index`.
  PositionSelection ApplyCall(const ExpressionPtr& call, size_t argument_index,
                              const PositionOperands& operands) const;
  // The selection of a comparison with any number of unknown values.
  PositionSelection ApplyUnknownTest() const;
  void Merge(const PositionSelection& other);
  // `other` belongs to an equal row number of another scan.
  void MergeBoundaries(const PositionSelection& other);

  // Whether the value can still change between its boundaries and thresholds.
  bool IsVariable() const { return form_ != Form::kConstant; }
  // Whether the value is a variable, nonlinear function of a known position.
  bool IsNonlinear() const { return form_ == Form::kNonlinear || (IsVariable() && has_nonlinear_factor_); }
  double CountThresholds() const;
  // Whether a range can have fewer than `min_row_count` rows. One of w rows is exempt if it lies within the
  // first `exempt_row_count` * w rows.
  bool HasNarrowRange(double min_row_count, double exempt_row_count) const;

 private:
  // How the value follows from the position. A merge keeps the later form.
  enum class Form { kConstant, kLinear, kNonlinear, kDataDependent };

  // Whether the value can change its sign after the first row.
  bool CanHaveRoot() const { return has_unknown_offset_ || offset_ / scale_ < -1; }
  void ApplyArithmetic(const ExpressionPtr& call, size_t argument_index, const PositionOperands& operands);
  // Requires kLinear. Returns false if `call` is not recognized.
  bool ApplyToLinearForm(const ExpressionPtr& call, size_t argument_index, const std::set<double>& operands);
  // Separates the values below `value` from the others; with `includes_value`, those up to it.
  void AddBoundary(double value, bool includes_value);
  // The buckets start at `(index + phase) * width`.
  void AddBuckets(double width, double phase, bool includes_end);

  Form form_ = Form::kConstant;
  double scale_ = 1;  // a kLinear value is scale_ * position + offset_
  double offset_ = 0;
  double max_position_ = std::numeric_limits<double>::infinity();
  bool is_shifted_ = false;  // the position counts from an unknown row
  bool is_arbitrary_ = false;
  bool has_nonlinear_factor_ = false;
  bool has_unknown_offset_ = false;
  double modulus_ = 1;           // the largest of any remainder
  std::set<double> boundaries_;  // the first position of each range
  std::map<ExpressionPtr, double> threshold_counts_;
};

}  // namespace tercet
