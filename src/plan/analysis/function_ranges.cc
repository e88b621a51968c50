#include "plan/analysis/function_ranges.h"

#include <algorithm>
#include <map>

#include "common/ascii.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr size_t kMaxBytesPerCharacter = 4;
// The text of a DOUBLE, a TIMESTAMP or a 128-bit number with its sign and point.
constexpr size_t kMaxFormattedLength = 42;

// Admits every way of rounding.
Range Rescale(const Range& range, int source_scale, int target_scale) {
  const BigInt factor = GetPowerOfTen(std::abs(target_scale - source_scale));
  if (target_scale >= source_scale) return range * Range{factor, factor};
  Range result;
  mpz_fdiv_q(result.minimum.get_mpz_t(), range.minimum.get_mpz_t(), factor.get_mpz_t());
  mpz_cdiv_q(result.maximum.get_mpz_t(), range.maximum.get_mpz_t(), factor.get_mpz_t());
  return result;
}

std::optional<Range> ComputeRoundedRange(const ExpressionPtr& call, const Range& range) {
  int digits = 0;
  if (call->arguments.size() == 2) {
    const auto* constant = std::get_if<BigInt>(&call->arguments[1]->value);
    if (constant == nullptr || abs(*constant) > 38) return std::nullopt;
    digits = static_cast<int>(constant->get_si());
  }
  return Rescale(Rescale(range, call->arguments[0]->type.scale, digits), digits, call->type.scale);
}

bool IsFinite(const SqlType& type, const Range& range) {
  return range.GetMagnitude() < GetTypeRange(type).maximum;
}

std::optional<Range> ComputeFieldRange(const ExpressionPtr& call, const Range& operand) {
  static const std::map<std::string, Range> kFieldRanges = {
      {"quarter", {1, 4}},     {"month", {1, 12}},    {"week", {1, 53}}, {"day", {1, 31}},
      {"dayofmonth", {1, 31}}, {"dayofweek", {0, 6}}, {"dow", {0, 6}},   {"isodow", {1, 7}},
      {"dayofyear", {1, 366}}, {"doy", {1, 366}},     {"hour", {0, 23}}, {"minute", {0, 59}},
      {"second", {0, 59}}};
  const TypeKind kind = call->arguments.back()->type.kind;
  if (kind != TypeKind::kDate && kind != TypeKind::kTimestamp) return std::nullopt;
  const std::string field = GetFieldName(call);
  if (field == "year") {
    // 400 Gregorian years have 146,097 days; the margin covers truncation and the position of leap days.
    const BigInt divisor = BigInt(146'097) * (kind == TypeKind::kDate ? 1 : 86'400'000'000L);
    return Range{1970 + operand.minimum * 400 / divisor - 2, 1970 + operand.maximum * 400 / divisor + 1};
  }
  const auto range = kFieldRanges.find(field);
  return range == kFieldRanges.end() ? std::nullopt : std::optional(range->second);
}

std::optional<Range> ComputeSumRange(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    const SqlType& type = call->arguments[index]->type;
    if (type.scale != call->type.scale || type.kind == TypeKind::kTimestamp) return std::nullopt;
    // An infinite date absorbs what is added to it.
    if (call->type.kind == TypeKind::kDate && type == call->type && !IsFinite(type, arguments[index].range))
      return std::nullopt;
  }
  const Range left = arguments.size() == 2 ? arguments.front().range : Range{0, 0};
  return call->function == Function::kSubtract ? left - arguments.back().range
                                               : left + arguments.back().range;
}

size_t ComputeFormattedDateLength(std::string_view format) {
  // As long as "September", "Wednesday" and the digits of a nanosecond, and longer than any year.
  constexpr size_t kMaxFieldLength = std::string_view("-infinity").size();
  size_t length = 0;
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

}  // namespace

std::string GetUnitName(const ExpressionPtr& call) {
  const auto* constant = std::get_if<std::string>(&call->arguments.front()->value);
  std::string name = constant != nullptr ? *constant : "";
  name = ConvertToLowerCase(name);
  return name;
}

std::string GetFieldName(const ExpressionPtr& call) {
  return IsCallOf(call, {Function::kDatePart}) ? GetUnitName(call) : GetFunctionName(call->function);
}

