#include "secure/windows/window_frames.h"

#include <algorithm>
#include <cstdlib>

#include "secure/vectors.h"

namespace tercet {
namespace {

bool IsEmpty(const WindowFrame& frame) { return frame.start && frame.end && *frame.start > *frame.end; }

}  // namespace

ValueId WindowFrames::SumFrames(ValueId value, const WindowFrame& frame) const {
  if (IsEmpty(frame)) return SubtractVectors(builder_, value, value);
  if (frame.excludes_current_row)
    return SubtractVectors(builder_, SumFrames(value, {frame.is_range, frame.start, frame.end}), value);
  return SumContiguousFrames(value, frame);
}

ValueId WindowFrames::CountRows(const WindowFrame& frame) const {
  return SumFrames(context_.GetIndicator(GetShape(), GetSummandMask()), frame);
}

Condition WindowFrames::HasRowAt(int64_t offset) const {
  const size_t row_count = GetMaxRowCount();
  const size_t distance = std::abs(offset);
  if (distance >= row_count) return kFalseCondition;
  if (distance == 0) return {};
  if (distance == 1) return HasNeighbor(offset);
  const RowOperations rows = context_.GetRows(GetShape());
  const SecretValue available = MakeArithmeticValue(CountRows(offset < 0 ? kUpToCurrentRow : kFromCurrentRow),
                                                    kBigintType, {1, row_count});
  return rows.TestTrue(
      rows.Compare(Function::kGreater, available, MakeConstantValue(BigInt(distance), kBigintType)));
}

SecretValue WindowFrames::ShiftValue(const SecretValue& value, int64_t offset) const {
  const SecretValue shifted =
      MapValue(builder_, GetShape(), value, [&](ValueId rows) { return Shift(rows, offset); });
  return context_.GetRows(GetShape()).Restrict(shifted, HasRowAt(offset));
}

SecretValue WindowFrames::GetFirstValue(const SecretValue& value, const WindowFrame& frame) const {
  if (IsEmpty(frame)) return MakeConstantValue({}, value.type);
  const Run run = frame.is_range && frame.start ? Run::kPeers : Run::kPartition;
  SecretValue first =
      MapValue(builder_, GetShape(), value, [&](ValueId rows) { return CopyFromFirstRow(run, rows); });
  if (!frame.is_range && frame.start) {
    const SecretValue shifted = ShiftValue(value, *frame.start);
    first = *frame.start >= 0 ? shifted
                              : context_.GetRows(GetShape()).Select(HasRowAt(*frame.start), shifted, first);
  }
  return context_.GetRows(GetShape()).Restrict(first, HasRowAt(std::min<int64_t>(frame.end.value_or(0), 0)));
}

SecretValue WindowFrames::GetLastValue(const SecretValue& value, const WindowFrame& frame) const {
  if (IsEmpty(frame)) return MakeConstantValue({}, value.type);
  const Run run = frame.is_range && frame.end ? Run::kPeers : Run::kPartition;
  SecretValue last =
      MapValue(builder_, GetShape(), value, [&](ValueId rows) { return CopyFromLastRow(run, rows); });
  if (!frame.is_range && frame.end) {
    const SecretValue shifted = ShiftValue(value, *frame.end);
    last =
        *frame.end <= 0 ? shifted : context_.GetRows(GetShape()).Select(HasRowAt(*frame.end), shifted, last);
  }
  return context_.GetRows(GetShape()).Restrict(last, HasRowAt(std::max<int64_t>(frame.start.value_or(0), 0)));
}

// Combines each row with the `row_count` - 1 rows after it in its partition, in O(log row_count) steps.
SecretValue WindowFrames::CombineFollowing(const SecretValue& value, uint64_t row_count,
                                           const Combiner& combine) const {
  if (row_count == 1) return value;
  const auto half = static_cast<int64_t>(row_count / 2);
  const SecretValue halves = CombineFollowing(value, half, combine);
  const SecretValue doubled = combine(GetShape(), halves, ShiftValue(halves, half));
  return row_count % 2 == 0 ? doubled : combine(GetShape(), doubled, ShiftValue(value, 2 * half));
}

SecretValue WindowFrames::CombineFrames(const SecretValue& value, const WindowFrame& frame,
                                        const Combiner& combine) const {
  if (IsEmpty(frame)) return MakeConstantValue({}, value.type);
  if (frame.excludes_current_row) {
    const SecretValue earlier =
        CombineFrames(value, {.is_range = false, .start = frame.start, .end = -1}, combine);
    return combine(GetShape(), earlier,
                   CombineFrames(value, {.is_range = false, .start = 1, .end = frame.end}, combine));
  }
  const SecretValue running = ScanRuns(Run::kPartition, value, combine);
  if (!frame.start) return GetLastValue(running, frame);
  if (frame.is_range && frame.end) return GetLastValue(ScanRuns(Run::kPeers, value, combine), frame);
  const auto row_count = static_cast<int64_t>(GetMaxRowCount());
  const int64_t start = std::clamp(*frame.start, -row_count, row_count);
  const int64_t end = std::clamp(frame.end.value_or(row_count), -row_count, row_count);
  if (!frame.end) return GetFirstValue(CombineFollowing(value, row_count, combine), frame);
  SecretValue whole_frames = ShiftValue(CombineFollowing(value, end - start + 1, combine), start);
  if (start >= 0) return whole_frames;
  // A frame that the start of the partition cuts off is a running combination.
  return context_.GetRows(GetShape()).Select(HasRowAt(start), whole_frames, GetLastValue(running, frame));
}

}  // namespace tercet
