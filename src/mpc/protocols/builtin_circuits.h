// The circuits that protocols use internally. Each is built once per process. Thread-safe.
#pragma once

#include <memory>

#include "mpc/circuit_schedule.h"
#include "mpc/circuits/circuit_builder.h"

namespace tercet {

// Inputs: two unsigned words of `bit_width` bits. Output: whether the first is less than the second.
// See ComputeCarryOut for `block_width`.
std::shared_ptr<const CircuitSchedule> GetComparator(size_t bit_width, size_t block_width);

// The circuits of EncodeDigits and CompareEncodedDigits, for words of `bit_width` bits before the encoding.
std::shared_ptr<const CircuitSchedule> GetDigitEncoder(size_t bit_width);
std::shared_ptr<const CircuitSchedule> GetDigitComparator(size_t bit_width, size_t block_digit_count);

// Inputs: a word of `value_width` bits and a mask of `ring_width` bits. Output: their sum in the ring.
std::shared_ptr<const CircuitSchedule> GetMaskAdder(size_t value_width, bool is_signed, size_t ring_width,
                                                    CircuitForm form);

// Inputs: `word_count` unsigned words of `bit_width` bits. Output: their sum, in as many bits as it needs.
std::shared_ptr<const CircuitSchedule> GetMultipleAdder(size_t word_count, size_t bit_width);

// The AND of two bits.
std::shared_ptr<const CircuitSchedule> GetConjunction();

}  // namespace tercet
