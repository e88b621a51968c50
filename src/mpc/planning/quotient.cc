#include "mpc/planning/quotient.h"

#include <format>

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
  const Word sum = AddWithCarry(circuit, SliceWord(first, 0, bit_width), SliceWord(second, 0, bit_width));
  const auto test_below = [&](const BigInt& bound) {
    return TestLess(circuit, sum,
                    SelectWord(circuit, wraps, MakeConstantWord(bound + wrap_remainder, sum.size()),
                               MakeConstantWord(bound, sum.size())));
  };
  return circuit.Finish({wraps, test_below(0), CircuitBuilder::Not(test_below(divisor))});
}

}  // namespace

ValueId AddQuotient(ProgramBuilder& builder, ValueId value, const Range& range, uint64_t divisor) {
  BigInt least_quotient;
  mpz_fdiv_q_ui(least_quotient.get_mpz_t(), range.minimum.get_mpz_t(), divisor);
  const BigInt offset = least_quotient * divisor;
  const size_t ring_width = GetBitLength(range.maximum - offset) + 1;
  const BigInt modulus = GetPowerOfTwo(ring_width);
  const AddendDivision division =
      builder.AddAddendDivision(builder.AddLinear({{1, value}}, -offset), ring_width, divisor);

  // The circuit is narrow, so the ripple form would add many rounds to save few bytes.
  const CircuitForm form =
      std::max(ChooseCircuitForm(builder.GetShape(value).GetTotalRowCount()), CircuitForm::kBlocked);
  const ValueId corrections = builder.AddCircuit(
      std::format("quotient corrections {} {} {}", divisor, ring_width, GetFormName(form)),
      {division.remainders}, [&] { return BuildCorrectionCircuit(divisor, modulus % divisor, form); });
  const auto convert_plane = [&](size_t plane) {
    const ValueId bit = builder.AddCircuit(std::format("quotient correction {}", plane), {corrections}, [&] {
      CircuitBuilder circuit;
      return circuit.Finish({circuit.AddInput(builder.GetBitWidth(corrections))[plane]});
    });
    return builder.AddArithmetic(bit, false);
  };
  return builder.AddLinear({{1, division.quotient_sum},
                            {-(modulus / divisor), convert_plane(kWraps)},
                            {-1, convert_plane(kBorrows)},
                            {1, convert_plane(kCarries)}},
                           least_quotient);
}

}  // namespace tercet
