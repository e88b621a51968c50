#include "secure/expressions/word_functions.h"

#include "mpc/circuits/float_format.h"
#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/domain_lookup.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {

std::optional<SecretValue> ApplyWordFunction(const RowOperations& rows, const Expression& call,
                                             const std::vector<SecretValue>& arguments) {
  constexpr size_t kMagnitudeWidth = kFractionWidth + kBiasedExponentWidth;
  const Function function = call.function;
  if (function != Function::kSignbit && function != Function::kToWord && function != Function::kFromWord)
    return std::nullopt;
  const SecretValue& argument = arguments.front();
  if (argument.type.kind == TypeKind::kOther) return std::nullopt;
  const CircuitOperand operand = GetOperand(rows, argument);
  const ValueId bits =
      ApplyCircuit(rows, GetFunctionName(function), {operand}, [&](CircuitBuilder& builder, auto words) {
        Word word = ResizeWord(words[0], kMagnitudeWidth + 1, operand.is_signed);
        if (function == Function::kToWord)
          word.back() = builder.And(word.back(), builder.OrAll(ResizeWord(word, kMagnitudeWidth)));
        return function == Function::kSignbit ? Word{word.back()} : word;
      });
  ValueBounds bounds;
  if (IsExactType(call.type)) bounds.range = GetTypeRange(call.type);
  return SimplifyValue({.type = call.type, .bounds = bounds, .bits = bits, .not_null = argument.not_null});
}

}  // namespace tercet
