// Estimates by which operators choose among their methods. They are integers and functions of public
// metadata, so all organizations make the same choice. docs/protocols.md has the protocols' costs.
#pragma once

#include <cstdint>
#include <vector>

#include "catalog/federation.h"
#include "secure/block.h"

namespace tercet {

// Traffic over all links, and dependent rounds. Arithmetic saturates at UINT64_MAX.
struct Cost {
  uint64_t bytes = 0;
  uint64_t rounds = 0;
};

// The cost of a method whose limits refuse the input. It is chosen last, and then throws its refusal.
inline constexpr Cost kUnaffordableCost{.bytes = UINT64_MAX};

// One step after another.
Cost operator+(Cost first, Cost second);
// `count` independent steps, which share their rounds.
Cost operator*(uint64_t count, Cost cost);

// The bytes that take as long as `cost`, which is a part of one query in a batch.
uint64_t ConvertToBytes(Cost cost, const Network& network);

// The planes of the validity and of all columns of `blocks` that are not constant per block, apart from
// `excluded_columns`.
uint64_t GetRowBitWidth(const std::vector<Block>& blocks, const ColumnSet& excluded_columns = {});

// The planes of `columns`, with one for each that is nullable.
uint64_t GetColumnBitWidth(const std::vector<Block>& blocks, const std::vector<ColumnId>& columns);

// `word_count` words of `bit_width` bits.
Cost EstimateTransfer(uint64_t word_count, uint64_t bit_width, uint64_t round_count = 1);
// Applies a permutation that no computing party knows.
Cost EstimatePermutation(uint64_t row_count, uint64_t bit_width);
// Multiplies each row by a secret bit.
Cost EstimateMask(uint64_t row_count, uint64_t bit_width);
Cost EstimateComparison(uint64_t row_count, uint64_t bit_width);
// Builds the permutation that sorts by a key of `key_bit_width` planes.
Cost EstimateSort(uint64_t row_count, uint64_t key_bit_width);
// Builds a Grouping of the valid rows with equal keys.
Cost EstimateGrouping(uint64_t row_count, uint64_t key_bit_width);

}  // namespace tercet