std::optional<Range> ComputeResultRange(const ExpressionPtr& call,
                                        const std::vector<ValueBounds>& arguments) {
  if (arguments.empty()) return std::nullopt;
  if (auto range = ComputeFieldRange(call, arguments.back().range)) return range;
  if (IsCallOf(call, {Function::kLength, Function::kStrlen}) && call->arguments[0]->type == kVarcharType)
    return Range{0, arguments[0].max_length};
  if (IsCallOf(call, {Function::kSign})) return Range{-1, 1};
  if (!std::ranges::all_of(call->arguments, IsExactType, &Expression::type)) return std::nullopt;
  if (IsCallOf(call, {Function::kAdd, Function::kSubtract})) return ComputeSumRange(call, arguments);
  if (!std::ranges::all_of(call->arguments, IsExactNumber, &Expression::type) || !IsExactNumber(call->type))
    return std::nullopt;
  const Range& first = arguments.front().range;
  const Range& last = arguments.back().range;
  if (call->kind == ExpressionKind::kCast)
    return Rescale(first, call->arguments[0]->type.scale, call->type.scale);
  if (IsCallOf(call, {Function::kExactAdd})) return first + last;
  if (IsCallOf(call, {Function::kMultiply, Function::kExactMultiply})) return first * last;
  if (IsCallOf(call, {Function::kAbs}))
    return Range{std::max<BigInt>(first.minimum, 0), first.GetMagnitude()};
  if (IsCallOf(call, {Function::kRound, Function::kTrunc, Function::kFloor, Function::kCeil}))
    return ComputeRoundedRange(call, first);
  if (IsCallOf(call, {Function::kModulo}) &&
      call->arguments[0]->type.scale == call->arguments[1]->type.scale) {
    const BigInt limit = std::max<BigInt>(last.GetMagnitude() - 1, 0);
    return ClampRange(UniteRanges(first, {0, 0}), {-limit, limit});
  }
  if (IsCallOf(call, {Function::kIntegerDivide}) && call->type.kind == TypeKind::kInteger) {
    if (last.minimum <= 0) return Range{-first.GetMagnitude(), first.GetMagnitude()};
    return UniteRanges({first.minimum / last.minimum, first.maximum / last.minimum},
                       {first.minimum / last.maximum, first.maximum / last.maximum});
  }
  return std::nullopt;
}

std::optional<size_t> ComputeResultLength(const ExpressionPtr& call,
                                          const std::vector<ValueBounds>& arguments) {
  if (arguments.empty()) return std::nullopt;
  const auto get_length = [&](size_t index) -> std::optional<size_t> {
    const SqlType& type = call->arguments[index]->type;
    if (type.kind == TypeKind::kOther) return std::nullopt;
    if (type.kind == TypeKind::kInteger) return arguments[index].range.GetMagnitude().get_str().size() + 1;
    return type == kVarcharType ? arguments[index].max_length : kMaxFormattedLength;
  };
  if (IsCallOf(call, {Function::kStrftime})) {
    for (const ExpressionPtr& argument : call->arguments) {
      if (const auto* format = std::get_if<std::string>(&argument->value))
        return ComputeFormattedDateLength(*format);
    }
  }
  const std::optional<size_t> length = get_length(0);
  if (!length || call->kind == ExpressionKind::kCast ||
      IsCallOf(call, {Function::kTrim, Function::kLtrim, Function::kRtrim, Function::kReverse}))
    return length;
  // A change of case turns at most two bytes of UTF-8 into three.
  if (IsCallOf(call, {Function::kUpper, Function::kLower})) return *length + *length / 2;
  if (IsCallOf(call, {Function::kLeft, Function::kRight, Function::kSubstring})) {
    const bool has_count = arguments.size() == (IsCallOf(call, {Function::kLeft, Function::kRight}) ? 2 : 3);
    const Range& count = arguments.back().range;
    if (!has_count || count.IsSigned() || count.maximum > *length) return length;
    return std::min(*length, kMaxBytesPerCharacter * count.maximum.get_ui());
  }
  if (!IsCallOf(call, {Function::kConcatOperator, Function::kConcat, Function::kConcatWs}))
    return std::nullopt;
  size_t total = IsCallOf(call, {Function::kConcatWs}) ? *length * arguments.size() : 0;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::optional<size_t> part = get_length(index);
    if (!part) return std::nullopt;
    total += *part;
  }
  return total;
}

bool IsFieldOfFiniteDate(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments) {
  return !arguments.empty() && ComputeFieldRange(call, arguments.back().range) &&
         IsFinite(call->arguments.back()->type, arguments.back().range);
}

}  // namespace tercet
