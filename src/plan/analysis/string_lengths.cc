#include "plan/analysis/string_lengths.h"

#include <algorithm>
#include <optional>
#include <regex>

#include "plan/analysis/dependency_graph.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxBytesPerCharacter = 4;
// The text of a DOUBLE, a TIMESTAMP or a 128-bit number with its sign and point.
constexpr uint64_t kMaxFormattedLength = 42;
constexpr uint64_t kMaxEncodedLength = 1 << 20;
// Each step of a chain of replacements multiplies the proven length, which real strings never reach.
constexpr uint64_t kMinReplacementCapacity = 1'024;
constexpr uint64_t kMaxReplacementGrowth = 4;
// An owner's string_agg or list has room for as many longest values as one across owners.
constexpr uint64_t kAssumedGroupSize = 64;

struct Length {
  uint64_t byte_count = 0;
  uint64_t element_count = 0;  // of a list
};

// The text of a list may escape each byte. An element also has a separator, and quotes or the word NULL.
uint64_t BoundListText(uint64_t byte_count, uint64_t element_count) {
  return AddBounds(AddBounds(MultiplyBounds(byte_count, 2), MultiplyBounds(element_count, 6)), 2);
}

uint64_t BoundText(const SqlType& type, const ValueBounds& bounds) {
  if (type.kind == TypeKind::kInteger) return bounds.range.GetMagnitude().get_str().size() + 1;
  if (type.kind != TypeKind::kVarchar && type.kind != TypeKind::kOther) return kMaxFormattedLength;
  return bounds.range.maximum > 0 ? BoundListText(bounds.max_length, bounds.range.maximum.get_ui())
                                  : bounds.max_length;
}

uint64_t BoundFormattedDate(std::string_view format) {
  // As long as "September", "Wednesday" and the digits of a nanosecond, and longer than any year.
  constexpr uint64_t kMaxFieldLength = std::string_view("-infinity").size();
  uint64_t length = 0;
  for (size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%' || index + 1 == format.size()) {
      ++length;
      continue;
    }
    const auto is_among = [specifier = format[++index]](std::string_view specifiers) {
      return specifiers.find(specifier) != std::string_view::npos;
    };
    length += is_among("mdHIMSpUWVuw%")  ? 2
              : is_among("YyGjaAbBfgn-") ? kMaxFieldLength
                                         : kMaxFormattedLength;
  }
  return std::max(length, kMaxFieldLength);
}

// Derives the length of one call's result from the max_length of its arguments, as if those were proven.
class LengthRules {
 public:
  LengthRules(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments)
      : call_(call), arguments_(arguments) {}

  std::optional<Length> BoundResult() const {
    if (arguments_.empty()) return std::nullopt;
    if (call_->type.kind == TypeKind::kOther) return BoundList();
    const std::optional<uint64_t> byte_count = BoundString();
    return byte_count ? std::optional(Length{*byte_count}) : std::nullopt;
  }

  // The format, its widths and precisions, and the longest argument in each field.
  uint64_t EstimateFormat() const {
    static const std::regex kNumber("[0-9]{1,9}");
    const std::string format = GetConstantText(0).value_or("");
    uint64_t longest = 0;
    for (size_t index = 1; index < arguments_.size(); ++index) longest = std::max(longest, BoundField(index));
    const uint64_t field_count = std::max<uint64_t>(
        std::ranges::count(format, call_->function == Function::kFormat ? '{' : '%'), arguments_.size() - 1);
    uint64_t length = AddBounds(GetText(0), MultiplyBounds(field_count, longest));
    for (std::sregex_iterator number(format.begin(), format.end(), kNumber), end; number != end; ++number)
      length = AddBounds(length, std::stoull(number->str()));
    return AddBounds(length, SumWidthArguments(format));
  }

 private:
  uint64_t GetText(size_t index) const { return BoundText(call_->arguments[index]->type, arguments_[index]); }

  // If `format` takes a width or precision from an argument, the total of the integers that can be one.
  uint64_t SumWidthArguments(const std::string& format) const {
    constexpr uint64_t kMaxWidthArgument = 1'024;
    int depth = 0;
    const bool has_variable_width = std::ranges::any_of(format, [&](char character) {
      if (character == '{') ++depth;
      if (character == '}') depth = 0;
      return call_->function == Function::kFormat ? depth > 1 : character == '*';
    });
    uint64_t total = 0;
    for (size_t index = 1; has_variable_width && index < arguments_.size(); ++index) {
      const BigInt width = arguments_[index].range.GetMagnitude();
      if (call_->arguments[index]->type.kind == TypeKind::kInteger && width <= kMaxWidthArgument)
        total += width.get_ui();
    }
    return total;
  }

