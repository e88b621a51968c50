// How finely an expression distinguishes the values of a table column. `amount + 1` and the pair
// (`amount // 1000`, `amount % 1000`) give each amount away; `amount // 1000` and `amount > 0` do not.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "compiler/lineage/position_selection.h"
#include "compiler/lineage/value_selection.h"
#include "plan/expression.h"

namespace tercet {

// What a multiplication or a division does to one of its operands.
struct Scaling {
  double factor = 1;         // at most
  bool is_ratio = false;     // of two measures, which `factor` multiplies
  bool is_repeated = false;  // another operand, of any call, has the exact value of the same column
};

// Distinct expressions, each with the number of its results.
class ResultCounts {
 public:
  void Add(const ExpressionPtr& expression, double result_count);
  void Merge(const ResultCounts& other);
  double CountCombinations() const;
  bool HasRemainder() const;

 private:
  std::vector<std::pair<ExpressionPtr, double>> counts_;
};

// The boundaries of one bucket expression.
struct BucketGrid {
  ExpressionPtr shift;        // the last addition or subtraction below it, or null
  double relative_width = 1;  // in units of the width at which buckets count as exact values
};

class Resolution {
 public:
  // That of a value with few outcomes, such as a comparison.
  Resolution() = default;
  // That of a column of `type` itself.
  explicit Resolution(const SqlType& type);

  // Whether the value can identify individual values of the column.
  bool IsExact() const;
  // Whether the value, as a condition, a group or a weight, can separate a few values of the column from the
  // rest.
  bool CanSelectFewValues() const;
  // Of its comparisons, buckets and remainders alone.
  std::optional<Selectivity> GetSelectivity() const;
  bool IsIdentity() const { return selection_.IsIdentity(); }
  bool IsEquatedWithConstant() const { return selection_.HasEquality(); }
  // Whether the value is the column itself in every row.
  bool IsWholeColumn() const { return IsExact() && IsIdentity() && selection_.IsUnconditional(); }
  // The buckets, remainders and comparisons that made the value coarse. The counts of buckets are estimates.
  const ResultCounts& GetClasses() const { return classes_; }
  // Of an exact value: the narrowest bucket in its own unit, or infinity if it has none.
  double GetMinBucketWidth() const {
    return min_bucket_width_.value_or(std::numeric_limits<double>::infinity());
  }
  double GetSplitAllowance() const { return split_allowance_; }
  const std::vector<BucketGrid>& GetGrids() const { return grids_; }
  double CountResidues() const { return residues_.CountCombinations(); }
  // The resolution as if a TIMESTAMP column were a DATE, for which a day is no bucket.
  Resolution GetDateResolution() const { return date_resolution_ ? *date_resolution_ : *this; }
  // Only a row number has positions. ApplyCall leaves them unchanged.
  const PositionSelection& GetPositions() const { return positions_; }
  void SetPositions(PositionSelection positions) { positions_ = std::move(positions); }
  // Becomes the resolution of this value and `other` together.
  void Merge(const Resolution& other);
  // The resolution of `call`, given that this is the one of its argument `argument_index`. An unknown
  // function keeps an exact value exact.
  Resolution ApplyCall(const ExpressionPtr& call, size_t argument_index, Scaling scaling,
                       ComparedOperand operand) const;
  // The resolution of `call`, a function of this value with `result_count` results.
  Resolution Classify(const ExpressionPtr& call, double result_count) const;
  // The resolution of this value times `factor`.
  Resolution Scale(double factor) const;

 private:
  bool AreResiduesExact() const;
  void AddGrid(const BucketGrid& grid);
  Resolution Coarsen() const;
  Resolution Bucket(const ExpressionPtr& call, double width) const;
  Resolution TakeResidue(const ExpressionPtr& call, double value_count) const;
  Resolution TakeSubstring(const ExpressionPtr& call, bool is_prefix, std::optional<double> length) const;
  Resolution ApplyFunction(const ExpressionPtr& call, size_t argument_index, Scaling scaling) const;
  Resolution ApplyCast(const ExpressionPtr& cast) const;
  std::optional<Resolution> ApplyArithmetic(const ExpressionPtr& call, size_t argument_index,
                                            Scaling scaling) const;
  std::optional<Resolution> ApplyDateFunction(const ExpressionPtr& call) const;

  // The narrowest bucket that hides individual values, in the value's own unit, which is days for times.
  // std::nullopt once the value is coarse.
  std::optional<double> min_bucket_width_;
  size_t max_prefix_length_ = 0;  // likewise for a string
  // How many parts the narrowest bucket may be split into before it is narrower than the minimum.
  double split_allowance_ = kFewValuesBound;
  ResultCounts residues_;  // each low-order part that was taken, such as `x % 10` or `day(x)`
  ResultCounts classes_;
  bool is_rounded_ = false;      // to steps that are too narrow for a bucket
  bool decides_length_ = false;  // of a string, as n does in left(text, n)
  // The outermost call that is not monotonic, such as abs(x - 8) or x - x // 2 * 2. Null if there is none.
  ExpressionPtr nonmonotonic_call_;
  ResultCounts bit_tests_;  // such calls whose result was tested; each can give one bit of the value
  ResultCounts
      combined_bit_tests_;         // the same, with each CASE, AND and OR instead of the tests that it reads
  ExpressionPtr shift_;            // as in BucketGrid
  double steps_per_bucket_ = 1;    // the shifted copies of the narrowest bucket that count as exact values
  std::vector<BucketGrid> grids_;  // distinct
  ValueSelection selection_;
  PositionSelection positions_;
  std::shared_ptr<const Resolution> date_resolution_;  // null unless the column is a TIMESTAMP
};

}  // namespace tercet
