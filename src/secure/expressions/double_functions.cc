#include "secure/expressions/double_functions.h"

#include <algorithm>
#include <format>
#include <map>

#include "mpc/circuits/float_arithmetic.h"
#include "mpc/circuits/float_functions.h"
#include "secure/expressions/double_circuits.h"
#include "secure/expressions/exact_functions.h"

namespace tercet {
namespace {

using Floats = std::vector<Float>;

Wire TestNonpositive(CircuitBuilder& builder, const Float& value) {
  return builder.Xor(TestNegative(builder, value), value.is_zero);
}

FloatOperation AdaptUnary(Float (*operation)(CircuitBuilder&, const Float&)) {
  return [operation](CircuitBuilder& builder, const Floats& values) { return operation(builder, values[0]); };
}

FloatOperation AdaptBinary(Float (*operation)(CircuitBuilder&, const Float&, const Float&)) {
  return [operation](CircuitBuilder& builder, const Floats& values) {
    return operation(builder, values[0], values[1]);
  };
}

FloatOperation MakeLogarithm(int base) {
  return [base](CircuitBuilder& builder, const Floats& values) {
    return ComputeLogarithmToBase(builder, values[0], base);
  };
}

Float ClearSign(CircuitBuilder&, const Floats& values) {
  Float result = values[0];
  result.sign = kFalseWire;
  return result;
}

Float SubtractFloats(CircuitBuilder& builder, const Float& left, const Float& right) {
  return AddFloats(builder, left, NegateFloat(right));
}

struct DoubleFunction {
  FloatOperation operation;
  Wire (*test_error)(CircuitBuilder&, const Float&) = nullptr;  // on the first argument
};

// By name and argument count.
std::optional<DoubleFunction> FindDoubleFunction(const Expression& call) {
  static const std::map<std::pair<std::string, size_t>, DoubleFunction> kFunctions = {
      {{"+", 1}, {[](CircuitBuilder&, const Floats& values) { return values[0]; }}},
      {{"-", 1}, {[](CircuitBuilder&, const Floats& values) { return NegateFloat(values[0]); }}},
      {{"abs", 1}, {ClearSign}},

      {{"sqrt", 1}, {AdaptUnary(ComputeFloatSquareRoot), TestNegative}},
      {{"exp", 1}, {AdaptUnary(ComputeExponential)}},
      {{"ln", 1}, {AdaptUnary(ComputeLogarithm), TestNonpositive}},
      {{"log", 1}, {MakeLogarithm(10), TestNonpositive}},
      {{"log10", 1}, {MakeLogarithm(10), TestNonpositive}},
      {{"log2", 1}, {MakeLogarithm(2), TestNonpositive}},
      {{"+", 2}, {AdaptBinary(AddFloats)}},
      {{"-", 2}, {AdaptBinary(SubtractFloats)}},
      {{"*", 2}, {AdaptBinary(MultiplyFloats)}},
      {{"/", 2}, {AdaptBinary(DivideFloats)}},
      {{"//", 2}, {AdaptBinary(DivideFloats)}},
      {{"pow", 2}, {AdaptBinary(ComputePower)}},

  };
  if (const auto rounding = FindRounding(call.function); rounding && call.arguments.size() == 1) {
    return DoubleFunction{[rounding](CircuitBuilder& builder, const Floats& values) {
      return RoundFloatToIntegral(builder, values[0], *rounding);
    }};
  }
  const auto found = kFunctions.find({call.function, call.arguments.size()});
  return found == kFunctions.end() ? std::nullopt : std::optional(found->second);
}

Condition TestTerm(const RowOperations& rows, const DoubleTerm& term, const std::string& name,
                   Wire (*test)(CircuitBuilder&, const Float&)) {
  return {.terms = {ApplyDoubleTerm(rows, term, name, [&](CircuitBuilder& builder, const Float& value) {
            return Word{test(builder, value)};
          })}};
}

// The planes of sign(value), isnan(value), isinf(value) or isfinite(value).
Word ClassifyFloat(CircuitBuilder& builder, const std::string& function, const Float& value) {
  if (function == "sign") {
    return {CircuitBuilder::Not(builder.Xor(value.is_zero, value.is_nan)), TestNegative(builder, value)};
  }
  if (function == "isfinite") {
    return {CircuitBuilder::Not(TestNonfinite(builder, value))};
  }
  return {function == "isnan" ? value.is_nan : value.is_infinite};
}

}  // namespace

bool IsDoubleFunction(const Expression& call) {
  const auto is_double = [](const ExpressionPtr& argument) {
    return argument->type.kind == TypeKind::kDouble;
  };
  return call.kind == ExpressionKind::kFunction && std::ranges::all_of(call.arguments, is_double) &&
         FindDoubleFunction(call);
}

FallibleTerm ApplyDoubleFunction(const RowOperations& rows, const Expression& call,
                                 const std::vector<DoubleTerm>& arguments) {
  const DoubleFunction function = *FindDoubleFunction(call);
  FallibleTerm result{CombineDoubleTerms(call.function, arguments, function.operation)};
  if (function.test_error != nullptr) {
    result.fails = Conjoin(result.term.not_null,
                           TestTerm(rows, arguments[0], "error in " + call.function, function.test_error));
  }
  if (call.function == "//") {
    const auto test_nonzero = [](CircuitBuilder&, const Float& value) {
      return CircuitBuilder::Not(value.is_zero);
    };
    result.term.not_null =
        Conjoin(result.term.not_null, TestTerm(rows, arguments[1], "nonzero", test_nonzero));
  }
  return result;
}

std::optional<SecretValue> ApplyMixedDoubleFunction(const RowOperations& rows, const Expression& call,
                                                    const std::vector<SecretValue>& arguments) {
  if (arguments.empty() || arguments[0].type.kind != TypeKind::kDouble) {
    return std::nullopt;
  }
  const std::string& function = call.function;
  const DoubleTerm term = MakeDoubleTerm(rows, arguments[0]);
  if (const auto rounding = FindRounding(function);
      rounding && arguments.size() == 2 && arguments[1].constant) {
    const int digit_count = static_cast<int>(arguments[1].bounds.range.minimum.get_si());
    const DoubleTerm rounded =
        CombineDoubleTerms(std::format("{} {}", function, digit_count), {term},
                           [&](CircuitBuilder& builder, const Floats& values) {
                             return RoundToDigits(builder, values[0], digit_count, *rounding);
                           });
    return rows.Restrict(PackDoubleTerm(rows, rounded), arguments[1].not_null);
  }
  if (function != "sign" && function != "isnan" && function != "isinf" && function != "isfinite") {
    return std::nullopt;
  }
  const ValueId bits = ApplyDoubleTerm(
      rows, term, function,
      [&](CircuitBuilder& builder, const Float& value) { return ClassifyFloat(builder, function, value); });
  return SimplifyValue({.type = call.type,
                        .bounds = {.range = {function == "sign" ? -1 : 0, 1}},
                        .bits = bits,
                        .not_null = term.not_null});
}

}  // namespace tercet
