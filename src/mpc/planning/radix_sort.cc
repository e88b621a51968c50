#include "mpc/planning/radix_sort.h"

#include <fmt/format.h>

#include "mpc/circuits/integer_circuits.h"
#include "mpc/protocols/sort.h"

namespace tercet {
namespace {

constexpr size_t kDigitWidth = 2;
constexpr uint64_t kIndexesPerDigit = 16;
constexpr uint64_t kRoundsPerDigit = 9;

ValueId AddDigit(ProgramBuilder& builder, ValueId key, size_t first_bit) {
  const size_t key_width = builder.GetBitWidth(key);
  return builder.AddCircuit(fmt::format("radix digit {}", first_bit), {key}, [&] {
    CircuitBuilder circuit;
    return circuit.Finish(
        SliceWord(circuit.AddInput(key_width), first_bit, std::min(kDigitWidth, key_width - first_bit)));
  });
}

// 1 in the rows in which `digit` equals `value`, else 0. Arithmetic.
ValueId AddIndicator(ProgramBuilder& builder, ValueId digit, size_t value) {
  const size_t bit_width = builder.GetBitWidth(digit);
  const ValueId is_equal = builder.AddCircuit(fmt::format("radix indicator {}", value), {digit}, [&] {
    CircuitBuilder circuit;
    return circuit.Finish(
        {TestEqual(circuit, circuit.AddInput(bit_width), MakeConstantWord(value, bit_width))});
  });
  return builder.AddArithmetic(is_equal, false);
}

// Plane `plane` of the reflected binary code of `key`. Local.
ValueId AddGrayCodePlane(ProgramBuilder& builder, ValueId key, size_t plane) {
  const size_t key_width = builder.GetBitWidth(key);
  return builder.AddCircuit(fmt::format("Gray code plane {}", plane), {key}, [&] {
    CircuitBuilder circuit;
    return circuit.Finish({circuit.XorAll(SliceWord(circuit.AddInput(key_width), plane, 2))});
  });
}

// `order`, followed by a move to the destinations that `get_destinations` derives from the reordered `digit`.
ValueId AddRadixPass(ProgramBuilder& builder, std::optional<ValueId> order, ValueId digit,
                     const std::function<ValueId(ValueId)>& get_destinations) {
  if (!order) return builder.AddPlacement(get_destinations(digit));
  return builder.AddPlacement(
      builder.AddPermute(*order, get_destinations(builder.AddPermute(*order, digit)), true));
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
  std::optional<ValueId> order;
  for (size_t bit = 0; bit < builder.GetBitWidth(key); bit += kDigitWidth) {
    order = AddRadixPass(builder, order, AddDigit(builder, key, bit),
                         [&](ValueId digit) { return AddDigitDestinations(builder, digit); });
  }
  return order.value();
}

// A first row goes to rank - 1, and row i otherwise to row_count - (i + 1 - rank).
ValueId AddReflectedDestinations(ProgramBuilder& builder, ValueId bit, bool first_value) {
  const ValueId converted = builder.AddArithmetic(bit, false);
  const ValueId is_first = first_value ? converted : builder.AddLinear({{-1, converted}}, 1);
  const ValueId is_last = builder.AddLinear({{-1, is_first}}, 1);
  return builder.AddLinear({{1, builder.AddPrefixSum(is_first)},
                            {builder.GetShape(bit).row_count, is_last},
                            {-1, builder.AddRowIndexProduct(is_last)}},
                           -1);
}

// A pass reverses the rows in which its plane is 1, as the Gray code reverses the lower planes.
ValueId AddReflectedRadixSort(ProgramBuilder& builder, ValueId key, std::optional<ValueId> initial_order) {
  std::optional<ValueId> order = initial_order;
  for (size_t plane = 0; plane < builder.GetBitWidth(key); ++plane) {
    order = AddRadixPass(builder, order, AddGrayCodePlane(builder, key, plane),
                         [&](ValueId bit) { return AddReflectedDestinations(builder, bit, false); });
  }
  return order.value();
}

}  // namespace tercet
