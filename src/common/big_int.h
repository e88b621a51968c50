// Integers of any size, and closed intervals of them.
#pragma once

#include <gmpxx.h>

#include <cstddef>

namespace tercet {

// Operators return expression templates: never store a result in an `auto` variable.
using BigInt = mpz_class;

BigInt GetPowerOfTen(size_t exponent);
BigInt GetPowerOfTwo(size_t exponent);

// The number of bits of |value|; 0 for 0.
size_t GetBitLength(const BigInt& value);

struct Range {
  BigInt minimum;
  BigInt maximum;

  bool operator==(const Range&) const = default;
  bool IsSigned() const { return minimum < 0; }
  bool Contains(const Range& other) const { return minimum <= other.minimum && other.maximum <= maximum; }
  BigInt GetMagnitude() const;
  // The bits that represent every member: two's complement if IsSigned(), else unsigned. At least 1.
  size_t GetBitWidth() const;
};

Range operator+(const Range& left, const Range& right);
Range operator-(const Range& left, const Range& right);
Range operator*(const Range& left, const Range& right);
Range UniteRanges(const Range& left, const Range& right);
// The members of `range` clamped to `limits`; never empty.
Range ClampRange(const Range& range, const Range& limits);

}  // namespace tercet
