#include "compiler/lineage/value_selection.h"

#include <algorithm>
#include <cmath>

#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr double kMinRangeWidth = 10;
constexpr double kMaxExactDouble = 0x1p53;
constexpr size_t kMaxPatternLength = 5;  // "SEPA%"

bool IsEquality(const ExpressionPtr& call) {
  return IsCallOf(call, {Function::kEqual, Function::kNotEqual, Function::kIsDistinctFrom,
                         Function::kIsNotDistinctFrom, Function::kIn});
}

bool PreservesValue(const ExpressionPtr& call) {
  return call->kind == ExpressionKind::kCase || IsLosslessCast(call) ||
         IsCallOf(call, {Function::kCoalesce, Function::kTry, Function::kLower, Function::kUpper});
}

}  // namespace

ValueSelection ValueSelection::ApplyCall(const ExpressionPtr& call, size_t argument_index,
                                         ComparedOperand operand, bool is_coarse) const {
  ValueSelection result = *this;
  result.is_transformed_ = !is_coarse && (is_transformed_ || !PreservesValue(call));
  result.is_conditional_ |= call->kind == ExpressionKind::kCase;
  if (!is_coarse || (operand >= ComparedOperand::kJoinedColumn && IsEquality(call))) return result;
  if (is_transformed_ && IsEquality(call) && operand == ComparedOperand::kOther)
    result.RecordComparison(call, argument_index);
  const bool is_recognized =
      !is_transformed_ &&
      (operand == ComparedOperand::kJoinedColumn || operand == ComparedOperand::kAggregatedColumn ||
       IsCallOf(call, {Function::kIsNull, Function::kIsNotNull, Function::kModulo, Function::kBitwiseAnd,
                       Function::kLength, Function::kStrlen, Function::kLeft, Function::kRight,
                       Function::kSubstring}) ||
       result.RecordComparison(call, argument_index));
  result.has_unknown_test_ |= !is_recognized;
  result.has_plain_equality_ |= !is_transformed_ && result.has_equality_;
  return result;
}

bool ValueSelection::RecordComparison(const ExpressionPtr& call, size_t argument_index) {
  const auto reads_columns = [](const ExpressionPtr& argument) { return !GetColumns(argument).empty(); };
  if (std::ranges::count_if(call->arguments, reads_columns) > 1) return false;
  if (IsEquality(call)) {
    has_equality_ = true;
    return true;
  }
  if (IsCallOf(call, {Function::kLike, Function::kNotLike, Function::kStartsWith})) {
    const std::string pattern = FindLiteralText(call->arguments[1]);
    return !pattern.empty() && pattern.size() <= kMaxPatternLength &&
           (call->function == Function::kStartsWith ||
            (pattern.ends_with('%') && pattern.find('%') == pattern.size() - 1));
  }
  if (!IsOrderComparison(call)) return false;
  const ExpressionPtr comparison = argument_index == 0 ? call : MirrorComparison(call);
  const std::optional<double> constant = FindLiteralNumber(comparison->arguments[1]);
  if (!constant || !(std::abs(*constant) < kMaxExactDouble)) return false;
  boundaries_.insert(IsCallOf(comparison, {Function::kLess, Function::kGreaterEqual})
                         ? std::ceil(*constant)
                         : std::floor(*constant) + 1);
  return true;
}

void ValueSelection::Merge(const ValueSelection& other) {
  is_transformed_ |= other.is_transformed_;
  is_conditional_ |= other.is_conditional_;
  has_unknown_test_ |= other.has_unknown_test_;
  has_equality_ |= other.has_equality_;
  has_plain_equality_ |= other.has_plain_equality_;
  boundaries_.insert(other.boundaries_.begin(), other.boundaries_.end());
}

std::optional<Selectivity> ValueSelection::GetSelectivity(double residue_count) const {
  const auto is_narrow = [&](double start, double end) {
    return start < end && end - start < kMinRangeWidth * residue_count;
  };
  if (has_plain_equality_) return Selectivity::kListedValues;
  if (has_equality_ || std::ranges::adjacent_find(boundaries_, is_narrow) != boundaries_.end())
    return Selectivity::kFewValues;
  // Sequential identifiers start near zero.
  if (has_unknown_test_ || std::ranges::any_of(boundaries_, [&](double end) { return is_narrow(0, end); }))
    return Selectivity::kUnknown;
  return boundaries_.empty() ? std::nullopt : std::optional(Selectivity::kWideRange);
}

}  // namespace tercet
