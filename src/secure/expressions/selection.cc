// Masking and selection. Both skip the multiplications that `zero_unless` makes unnecessary.
#include <algorithm>

#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/row_circuit.h"
#include "secure/value_operations.h"

namespace tercet {
namespace {

ValueBounds IncludeZero(const SqlType& type, const ValueBounds& bounds) {
  const bool has_zero = bounds.domain ? std::ranges::binary_search(*bounds.domain, SqlValue(BigInt(0)))
                                      : bounds.range.Contains({0, 0});
  return IsExactType(type) && !has_zero ? UniteBounds(bounds, GetConstantBounds(BigInt(0))) : bounds;
}

// The arithmetic form of `value` where `condition` holds, else zero. Local for a constant.
ValueId MaskArithmetic(const RowOperations& rows, const SecretValue& value, const Condition& condition) {
  ProgramBuilder& program = rows.GetBuilder();
  if (value.constant) {
    return program.AddLinear(
        {{std::get<BigInt>(*value.constant), program.AddArithmetic(rows.GetBit(condition), false)}});
  }
  return program.AddMask(rows.GetBit(condition), rows.GetArithmetic(value));
}

// `value`, encoded by `bounds`, with the encoding zero where `condition` fails. `not_null` is unchanged.
SecretValue ZeroUnless(const RowOperations& rows, const SecretValue& value, const ValueBounds& bounds,
                       const Condition& condition) {
  SecretValue result = rows.Reencode(value, bounds);
  const Condition missing = GetMissingTerms(condition, result.zero_unless);
  result.zero_unless = Conjoin(result.zero_unless, condition);
  if (missing.IsTrue()) {
    return result;
  }
  if (value.constant) {
    result.bits = ApplyCircuit(
        rows, "mask", {GetOperand(rows, missing), GetOperand(rows, value, bounds)},
        [](CircuitBuilder& builder, auto words) { return MaskWord(builder, words[0][0], words[1]); });
  } else if (result.bits) {
    result.bits = rows.GetBuilder().AddMask(rows.GetBit(missing), *result.bits);
  }
  if (result.arithmetic) {
    result.arithmetic = MaskArithmetic(rows, value, missing);
  }
  return result;
}

Condition SelectCondition(const RowOperations& rows, const Condition& condition, const Condition& if_true,
                          const Condition& if_false) {
  if (if_true == if_false) {
    return if_true;
  }
  if (GetMissingTerms(if_true, condition).IsTrue()) {
    return rows.Disjoin({condition, if_false});
  }
  if (if_false.IsTrue()) {
    return rows.Disjoin({rows.Negate(condition), if_true});
  }
  return rows.Disjoin({Conjoin(condition, if_true), Conjoin(rows.Negate(condition), if_false)});
}

ValueId SelectArithmetic(const RowOperations& rows, const Condition& condition, const SecretValue& if_true,
                         const SecretValue& if_false) {
  ProgramBuilder& program = rows.GetBuilder();
  const ValueId fallback = rows.GetArithmetic(if_false);
  SecretValue difference;
  if (if_true.constant && if_false.constant) {
    difference.constant = BigInt(std::get<BigInt>(*if_true.constant) - std::get<BigInt>(*if_false.constant));
  } else {
    difference.arithmetic = program.AddLinear({{1, rows.GetArithmetic(if_true)}, {-1, fallback}});
  }
  return program.AddLinear({{1, fallback}, {1, MaskArithmetic(rows, difference, condition)}});
}

// Builds each form that both operands have; the arithmetic form if they have none in common.
SecretValue SelectEncoding(const RowOperations& rows, const Condition& condition, const SecretValue& if_true,
                           const SecretValue& if_false, const ValueBounds& bounds) {
  const SecretValue first = rows.Reencode(if_true, bounds);
  const SecretValue second = rows.Reencode(if_false, bounds);
  if (second.zero_unless.is_false) {
    return ZeroUnless(rows, if_true, bounds, condition);
  }
  if (first.zero_unless.is_false) {
    return ZeroUnless(rows, if_false, bounds, rows.Negate(condition));
  }
  SecretValue result{
      .type = if_true.type,
      .bounds = bounds,
      .zero_unless = GetCommonTerms(Conjoin(first.zero_unless, condition), second.zero_unless)};
  if (first.bits && second.bits) {
    result.bits = ApplyCircuit(
        rows, "select",
        {GetOperand(rows, condition), GetOperand(rows, if_true, bounds), GetOperand(rows, if_false, bounds)},
        [](CircuitBuilder& builder, auto words) {
          return SelectWord(builder, words[0][0], words[1], words[2]);
        });
  }
  if (!result.bits || (first.arithmetic && second.arithmetic)) {
    result.arithmetic = SelectArithmetic(rows, condition, if_true, if_false);
  }
  return result;
}

}  // namespace

SecretValue RowOperations::Restrict(const SecretValue& value, const Condition& condition) const {
  if (condition.IsTrue()) {
    return SimplifyValue(value);
  }
  if (condition.is_false || value.not_null.is_false) {
    return MakeConstantValue({}, value.type);
  }
  SecretValue result = value.constant ? Reencode(value, value.bounds) : value;
  result.not_null = Conjoin(value.not_null, condition);
  return SimplifyValue(result);
}

SecretValue RowOperations::Mask(const SecretValue& value, const Condition& condition) const {
  const Condition not_null = Conjoin(value.not_null, condition);
  if (not_null.is_false) {
    return MakeConstantValue({}, value.type);
  }
  SecretValue result = ZeroUnless(*this, value, IncludeZero(value.type, value.bounds), not_null);
  result.not_null = not_null;
  result.bounds.is_nullable = value.bounds.is_nullable || !not_null.IsTrue();
  return result;
}

SecretValue RowOperations::Select(const Condition& condition, const SecretValue& if_true,
                                  const SecretValue& if_false) const {
  if (condition.is_false || condition.IsTrue()) {
    return condition.is_false ? if_false : if_true;
  }
  if (if_false.not_null.is_false) {
    return Restrict(if_true, condition);
  }
  if (if_true.not_null.is_false) {
    return Restrict(if_false, Negate(condition));
  }
  SecretValue result =
      SelectEncoding(*this, condition, if_true, if_false, UniteBounds(if_true.bounds, if_false.bounds));
  result.not_null = SelectCondition(*this, condition, if_true.not_null, if_false.not_null);
  return SimplifyValue(result);
}

}  // namespace tercet
