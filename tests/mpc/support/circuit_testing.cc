#include "tests/mpc/support/circuit_testing.h"

#include <random>
#include <utility>

#include "mpc/circuits/clear_evaluator.h"

namespace tercet {
namespace {

BigInt ReadSigned(const BigInt& bits, size_t bit_width) {
  return GetBitLength(bits) == bit_width ? BigInt(bits - GetPowerOfTwo(bit_width)) : bits;
}

}  // namespace

TestCircuit::TestCircuit(std::vector<size_t> input_widths, const Body& body, CircuitForm form)
    : input_widths_(std::move(input_widths)) {
  CircuitBuilder builder(form);
  std::vector<Word> words;
  words.reserve(input_widths_.size());
  for (const size_t bit_width : input_widths_) {
    words.push_back(builder.AddInput(bit_width));
  }
  circuit_ = builder.Finish(body(builder, words));
}

BigInt TestCircuit::Evaluate(const std::vector<BigInt>& inputs, bool is_signed) const {
  BigInt packed;
  for (size_t index = inputs.size(); index-- > 0;) {
    packed = (packed << input_widths_[index]) + (inputs[index] & (GetPowerOfTwo(input_widths_[index]) - 1));
  }
  const BigInt output = EvaluateCircuit(circuit_, packed);
  return is_signed ? ReadSigned(output, circuit_.outputs.size()) : output;
}

std::vector<BigInt> MakeTestIntegers(size_t bit_width, bool is_signed, size_t count, unsigned seed) {
  const BigInt top_bit = GetPowerOfTwo(bit_width - 1);
  std::vector<BigInt> values = {0, 1, top_bit - 1, top_bit, 2 * top_bit - 1};
  std::mt19937_64 random(seed);
  while (values.size() < count) {
    const size_t mean_run_length = random() % 2 == 0 ? 2 : 16;
    const size_t length = random() % 2 == 0 ? bit_width : 1 + random() % bit_width;
    BigInt value;
    for (size_t position = 0, bit = random() % 2; position < length; ++position) {
      bit ^= random() % mean_run_length == 0 ? 1 : 0;
      value = 2 * value + bit;
    }
    values.push_back(is_signed && random() % 2 == 0 ? BigInt(2 * top_bit - 1 - value) : value);
  }
  for (BigInt& value : values) {
    value = is_signed ? ReadSigned(value, bit_width) : value;
  }
  return values;
}

}  // namespace tercet
