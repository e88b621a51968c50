#include "secure/expressions/string_functions.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/shift_circuits.h"
#include "secure/expressions/exact_arithmetic.h"
#include "secure/expressions/number_formatting.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {
namespace {

constexpr size_t kByteWidth = 8;
constexpr size_t kMaxCharacterSize = 4;

// A pattern's elements are bytes, or these wildcards.
constexpr int kAnyCharacter = -1;
constexpr int kAnySequence = -2;

// A string in a circuit: the encoding of plan/value_bounds.h, taken apart.
struct StringWord {
  StringWord(const Word& encoding, size_t max_length)
      : length(SliceWord(encoding, 0, std::bit_width(max_length))),
        bytes(SliceWord(encoding, length.size(), kByteWidth * max_length)) {}

  size_t GetMaxLength() const { return bytes.size() / kByteWidth; }
  // Zero past the end.
  Word GetByte(size_t index) const {
    return index < GetMaxLength() ? SliceWord(bytes, bytes.size() - kByteWidth * (index + 1), kByteWidth)
                                  : Word(kByteWidth, kFalseWire);
  }

  Word length;
  Word bytes;  // the first byte is the most significant
};

Word GetBitCount(const Word& byte_count) {
  return ConcatenateWords({Word(std::countr_zero(kByteWidth), kFalseWire), byte_count});
}

Wire TestContinuation(CircuitBuilder& builder, const StringWord& text, size_t index) {
  const Word byte = text.GetByte(index);
  return builder.And(byte[7], CircuitBuilder::Not(byte[6]));
}

Word CountOnes(CircuitBuilder& builder, const Word& bits, size_t bit_width) {
  BitHeap heap(builder, bit_width);
  for (const Wire bit : bits) {
    heap.AddBit(bit, 1);
  }
  return heap.ComputeSum();
}

// The number of characters that begin in the first `byte_count` bytes, counting padding bytes as characters.
Word CountCharacters(CircuitBuilder& builder, const StringWord& text, size_t byte_count) {
  Word starts;
  for (size_t index = 0; index < byte_count; ++index) {
    starts.push_back(CircuitBuilder::Not(TestContinuation(builder, text, index)));
  }
  return CountOnes(builder, starts, text.length.size());
}

// Bit i of a state holds if the pattern so far matches the first i bytes.
Word AdvanceMatch(CircuitBuilder& builder, const StringWord& text, const Word& state, int element) {
  if (element == kAnySequence) {
    return ScanOr(builder, state);
  }
  Word next(state.size(), kFalseWire);
  for (size_t start = 0; start + 1 < state.size(); ++start) {
    if (element != kAnyCharacter) {
      next[start + 1] = builder.And(
          state[start], TestEqual(builder, text.GetByte(start), MakeConstantWord(element, kByteWidth)));
      continue;
    }
    Wire continues = kTrueWire;
    for (size_t end = start + 1; end < state.size() && end <= start + kMaxCharacterSize; ++end) {
      const Wire next_continues = builder.And(continues, TestContinuation(builder, text, end));
      next[end] = builder.Or(next[end], builder.And(state[start], builder.Xor(continues, next_continues)));
      continues = next_continues;
    }
  }
  return next;
}

Wire MatchPattern(CircuitBuilder& builder, const StringWord& text, const std::vector<int>& pattern) {
  Word state = ResizeWord({kTrueWire}, text.GetMaxLength() + 1);
  for (const int element : pattern) {
    state = AdvanceMatch(builder, text, state, element);
  }
  const Word has_length = DecodeWord(builder, text.length);
  Wire matches = kFalseWire;
  for (size_t length = 0; length < state.size(); ++length) {
    matches = builder.Xor(matches, builder.And(state[length], has_length[length]));
  }
  return matches;
}

// The encoding, for `max_length`, of the characters from index `first` up to but excluding `end`.
Word ExtractCharacters(CircuitBuilder& builder, const StringWord& text, size_t first, size_t end,
                       size_t max_length) {
  Word is_skipped;
  Word is_kept;
  Word bytes;
  const size_t bit_width = text.length.size();
  for (size_t index = 0; index < std::min(text.GetMaxLength(), kMaxCharacterSize * end); ++index) {
    const Word count = CountCharacters(builder, text, index + 1);
    const auto test_before = [&](size_t character) {
      return index < character
                 ? kTrueWire
                 : CircuitBuilder::Not(TestLess(builder, MakeConstantWord(character, bit_width), count));
    };
    const Wire exists = TestLess(builder, MakeConstantWord(index, bit_width), text.length);
    is_skipped.push_back(first == 0 ? kFalseWire : test_before(first));
    is_kept.push_back(builder.AndAll(Word{exists, CircuitBuilder::Not(is_skipped.back()), test_before(end)}));
    bytes = ConcatenateWords({MaskWord(builder, is_kept.back(), text.GetByte(index)), bytes});
  }
  const Word aligned = ShiftLeft(builder, bytes, GetBitCount(CountOnes(builder, is_skipped, bit_width)));
  return ConcatenateWords(
      {CountOnes(builder, is_kept, std::bit_width(max_length)),
       SliceWord(aligned, aligned.size() - kByteWidth * max_length, kByteWidth * max_length)});
}

Word ConcatenateStrings(CircuitBuilder& builder, const StringWord& left, const StringWord& right) {
  const Word reversed_right = ResizeWord(ReverseWord(right.bytes), left.bytes.size() + right.bytes.size());
  const Word reversed = XorWords(builder, ReverseWord(left.bytes),
                                 ShiftLeft(builder, reversed_right, GetBitCount(left.length)));
  const Word length = AddWithCarry(builder, left.length, right.length);
  return ConcatenateWords({ResizeWord(length, std::bit_width(left.GetMaxLength() + right.GetMaxLength())),
                           ReverseWord(reversed)});
}

// Applies `body` to `strings` without their dictionaries.
SecretValue ApplyStringCircuit(
    const RowOperations& rows, std::string name, const std::vector<SecretValue>& strings, SecretValue result,
    const std::function<Word(CircuitBuilder&, const std::vector<StringWord>&)>& body) {
  std::vector<CircuitOperand> operands;
  for (const SecretValue& text : strings) {
    name += fmt::format(" {}", text.bounds.max_length);
    operands.push_back(GetOperand(rows, text, {.max_length = text.bounds.max_length}));
    result.not_null = Conjoin(result.not_null, text.not_null);
  }
  result.bits = ApplyCircuit(rows, name, operands, [&](CircuitBuilder& builder, auto words) {
    std::vector<StringWord> texts;
    texts.reserve(strings.size());
    for (size_t index = 0; index < strings.size(); ++index) {
      texts.emplace_back(words[index], strings[index].bounds.max_length);
    }
    return ResizeWord(body(builder, texts), GetEncodedRange(result.type, result.bounds).GetBitWidth());
  });
  return SimplifyValue(result);
}

// The pattern that `function` matches with its second argument `text`.
std::optional<std::vector<int>> ParsePattern(Function function, const std::string& text) {
  const bool is_like = function == Function::kLike || function == Function::kNotLike;
  const bool is_prefix = function == Function::kStartsWith;
  const bool is_suffix = function == Function::kEndsWith;
  if (!is_like && !is_prefix && !is_suffix && function != Function::kContains) {
    return std::nullopt;
  }
  std::vector<int> pattern(is_like || is_prefix ? 0 : 1, kAnySequence);
  for (const unsigned char byte : text) {
    const bool is_wildcard = is_like && (byte == '%' || byte == '_');
    const int wildcard = byte == '%' ? kAnySequence : kAnyCharacter;
    pattern.push_back(is_wildcard ? wildcard : byte);
  }
  pattern.insert(pattern.end(), is_like || is_suffix ? 0 : 1, kAnySequence);
  return pattern;
}

std::optional<SecretValue> ApplyPattern(const RowOperations& rows, Function function, const SecretValue& text,
                                        const std::string& argument) {
  const std::optional<std::vector<int>> pattern = ParsePattern(function, argument);
  if (!pattern) {
    return std::nullopt;
  }
  return ApplyStringCircuit(
      rows, GetFunctionName(function) + " " + QuoteString(argument), {text},
      {.type = kBooleanType, .bounds = {.range = {0, 1}}}, [&](CircuitBuilder& builder, const auto& texts) {
        const Wire matches = MatchPattern(builder, texts[0], *pattern);
        return Word{function == Function::kNotLike ? CircuitBuilder::Not(matches) : matches};
      });
}

// left(text, count) or substring(text, start[, count]), for a positive start and a count of at least 0.
std::optional<SecretValue> ApplySubstring(const RowOperations& rows, Function function,
                                          const std::vector<SecretValue>& arguments) {
  const size_t source_length = arguments[0].bounds.max_length;
  const bool is_left = function == Function::kLeft;
  const BigInt start = is_left ? BigInt(1) : arguments[1].bounds.range.minimum;
  const BigInt count =
      is_left || arguments.size() == 3 ? arguments.back().bounds.range.minimum : BigInt(source_length);
  if ((!is_left && function != Function::kSubstring) || start < 1 || count < 0) {
    return std::nullopt;
  }
  const size_t first = std::min<BigInt>(start - 1, source_length).get_ui();
  const size_t end = std::min<BigInt>(first + count, source_length).get_ui();
  const size_t max_length = std::min(source_length - first, kMaxCharacterSize * (end - first));
  return ApplyStringCircuit(rows, fmt::format("substring {} {}", first, end), {arguments[0]},
                            {.type = kVarcharType, .bounds = {.max_length = max_length}},
                            [&](CircuitBuilder& builder, const auto& texts) {
                              return ExtractCharacters(builder, texts[0], first, end, max_length);
                            });
}

std::optional<SecretValue> ApplyLength(const RowOperations& rows, const Expression& call,
                                       const SecretValue& text) {
  if (call.function != Function::kLength && call.function != Function::kStrlen) {
    return std::nullopt;
  }
  const size_t max_length = text.bounds.max_length;
  return ApplyStringCircuit(
      rows, GetFunctionName(call.function), {text},
      {.type = call.type, .bounds = MakeRangeBounds({0, max_length})},
      [&](CircuitBuilder& builder, const auto& texts) {
        const Word& length = texts[0].length;
        const Word padding = SubtractWords(builder, MakeConstantWord(max_length, length.size()), length);
        return call.function == Function::kStrlen
                   ? length
                   : SubtractWords(builder, CountCharacters(builder, texts[0], max_length), padding);
      });
}

SecretValue ConcatenateValues(const RowOperations& rows, const SecretValue& left, const SecretValue& right) {
  const size_t max_length = left.bounds.max_length + right.bounds.max_length;
  return ApplyStringCircuit(rows, "||", {left, right},
                            {.type = kVarcharType, .bounds = {.max_length = max_length}},
                            [](CircuitBuilder& builder, const auto& texts) {
                              return ConcatenateStrings(builder, texts[0], texts[1]);
                            });
}

// The `values` that are not NULL, with `separator` between them. NULL if there is none.
SecretValue JoinValues(const RowOperations& rows, const SecretValue& separator,
                       std::span<const SecretValue> values) {
  if (values.size() == 1) {
    return values.front();
  }
  const SecretValue left = JoinValues(rows, separator, values.first(values.size() / 2));
  const SecretValue right = JoinValues(rows, separator, values.subspan(values.size() / 2));
  const SecretValue empty = MakeConstantValue("", kVarcharType);
  const SecretValue tail = rows.Select(left.not_null, ConcatenateValues(rows, separator, right), right);
  return rows.Restrict(ConcatenateValues(rows, rows.Select(left.not_null, left, empty),
                                         rows.Select(right.not_null, tail, empty)),
                       rows.Disjoin({left.not_null, right.not_null}));
}

std::optional<SecretValue> ApplyConcatenation(const RowOperations& rows,
                                              const std::vector<SecretValue>& arguments, bool skips_nulls) {
  std::optional<SecretValue> result;
  for (const SecretValue& argument : arguments) {
    if (argument.type.kind != TypeKind::kVarchar) {
      return std::nullopt;
    }
    const SecretValue part =
        skips_nulls ? rows.Select(argument.not_null, argument, MakeConstantValue("", kVarcharType))
                    : argument;
    result = result ? ConcatenateValues(rows, *result, part) : part;
  }
  return result;
}

SecretValue FormatNumber(const RowOperations& rows, const SecretValue& value) {
  const SecretValue sign =
      rows.Select(rows.TestLessValues(value, MakeInteger(0)), MakeConstantValue("-", kVarcharType),
                  MakeConstantValue("", kVarcharType));
  return ConcatenateValues(rows, sign, FormatMagnitude(rows, value));
}

}  // namespace

