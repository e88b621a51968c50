#include "secure/equality_grouping.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "common/error.h"
#include "common/security_parameters.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/planning/radix_sort.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// The second sort costs as many bytes as about 8 key bits in the first.
constexpr size_t kMinimumSavedWidth = 12;
// With fewer rows, the saved bytes are worth less than the rounds of the second sort.
constexpr size_t kMinimumRowCount = size_t{1} << 16;

// All entries of the matrix are independent. The differences between three keys are linearly independent, so
// they all map to zero with probability at most 2^(-2 short_key_width). A Toeplitz matrix would not ensure
// that.
Circuit BuildShortKeyCircuit(uint64_t seed, size_t key_width, size_t short_key_width) {
  CircuitBuilder circuit;
  const Word key = circuit.AddInput(key_width);
  Word short_key = SliceWord(key, 0, short_key_width);
  for (size_t column = short_key_width; column < key_width; ++column) {
    const std::string entries = ComputeSha256(fmt::format("short key {} {}", seed, column));
    for (size_t row = 0; row < short_key_width; ++row) {
      if ((static_cast<uint8_t>(entries.at(row / 8)) >> (row % 8) & 1) != 0)
        short_key[row] = circuit.Xor(short_key[row], key[column]);
    }
  }
  return circuit.Finish(short_key);
}

}  // namespace

size_t GetShortKeyWidth(Shape shape) {
  const BigInt triple_bound = BigInt(shape.GetTotalRowCount()) * shape.row_count * shape.row_count / 6 + 1;
  return (kTableSecurityBits + GetBitLength(triple_bound) + 1) / 2;
}

Grouping GroupByShortKey(ProgramBuilder& builder, ValueId key, size_t short_key_width,
                         const EqualityGroupingOptions& options) {
  const RowOperations rows(builder, builder.GetShape(key));
  const size_t key_width = builder.GetBitWidth(key);
  Check(short_key_width < key_width && short_key_width + options.ordered_plane_count <= key_width,
        "short_key_width leaves too few high planes of the key");
  const size_t high_width = key_width - short_key_width;
  const ValueId short_key =
      builder.AddCircuit(fmt::format("short key {} {}", options.hash_seed, short_key_width), {key},
                         [&] { return BuildShortKeyCircuit(options.hash_seed, key_width, short_key_width); });
  const ValueId by_short_key = builder.AddSort(short_key);
  const ValueId high_planes =
      builder.AddPermute(by_short_key, rows.SliceBits(key, short_key_width, high_width));
  const ValueId differs_from_next = Grouping::FindRuns(builder, high_planes).GetGroupEnds();
  const ValueId parity = ShiftRows(builder, builder.AddPrefixSum(differs_from_next), -1);

  const size_t ordered_count = options.ordered_plane_count;
  const ValueId digit =
      ordered_count == 0
          ? parity
          : rows.ConcatenateBits(
                {parity, rows.SliceBits(high_planes, high_width - ordered_count, ordered_count)});
  const ValueId sort =
      builder.AddPlacement(builder.AddPermute(by_short_key, AddDigitDestinations(builder, digit), true));
  const ValueId group_key = rows.ConcatenateBits({short_key, builder.AddPermute(by_short_key, parity, true)});
  const ValueId is_group_end =
      Grouping::FindRuns(builder, builder.AddPermute(sort, group_key)).GetGroupEnds();
  return {builder, sort, is_group_end, BuildCompaction(builder, is_group_end),
          options.max_group_size.value_or(SIZE_MAX)};
}

Grouping GroupByEquality(ProgramBuilder& builder, ValueId key, const EqualityGroupingOptions& options) {
  const Shape shape = builder.GetShape(key);
  const size_t short_key_width = GetShortKeyWidth(shape);
  const bool spans_partitions = options.scope == RowScope::kTable && shape.partition_count > 1;
  if (spans_partitions || shape.GetTotalRowCount() < kMinimumRowCount ||
      builder.GetBitWidth(key) < short_key_width + kMinimumSavedWidth) {
    return Grouping::SortByKey(builder, key, options.max_group_size, options.scope);
  }
  return GroupByShortKey(builder, key, short_key_width, options);
}

}  // namespace tercet
