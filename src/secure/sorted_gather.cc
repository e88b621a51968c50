#include "secure/sorted_gather.h"

#include <algorithm>

#include "mpc/circuits/lookup_circuit.h"
#include "secure/grouping.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// RepartitionRows for one vector, padded with zeros.
ValueId Distribute(ProgramBuilder& builder, ValueId value, size_t partition_count) {
  const Shape shape = builder.GetShape(value);
  if (shape.partition_count == partition_count) return value;
  return builder.AddExchange(PadRows(builder, value, RoundUpToMultiple(shape.row_count, partition_count)),
                             partition_count);
}

// The inverse of Distribute for a vector of `shape`, whose rows begin at `first_row` of `value`.
ValueId Undistribute(ProgramBuilder& builder, ValueId value, size_t first_row, Shape shape) {
  const size_t partition_count = builder.GetShape(value).partition_count;
  if (shape.partition_count == partition_count) return SliceRows(builder, value, first_row, shape.row_count);
  const size_t row_count =
      RoundUpToMultiple(shape.row_count, partition_count) / partition_count * shape.partition_count;
  const ValueId padded =
      builder.AddExchange(SliceRows(builder, value, first_row, row_count), shape.partition_count);
  return SliceRows(builder, padded, 0, shape.row_count);
}

// `low_bit` sorts a target after the sources that start at its index.
Block MakeIndexKeys(const SecureContext& context, ValueId indexes, int low_bit, uint64_t max_index) {
  ProgramBuilder& builder = context.GetBuilder();
  const SecretValue key = MakeArithmeticValue(builder.AddLinear({{2, indexes}}, low_bit), kBigintType,
                                              {0, BigInt(max_index) * 2 + 1});
  return KeepBooleanForms(builder, {.shape = builder.GetShape(indexes), .columns = {{0, key}}});
}

// The inputs are `case_count` pairs of a flag and a word. The output is the XOR of the flagged words.
Circuit BuildSelectionCircuit(size_t case_count, size_t bit_width) {
  CircuitBuilder circuit;
  Word flags;
  std::vector<Word> planes(bit_width);
  for (size_t index = 0; index < case_count; ++index) {
    flags.push_back(circuit.AddInput(1).front());
    for (Word& plane : planes) plane.push_back(circuit.AddInput(1).front());
  }
  Word output;
  for (const Word& plane : planes) output.push_back(circuit.SumProducts(flags, plane));
  return circuit.Finish(output);
}

// Moves the low `kept_width` planes of each row down by `distance` times the number in its other planes. One
// sum of products per plane serves all distances.
ValueId ShiftByDigit(ProgramBuilder& builder, ValueId planes, size_t kept_width, int64_t distance) {
  const RowOperations rows(builder, builder.GetShape(planes));
  const size_t digit_width = builder.GetBitWidth(planes) - kept_width;
  const ValueId flags =
      builder.AddCircuit("decode digit", {rows.SliceBits(planes, kept_width, digit_width)}, [&] {
        CircuitBuilder circuit;
        const Word digit = circuit.AddInput(digit_width);
        return circuit.Finish(DecodeWord(circuit, digit));
      });
  const ValueId kept = rows.SliceBits(planes, 0, kept_width);
  const size_t digit_count = builder.GetBitWidth(flags);
  std::vector<ValueId> cases;
  for (size_t digit = 0; digit < digit_count; ++digit) {
    for (const ValueId value : {rows.SliceBits(flags, digit, 1), kept})
      cases.push_back(ShiftRows(builder, value, -distance * static_cast<int64_t>(digit)));
  }
  return builder.AddCircuit("sum of flagged words", cases,
                            [&] { return BuildSelectionCircuit(digit_count, kept_width); });
}

// One plane of `row_count` rows that is 1 in each row i + shifts[i]. Rows move by the highest digit of their
// shift first, so they never collide if `shifts` does not decrease.
ValueId MarkShiftedRows(ProgramBuilder& builder, ValueId shifts, size_t row_count) {
  const RowOperations sources(builder, builder.GetShape(shifts));
  ValueId planes = PadRows(builder, sources.ConcatenateBits({sources.GetBit({}), shifts}), row_count);
  constexpr size_t kDigitWidth = 3;
  for (size_t shift_width = builder.GetBitWidth(shifts); shift_width > 0;) {
    shift_width -= std::min(shift_width, kDigitWidth);
    planes = ShiftByDigit(builder, planes, shift_width + 1, int64_t{1} << shift_width);
  }
  return planes;
}

}  // namespace

