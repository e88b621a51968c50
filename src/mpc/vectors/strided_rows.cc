#include "mpc/vectors/strided_rows.h"

#include <array>

#include "common/error.h"
#include "mpc/vectors/multiversion.h"

namespace tercet {
namespace {

// Element i selects the low half of each group of 2^(i + 1) bits.
constexpr std::array<uint64_t, 6> kLowHalfMasks = {0x5555555555555555, 0x3333333333333333,
                                                   0x0f0f0f0f0f0f0f0f, 0x00ff00ff00ff00ff,
                                                   0x0000ffff0000ffff, 0x00000000ffffffff};

// Bit i of the result is bit 2 * i of `word`.
inline uint64_t ExtractEvenBits(uint64_t word) {
  word &= kLowHalfMasks[0];
  for (size_t level = 0; level < 5; ++level) word = (word | word >> (1U << level)) & kLowHalfMasks[level + 1];
  return word;
}

// Bit i of the result is bit i / 2 of `word`.
inline uint64_t DuplicateBits(uint64_t word) {
  word &= kLowHalfMasks[5];
  for (size_t level = 5; level-- > 0;) word = (word | word << (1U << level)) & kLowHalfMasks[level];
  return word | word << 1;
}

inline uint64_t ReverseBits(uint64_t word) {
  for (size_t level = 0; level < 6; ++level)
    word = (word & kLowHalfMasks[level]) << (1U << level) | (word >> (1U << level) & kLowHalfMasks[level]);
  return word;
}

TERCET_MULTIVERSION void TransformWords(uint64_t* __restrict target, const uint64_t* source,
                                        size_t word_count, int64_t stride) {
  if (stride == -1) {
    for (size_t i = 0; i < word_count; ++i) target[i] = ReverseBits(source[word_count - 1 - i]);
  } else if (stride == 2) {
    for (size_t i = 0; i < word_count; ++i)
      target[i] = ExtractEvenBits(source[2 * i]) | ExtractEvenBits(source[2 * i + 1]) << 32;
  } else {
    for (size_t i = 0; i < word_count / 2; ++i) {
      target[2 * i] = DuplicateBits(source[i]);
      target[2 * i + 1] = DuplicateBits(source[i] >> 32);
    }
  }
}

}  // namespace

bool HasStridedKernel(const StridedRows& rows) {
  if (rows.count == 0) return false;
  return rows.repeat == 1 ? rows.stride == -1 || rows.stride == 2 : rows.repeat == 2 && rows.stride == 1;
}

void CopyStridedRows(RingVector& target, size_t target_row, const RingVector& source,
                     const StridedRows& rows) {
  Check(HasStridedKernel(rows) && source.bit_width >= target.bit_width, "unsupported stride or bit_width");
  const size_t target_stride = target.GetLimbCount();
  const int64_t source_stride = rows.stride * static_cast<int64_t>(source.GetLimbCount());
  const size_t repeat_shift = rows.repeat - 1;
  for (size_t limb = 0; limb < target_stride; ++limb) {
    uint64_t* const target_limbs = target.GetRow(target_row) + limb;
    const uint64_t* const source_limbs = source.GetRow(rows.start) + limb;
    for (size_t row = 0, count = rows.count; row < count; ++row)
      target_limbs[row * target_stride] =
          source_limbs[static_cast<int64_t>(row >> repeat_shift) * source_stride];
  }
}

void CopyStridedRows(BitPlanes& target, size_t target_row, const BitPlanes& source, const StridedRows& rows) {
  Check(HasStridedKernel(rows) && source.bit_width >= target.bit_width, "unsupported stride or bit_width");
  const size_t padded_count = (rows.count + 127) / 128 * 128;
  const size_t step = std::abs(rows.stride);
  BitPlanes aligned = BitPlanes::MakeZeros(padded_count / rows.repeat * step, target.bit_width);
  if (rows.stride < 0) {
    CopyRows(aligned, padded_count - rows.count, source, rows.start + 1 - rows.count, rows.count);
  } else {
    CopyRows(aligned, 0, source, rows.start, (rows.count - 1) / rows.repeat * step + 1);
  }
  BitPlanes result = BitPlanes::MakeZeros(padded_count, target.bit_width);
  for (size_t plane = 0; plane < target.bit_width; ++plane)
    TransformWords(result.GetPlane(plane), aligned.GetPlane(plane), padded_count / 64, rows.stride);
  CopyRows(target, target_row, result, 0, rows.count);
}

}  // namespace tercet
