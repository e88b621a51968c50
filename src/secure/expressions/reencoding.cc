// Changes of encoding: other bounds, and sort keys.
#include <fmt/format.h>

#include <bit>

#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/double_term.h"
#include "secure/expressions/row_circuit.h"
#include "secure/value_operations.h"

namespace tercet {
namespace {

bool HaveEqualDomains(const ValueBounds& left, const ValueBounds& right) {
  return left.domain == right.domain || (left.domain && right.domain && *left.domain == *right.domain);
}

// Pads or truncates a string without a dictionary.
ValueId ResizeString(const RowOperations& rows, const SecretValue& value, size_t max_length) {
  if (max_length == value.bounds.max_length) {
    return rows.GetBits(value);
  }
  return ApplyCircuit(rows, fmt::format("resize string {} {}", value.bounds.max_length, max_length),
                      {GetOperand(rows, value)}, [&](CircuitBuilder&, auto words) {
                        const size_t length_width = std::bit_width(value.bounds.max_length);
                        const Word bytes = SliceWord(words[0], length_width, 8 * value.bounds.max_length);
                        const Word encoding = ConcatenateWords(
                            {ResizeWord(ResizeWord(words[0], length_width), std::bit_width(max_length)),
                             ReverseWord(ResizeWord(ReverseWord(bytes), 8 * max_length))});
                        return encoding.empty() ? Word{kFalseWire} : encoding;
                      });
}

// Changes the encoding of a string to or from a dictionary. Sets `result.bits` and `result.zero_unless`.
void RecodeString(const RowOperations& rows, const SecretValue& value, SecretValue& result) {
  std::vector<LookupEntry> entries;
  bool keeps_zero = true;
  bool has_zero_key = false;
  for (const SqlValue& member : value.bounds.domain ? *value.bounds.domain : *result.bounds.domain) {
    const std::optional<BigInt> key = EncodeValue(member, value.type, value.bounds);
    const std::optional<BigInt> code = EncodeValue(member, value.type, result.bounds);
    if (key && code) {
      entries.push_back({*key, *code});
      has_zero_key = has_zero_key || *key == 0;
      keeps_zero = keeps_zero && (*key != 0 || *code == 0);
    }
  }
  if (!has_zero_key) {
    entries.push_back({0, 0});
  }
  result.bits = ApplyLookup(rows, rows.GetBits(value), entries,
                            GetEncodedRange(value.type, result.bounds).GetBitWidth());
  if (!keeps_zero) {
    result.zero_unless = {};
  }
}

}  // namespace

SecretValue RowOperations::Reencode(const SecretValue& value, const ValueBounds& bounds) const {
  SecretValue result{
      .type = value.type, .bounds = bounds, .not_null = value.not_null, .zero_unless = value.zero_unless};
  const size_t bit_width = GetEncodedRange(value.type, bounds).GetBitWidth();
  if (value.constant) {
    const CircuitOperand operand = GetOperand(*this, value, bounds);
    result.bits = ResizeOperand(*this, operand, bit_width);
    if (IsExactType(value.type)) {
      result.arithmetic = builder_.AddConstant(ShareKind::kArithmetic, shape_, {operand.constant});
    }
    result.zero_unless = {.is_false = operand.constant == 0};
  } else if (value.type.kind != TypeKind::kVarchar) {
    result.arithmetic = value.arithmetic;
    if (value.bits) {
      result.bits = ResizeOperand(*this, GetOperand(*this, value), bit_width);
    }
  } else if (!HaveEqualDomains(value.bounds, bounds)) {
    RecodeString(*this, value, result);
  } else {
    result.bits = bounds.domain ? GetBits(value) : ResizeString(*this, value, bounds.max_length);
  }
  return result;
}

ValueId RowOperations::GetSortKey(const SecretValue& value, bool is_descending, bool are_nulls_first) const {
  const bool is_nullable = value.bounds.is_nullable;
  const bool is_double = value.type.kind == TypeKind::kDouble;
  const CircuitOperand encoding = is_double ? GetDoubleSortKey(*this, value) : GetOperand(*this, value);
  if (!is_nullable && !is_double && !is_descending && !encoding.is_signed) {
    return GetBits(value);
  }
  const Condition not_null = is_nullable ? value.not_null : Condition{};
  // The key of a DOUBLE is not zero where its encoding is.
  const std::vector<CircuitOperand> operands = {
      encoding, GetOperand(*this, is_double ? not_null : GetMissingTerms(not_null, value.zero_unless)),
      GetOperand(*this, not_null)};
  const std::string name = fmt::format("sort key {} {} {}", is_nullable, is_descending, are_nulls_first);
  return ApplyCircuit(*this, name, operands, [&](CircuitBuilder& builder, auto words) {
    Word key = MaskWord(builder, words[1][0], words[0]);
    if (encoding.is_signed) {
      key.back() = CircuitBuilder::Not(key.back());
    }
    if (is_descending) {
      key = InvertWord(key);
    }
    if (is_nullable) {
      key.push_back(are_nulls_first ? words[2][0] : CircuitBuilder::Not(words[2][0]));
    }
    return key;
  });
}

}  // namespace tercet
