#include "plan/analysis/function_ranges.h"

#include <algorithm>
#include <map>

#include "common/ascii.h"
#include "plan/analysis/string_lengths.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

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
  if (RemovesAllDigits(call)) return Range{0, 0};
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

}  // namespace

bool RemovesAllDigits(const ExpressionPtr& call) {
  if (!IsCallOf(call, {Function::kRound, Function::kTrunc}) || call->arguments.size() != 2) return false;
  const SqlType& type = call->arguments[0]->type;
  const auto* digit_count = std::get_if<BigInt>(&call->arguments[1]->value);
  return type.kind == TypeKind::kDecimal && digit_count != nullptr && *digit_count < 0 &&
         *digit_count <= type.scale - type.precision;
}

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
    return Range{0, arguments[0].is_length_assumed ? kMaxStringLength : arguments[0].max_length};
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

bool IsFieldOfFiniteDate(const ExpressionPtr& call, const std::vector<ValueBounds>& arguments) {
  return !arguments.empty() && ComputeFieldRange(call, arguments.back().range) &&
         IsFinite(call->arguments.back()->type, arguments.back().range);
}

}  // namespace tercet
