#include "mpc/protocols/sort_plan.h"

#include <algorithm>

#include "mpc/circuits/digit_comparison.h"
#include "mpc/protocols/builtin_circuits.h"
#include "mpc/protocols/roles.h"

namespace tercet {
namespace {

constexpr size_t kMaximumBlockDigitCount = 16;
// A sort's passes are dependent, so a deep comparator lengthens the critical path of the whole batch. Each of
// its rounds beyond those of a blocked comparator must save this much (journal/oblivious_sort.md).
constexpr uint64_t kBytesPerExtraRound = uint64_t{8} << 20;
// Encoded keys take more than twice the CPU time, which a small sort's bytes are not worth.
constexpr size_t kMinimumEncodedRowCount = size_t{1} << 16;
// Bounds the memory of a task to about 1.5 GiB: a pass holds about 12 copies of the encoded keys.
constexpr size_t kMaximumEncodedBitCount = size_t{1} << 30;

size_t GetDepth(const CircuitSchedule& circuit) { return circuit.GetSumCounts().size(); }

// A pass may spend as many bytes as its rounds are worth. The last passes of a large sort, in which few rows
// are unfinished, may keep half the size of the first.
SortParameters ChooseSortParameters(size_t bit_width, const Operation& sort) {
  const CircuitSchedule& comparator = *GetComparator(bit_width, 2);
  const auto [limit, tolerance, offset] = std::get<operation::Sort>(sort.parameters);
  const uint64_t pass_bits = 8 * kBytesPerRound * (GetDepth(comparator) + 1);
  const uint64_t comparison_bits = kPartyCount * (comparator.GetMessageBytes(8) + 1);
  return {sort.shape.row_count, limit,
          std::max<size_t>(pass_bits / comparison_bits / sort.shape.partition_count, (limit - offset) / 2),
          tolerance, offset};
}

std::vector<const CircuitSchedule*> ListComparators(size_t bit_width) {
  return {GetComparator(bit_width, 2).get(), GetComparator(bit_width, 4).get(),
          GetComparator(bit_width, 8).get()};
}

std::vector<const CircuitSchedule*> ListDigitComparators(size_t bit_width) {
  std::vector<const CircuitSchedule*> comparators;
  for (size_t digit_count = 1; digit_count <= kMaximumBlockDigitCount; digit_count *= 2)
    comparators.push_back(GetDigitComparator(bit_width, digit_count).get());
  return comparators;
}

}  // namespace

SortPlan::SortPlan(size_t bit_width, const Operation& sort)
    : partition_count_(sort.shape.partition_count),
      blocked_depth_(GetDepth(*GetComparator(bit_width, 4))),
      parameters_(ChooseSortParameters(bit_width, sort)),
      comparators_(ListComparators(bit_width)) {
  if (sort.shape.GetTotalRowCount() < kMinimumEncodedRowCount ||
      GetEncodedDigitsWidth(bit_width) * sort.shape.row_count > kMaximumEncodedBitCount) {
    return;
  }
  SortPlan encoded = *this;
  encoded.encoder_ = GetDigitEncoder(bit_width).get();
  encoded.comparators_ = ListDigitComparators(bit_width);
  if (encoded.WeighSort() < WeighSort()) *this = std::move(encoded);
}

const CircuitSchedule& SortPlan::ChooseComparator(size_t comparison_count) const {
  return **std::ranges::min_element(comparators_, {}, [&](const CircuitSchedule* comparator) {
    return WeighCircuit(*comparator, comparison_count);
  });
}

uint64_t SortPlan::WeighCircuit(const CircuitSchedule& circuit, size_t row_count) const {
  const size_t extra_depth = std::max(GetDepth(circuit), blocked_depth_) - blocked_depth_;
  return kPartyCount * circuit.GetMessageBytes(row_count) * partition_count_ +
         GetDepth(circuit) * kBytesPerRound + extra_depth * kBytesPerExtraRound;
}

uint64_t SortPlan::WeighSort() const {
  uint64_t weight = encoder_ != nullptr ? WeighCircuit(*encoder_, parameters_.row_count) : 0;
  for (const size_t count : EstimateSortPasses(parameters_))
    weight += WeighCircuit(ChooseComparator(count), count);
  return weight;
}

}  // namespace tercet
