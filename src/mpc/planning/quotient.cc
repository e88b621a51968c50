#include "mpc/planning/quotient.h"

#include <fmt/format.h>

#include <algorithm>

#include "mpc/circuits/integer_circuits.h"

namespace tercet {
namespace {

enum CorrectionPlane : size_t { kWraps, kBorrows, kCarries };

// The dividend's top bit is 0, so the addends wrap if either has a top bit of 1. A wrap subtracts
// `wrap_remainder` from the sum of the remainders, which then lies in (-divisor, 2 divisor).
Circuit BuildCorrectionCircuit(const BigInt& divisor, const BigInt& wrap_remainder, CircuitForm form) {
  CircuitBuilder circuit(form);
  const size_t bit_width = GetBitLength(divisor);
  const Word first = circuit.AddInput(bit_width + 1);
  const Word second = circuit.AddInput(bit_width + 1);
  const Wire wraps = circuit.Or(first.back(), second.back());
  if (divisor == GetPowerOfTwo(bit_width - 1) && wrap_remainder == 0) {
    return circuit.Finish(
        {wraps, kFalseWire,
         ComputeCarryOut(circuit, SliceWord(first, 0, bit_width - 1), SliceWord(second, 0, bit_width - 1))});
  }
  const Word sum = AddWithCarry(circuit, SliceWord(first, 0, bit_width), SliceWord(second, 0, bit_width));
  const auto test_below = [&](const BigInt& bound) {
    return TestLess(circuit, sum,
                    SelectWord(circuit, wraps, MakeConstantWord(bound + wrap_remainder, sum.size()),
                               MakeConstantWord(bound, sum.size())));
  };
  return circuit.Finish({wraps, test_below(0), CircuitBuilder::Not(test_below(divisor))});
}

// The division of the addends of a value, after an offset has made the top bit of its ring 0.
struct OffsetDivision {
  AddendDivision addends;
  BigInt least_quotient;  // of the offset
  BigInt modulus;         // the ring's size times 2^exponent
};

OffsetDivision DivideWithOffset(ProgramBuilder& builder, ValueId value, const Range& range, int exponent,
                                uint64_t divisor, size_t remainder_width) {
  const size_t right_shift = std::max(-exponent, 0);
  const size_t left_shift = std::max(exponent, 0);
  const BigInt unit = BigInt(divisor) << right_shift;
  BigInt unit_count;
  mpz_fdiv_q(unit_count.get_mpz_t(), range.minimum.get_mpz_t(), unit.get_mpz_t());
  const BigInt offset = unit_count * unit;
  const size_t ring_width = std::max(GetBitLength(range.maximum - offset) + 1, right_shift);
  return {builder.AddAddendDivision(builder.AddLinear({{1, value}}, -offset), ring_width, divisor, exponent,
                                    remainder_width),
          unit_count << left_shift, GetPowerOfTwo(ring_width + left_shift - right_shift)};
}

}  // namespace

ValueId AddApproximateQuotient(ProgramBuilder& builder, ValueId value, const Range& range, int exponent,
                               uint64_t divisor) {
  const auto [division, least_quotient, modulus] =
      DivideWithOffset(builder, value, range, exponent, divisor, 0);
  const ValueId wraps = builder.AddCircuit("addends wrap", {division.remainders}, [] {
    CircuitBuilder circuit;
    return circuit.Finish({circuit.OrAll(circuit.AddInput(2))});
  });
  return builder.AddLinear(
      {{1, division.quotient_sum}, {-(modulus / divisor), builder.AddArithmetic(wraps, false)}},
      least_quotient);
}

ValueId AddQuotient(ProgramBuilder& builder, ValueId value, const Range& range, uint64_t divisor,
                    int dropped_bit_count) {
  const auto [division, least_quotient, modulus] =
      DivideWithOffset(builder, value, range, -dropped_bit_count, divisor, GetBitLength(divisor));
  const BigInt wrap_remainder = modulus % divisor;
  // The circuit is narrow, so the ripple form would add many rounds to save few bytes.
  const CircuitForm form =
      std::max(ChooseCircuitForm(builder.GetShape(value).GetTotalRowCount()), CircuitForm::kBlocked);
  const ValueId corrections = builder.AddCircuit(
      fmt::format("quotient corrections {} {} {}", divisor, wrap_remainder.get_str(), GetFormName(form)),
      {division.remainders}, [&] { return BuildCorrectionCircuit(divisor, wrap_remainder, form); });
  const auto convert_plane = [&](size_t plane) {
    const ValueId bit = builder.AddCircuit(fmt::format("quotient correction {}", plane), {corrections}, [&] {
      CircuitBuilder circuit;
      return circuit.Finish({circuit.AddInput(builder.GetBitWidth(corrections))[plane]});
    });
    return builder.AddArithmetic(bit, false);
  };
  return builder.AddLinear({{1, division.quotient_sum},
                            {-(modulus / divisor), convert_plane(kWraps)},
                            {wrap_remainder == 0 ? 0 : -1, convert_plane(kBorrows)},
                            {1, convert_plane(kCarries)}},
                           least_quotient);
}

}  // namespace tercet
