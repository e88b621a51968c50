#include "secure/windows/sorted_frames.h"

#include "secure/vectors.h"

namespace tercet {

ValueId SortedFrames::Shift(ValueId value, int64_t offset) const {
  return ShiftRows(builder_, value, offset, partitions_.GetScope());
}

ValueId SortedFrames::GetPrefixes(ValueId value) const {
  return SumPrefixes(builder_, value, partitions_.GetScope());
}

ValueId SortedFrames::CopyFromLastRow(Run run, ValueId value) const {
  const Grouping& runs = GetRuns(run);
  return runs.SpreadGroups(
      builder_.AddMask(context_.GetRows(GetShape()).GetBit(runs.IsGroup()), runs.TakeLast(value)));
}

ValueId SortedFrames::CopyFromFirstRow(Run run, ValueId value) const {
  const Grouping& runs = GetRuns(run);
  const RowOperations rows = context_.GetRows(GetShape());
  ValueId first_rows = 0;
  if (runs.GetScope() == RowScope::kTable) {
    const ValueId continues_run = Shift(rows.GetBit(rows.Negate({.terms = {runs.GetGroupEnds()}})), -1);
    first_rows =
        runs.SumGroups(builder_.AddMask(rows.GetBit(rows.Negate({.terms = {continues_run}})), value));
  } else {
    // A run's first row follows the last row of the run before it.
    first_rows =
        builder_.AddRows({{.source = value, .count = 1},
                          {.source = runs.TakeLast(Shift(value, 1)), .count = GetShape().row_count - 1}});
  }
  return runs.SpreadGroups(builder_.AddMask(rows.GetBit(runs.IsGroup()), first_rows));
}

ValueId SortedFrames::GetPrefixBefore(Run run, ValueId prefix) const {
  return CopyFromFirstRow(run, Shift(prefix, -1));
}

ValueId SortedFrames::GetPrefixAt(ValueId prefix, int64_t offset) const {
  if (offset == 0 || offset == -1) return Shift(prefix, offset);
  const ValueId clamped =
      offset < 0 ? GetPrefixBefore(Run::kPartition, prefix) : CopyFromLastRow(Run::kPartition, prefix);
  const ValueId correction = SubtractVectors(builder_, Shift(prefix, offset), clamped);
  return AddVectors(
      builder_,
      {clamped, builder_.AddMask(context_.GetRows(GetShape()).GetBit(HasRowAt(offset)), correction)});
}

ValueId SortedFrames::SumContiguousFrames(ValueId value, const WindowFrame& frame) const {
  const ValueId prefix = GetPrefixes(value);
  const auto get_through_end = [&] {
    if (!frame.end) return CopyFromLastRow(Run::kPartition, prefix);
    return frame.is_range ? CopyFromLastRow(Run::kPeers, prefix) : GetPrefixAt(prefix, *frame.end);
  };
  const auto get_before_start = [&] {
    if (!frame.start) return GetPrefixBefore(Run::kPartition, prefix);
    return frame.is_range ? GetPrefixBefore(Run::kPeers, prefix) : GetPrefixAt(prefix, *frame.start - 1);
  };
  const ValueId through_end = get_through_end();
  return SubtractVectors(builder_, through_end, get_before_start());
}

ValueId SortedFrames::GetRank() const {
  const ValueId prefix = GetPrefixes(context_.GetIndicator(GetShape(), {}));
  return builder_.AddLinear(
      {{1, GetPrefixBefore(Run::kPeers, prefix)}, {-1, GetPrefixBefore(Run::kPartition, prefix)}}, 1);
}

ValueId SortedFrames::GetDenseRank() const {
  const ValueId is_peer_end = builder_.AddArithmetic(peers_.GetGroupEnds(), false);
  return builder_.AddLinear({{1, SumFrames(is_peer_end, {.is_range = false, .end = -1})}}, 1);
}

Condition SortedFrames::HasNeighbor(int64_t offset) const {
  const RowOperations rows = context_.GetRows(GetShape());
  const ValueId has_next = rows.GetBit(rows.Negate({.terms = {partitions_.GetGroupEnds()}}));
  return {.terms = {offset > 0 ? has_next : Shift(has_next, -1)}};
}

}  // namespace tercet
