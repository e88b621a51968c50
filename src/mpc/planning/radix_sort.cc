#include "mpc/planning/radix_sort.h"

#include <format>

#include "mpc/circuits/integer_circuits.h"
#include "mpc/protocols/sort.h"

namespace tercet {
namespace {

constexpr size_t kDigitWidth = 2;
constexpr uint64_t kIndexesPerDigit = 16;
constexpr uint64_t kRoundsPerDigit = 9;

ValueId AddDigit(ProgramBuilder& builder, ValueId key, size_t first_bit) {
  const size_t key_width = builder.GetBitWidth(key);
  return builder.AddCircuit(std::format("radix digit {}", first_bit), {key}, [&] {
    CircuitBuilder circuit;
    return circuit.Finish(
        SliceWord(circuit.AddInput(key_width), first_bit, std::min(kDigitWidth, key_width - first_bit)));
  });
}

// 1 in the rows in which `digit` equals `value`, else 0. Arithmetic.
ValueId AddIndicator(ProgramBuilder& builder, ValueId digit, size_t value) {
  const size_t bit_width = builder.GetBitWidth(digit);
  const ValueId is_equal = builder.AddCircuit(std::format("radix indicator {}", value), {digit}, [&] {
    CircuitBuilder circuit;
    return circuit.Finish(
        {TestEqual(circuit, circuit.AddInput(bit_width), MakeConstantWord(value, bit_width))});
  });
  return builder.AddArithmetic(is_equal, false);
}

}  // namespace

ValueId AddDigitDestinations(ProgramBuilder& builder, ValueId digit) {
  const size_t row_count = builder.GetShape(digit).row_count;
  std::vector<RowSegment> segments(size_t{1} << builder.GetBitWidth(digit), {.count = row_count});
  std::vector<std::pair<BigInt, ValueId>> other_indicators;
  for (size_t value = 1; value < segments.size(); ++value) {
    segments[value].source = AddIndicator(builder, digit, value);
    other_indicators.emplace_back(-1, *segments[value].source);
  }
  segments[0].source = builder.AddLinear(other_indicators, 1);
  const ValueId indicators = builder.AddRows(segments);
  const ValueId ranks =
      builder.AddRowSum(builder.AddProducts({{indicators, builder.AddPrefixSum(indicators)}}), row_count);
  return builder.AddLinear({{1, ranks}}, -1);
}

bool IsRadixSortCheaper(size_t key_width, Operation sort) {
  if (key_width == 0) return false;
  sort.factor_pairs = {PairRotation{{0}}, PairRotation{{1}}, PairRotation{{2}}};
  const ProtocolCost sort_cost = DeclareSortByKey({}, key_width, sort);
  const uint64_t digit_cost =
      GetPackedSize(sort.shape.GetTotalRowCount(), kIndexesPerDigit * sort.bit_width) +
      kRoundsPerDigit * kBytesPerRound;
  return key_width * digit_cost / kDigitWidth <
         sort_cost.GetTotalBytes() * sort.shape.partition_count + sort_cost.round_count * kBytesPerRound;
}

ValueId AddRadixSort(ProgramBuilder& builder, ValueId key) {
  ValueId permutation = builder.AddPlacement(AddDigitDestinations(builder, AddDigit(builder, key, 0)));
  for (size_t bit = kDigitWidth; bit < builder.GetBitWidth(key); bit += kDigitWidth) {
    const ValueId destinations =
        AddDigitDestinations(builder, builder.AddPermute(permutation, AddDigit(builder, key, bit)));
    permutation = builder.AddPlacement(builder.AddPermute(permutation, destinations, true));
  }
  return permutation;
}

}  // namespace tercet
