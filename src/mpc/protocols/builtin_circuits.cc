#include "mpc/protocols/builtin_circuits.h"

#include <fmt/format.h>

#include <functional>
#include <map>
#include <mutex>

#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/digit_comparison.h"
#include "mpc/circuits/integer_circuits.h"

namespace tercet {
namespace {

std::shared_ptr<const CircuitSchedule> GetCachedCircuit(const std::string& name, CircuitForm form,
                                                        const std::function<Word(CircuitBuilder&)>& build) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, CircuitForm>, std::shared_ptr<const CircuitSchedule>> cache;
  const std::lock_guard lock(mutex);
  std::shared_ptr<const CircuitSchedule>& schedule = cache[{name, form}];
  if (!schedule) {
    CircuitBuilder builder(form);
    const Word outputs = build(builder);
    schedule = std::make_shared<CircuitSchedule>(builder.Finish(outputs));
  }
  return schedule;
}

}  // namespace

std::shared_ptr<const CircuitSchedule> GetComparator(size_t bit_width, size_t block_width) {
  return GetCachedCircuit(fmt::format("less {} {}", bit_width, block_width), CircuitForm::kBlocked,
                          [&](CircuitBuilder& builder) {
                            const Word left = builder.AddInput(bit_width);
                            const Word right = builder.AddInput(bit_width);
                            return Word{ComputeCarryOut(builder, InvertWord(left), right, block_width)};
                          });
}

std::shared_ptr<const CircuitSchedule> GetDigitEncoder(size_t bit_width) {
  return GetCachedCircuit(
      fmt::format("digits {}", bit_width), CircuitForm::kRipple,
      [&](CircuitBuilder& builder) { return EncodeDigits(builder, builder.AddInput(bit_width)); });
}

std::shared_ptr<const CircuitSchedule> GetDigitComparator(size_t bit_width, size_t block_digit_count) {
  const std::string name = fmt::format("less digits {} {}", bit_width, block_digit_count);
  return GetCachedCircuit(name, CircuitForm::kRipple, [&](CircuitBuilder& builder) {
    const Word left = builder.AddInput(GetEncodedDigitsWidth(bit_width));
    const Word right = builder.AddInput(GetEncodedDigitsWidth(bit_width));
    return Word{CompareEncodedDigits(builder, left, right, block_digit_count)};
  });
}

std::shared_ptr<const CircuitSchedule> GetMaskAdder(size_t value_width, bool is_signed, size_t ring_width,
                                                    CircuitForm form) {
  const std::string name = fmt::format("add {} {} {}", value_width, is_signed, ring_width);
  return GetCachedCircuit(name, form, [&](CircuitBuilder& builder) {
    const Word value = builder.AddInput(value_width);
    const Word mask = builder.AddInput(ring_width);
    return AddWords(builder, ResizeWord(value, ring_width, is_signed), mask);
  });
}

std::shared_ptr<const CircuitSchedule> GetMultipleAdder(size_t word_count, size_t bit_width) {
  const std::string name = fmt::format("sum {} {}", word_count, bit_width);
  return GetCachedCircuit(name, CircuitForm::kRipple, [&](CircuitBuilder& builder) {
    const Word inputs = builder.AddInput(word_count * bit_width);
    BitHeap heap(builder, GetBitLength((GetPowerOfTwo(bit_width) - 1) * word_count));
    for (size_t word = 0; word < word_count; ++word)
      heap.AddWord(SliceWord(inputs, word * bit_width, bit_width));
    return heap.ComputeSum();
  });
}

std::shared_ptr<const CircuitSchedule> GetConjunction() {
  return GetCachedCircuit("and", CircuitForm::kRipple, [](CircuitBuilder& builder) {
    const Word inputs = builder.AddInput(2);
    return Word{builder.And(inputs[0], inputs[1])};
  });
}

}  // namespace tercet
