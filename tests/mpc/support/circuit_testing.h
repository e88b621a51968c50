// Builds a circuit on words, and evaluates it in cleartext.
#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "common/big_int.h"
#include "mpc/circuits/circuit_builder.h"

namespace tercet {

class TestCircuit {
 public:
  using Body = std::function<Word(CircuitBuilder&, const std::vector<Word>&)>;

  TestCircuit(std::vector<size_t> input_widths, const Body& body, CircuitForm form = CircuitForm::kShallow);

  const Circuit& GetCircuit() const { return circuit_; }
  // `inputs` may be negative. The output is read as two's complement if `is_signed`.
  BigInt Evaluate(const std::vector<BigInt>& inputs, bool is_signed = false) const;

 private:
  std::vector<size_t> input_widths_;
  Circuit circuit_;
};

// The extremes of `bit_width`-bit integers, then seeded values of all lengths with long runs of equal bits.
std::vector<BigInt> MakeTestIntegers(size_t bit_width, bool is_signed, size_t count, unsigned seed = 1);

}  // namespace tercet
