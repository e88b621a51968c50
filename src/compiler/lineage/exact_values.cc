#include "compiler/lineage/exact_values.h"

#include <algorithm>
#include <cmath>

#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

using enum Function;

// A limit or a modulus from which a function is no bucket.
constexpr double kMinWideLimit = 1e6;
constexpr double kMinWideLength = 16;
constexpr int kDoubleScale = 6;

// The digits after the point that `value` can have.
int GetScale(const ExpressionPtr& value) {
  const ExpressionPtr operand = FindCastOperand(value);
  const SqlType& type = (operand ? operand : value)->type;
  return type.kind == TypeKind::kDouble ? kDoubleScale : type.scale;
}

bool CastKeepsValuesApart(const ExpressionPtr& cast) {
  const ExpressionPtr& operand = cast->arguments.front();
  if (cast->type == kBooleanType) return false;
  if (cast->type.kind == TypeKind::kDate) return operand->type.kind != TypeKind::kTimestamp;
  return !IsIntegerOrDecimal(cast->type) || cast->type.scale >= GetScale(operand);
}

}  // namespace

bool KeepsValuesApart(const ExpressionPtr& call, size_t index) {
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  if (call->kind == ExpressionKind::kCast) return CastKeepsValuesApart(call);
  const bool is_case = call->kind == ExpressionKind::kCase;
  const auto is_operand = [&](size_t other) {
    return !is_case || other % 2 == 1 || other + 1 == arguments.size();
  };
  ColumnSet other_columns;
  for (size_t other = 0; other < arguments.size(); ++other) {
    if (other != index && is_operand(other)) other_columns.merge(GetColumns(arguments[other]));
  }
  // `coalesce(parent, id)` can merge all rows, and `x - x % 1000` is a bucket.
  if (is_case || IsCallOf(call, {kCoalesce, kGreatest})) return is_operand(index) && other_columns.empty();
  if (IsCallOf(call, {kAdd, kSubtract, kDivide, kBitwiseXor}))
    return !Intersects(other_columns, GetColumns(arguments[index]));
  if (IsCallOf(call, {kMultiply, kAbs,   kBitwiseNot, kShiftLeft, kPow,       kSqrt,         kCbrt,
                      kExp,      kLn,    kLog,        kLog2,      kLog10,     kConcat,       kConcatOperator,
                      kConcatWs, kLower, kUpper,      kTrim,      kLtrim,     kRtrim,        kReverse,
                      kReplace,  kLpad,  kRpad,       kRepeat,    kFormat,    kPrintf,       kHex,
                      kHash,     kMd5,   kSha1,       kSha256,    kListValue, kStripAccents, kTry}))
    return true;
  if (index != 0) return false;
  const std::optional<double> literal = arguments.size() == 1 ? 0 : FindLiteralNumber(arguments.back());
  if (!literal) return false;
  if (IsCallOf(call, {kRound, kTrunc, kFloor, kCeil})) return *literal >= GetScale(arguments[0]);
  if (IsCallOf(call, {kIntegerDivide})) return std::abs(*literal) <= 1;
  if (IsCallOf(call, {kModulo, kLeast})) return std::abs(*literal) >= kMinWideLimit;
  return IsCallOf(call, {kLeft, kRight, kSubstring}) && *literal >= kMinWideLength;
}

}  // namespace tercet