InterleavedRows::InterleavedRows(const SecureContext& context, const std::vector<Block>& parts,
                                 RowScope scope, const std::function<ValueId(const Block&)>& build_key)
    : builder_(&context.GetBuilder()), scope_(scope) {
  const std::vector<Block> distributed =
      scope == RowScope::kTable ? DistributeForSort(context, parts) : parts;
  std::ranges::transform(parts, std::back_inserter(part_shapes_), &Block::shape);
  std::ranges::transform(distributed, std::back_inserter(distributed_shapes_), &Block::shape);
  sort_.emplace(*builder_, build_key(ConcatenateBlocks(*builder_, distributed)), scope);
}

InterleavedRows::InterleavedRows(ProgramBuilder& builder, ValueId starts, size_t target_count)
    : builder_(&builder),
      scope_(RowScope::kPartition),
      part_shapes_{builder.GetShape(starts), {builder.GetShape(starts).partition_count, target_count}},
      distributed_shapes_(part_shapes_) {
  const ValueId is_source = MarkShiftedRows(builder, starts, part_shapes_.front().row_count + target_count);
  separation_ = BuildCompaction(builder, is_source);
}

ValueId InterleavedRows::Sort(ValueId value) const {
  return sort_ ? sort_->Sort(value) : builder_->AddPermute(separation_, ReverseTargets(value), true);
}

ValueId InterleavedRows::Unsort(ValueId sorted) const {
  return sort_ ? sort_->Unsort(sorted) : ReverseTargets(builder_->AddPermute(separation_, sorted));
}

ValueId InterleavedRows::ReverseTargets(ValueId value) const {
  return builder_->AddRows({{value, part_shapes_.front().row_count},
                            {ReverseRows(*builder_, value), part_shapes_.back().row_count}});
}

std::vector<ValueId> InterleavedRows::SumEarlierRows(const std::map<size_t, ValueId>& values) const {
  ProgramBuilder& builder = *builder_;
  std::vector<RowSegment> segments;
  for (size_t part = 0; part < part_shapes_.size(); ++part) {
    const auto [partition_count, row_count] = distributed_shapes_[part];
    segments.push_back({.count = row_count});
    if (values.contains(part))
      segments.back().source =
          PadRows(builder, Distribute(builder, values.at(part), partition_count), row_count);
  }
  const ValueId sums = Unsort(SumPrefixes(builder, Sort(builder.AddRows(segments)), scope_));
  std::vector<ValueId> results;
  for (size_t part = 0, first_row = 0; part < segments.size(); first_row += segments[part++].count)
    results.push_back(Undistribute(builder, sums, first_row, part_shapes_[part]));
  return results;
}

SortedGather::SortedGather(const SecureContext& context, ValueId starts, ValueId indexes, uint64_t max_index,
                           RowScope scope)
    : builder_(&context.GetBuilder()),
      scope_(scope),
      order_(context,
             {MakeIndexKeys(context, starts, 0, max_index), MakeIndexKeys(context, indexes, 1, max_index)},
             scope,
             [&](const Block& rows) { return context.GetRows(rows.shape).GetBits(rows.columns.at(0)); }) {}

SortedGather::SortedGather(const SecureContext& context, ValueId starts, size_t index_count)
    : builder_(&context.GetBuilder()),
      scope_(RowScope::kPartition),
      order_(*builder_,
             context.GetRows(builder_->GetShape(starts))
                 .GetBits(MakeArithmeticValue(starts, kBigintType, {0, index_count})),
             index_count) {}

ValueId SortedGather::CopyToTargets(ValueId source_value) const {
  const ValueId previous = ShiftRows(*builder_, source_value, -1, scope_);
  return order_.SumEarlierRows({{0, SubtractVectors(*builder_, source_value, previous)}}).back();
}

ValueId SortedGather::SumToSources(ValueId target_value) const {
  ProgramBuilder& builder = *builder_;
  const ValueId prefixes = order_.SumEarlierRows({{1, target_value}}).front();
  const ValueId total = SumRows(builder, target_value, scope_);
  const ValueId suffixes =
      SubtractVectors(builder, RepeatSum(builder, total, builder.GetShape(prefixes), scope_), prefixes);
  return SubtractVectors(builder, suffixes, ShiftRows(builder, suffixes, 1, scope_));
}

}  // namespace tercet
