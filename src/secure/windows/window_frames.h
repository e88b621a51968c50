// Positions and frames in rows that are sorted by partition and order.
#pragma once

#include <cstdint>

#include "secure/grouping.h"

namespace tercet {

inline constexpr WindowFrame kWholePartition{.end = std::nullopt};
inline constexpr WindowFrame kUpToCurrentRow{.is_range = false, .end = 0};
inline constexpr WindowFrame kFromCurrentRow{.is_range = false, .start = 0, .end = std::nullopt};

// Arithmetic results have one row per sorted row. Positions count from 1 within the SQL partition.
class WindowFrames {
 public:
  // Each run of `peers` lies within one run of `partitions`. `context` must outlive the object.
  WindowFrames(const SecureContext& context, const Grouping& partitions, const Grouping& peers);

  Shape GetShape() const { return partitions_.GetShape(); }
  // Bounds the rows of one SQL partition.
  size_t GetMaxRowCount() const { return partitions_.GetMaxGroupSize(); }
  // The sum of `value` over each row's frame.
  ValueId SumFrames(ValueId value, const WindowFrame& frame) const;
  ValueId CountRows(const WindowFrame& frame) const;
  ValueId GetRank() const;
  ValueId GetDenseRank() const;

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

 private:
  ValueId Shift(ValueId value, int64_t offset) const;
  ValueId GetPrefixes(ValueId value) const;
  ValueId CopyFromLastRow(const Grouping& runs, ValueId value) const;
  ValueId CopyFromFirstRow(const Grouping& runs, ValueId value) const;
  // The prefix sum at the row `offset` rows away, clamped to the partition.
  ValueId GetPrefixAt(ValueId prefix, int64_t offset) const;
  ValueId GetPrefixBefore(const Grouping& runs, ValueId prefix) const;
  SecretValue CombineFollowing(const SecretValue& value, uint64_t row_count, const Combiner& combine) const;

  const SecureContext& context_;
  ProgramBuilder& builder_;
  Grouping partitions_;
  Grouping peers_;
};

}  // namespace tercet
