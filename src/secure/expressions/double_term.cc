#include "secure/expressions/double_term.h"

#include <bit>
#include <format>

#include "mpc/circuits/float_arithmetic.h"
#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/double_circuits.h"

namespace tercet {

DoubleTerm MakeDoubleTerm(const RowOperations& rows, const SecretValue& value) {
  if (value.type.kind != TypeKind::kDouble) {
    const CircuitOperand operand = GetOperand(rows, value);
    return {value.type.name,
            {operand},
            [type = value.type, is_signed = operand.is_signed](CircuitBuilder& builder, auto words) {
              return CastToDouble(builder, {words[0], is_signed}, type);
            },
            value.not_null};
  }
  if (value.constant) {
    const double constant = IsNull(*value.constant) ? 0 : std::get<double>(*value.constant);
    return {std::format("{:#x}", std::bit_cast<uint64_t>(constant)),
            {},
            [constant](CircuitBuilder&, auto) { return MakeConstantFloat(constant); },
            value.not_null};
  }
  return {value.type.name,
          {GetOperand(rows, value)},
          [](CircuitBuilder& builder, auto words) { return UnpackDouble(builder, words[0]); },
          value.not_null};
}

DoubleTerm MakeAverageTerm(const RowOperations& rows, const SecretValue& sum, const SecretValue& count,
                           const SqlType& argument_type) {
  const Condition has_rows =
      rows.Negate(rows.TestEqualValues(count, MakeConstantValue(BigInt(0), count.type)));
  if (sum.type.kind == TypeKind::kDouble) {
    DoubleTerm quotient = CombineDoubleTerms("/", {MakeDoubleTerm(rows, sum), MakeDoubleTerm(rows, count)},
                                             [](CircuitBuilder& builder, const std::vector<Float>& values) {
                                               return DivideFloats(builder, values[0], values[1]);
                                             });
    quotient.not_null = Conjoin(quotient.not_null, has_rows);
    return quotient;
  }
  const std::vector<CircuitOperand> operands = {GetOperand(rows, sum), GetOperand(rows, count)};
  return {"average " + argument_type.name, operands,
          [operands, argument_type](CircuitBuilder& builder, auto words) {
            return ComputeAverage(builder, {words[0], operands[0].is_signed},
                                  {words[1], operands[1].is_signed}, argument_type);
          },
          Conjoin(Conjoin(sum.not_null, count.not_null), has_rows)};
}

DoubleTerm CombineDoubleTerms(const std::string& name, const std::vector<DoubleTerm>& arguments,
                              const FloatOperation& operation) {
  DoubleTerm result{.name = "(" + name};
  for (const DoubleTerm& argument : arguments) {
    result.name += "; " + argument.name;
    result.operands.insert(result.operands.end(), argument.operands.begin(), argument.operands.end());
    result.not_null = Conjoin(result.not_null, argument.not_null);
  }
  result.name += ")";
  result.build = [arguments, operation](CircuitBuilder& builder, std::span<const Word> words) {
    std::vector<Float> values;
    for (const DoubleTerm& argument : arguments) {
      values.push_back(argument.build(builder, words.first(argument.operands.size())));
      words = words.subspan(argument.operands.size());
    }
    return operation(builder, values);
  };
  return result;
}

ValueId ApplyDoubleTerm(const RowOperations& rows, const DoubleTerm& term, const std::string& name,
                        const std::function<Word(CircuitBuilder&, const Float&)>& finish) {
  return ApplyCircuit(
      rows, name + " of " + term.name, term.operands,
      [&](CircuitBuilder& builder, auto words) { return finish(builder, term.build(builder, words)); },
      CircuitForm::kBlocked);
}

SecretValue PackDoubleTerm(const RowOperations& rows, const DoubleTerm& term) {
  if (term.not_null.is_false) {
    return MakeConstantValue({}, kDoubleType);
  }
  return SimplifyValue({.type = kDoubleType,
                        .bits = ApplyDoubleTerm(rows, term, "pack", PackDouble),
                        .not_null = term.not_null});
}

FallibleValue CastDoubleTerm(const RowOperations& rows, const DoubleTerm& term, const SqlType& type) {
  if (term.not_null.is_false) {
    return {MakeConstantValue({}, type)};
  }
  const ValueId planes =
      ApplyDoubleTerm(rows, term, "cast to " + type.name, [&](CircuitBuilder& builder, const Float& value) {
        const CheckedWord result = CastFromDouble(builder, value, type);
        return ConcatenateWords({result.value, {CircuitBuilder::Not(result.is_valid)}});
      });
  const Range range = GetTypeRange(type);
  const size_t bit_width = range.GetBitWidth();
  return {SimplifyValue({.type = type,
                         .bounds = {.range = range},
                         .bits = rows.SliceBits(planes, 0, bit_width),
                         .not_null = term.not_null}),
          Conjoin(term.not_null, {.terms = {rows.SliceBits(planes, bit_width, 1)}})};
}

}  // namespace tercet
