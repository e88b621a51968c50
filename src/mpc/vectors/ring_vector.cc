#include "mpc/vectors/ring_vector.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>

#include "common/error.h"
#include "mpc/clear_column.h"
#include "mpc/vectors/bit_planes.h"
#include "mpc/vectors/multiversion.h"

namespace tercet {
namespace {

using DoubleLimb = unsigned __int128;

constexpr size_t kPrefetchDistance = 32;  // in rows

template <size_t kCount>
using FixedCount = std::integral_constant<size_t, kCount>;

// Calls `kernel` with the limb count, as a compile-time constant for the common ring sizes.
template <typename Kernel>
void DispatchLimbCount(const RingVector& vector, Kernel kernel) {
  switch (vector.GetLimbCount()) {
    case 1:
      return kernel(FixedCount<1>{});
    case 2:
      return kernel(FixedCount<2>{});
    case 3:
      return kernel(FixedCount<3>{});
    default:
      return kernel(vector.GetLimbCount());
  }
}

// Room for one row, in registers if `count` is a constant.
template <size_t kCount>
std::array<uint64_t, kCount> MakeRowBuffer(FixedCount<kCount> /*count*/) {
  return {};
}
std::vector<uint64_t> MakeRowBuffer(size_t count) { return std::vector<uint64_t>(count); }

// The case of AddLimbs for `count` rows of one limb.
TERCET_MULTIVERSION void AddWords(uint64_t* target, const uint64_t* source, size_t count,
                                  uint64_t complement) {
  for (size_t i = 0; i < count; ++i) target[i] += (source[i] ^ complement) - complement;
}

// The dot product of `count` rows of one limb.
TERCET_MULTIVERSION uint64_t SumWordProducts(const uint64_t* left, const uint64_t* right, size_t count) {
  uint64_t sum = 0;
  for (size_t i = 0; i < count; ++i) sum += left[i] * right[i];
  return sum;
}

// The same modulo 2^32, with one multiplication instruction instead of three.
TERCET_MULTIVERSION uint32_t SumHalfWordProducts(const uint32_t* left, const uint32_t* right, size_t count) {
  uint32_t sum = 0;
  for (size_t i = 0; i < count; ++i) sum += left[i] * right[i];
  return sum;
}

TERCET_MULTIVERSION void AddWordProducts(uint64_t* target, const uint64_t* left, const uint64_t* right,
                                         size_t count) {
  for (size_t i = 0; i < count; ++i) target[i] += left[i] * right[i];
}

// target += (source ^ complement) + (complement & 1): adds if `complement` is 0, subtracts if it is all ones.
template <typename Count>
inline void AddLimbs(uint64_t* target, const uint64_t* source, Count count, uint64_t complement = 0) {
  if constexpr (std::is_same_v<Count, FixedCount<2>>) {
    const DoubleLimb sum = (DoubleLimb{target[1]} << 64 | target[0]) + (complement & 1) +
                           (DoubleLimb{source[1] ^ complement} << 64 | (source[0] ^ complement));
    target[0] = static_cast<uint64_t>(sum);
    target[1] = static_cast<uint64_t>(sum >> 64);
    return;
  }
  DoubleLimb carry = complement & 1;
  for (size_t i = 0; i < count; ++i) {
    carry += DoubleLimb{target[i]} + (source[i] ^ complement);
    target[i] = static_cast<uint64_t>(carry);
    carry >>= 64;
  }
}

template <typename Count>
inline void MultiplyAddLimbs(uint64_t* __restrict target, const uint64_t* left, const uint64_t* right,
                             Count count) {
  for (size_t i = 0; i < count; ++i) {
    DoubleLimb carry = 0;
    for (size_t j = 0; i + j + 1 < count; ++j) {
      carry += DoubleLimb{left[i]} * right[j] + target[i + j];
      target[i + j] = static_cast<uint64_t>(carry);
      carry >>= 64;
    }
    target[count - 1] += static_cast<uint64_t>(carry) + left[i] * right[count - 1 - i];
  }
}

// Holds an operand's address and row stride in registers: stores to the result could alias a RingVector.
class RowReader {
 public:
  RowReader(const RingVector& source, const RingVector& target)
      : words_(source.words.data()), stride_(source.GetLimbCount()) {
    Check(source.bit_width >= target.bit_width, "an operand's ring is narrower than the result's ring");
  }
  const uint64_t* operator[](size_t row) const { return words_ + row * stride_; }