  // Of the argument `index` of format or printf. A number may have a separator after every third digit.
  uint64_t BoundField(size_t index) const {
    constexpr uint64_t kMaxAffixLength = std::string_view("-0.000000").size();
    const std::optional<std::string> format = GetConstantText(0);
    const auto may_use = [&](const char* specifiers) {
      return !format || format->find_first_of(specifiers) != std::string::npos;
    };
    const SqlType& type = call_->arguments[index]->type;
    const ValueBounds& bounds = arguments_[index];
    uint64_t digit_count = 0;
    // A decimal or octal digit holds at least 3 bits.
    if (type == kDoubleType && may_use("fF")) {
      digit_count = std::max(bounds.real.max_exponent, 0) / 3 + 1;
    } else if (type.kind == TypeKind::kInteger) {
      digit_count = std::max<uint64_t>(bounds.range.GetBitWidth(), 64) / (may_use("bB") ? 1 : 3) + 1;
    }
    return std::max(GetText(index), digit_count == 0 ? 0 : digit_count + digit_count / 3 + kMaxAffixLength);
  }

  uint64_t SumTexts() const {
    uint64_t total = 0;
    for (size_t index = 0; index < arguments_.size(); ++index) total = AddBounds(total, GetText(index));
    return total;
  }

  std::optional<std::string> GetConstantText(size_t index) const {
    const auto* text = std::get_if<std::string>(&call_->arguments[index]->value);
    return text != nullptr ? std::optional(*text) : std::nullopt;
  }

  // Of the string argument `index`.
  uint64_t GetBytesPerCharacter(size_t index) const {
    const std::optional<std::string> text = GetConstantText(index);
    const auto is_ascii = [](unsigned char byte) { return byte < 0x80; };
    return text && std::ranges::all_of(*text, is_ascii) ? 1 : kMaxBytesPerCharacter;
  }

  uint64_t GetCount(size_t index) const {
    return std::clamp<BigInt>(arguments_[index].range.maximum, 0, kMaxStringLength).get_ui();
  }

  std::optional<Length> BoundList() const {
    const uint64_t length = arguments_[0].max_length;
    switch (call_->function) {
      case Function::kListValue:
        return Length{SumTexts(), arguments_.size()};
      case Function::kStringSplit:
      case Function::kStringSplitRegex:
      case Function::kRegexpExtractAll:
        return Length{length, length + 1};
      case Function::kArraySlice:
      case Function::kListSort:
        return Length{length, GetCount(0)};
      default:
        return std::nullopt;
    }
  }

  std::optional<uint64_t> BoundString() const {
    const uint64_t length = GetText(0);
    if (call_->kind == ExpressionKind::kCast) return length;
    switch (call_->function) {
      case Function::kTrim:
      case Function::kLtrim:
      case Function::kRtrim:
      case Function::kReverse:
      case Function::kRegexpExtract:
      case Function::kArraySlice:
        return length;
      case Function::kArrayExtract:
      case Function::kListExtract:
        return call_->arguments[0]->type == kVarcharType ? kMaxBytesPerCharacter : arguments_[0].max_length;
      // At most two bytes of UTF-8 become three.
      case Function::kUpper:
      case Function::kLower:
      case Function::kStripAccents:
        return AddBounds(length, length / 2);
      case Function::kLeft:
      case Function::kRight:
      case Function::kSubstring:
        return BoundSubstring(length);
      case Function::kConcatOperator:
      case Function::kConcat:
        return SumTexts();
      case Function::kConcatWs:
        return AddBounds(SumTexts(), MultiplyBounds(length, arguments_.size()));
      case Function::kReplace:
      case Function::kRegexpReplace:
        return BoundReplacement(length);
      case Function::kTranslate:
        return MultiplyBounds(length, GetBytesPerCharacter(2));
      case Function::kRepeat:
        return MultiplyBounds(length, GetCount(1));
      case Function::kLpad:
      case Function::kRpad:
        return std::min(kMaxBytesPerCharacter * GetCount(1),
                        AddBounds(length, GetBytesPerCharacter(2) * GetCount(1)));
      case Function::kHex:
        return MultiplyBounds(std::max<uint64_t>(length, sizeof(__int128)), 2);
      default:
        return BoundFixedLength();
    }
  }

