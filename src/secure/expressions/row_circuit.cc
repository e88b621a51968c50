#include "secure/expressions/row_circuit.h"

#include <fmt/format.h>

#include <algorithm>

#include "mpc/circuits/clear_evaluator.h"
#include "mpc/circuits/integer_circuits.h"

namespace tercet {

CircuitOperand GetOperand(const RowOperations& rows, const SecretValue& value) {
  if (value.constant) {
    return GetOperand(rows, value, value.bounds);
  }
  return {.planes = rows.GetBits(value), .is_signed = GetEncodedRange(value.type, value.bounds).IsSigned()};
}

CircuitOperand GetOperand(const RowOperations& rows, const SecretValue& value, const ValueBounds& bounds) {
  if (!value.constant) {
    return GetOperand(rows, rows.Reencode(value, bounds));
  }
  const Range range = GetEncodedRange(value.type, bounds);
  return {.is_signed = range.IsSigned(),
          .constant = EncodeValue(*value.constant, value.type, bounds).value_or(0),
          .constant_width = range.GetBitWidth()};
}

CircuitOperand GetOperand(const RowOperations& rows, const Condition& condition) {
  if (condition.is_false || condition.IsTrue()) {
    return {.constant = condition.is_false ? 0 : 1, .constant_width = 1};
  }
  return {.planes = rows.GetBit(condition)};
}

ValueId ApplyCircuit(const RowOperations& rows, const std::string& name,
                     const std::vector<CircuitOperand>& operands, const CircuitBody& body,
                     CircuitForm leanest_form) {
  ProgramBuilder& program = rows.GetBuilder();
  const CircuitForm form = std::max(ChooseCircuitForm(rows.GetShape().GetTotalRowCount()), leanest_form);
  std::string full_name = name + " " + GetFormName(form);
  std::vector<ValueId> inputs;
  for (const CircuitOperand& operand : operands) {
    full_name += operand.is_signed ? " s" : " u";
    if (operand.planes) {
      inputs.push_back(*operand.planes);
    } else {
      full_name += fmt::format("{}={}", operand.constant_width, operand.constant.get_str());
    }
  }

  const auto build = [&] {
    CircuitBuilder builder(form);
    std::vector<Word> words;
    words.reserve(operands.size());
    for (const CircuitOperand& operand : operands) {
      words.push_back(operand.planes ? builder.AddInput(program.GetBitWidth(*operand.planes))
                                     : MakeConstantWord(operand.constant, operand.constant_width));
    }
    return builder.Finish(body(builder, words));
  };
  if (inputs.empty()) {
    const Circuit circuit = build();
    return program.AddConstant(ShareKind::kBoolean, rows.GetShape(), {EvaluateCircuit(circuit, 0)},
                               circuit.outputs.size());
  }
  return program.AddCircuit(full_name, inputs, build);
}

ValueId ApplyLookup(const RowOperations& rows, ValueId key, const std::vector<LookupEntry>& entries,
                    size_t value_width) {
  std::string name = fmt::format("lookup {}", value_width);
  for (const LookupEntry& entry : entries) {
    name += " " + entry.key.get_str(16) + ":" + entry.value.get_str(16);
  }
  return ApplyCircuit(rows, name, {{key}}, [&](CircuitBuilder& builder, auto words) {
    return LookUpWord(builder, words[0], entries, value_width);
  });
}

ValueId ResizeOperand(const RowOperations& rows, const CircuitOperand& operand, size_t bit_width) {
  if (!operand.planes) {
    return rows.GetBuilder().AddConstant(ShareKind::kBoolean, rows.GetShape(), {operand.constant}, bit_width);
  }
  if (rows.GetBuilder().GetBitWidth(*operand.planes) == bit_width) {
    return *operand.planes;
  }
  return ApplyCircuit(rows, fmt::format("resize {}", bit_width), {operand}, [&](CircuitBuilder&, auto words) {
    return ResizeWord(words[0], bit_width, operand.is_signed);
  });
}

CircuitOperand MakeConstantOperand(const Word& word) {
  return {.constant = GetConstantValue(word).value(), .constant_width = word.size()};
}

}  // namespace tercet
