#include "mpc/vectors/bit_planes.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/error.h"
#include "mpc/vectors/multiversion.h"

namespace tercet {
namespace {

// Eight 64 x 64 bit matrices, interleaved: tile[i][lane] is row i of matrix `lane`. Every step of their
// transposition is then one vector instruction, and a plane's eight words are one cache line.
constexpr size_t kLaneCount = 8;
constexpr size_t kTileRowCount = 64 * kLaneCount;
constexpr size_t kPrefetchDistance = 32;  // in rows
using Tile = std::array<std::array<uint64_t, kLaneCount>, 64>;
// A Tile has 4 KiB, so without padding the tiles of one row's limbs would compete for one cache set.
struct alignas(64) PaddedTile {
  Tile tile;
  std::array<uint64_t, kLaneCount> padding;
};

TERCET_MULTIVERSION void TransposeTile(Tile& tile) {
  uint64_t mask = UINT32_MAX;
  for (size_t shift = 32; shift > 0; shift /= 2, mask ^= mask << shift) {
    for (size_t i = 0; i < 64; i = (i + shift + 1) & ~shift) {
      uint64_t* __restrict low = tile[i].data();
      uint64_t* __restrict high = tile[i + shift].data();
#pragma omp simd
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        const uint64_t difference = (low[lane] >> shift ^ high[lane]) & mask;
        low[lane] ^= difference << shift;
        high[lane] ^= difference;
      }
    }
  }
}

// A copy of constant length is inlined.
void StoreLanes(const std::array<uint64_t, kLaneCount>& lanes, size_t row_count, uint64_t* words) {
  if (row_count == kTileRowCount) {
    std::memcpy(words, lanes.data(), sizeof(lanes));
  } else {
    std::copy_n(lanes.data(), (row_count + 63) / 64, words);
  }
}

// Writes the low `bit_width` bits of get_row(0) to get_row(row_count - 1) into `target`.
template <typename GetRow>
void TransposeRows(BitPlanes& target, size_t first_plane, size_t first_row, size_t row_count,
                   size_t bit_width, GetRow get_row) {
  if (bit_width == 0) return;
  std::vector<PaddedTile> tiles((bit_width + 63) / 64);
  for (size_t start = 0; start < row_count; start += kTileRowCount) {
    const size_t length = std::min(kTileRowCount, row_count - start);
    for (size_t i = 0; i < length; ++i) {
      const uint64_t* const later_limbs = get_row(std::min(start + i + kPrefetchDistance, row_count - 1));
      __builtin_prefetch(later_limbs);
      __builtin_prefetch(later_limbs + (bit_width - 1) / 64);
      const uint64_t* const limbs = get_row(start + i);
      for (size_t limb = 0; limb < tiles.size(); ++limb) tiles[limb].tile[i % 64][i / 64] = limbs[limb];
    }
    for (size_t bit = 0; bit < bit_width; bit += 64) {
      Tile& tile = tiles[bit / 64].tile;
      TransposeTile(tile);
      for (size_t i = 0; i < std::min<size_t>(64, bit_width - bit); ++i) {
        StoreLanes(tile[i], length, target.GetPlane(first_plane + bit + i) + (first_row + start) / 64);
      }
    }
  }
}

// The `count` bits, at most 64, from bit `first_bit` on. Higher bits of the result are arbitrary.
uint64_t ExtractBits(const uint64_t* words, size_t first_bit, size_t count) {
  const size_t shift = first_bit % 64;
  const uint64_t low = words[first_bit / 64] >> shift;
  return shift + count > 64 ? low | words[first_bit / 64 + 1] << (64 - shift) : low;
}

void CopyBits(uint64_t* target, size_t target_bit, const uint64_t* source, size_t source_bit, size_t count) {
  while (count > 0) {
    const size_t shift = target_bit % 64;
    const size_t length = std::min(64 - shift, count);
    const uint64_t mask = UINT64_MAX >> (64 - length) << shift;
    uint64_t& word = target[target_bit / 64];
    word = (word & ~mask) | (ExtractBits(source, source_bit, length) << shift & mask);
    target_bit += length;
    source_bit += length;
    count -= length;
  }
}

void GatherBits(uint64_t* target, const uint64_t* source, std::span<const uint32_t> indexes) {
  for (size_t start = 0; start < indexes.size(); start += 64) {
    uint64_t word = 0;
    const size_t length = std::min<size_t>(64, indexes.size() - start);
    for (size_t i = 0; i < length; ++i) word |= GetBit(source, indexes[start + i]) << i;
    target[start / 64] = word;
  }
}

}  // namespace

BitPlanes BitPlanes::MakeZeros(size_t row_count, size_t bit_width) {
  BitPlanes planes{row_count, bit_width, {}};
  planes.words.resize(bit_width * planes.GetPlaneWordCount());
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
  TransposeRows(
      planes, 0, 0, rows.row_count, bit_width,
      [words = rows.words.data(), stride = rows.GetLimbCount()](size_t row) { return words + row * stride; });
  return planes;
}

void GatherToPlanes(BitPlanes& target, size_t first_plane, size_t first_row, const RingVector& rows,
                    std::span<const uint32_t> indexes) {
  TransposeRows(target, first_plane, first_row, indexes.size(), rows.bit_width,
                [words = rows.words.data(), stride = rows.GetLimbCount(), indexes](size_t row) {
                  return words + indexes[row] * stride;
                });
}

RingVector TransposeToRows(const BitPlanes& planes) {
  RingVector rows = RingVector::MakeZeros(planes.row_count, planes.bit_width);
  const size_t stride = rows.GetLimbCount();
  for (size_t start = 0; start < planes.row_count; start += kTileRowCount) {
    const size_t length = std::min(kTileRowCount, planes.row_count - start);
    for (size_t bit = 0; bit < planes.bit_width; bit += 64) {
      alignas(64) Tile tile{};
      for (size_t i = 0; i < std::min<size_t>(64, planes.bit_width - bit); ++i) {
        std::copy_n(planes.GetPlane(bit + i) + start / 64, (length + 63) / 64, tile[i].data());
      }
      TransposeTile(tile);
      uint64_t* limbs = rows.GetRow(start) + bit / 64;
      for (size_t i = 0; i < length; ++i) limbs[i * stride] = tile[i % 64][i / 64];
    }
  }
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
      (source.row_count + indexes.size() + kTileRowCount) * (source.bit_width / 64 + 1);
  if (indexes.size() * source.bit_width > 2 * transposed_limbs) {
    GatherToPlanes(result, 0, 0, TransposeToRows(source), indexes);
    return result;
  }
  for (size_t plane = 0; plane < source.bit_width; ++plane) {
    GatherBits(result.GetPlane(plane), source.GetPlane(plane), indexes);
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
