// The frames of rows that are sorted by partition and order: prefix sums, shifts and scans.
#pragma once

#include "secure/windows/window_frames.h"

namespace tercet {

class SortedFrames final : public WindowFrames {
 public:
  // Each run of `peers` lies within one run of `partitions`. `context` must outlive the object.
  SortedFrames(const SecureContext& context, const Grouping& partitions, const Grouping& peers)
      : WindowFrames(context, partitions.GetShape(), partitions.GetMaxGroupSize()),
        partitions_(partitions),
        peers_(peers) {}

  // Invalid rows form partitions of their own.
  Condition GetSummandMask() const override { return {}; }
  ValueId GetRank() const override;
  ValueId GetDenseRank() const override;

 protected:
  ValueId Shift(ValueId value, int64_t offset) const override;
  Condition HasNeighbor(int64_t offset) const override;
  ValueId SumContiguousFrames(ValueId value, const WindowFrame& frame) const override;
  ValueId CopyFromFirstRow(Run run, ValueId value) const override;
  ValueId CopyFromLastRow(Run run, ValueId value) const override;
  SecretValue ScanRuns(Run run, const SecretValue& value, const Combiner& combine) const override {
    return GetRuns(run).ScanGroups(value, combine);
  }

 private:
  const Grouping& GetRuns(Run run) const { return run == Run::kPeers ? peers_ : partitions_; }
  ValueId GetPrefixes(ValueId value) const;
  // The prefix sum at the row `offset` rows away, clamped to the partition.
  ValueId GetPrefixAt(ValueId prefix, int64_t offset) const;
  ValueId GetPrefixBefore(Run run, ValueId prefix) const;

  Grouping partitions_;
  Grouping peers_;
};

}  // namespace tercet