  std::optional<uint64_t> BoundFixedLength() const {
    switch (call_->function) {
      case Function::kMd5:
        return 32;
      case Function::kSha1:
        return 40;
      case Function::kSha256:
        return 64;
      case Function::kChr:
        return kMaxBytesPerCharacter;
      case Function::kDayName:
      case Function::kMonthName:
        return BoundFormattedDate("%B");
      case Function::kStrftime:
        return BoundFormattedDate(GetConstantText(0).value_or("") + GetConstantText(1).value_or(""));
      default:
        return std::nullopt;
    }
  }

  uint64_t BoundSubstring(uint64_t length) const {
    const size_t count_index = call_->function == Function::kSubstring ? 2 : 1;
    if (count_index >= arguments_.size() || arguments_[count_index].range.IsSigned()) return length;
    return std::min(length, kMaxBytesPerCharacter * GetCount(count_index));
  }

  uint64_t BoundReplacement(uint64_t length) const {
    const uint64_t replacement_length = GetText(2);
    if (call_->function == Function::kReplace) {
      const uint64_t match_length = std::max<uint64_t>(GetConstantText(1).value_or("").size(), 1);
      const uint64_t growth = replacement_length - std::min(replacement_length, match_length);
      return AddBounds(length, MultiplyBounds(length / match_length, growth));
    }
    // Matches do not overlap, and may be empty. Each reference, such as \1, repeats at most its match.
    const std::optional<std::string> replacement = GetConstantText(2);
    const uint64_t reference_count =
        replacement ? std::ranges::count(*replacement, '\\') : replacement_length / 2;
    const bool is_global =
        arguments_.size() > 3 && GetConstantText(3).value_or("g").find('g') != std::string::npos;
    return AddBounds(MultiplyBounds(length, std::max<uint64_t>(reference_count, 1)),
                     MultiplyBounds(is_global ? AddBounds(length, 1) : 1, replacement_length));
  }

  const ExpressionPtr& call_;
  const std::vector<ValueBounds>& arguments_;
};

void SetLength(uint64_t proven_length, uint64_t capacity, ValueBounds& result) {
  result.max_length = std::min({proven_length, capacity, kMaxEncodedLength});
  result.is_length_assumed = result.max_length < proven_length;
}

}  // namespace

void BoundResultLength(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments,
                       ValueBounds& result) {
  const LengthRules rules(call, arguments);
  const std::optional<Length> expected = rules.BoundResult();
  if (!expected) {
    const uint64_t estimate =
        IsCallOf(call, {Function::kFormat, Function::kPrintf}) ? rules.EstimateFormat() : 0;
    return SetLength(kUnbounded, std::max<uint64_t>(estimate, kDefaultMaxStringLength), result);
  }
  std::vector<ValueBounds> proven_arguments = arguments;
  for (ValueBounds& argument : proven_arguments) {
    if (argument.is_length_assumed) argument.max_length = kMaxStringLength;
  }
  const uint64_t proven_length =
      LengthRules(call, proven_arguments).BoundResult().value_or(Length{kUnbounded}).byte_count;
  // left(x, n) has a proven length, whatever is assumed of x.
  uint64_t capacity = proven_length <= kMaxEncodedLength ? proven_length : expected->byte_count;
  if (IsCallOf(call, {Function::kReplace, Function::kRegexpReplace})) {
    const ValueBounds& text = arguments.front();
    const uint64_t growth = text.is_length_assumed ? 1 : kMaxReplacementGrowth;
    capacity = std::min(capacity, std::max(kMinReplacementCapacity, growth * text.max_length));
  }
  SetLength(proven_length, capacity, result);
  result.range = {0, expected->element_count};
}

void BoundConcatenationLength(const AggregateCall& call, const ValueBounds& argument, const BigInt& row_count,
                              ValueBounds& result) {
  const uint64_t text_length = BoundText(call.arguments.front()->type, argument);
  const uint64_t length = call.function == Function::kList
                              ? BoundListText(text_length, 1)
                              : text_length + std::get<std::string>(call.arguments.at(1)->value).size();
  SetLength(argument.is_length_assumed ? kUnbounded : MultiplyBounds(length, row_count.get_ui()),
            std::max<uint64_t>(kAssumedGroupSize * length, kDefaultMaxStringLength), result);
}

}  // namespace tercet