 private:
  const uint64_t* words_;
  size_t stride_;
};

// Calls update(limbs of row `row % target.row_count`, row, limb count) for each row below `row_count`.
template <typename Update>
void UpdateRows(RingVector& target, size_t row_count, Update update) {
  DispatchLimbCount(target, [&target, row_count, update](auto count) {
    uint64_t* const words = target.words.data();
    const size_t period = target.row_count;
    if (period == 1) {
      auto sum = MakeRowBuffer(count);
      for (size_t i = 0; i < count; ++i) sum[i] = words[i];
      for (size_t row = 0; row < row_count; ++row) update(sum.data(), row, count);
      for (size_t i = 0; i < count; ++i) words[i] = sum[i];
      return;
    }
    for (size_t first_row = 0; first_row < row_count; first_row += period) {
      const size_t length = std::min(period, row_count - first_row);
      for (size_t i = 0; i < length; ++i) update(words + i * count, first_row + i, count);
    }
  });
}

bool HasLayoutOf(const RingVector& source, const RingVector& target) {
  return source.row_count == target.row_count && source.bit_width >= target.bit_width &&
         source.GetLimbCount() == target.GetLimbCount();
}

}  // namespace

RingVector RingVector::MakeZeros(size_t row_count, size_t bit_width) {
  RingVector vector{row_count, bit_width, {}};
  vector.words.resize(vector.GetWordCount());
  return vector;
}

RingVector RingVector::MakeFromValues(size_t row_count, size_t bit_width, std::span<const BigInt> values) {
  ClearColumn column = ClearColumn::MakeZeros(values.size(), bit_width);
  for (size_t row = 0; row < values.size(); ++row) column.SetValue(row, values[row]);
  if (values.size() == row_count) return {row_count, bit_width, std::move(column.limbs)};
  RingVector vector = MakeZeros(row_count, bit_width);
  UpdateRows(vector, row_count, [value = column.limbs.data()](uint64_t* limbs, size_t, auto count) {
    for (size_t i = 0; i < count; ++i) limbs[i] = value[i];
  });
  return vector;
}

RingVector TruncateVector(const RingVector& source, size_t bit_width) {
  if (bit_width <= source.bit_width && (bit_width + 63) / 64 == source.GetLimbCount())
    return {source.row_count, bit_width, source.words};
  RingVector result = RingVector::MakeZeros(source.row_count, bit_width);
  CopyRows(result, 0, source, 0, source.row_count);
  return result;
}

void AddRowWords(RingVector& target, size_t first_row, std::span<const uint64_t> words, bool subtracts) {
  if (words.empty()) return;
  uint64_t* const sums = target.GetRow(first_row);
  const uint64_t complement = subtracts ? UINT64_MAX : 0;
  if (target.GetLimbCount() == 1) return AddWords(sums, words.data(), words.size(), complement);
  DispatchLimbCount(target, [=](auto count) {
    for (size_t i = 0; i < words.size(); i += count) AddLimbs(sums + i, &words[i], count, complement);
  });
}

void AddVector(RingVector& target, const RingVector& source) {
  if (HasLayoutOf(source, target)) return AddRowWords(target, 0, source.words, false);
  UpdateRows(target, source.row_count,
             [rows = RowReader(source, target)](uint64_t* sum, size_t row, auto count) {
               AddLimbs(sum, rows[row], count);
             });
}

void SubtractVector(RingVector& target, const RingVector& source) {
  if (HasLayoutOf(source, target)) return AddRowWords(target, 0, source.words, true);
  UpdateRows(target, source.row_count,
             [rows = RowReader(source, target)](uint64_t* sum, size_t row, auto count) {
               AddLimbs(sum, rows[row], count, UINT64_MAX);
             });
}

void AddMultiple(RingVector& target, const BigInt& coefficient, const RingVector& source) {
  if (source.bit_width < target.bit_width) {
    Check(mpz_divisible_2exp_p(coefficient.get_mpz_t(), target.bit_width - source.bit_width) != 0,
          "an operand's ring is too narrow for its coefficient");
    RingVector extended = RingVector::MakeZeros(source.row_count, target.bit_width);
    for (size_t row = 0; row < source.row_count; ++row)
      std::copy_n(source.GetRow(row), source.GetLimbCount(), extended.GetRow(row));
    return AddMultiple(target, coefficient, extended);
  }
  if (coefficient == 1) return AddVector(target, source);
  if (coefficient == -1) return SubtractVector(target, source);
  const RingVector factor = RingVector::MakeFromValues(1, target.bit_width, {&coefficient, 1});
  UpdateRows(target, source.row_count,
             [limbs = factor.words.data(), rows = RowReader(source, target)](
                 uint64_t* sum, size_t row, auto count) { MultiplyAddLimbs(sum, limbs, rows[row], count); });
}

void AddRowProducts(RingVector& target, const RingVector& left, const RingVector& right) {
  const RowReader x(left, target);
  const RowReader y(right, target);
  if (left.GetLimbCount() == 1 && right.GetLimbCount() == 1) {
    if (target.row_count == left.row_count)
      return AddWordProducts(target.GetRow(0), x[0], y[0], target.words.size());
    if (target.words.size() == 1) {
      target.words[0] += SumWordProducts(x[0], y[0], left.row_count);
      return;
    }
  }
  UpdateRows(target, left.row_count,
             [x, y](uint64_t* sum, size_t row, auto count) { MultiplyAddLimbs(sum, x[row], y[row], count); });
}

void AddCrossProducts(RingVector& target, const RingVector& a0, const RingVector& a1, const RingVector& b0,
                      const RingVector& b1) {
  UpdateRows(target, a0.row_count,
             [x0 = RowReader(a0, target), x1 = RowReader(a1, target), y0 = RowReader(b0, target),
              y1 = RowReader(b1, target)](uint64_t* sum, size_t row, auto count) {
               if constexpr (std::is_integral_v<decltype(count)>) {
                 MultiplyAddLimbs(sum, x0[row], y0[row], count);
                 MultiplyAddLimbs(sum, x0[row], y1[row], count);
               } else {
                 auto y = MakeRowBuffer(count);
                 for (size_t i = 0; i < count; ++i) y[i] = y0[row][i];
                 AddLimbs(y.data(), y1[row], count);
                 MultiplyAddLimbs(sum, x0[row], y.data(), count);
               }
               MultiplyAddLimbs(sum, x1[row], y0[row], count);
             });
}

void AddBandProducts(RingVector& target, const RingVector& left, const RingVector& right,
                     size_t tile_height) {
  const size_t strip_count = left.row_count / tile_height;
  const bool has_one_limb = left.GetLimbCount() == 1 && right.GetLimbCount() == 1;
  const size_t band_width = target.row_count / strip_count;
  std::vector<uint32_t> narrow_left;
  std::vector<uint32_t> narrow_right;
  if (has_one_limb && target.bit_width <= 32) {
    narrow_left.assign(left.words.begin(), left.words.end());
    narrow_right.assign(right.words.begin(), right.words.end());
  }
  DispatchLimbCount(target, [&, x = RowReader(left, target), y = RowReader(right, target)](auto count) {
    for (size_t strip = 0; strip < strip_count; ++strip) {
      for (size_t distance = 1; distance <= band_width && strip + distance < strip_count; ++distance) {
        auto sum = MakeRowBuffer(count);
        if (!narrow_left.empty()) {
          sum[0] = SumHalfWordProducts(&narrow_left[strip * tile_height],
                                       &narrow_right[(strip + distance) * tile_height], tile_height);
        } else if (has_one_limb) {
          sum[0] = SumWordProducts(x[strip * tile_height], y[(strip + distance) * tile_height], tile_height);
        } else {
          for (size_t row = strip * tile_height; row < (strip + 1) * tile_height; ++row)
            MultiplyAddLimbs(sum.data(), x[row], y[row + distance * tile_height], count);
        }
        AddLimbs(target.GetRow(strip * band_width + distance - 1), sum.data(), count);
      }
    }
  });
}

void AccumulateRows(RingVector& vector) {
  DispatchLimbCount(vector, [words = std::span(vector.words)](auto count) {
    auto sum = MakeRowBuffer(count);
    for (size_t offset = 0; offset < words.size(); offset += count) {
      AddLimbs(sum.data(), &words[offset], count);
      for (size_t i = 0; i < count; ++i) words[offset + i] = sum[i];
    }
  });
}

void NegateRows(RingVector& vector, const uint64_t* plane) {
  UpdateRows(vector, vector.row_count, [plane](uint64_t* limbs, size_t row, auto count) {
    const uint64_t bit = GetBit(plane, row);
    DoubleLimb carry = bit;
    for (size_t i = 0; i < count; ++i) {
      carry += limbs[i] ^ (0 - bit);
      limbs[i] = static_cast<uint64_t>(carry);
      carry >>= 64;
    }
  });
}

void AddPlaneBits(RingVector& target, const uint64_t* plane) {
  UpdateRows(target, target.row_count, [plane](uint64_t* limbs, size_t row, auto count) {
    DoubleLimb carry = GetBit(plane, row);
    for (size_t i = 0; i < count; ++i) {
      carry += limbs[i];
      limbs[i] = static_cast<uint64_t>(carry);
      carry >>= 64;
    }
  });
}

RingVector GatherRows(const RingVector& source, std::span<const uint32_t> indexes) {
  RingVector result = RingVector::MakeZeros(indexes.size(), source.bit_width);
  UpdateRows(result, indexes.size(),
             [indexes, words = source.words.data()](uint64_t* limbs, size_t row, auto count) {
               __builtin_prefetch(
                   words + indexes[std::min(row + 2 * kPrefetchDistance, indexes.size() - 1)] * size_t{count},
                   0, 2);
               std::memcpy(limbs, words + indexes[row] * size_t{count}, count * sizeof(uint64_t));
             });
  return result;
}

RingVector ScatterRows(const RingVector& source, std::span<const uint32_t> indexes) {
  Check(indexes.size() == source.row_count, "indexes does not have one element per row");
  RingVector result = RingVector::MakeZeros(source.row_count, source.bit_width);
  DispatchLimbCount(result, [indexes, words = source.words.data(), target = result.words.data()](auto count) {
    for (size_t row = 0; row < indexes.size(); ++row) {
      __builtin_prefetch(
          target + indexes[std::min(row + kPrefetchDistance, indexes.size() - 1)] * size_t{count}, 1);
      for (size_t i = 0; i < count; ++i) target[indexes[row] * size_t{count} + i] = words[row * count + i];
    }
  });
  return result;
}

void CopyRows(RingVector& target, size_t target_row, const RingVector& source, size_t source_row,
              size_t count) {
  const RowReader rows(source, target);
  uint64_t* const words = target.GetRow(target_row);
  if (source.GetLimbCount() == target.GetLimbCount()) {
    std::copy_n(rows[source_row], count * target.GetLimbCount(), words);
    return;
  }
  DispatchLimbCount(target, [=](auto limb_count) {
    for (size_t i = 0; i < count; ++i) {
      std::memcpy(words + i * limb_count, rows[source_row + i], limb_count * sizeof(uint64_t));
    }
  });
}

}  // namespace tercet
