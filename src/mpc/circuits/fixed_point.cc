#include "mpc/circuits/fixed_point.h"

#include <algorithm>
#include <utility>

#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/float_conversion.h"
#include "mpc/circuits/integer_circuits.h"

namespace tercet {

Float MakeExtendedConstant(const BigInt& fixed_point) {
  CircuitBuilder builder;
  return ConvertToFloat(builder, MakeConstantWord(fixed_point, GetBitLength(fixed_point)), false,
                        kExtendedPrecision, kFixedFractionWidth);
}

Word MultiplyAdd(CircuitBuilder& builder, const Word& left, const Word& right, const Word& addend,
                 size_t bit_width) {
  BitHeap heap(builder, bit_width);
  heap.AddProduct(left, right, kFixedFractionWidth);
  heap.AddWord(addend);
  return heap.ComputeSum();
}

Word EvaluatePolynomial(CircuitBuilder& builder, const std::vector<BigInt>& coefficients, Word argument) {
  std::vector<Word> sums;
  sums.reserve(coefficients.size());
  for (const BigInt& coefficient : coefficients) {
    sums.push_back(MakeConstantWord(coefficient, GetBitLength(coefficient)));
  }
  while (sums.size() > 1) {
    std::vector<Word> next;
    for (size_t index = 0; index < sums.size(); index += 2) {
      const Word high = index + 1 < sums.size() ? sums[index + 1] : Word{};
      next.push_back(MultiplyAdd(builder, argument, high, sums[index],
                                 std::min(sums[index].size(), kFixedFractionWidth) + 1));
    }
    sums = std::move(next);
    argument = MultiplyAdd(builder, argument, argument, {},
                           std::max(2 * argument.size(), kFixedFractionWidth) - kFixedFractionWidth);
  }
  return sums.front();
}

}  // namespace tercet
