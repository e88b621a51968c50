// Conditions, and their conversion to and from BOOLEAN values.
#include <algorithm>
#include <iterator>

#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/row_circuit.h"
#include "secure/value_operations.h"

namespace tercet {
namespace {

// `condition` has at least one term.
ValueId ConjoinTerms(ProgramBuilder& program, const Condition& condition) {
  if (condition.terms.size() == 1) {
    return *condition.terms.begin();
  }
  return program.AddCircuit("and", {condition.terms.begin(), condition.terms.end()}, [&] {
    CircuitBuilder builder;
    return builder.Finish({builder.AndAll(builder.AddInput(condition.terms.size()))});
  });
}

}  // namespace

Condition Conjoin(const Condition& left, const Condition& right) {
  if (left.is_false || right.is_false) {
    return kFalseCondition;
  }
  Condition result = left;
  result.terms.insert(right.terms.begin(), right.terms.end());
  return result;
}

Condition GetCommonTerms(const Condition& left, const Condition& right) {
  if (left.is_false || right.is_false) {
    return left.is_false ? right : left;
  }
  Condition common;
  std::ranges::set_intersection(left.terms, right.terms, std::inserter(common.terms, common.terms.end()));
  return common;
}

Condition GetMissingTerms(const Condition& condition, const Condition& known) {
  if (known.is_false) {
    return {};
  }
  Condition missing{.is_false = condition.is_false};
  std::ranges::set_difference(condition.terms, known.terms,
                              std::inserter(missing.terms, missing.terms.end()));
  return missing;
}

SecretValue MakeBooleanValue(ProgramBuilder& builder, const Condition& condition) {
  if (condition.is_false || condition.IsTrue()) {
    return MakeConstantValue(BigInt(condition.is_false ? 0 : 1), kBooleanType);
  }
  static const Domain kBothValues =
      std::make_shared<const std::vector<SqlValue>>(std::vector<SqlValue>{BigInt(0), BigInt(1)});
  return {.type = kBooleanType,
          .bounds = {.is_nullable = false, .range = {0, 1}, .domain = kBothValues},
          .bits = ConjoinTerms(builder, condition),
          .zero_unless = condition};
}

ValueId RowOperations::GetBit(const Condition& condition) const {
  if (condition.is_false || condition.IsTrue()) {
    return ResizeOperand(*this, GetOperand(*this, condition), 1);
  }
  return ConjoinTerms(builder_, condition);
}

Condition RowOperations::Negate(const Condition& condition) const {
  if (condition.is_false || condition.IsTrue()) {
    return {.is_false = !condition.is_false};
  }
  return {.terms = {ApplyCircuit(*this, "not", {{GetBit(condition)}},
                                 [](CircuitBuilder&, auto words) { return InvertWord(words[0]); })}};
}

Condition RowOperations::Disjoin(const std::vector<Condition>& conditions) const {
  Condition result = kFalseCondition;
  for (const Condition& condition : conditions) {
    result = GetCommonTerms(result, condition);
  }
  if (std::ranges::find(conditions, result) != conditions.end() || result.is_false) {
    return result;
  }
  std::set<ValueId> bits;
  for (const Condition& condition : conditions) {
    if (!condition.is_false) {
      bits.insert(GetBit(GetMissingTerms(condition, result)));
    }
  }
  result.terms.insert(builder_.AddCircuit("or", {bits.begin(), bits.end()}, [&] {
    CircuitBuilder builder;
    return builder.Finish({builder.OrAll(builder.AddInput(bits.size()))});
  }));
  return result;
}

Condition RowOperations::TestTrue(const SecretValue& value) const {
  if (value.constant) {
    return {.is_false = *value.constant != SqlValue(BigInt(1))};
  }
  if (value.bounds.range.maximum == 0 || value.zero_unless.is_false) {
    return kFalseCondition;
  }
  // The terms that the bit implies are listed too, so that a later Mask can skip them.
  Condition condition = Conjoin(value.not_null, value.zero_unless);
  if (value.bounds.range.minimum == 0 && !condition.is_false) {
    const ValueId bit = GetBits(value);
    if (value.zero_unless.IsTrue() || bit != GetBit(value.zero_unless)) {
      condition.terms.insert(bit);
    }
  }
  return condition;
}

}  // namespace tercet
