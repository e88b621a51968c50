// Adds a Boolean circuit on secret and constant operands to the program.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "mpc/circuits/circuit_builder.h"
#include "mpc/circuits/lookup_circuit.h"
#include "secure/value_operations.h"

namespace tercet {

// A Boolean value, or a constant that is folded into the circuit.
struct CircuitOperand {
  std::optional<ValueId> planes;
  bool is_signed = false;
  BigInt constant;
  size_t constant_width = 0;
};

// All wires of `word` are constants.
CircuitOperand MakeConstantOperand(const Word& word);
// The encoding of `value`.
CircuitOperand GetOperand(const RowOperations& rows, const SecretValue& value);
// The encoding of `value` under other bounds, which admit it.
CircuitOperand GetOperand(const RowOperations& rows, const SecretValue& value, const ValueBounds& bounds);
CircuitOperand GetOperand(const RowOperations& rows, const Condition& condition);

// Receives one word for each operand, and returns the outputs.
using CircuitBody = std::function<Word(CircuitBuilder&, std::span<const Word>)>;

// `name` identifies `body` and all that it captures, except what the operands describe: their widths,
// signedness and constants. The form follows from the row count, but is never leaner than `leanest_form`.
ValueId ApplyCircuit(const RowOperations& rows, const std::string& name,
                     const std::vector<CircuitOperand>& operands, const CircuitBody& body,
                     CircuitForm leanest_form = CircuitForm::kRipple);

// LookUpWord on the planes of `key`.
ValueId ApplyLookup(const RowOperations& rows, ValueId key, const std::vector<LookupEntry>& entries,
                    size_t value_width);

// The planes of `operand`, truncated or extended.
ValueId ResizeOperand(const RowOperations& rows, const CircuitOperand& operand, size_t bit_width);

}  // namespace tercet
