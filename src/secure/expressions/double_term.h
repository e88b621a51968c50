// DOUBLE subexpressions, collected into one circuit. Intermediate results then stay unpacked and keep their
// public exponent bounds, which saves the steps for subnormal numbers (journal/doubles_on_shares.md).
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "mpc/circuits/float_format.h"
#include "secure/expressions/domain_lookup.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {

// A DOUBLE whose circuit is not built yet.
struct DoubleTerm {
  std::string name;  // identifies `build`
  std::vector<CircuitOperand> operands;
  std::function<Float(CircuitBuilder&, std::span<const Word>)> build;  // takes one word per operand
  Condition not_null;
};

// A DOUBLE `value`, or an exact number cast to DOUBLE.
DoubleTerm MakeDoubleTerm(const RowOperations& rows, const SecretValue& value);
// The function `average`.
DoubleTerm MakeAverageTerm(const RowOperations& rows, const SecretValue& sum, const SecretValue& count,
                           const SqlType& argument_type);

using FloatOperation = std::function<Float(CircuitBuilder&, const std::vector<Float>&)>;
// `name` identifies `operation`. The result is NULL where any argument is.
DoubleTerm CombineDoubleTerms(const std::string& name, const std::vector<DoubleTerm>& arguments,
                              const FloatOperation& operation);

// Adds the circuit of `term`, followed by `finish`, which `name` identifies.
ValueId ApplyDoubleTerm(const RowOperations& rows, const DoubleTerm& term, const std::string& name,
                        const std::function<Word(CircuitBuilder&, const Float&)>& finish);
SecretValue PackDoubleTerm(const RowOperations& rows, const DoubleTerm& term);
// The cast to a BOOLEAN, integer or DECIMAL `type`.
FallibleValue CastDoubleTerm(const RowOperations& rows, const DoubleTerm& term, const SqlType& type);

}  // namespace tercet
