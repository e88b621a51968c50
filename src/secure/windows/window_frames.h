// Positions and frames within the SQL partitions of a window. A subclass knows where the rows lie.
#pragma once

#include <cstdint>

#include "secure/grouping.h"

namespace tercet {

inline constexpr WindowFrame kWholePartition{.end = std::nullopt};
inline constexpr WindowFrame kUpToCurrentRow{.is_range = false, .end = 0};
inline constexpr WindowFrame kFromCurrentRow{.is_range = false, .start = 0, .end = std::nullopt};

// Positions count from 1 within the SQL partition. Results are arbitrary in invalid rows.
class WindowFrames {
 public:
  virtual ~WindowFrames() = default;

  Shape GetShape() const { return shape_; }
  // Bounds the rows of one SQL partition.
  size_t GetMaxRowCount() const { return max_row_count_; }
  // Summands must be zero where this fails.
  virtual Condition GetSummandMask() const = 0;
  // The sum of the arithmetic `value` over each row's frame.
  ValueId SumFrames(ValueId value, const WindowFrame& frame) const;
  ValueId CountRows(const WindowFrame& frame) const;
  virtual ValueId GetRank() const = 0;
  virtual ValueId GetDenseRank() const = 0;

  // Holds where the row `offset` rows away belongs to the same partition.
  Condition HasRowAt(int64_t offset) const;
  // `value` of the row `offset` rows away; NULL outside the partition.
  SecretValue ShiftValue(const SecretValue& value, int64_t offset) const;
  // `value` of the first or the last row of each row's frame.
  SecretValue GetFirstValue(const SecretValue& value, const WindowFrame& frame) const;
  SecretValue GetLastValue(const SecretValue& value, const WindowFrame& frame) const;
  // The combination of `value` over each row's frame; NULL for an empty frame.
  SecretValue CombineFrames(const SecretValue& value, const WindowFrame& frame,
                            const Combiner& combine) const;

 protected:
  enum class Run : uint8_t { kPartition, kPeers };

  // `context` must outlive the object.
  WindowFrames(const SecureContext& context, Shape shape, size_t max_row_count)
      : context_(context), builder_(context.GetBuilder()), shape_(shape), max_row_count_(max_row_count) {}

  // `value` of the row `offset` rows away. Outside the partition, that of any row or zero.
  virtual ValueId Shift(ValueId value, int64_t offset) const = 0;
  // HasRowAt for an `offset` of 1 or -1.
  virtual Condition HasNeighbor(int64_t offset) const = 0;
  // SumFrames for a `frame` that is not empty and excludes no row.
  virtual ValueId SumContiguousFrames(ValueId value, const WindowFrame& frame) const = 0;
  virtual ValueId CopyFromFirstRow(Run run, ValueId value) const = 0;
  virtual ValueId CopyFromLastRow(Run run, ValueId value) const = 0;
  // Each row combined with the earlier rows of its run.
  virtual SecretValue ScanRuns(Run run, const SecretValue& value, const Combiner& combine) const = 0;

  const SecureContext& context_;
  ProgramBuilder& builder_;

 private:
  SecretValue CombineFollowing(const SecretValue& value, uint64_t row_count, const Combiner& combine) const;

  Shape shape_;
  size_t max_row_count_;
};

}  // namespace tercet
