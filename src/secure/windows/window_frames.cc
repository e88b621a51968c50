#include "secure/windows/window_frames.h"

#include <algorithm>
#include <cstdlib>

#include "secure/vectors.h"

namespace tercet {
namespace {

bool IsEmpty(const WindowFrame& frame) { return frame.start && frame.end && *frame.start > *frame.end; }

}  // namespace

WindowFrames::WindowFrames(const SecureContext& context, const Grouping& partitions, const Grouping& peers)
    : context_(context), builder_(context.GetBuilder()), partitions_(partitions), peers_(peers) {}

ValueId WindowFrames::Shift(ValueId value, int64_t offset) const {
  return ShiftRows(builder_, value, offset, partitions_.GetScope());
}

ValueId WindowFrames::GetPrefixes(ValueId value) const {
  return SumPrefixes(builder_, value, partitions_.GetScope());
}

ValueId WindowFrames::CopyFromLastRow(const Grouping& runs, ValueId value) const {
  return runs.SpreadGroups(
      builder_.AddMask(context_.GetRows(GetShape()).GetBit(runs.IsGroup()), runs.TakeLast(value)));
}

ValueId WindowFrames::CopyFromFirstRow(const Grouping& runs, ValueId value) const {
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

ValueId WindowFrames::GetPrefixBefore(const Grouping& runs, ValueId prefix) const {
  return CopyFromFirstRow(runs, Shift(prefix, -1));
}

ValueId WindowFrames::GetPrefixAt(ValueId prefix, int64_t offset) const {
  if (offset == 0 || offset == -1) return Shift(prefix, offset);
  const ValueId clamped =
      offset < 0 ? GetPrefixBefore(partitions_, prefix) : CopyFromLastRow(partitions_, prefix);
  const ValueId correction = SubtractVectors(builder_, Shift(prefix, offset), clamped);
  return AddVectors(
      builder_,
      {clamped, builder_.AddMask(context_.GetRows(GetShape()).GetBit(HasRowAt(offset)), correction)});
}

ValueId WindowFrames::SumFrames(ValueId value, const WindowFrame& frame) const {
  if (IsEmpty(frame)) return SubtractVectors(builder_, value, value);
  if (frame.excludes_current_row)
    return SubtractVectors(builder_, SumFrames(value, {frame.is_range, frame.start, frame.end}), value);
  const ValueId prefix = GetPrefixes(value);
  const auto get_through_end = [&] {
    if (!frame.end) return CopyFromLastRow(partitions_, prefix);
    return frame.is_range ? CopyFromLastRow(peers_, prefix) : GetPrefixAt(prefix, *frame.end);
  };
  const auto get_before_start = [&] {
    if (!frame.start) return GetPrefixBefore(partitions_, prefix);
    return frame.is_range ? GetPrefixBefore(peers_, prefix) : GetPrefixAt(prefix, *frame.start - 1);
  };
  const ValueId through_end = get_through_end();
  return SubtractVectors(builder_, through_end, get_before_start());
}

ValueId WindowFrames::CountRows(const WindowFrame& frame) const {
  return SumFrames(context_.GetIndicator(GetShape(), {}), frame);
}

ValueId WindowFrames::GetRank() const {
  const ValueId prefix = GetPrefixes(context_.GetIndicator(GetShape(), {}));
  return builder_.AddLinear(
      {{1, GetPrefixBefore(peers_, prefix)}, {-1, GetPrefixBefore(partitions_, prefix)}}, 1);
}

ValueId WindowFrames::GetDenseRank() const {
  const ValueId is_peer_end = builder_.AddArithmetic(peers_.GetGroupEnds(), false);
  return builder_.AddLinear({{1, SumFrames(is_peer_end, {.is_range = false, .end = -1})}}, 1);
}

Condition WindowFrames::HasRowAt(int64_t offset) const {
  const size_t row_count = GetMaxRowCount();
  const size_t distance = std::abs(offset);
  if (distance >= row_count) return kFalseCondition;
  if (distance == 0) return {};
  const RowOperations rows = context_.GetRows(GetShape());
  if (distance == 1) {
    const ValueId has_next = rows.GetBit(rows.Negate({.terms = {partitions_.GetGroupEnds()}}));
    return {.terms = {offset > 0 ? has_next : Shift(has_next, -1)}};
  }
  const SecretValue available = MakeArithmeticValue(CountRows(offset < 0 ? kUpToCurrentRow : kFromCurrentRow),
                                                    kBigintType, {1, row_count});
  return rows.TestTrue(rows.Compare(">", available, MakeConstantValue(BigInt(distance), kBigintType)));
}

SecretValue WindowFrames::ShiftValue(const SecretValue& value, int64_t offset) const {
  const SecretValue shifted =
      MapValue(builder_, GetShape(), value, [&](ValueId rows) { return Shift(rows, offset); });
  return context_.GetRows(GetShape()).Restrict(shifted, HasRowAt(offset));
}

SecretValue WindowFrames::GetFirstValue(const SecretValue& value, const WindowFrame& frame) const {
  if (IsEmpty(frame)) return MakeConstantValue({}, value.type);
  const Grouping& runs = frame.is_range && frame.start ? peers_ : partitions_;
  SecretValue first =
      MapValue(builder_, GetShape(), value, [&](ValueId rows) { return CopyFromFirstRow(runs, rows); });
  if (!frame.is_range && frame.start) {
    const SecretValue shifted = ShiftValue(value, *frame.start);
    first = *frame.start >= 0 ? shifted
                              : context_.GetRows(GetShape()).Select(HasRowAt(*frame.start), shifted, first);
  }
  return context_.GetRows(GetShape()).Restrict(first, HasRowAt(std::min<int64_t>(frame.end.value_or(0), 0)));
}

SecretValue WindowFrames::GetLastValue(const SecretValue& value, const WindowFrame& frame) const {
  if (IsEmpty(frame)) return MakeConstantValue({}, value.type);
  const Grouping& runs = frame.is_range && frame.end ? peers_ : partitions_;
  SecretValue last =
      MapValue(builder_, GetShape(), value, [&](ValueId rows) { return CopyFromLastRow(runs, rows); });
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
  const SecretValue running = partitions_.ScanGroups(value, combine);
  if (!frame.start) return GetLastValue(running, frame);
  if (frame.is_range && frame.end) return GetLastValue(peers_.ScanGroups(value, combine), frame);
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
