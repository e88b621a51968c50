#include "mpc/vectors/bit_planes.h"

#include <algorithm>
#include <memory>

#include "common/error.h"
#include "mpc/vectors/bit_transposition.h"
#include "mpc/vectors/multiversion.h"

namespace tercet {
namespace {

using bit_transposition::ReadPlanes;
using bit_transposition::WritePlanes;

// The `count` bits, at most 64, from bit `first_bit` on. Higher bits of the result are arbitrary.
uint64_t ExtractBits(const uint64_t* words, size_t first_bit, size_t count) {
  const size_t shift = first_bit % 64;
  const uint64_t low = words[first_bit / 64] >> shift;
  return shift + count > 64 ? low | words[first_bit / 64 + 1] << (64 - shift) : low;
}

// Reads source[word_count] only if `shift` is not 0.
TERCET_MULTIVERSION void CopyShiftedWords(uint64_t* target, const uint64_t* source, size_t shift,
                                          size_t word_count) {
  if (shift == 0) {
    std::copy_n(source, word_count, target);
    return;
  }
  for (size_t i = 0; i < word_count; ++i) target[i] = source[i] >> shift | source[i + 1] << (64 - shift);
}

void CopyBits(uint64_t* target, size_t target_bit, const uint64_t* source, size_t source_bit, size_t count) {
  while (count > 0) {
    const size_t shift = target_bit % 64;
    const size_t length = shift == 0 && count >= 128 ? count / 64 * 64 : std::min(64 - shift, count);
    uint64_t& word = target[target_bit / 64];
    if (length > 64) {
      CopyShiftedWords(&word, source + source_bit / 64, source_bit % 64, length / 64);
    } else {
      const uint64_t mask = UINT64_MAX >> (64 - length) << shift;
      word = (word & ~mask) | (ExtractBits(source, source_bit, length) << shift & mask);
    }
    target_bit += length;
    source_bit += length;
    count -= length;
  }
}

void GatherBits(uint64_t* target, const uint64_t* source, std::span<const uint32_t> indexes) {
  for (size_t start = 0; start < indexes.size(); start += 64) {
    uint64_t word = 0;
    const size_t length = std::min<size_t>(64, indexes.size() - start);
#pragma GCC unroll 4
    for (size_t i = length; i-- > 0;) word = 2 * word + GetBit(source, indexes[start + i]);
    target[start / 64] = word;
  }
}

// `target` is zero.
void ScatterBits(uint64_t* __restrict target, const uint64_t* source, std::span<const uint32_t> indexes) {
  for (size_t start = 0; start < indexes.size(); start += 64) {
    uint64_t word = source[start / 64];
#pragma GCC unroll 4
    for (const uint32_t index : indexes.subspan(start, std::min<size_t>(64, indexes.size() - start))) {
      target[index / 64] |= (word & 1) << index % 64;
      word >>= 1;
    }
  }
}

// Calls kernel(Row{}) with the narrowest type that holds `bit_width` bits, at most 64. Random accesses to
// such rows miss the cache less often.
template <typename Kernel>
void DispatchRowType(size_t bit_width, Kernel kernel) {
  if (bit_width <= 8) return kernel(uint8_t{});
  if (bit_width <= 16) return kernel(uint16_t{});
  if (bit_width <= 32) return kernel(uint32_t{});
  kernel(uint64_t{});
}

// Stores row i of `source`, of at most 64 planes, at get_store_index(i), and loads row i of `result` from
// get_load_index(i).
template <typename StoreIndex, typename LoadIndex>
void MoveNarrowRows(const BitPlanes& source, BitPlanes& result, StoreIndex get_store_index,
                    LoadIndex get_load_index) {
  DispatchRowType(source.bit_width, [&]<typename Row>(Row) {
    const auto buffer = std::make_unique_for_overwrite<Row[]>(source.row_count);
    Row* const rows = buffer.get();
    ReadPlanes(source, [=](size_t row, size_t, uint64_t value) {
      rows[get_store_index(row)] = static_cast<Row>(value);
    });
    WritePlanes(result, 0, 0, result.row_count, result.bit_width,
                [=](size_t row, size_t) { return rows[get_load_index(row)]; });
  });
}

}  // namespace

BitPlanes BitPlanes::MakeZeros(size_t row_count, size_t bit_width) {
  BitPlanes planes{row_count, bit_width, {}};
  planes.words.resize(planes.GetWordCount());
  return planes;
}

BitPlanes BitPlanes::MakeFromValues(size_t row_count, size_t bit_width, std::span<const BigInt> values) {
  if (values.size() > 1) {
    return TransposeToPlanes(RingVector::MakeFromValues(row_count, bit_width, values), bit_width);
  }
  BitPlanes planes = MakeZeros(row_count, bit_width);
  for (size_t plane = 0; plane < bit_width; ++plane) {
    if (mpz_tstbit(values[0].get_mpz_t(), plane) != 0) {
      std::fill_n(planes.GetPlane(plane), planes.GetPlaneWordCount(), UINT64_MAX);
    }
  }
  return planes;
}

BitPlanes TransposeToPlanes(const RingVector& rows, size_t bit_width) {
  Check(bit_width <= rows.bit_width, "bit_width exceeds the width of the rows");
  BitPlanes planes = BitPlanes::MakeZeros(rows.row_count, bit_width);
  WritePlanes(planes, 0, 0, rows.row_count, bit_width,
              [words = rows.words.data(), stride = rows.GetLimbCount()](size_t row, size_t limb) {
                return words[row * stride + limb];
              });
  return planes;
}

void GatherToPlanes(BitPlanes& target, size_t first_plane, size_t first_row, const RingVector& rows,
                    std::span<const uint32_t> indexes) {
  WritePlanes(target, first_plane, first_row, indexes.size(), rows.bit_width,
              [words = rows.words.data(), stride = rows.GetLimbCount(), indexes](size_t row, size_t limb) {
                return words[indexes[row] * stride + limb];
              });
}

RingVector TransposeToRows(const BitPlanes& planes) {
  RingVector rows = RingVector::MakeZeros(planes.row_count, planes.bit_width);
  ReadPlanes(planes, [words = rows.words.data(), stride = rows.GetLimbCount()](
                         size_t row, size_t limb, uint64_t value) { words[row * stride + limb] = value; });
  return rows;
}

void AppendPlanes(BitPlanes& target, const BitPlanes& source) {
  Check(target.row_count == source.row_count, "appended planes have a different row_count");
  target.words.insert(target.words.end(), source.words.begin(), source.words.end());
  target.bit_width += source.bit_width;
}

BitPlanes TruncateVector(const BitPlanes& source, size_t bit_width) {
  Check(bit_width <= source.bit_width, "bit_width exceeds the number of planes");
  return {source.row_count, bit_width, {source.GetPlane(0), source.GetPlane(bit_width)}};
}

void AddVector(BitPlanes& target, const BitPlanes& source) {
  Check(target.words.size() == source.words.size(), "XOR operands differ in size");
  std::ranges::transform(target.words, source.words, target.words.begin(), std::bit_xor<>());
}

void AccumulateRows(BitPlanes& planes) {
  for (size_t plane = 0; plane < planes.bit_width; ++plane) {
    uint64_t carry = 0;
    for (uint64_t& word : std::span(planes.GetPlane(plane), planes.GetPlaneWordCount())) {
      for (size_t shift = 1; shift < 64; shift *= 2) word ^= word << shift;
      word ^= carry;
      carry = 0 - (word >> 63);
    }
  }
}

BitPlanes GatherRows(const BitPlanes& source, std::span<const uint32_t> indexes) {
  BitPlanes result = BitPlanes::MakeZeros(indexes.size(), source.bit_width);
  // Transposing one limb of a row takes about as long as gathering two bits.
  const size_t transposed_limbs =
      (source.row_count + indexes.size() + bit_transposition::kRowsPerTile) * (source.bit_width / 64 + 1);
  if (indexes.size() * source.bit_width > 2 * transposed_limbs) {
    if (source.bit_width <= 64) {
      MoveNarrowRows(source, result, std::identity(), [indexes](size_t row) { return indexes[row]; });
    } else {
      GatherToPlanes(result, 0, 0, TransposeToRows(source), indexes);
    }
    return result;
  }
  for (size_t plane = 0; plane < source.bit_width; ++plane) {
    GatherBits(result.GetPlane(plane), source.GetPlane(plane), indexes);
  }
  return result;
}

BitPlanes ScatterRows(const BitPlanes& source, std::span<const uint32_t> indexes) {
  Check(indexes.size() == source.row_count, "indexes does not have one element per row");
  if (source.bit_width > 64)
    return TransposeToPlanes(ScatterRows(TransposeToRows(source), indexes), source.bit_width);
  BitPlanes result = BitPlanes::MakeZeros(source.row_count, source.bit_width);
  if (source.bit_width == 1) {
    ScatterBits(result.GetPlane(0), source.GetPlane(0), indexes);
  } else {
    MoveNarrowRows(source, result, [indexes](size_t row) { return indexes[row]; }, std::identity());
  }
  return result;
}

void CopyRows(BitPlanes& target, size_t target_row, const BitPlanes& source, size_t source_row,
              size_t count) {
  for (size_t plane = 0; plane < target.bit_width; ++plane) {
    CopyBits(target.GetPlane(plane), target_row, source.GetPlane(plane), source_row, count);
  }
}

}  // namespace tercet