std::optional<SecretValue> ApplyStringFunction(const RowOperations& rows, const Expression& call,
                                               const std::vector<SecretValue>& arguments) {
  if (call.kind == ExpressionKind::kCast) {
    const TypeKind source = arguments[0].type.kind;
    const bool is_number = source == TypeKind::kInteger || source == TypeKind::kDecimal;
    return is_number && call.type == kVarcharType ? std::optional(FormatNumber(rows, arguments[0]))
                                                  : std::nullopt;
  }
  if (arguments.empty() || arguments[0].type.kind != TypeKind::kVarchar) {
    return std::nullopt;
  }
  if (call.function == Function::kConcatWs) {
    const SecretValue joined = JoinValues(rows, arguments[0], std::span(arguments).subspan(1));
    return rows.Restrict(rows.Select(joined.not_null, joined, MakeConstantValue("", kVarcharType)),
                         arguments[0].not_null);
  }
  if (call.function == Function::kConcatOperator || call.function == Function::kConcat) {
    return ApplyConcatenation(rows, arguments, call.function == Function::kConcat);
  }
  if (arguments.size() == 1) {
    return ApplyLength(rows, call, arguments[0]);
  }
  if (!std::all_of(arguments.begin() + 1, arguments.end(),
                   [](const SecretValue& value) { return value.constant && !IsNull(*value.constant); })) {
    return std::nullopt;
  }
  if (const auto* text = std::get_if<std::string>(&*arguments[1].constant)) {
    return ApplyPattern(rows, call.function, arguments[0], *text);
  }
  return ApplySubstring(rows, call.function, arguments);
}

}  // namespace tercet
