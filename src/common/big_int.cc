#include "common/big_int.h"

#include <algorithm>
#include <array>

namespace tercet {

BigInt GetPowerOfTen(size_t exponent) {
  BigInt power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, exponent);
  return power;
}

BigInt GetPowerOfTwo(size_t exponent) { return BigInt(1) << exponent; }

size_t GetBitLength(const BigInt& value) { return value == 0 ? 0 : mpz_sizeinbase(value.get_mpz_t(), 2); }

BigInt Range::GetMagnitude() const { return std::max<BigInt>(abs(minimum), abs(maximum)); }

size_t Range::GetBitWidth() const {
  if (!IsSigned()) return std::max<size_t>(GetBitLength(maximum), 1);
  return 1 + GetBitLength(std::max<BigInt>(maximum, -minimum - 1));
}

Range operator+(const Range& left, const Range& right) {
  return {left.minimum + right.minimum, left.maximum + right.maximum};
}

Range operator-(const Range& left, const Range& right) {
  return {left.minimum - right.maximum, left.maximum - right.minimum};
}

Range operator*(const Range& left, const Range& right) {
  const std::array<BigInt, 4> products = {left.minimum * right.minimum, left.minimum * right.maximum,
                                          left.maximum * right.minimum, left.maximum * right.maximum};
  return {std::ranges::min(products), std::ranges::max(products)};
}

Range UniteRanges(const Range& left, const Range& right) {
  return {std::min(left.minimum, right.minimum), std::max(left.maximum, right.maximum)};
}

Range ClampRange(const Range& range, const Range& limits) {
  return {std::clamp(range.minimum, limits.minimum, limits.maximum),
          std::clamp(range.maximum, limits.minimum, limits.maximum)};
}

}  // namespace tercet
