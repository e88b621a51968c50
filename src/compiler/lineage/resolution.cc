#include "compiler/lineage/resolution.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <regex>

#include "common/ascii.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Minimum bucket widths (docs/security.md). Narrow types hold ages, days and rates; wide ones hold amounts.
constexpr size_t kMaxNarrowBits = 32;
constexpr double kNarrowBucketSteps = 4;
constexpr double kWideBucketSteps = 16;
constexpr double kWideIntegerBucketWidth = 1000;
constexpr double kWideFractionBucketWidth = 100;
constexpr double kRatioBucketWidth = 0.01;
// A column is assumed to span this many of its narrowest buckets, which is 11 years for a DATE.
constexpr double kAssumedBucketCount = 1024;
constexpr double kDaysPerHour = 1.0 / 24;
constexpr double kSecondsPerDay = 86'400;
constexpr size_t kTextPrefixLength = 4;
constexpr size_t kNumberPrefixLength = 2;
constexpr size_t kMonthPrefixLength = 7;  // "2026-12"
constexpr double kTolerance = 1 + 1e-9;   // of the rounding of widths

struct DatePart {
  double days = 0;
  double value_count = kInfinity;
};

std::optional<DatePart> FindDatePart(std::string name) {
  static const std::map<std::string, DatePart> kParts = {{"millennium", {365'000}},
                                                         {"century", {36'500}},
                                                         {"decade", {3650}},
                                                         {"year", {365}},
                                                         {"isoyear", {364}},
                                                         {"quarter", {90}},
                                                         {"month", {30}},
                                                         {"monthname", {30}},
                                                         {"last_day", {30}},
                                                         {"week", {7}},
                                                         {"yearweek", {7}},
                                                         {"day", {1, 31}},
                                                         {"dayofmonth", {1, 31}},
                                                         {"dayofweek", {1, 7}},
                                                         {"weekday", {1, 7}},
                                                         {"dow", {1, 7}},
                                                         {"isodow", {1, 7}},
                                                         {"dayname", {1, 7}},
                                                         {"dayofyear", {1, 366}},
                                                         {"doy", {1, 366}},
                                                         {"hour", {kDaysPerHour, 24}},
                                                         {"minute", {kDaysPerHour / 60, 60}},
                                                         {"second", {1 / kSecondsPerDay, 60}}};
  name = ConvertToLowerCase(name);
  if (name.ends_with('s')) name.pop_back();
  const auto part = kParts.find(name);
  return part == kParts.end() ? std::nullopt : std::optional(part->second);
}

// The days in the first term of an interval such as "3 months" or "06:00:00"; 0 if there is none.
double MeasureInterval(const std::string& interval) {
  static const std::regex kPattern(R"(^(\d{1,9})(?: ([a-z]+)|:))");
  std::smatch match;
  if (!std::regex_search(interval, match, kPattern)) return 0;
  return std::stod(match[1]) *
         FindDatePart(match[2].matched ? match[2].str() : "hour").value_or(DatePart{}).days;
}

std::vector<DatePart> ListFormatParts(const std::string& format) {
  static const std::map<std::string_view, std::string> kPartsBySpecifiers = {
      {"YyG", "year"}, {"mbBh", "month"}, {"UWV", "week"}, {"aAuw", "dow"}, {"de", "day"}, {"HIp", "hour"}};
  std::vector<DatePart> parts;
  for (size_t offset = format.find('%'); offset != std::string::npos; offset = format.find('%', offset + 1)) {
    const char specifier = format[offset + (format[offset + 1] == '-' ? 2 : 1)];
    DatePart& part = parts.emplace_back();
    for (const auto& [specifiers, name] : kPartsBySpecifiers) {
      if (specifiers.find(specifier) != std::string_view::npos) part = FindDatePart(name).value_or(part);
    }
  }
  return parts;
}

// Whether the argument `index` of `call` is a number that can be a position or a width, rather than a value
// that the call prints.
bool CanDecideLength(const ExpressionPtr& call, size_t index) {
  if (call->kind != ExpressionKind::kFunction || call->arguments.size() == 1 ||
      !IsNumberType(call->arguments[index]->type) ||
      (call->type.kind != TypeKind::kVarchar && call->type.kind != TypeKind::kOther))
    return false;
  const std::string name = GetFunctionName(call->function);
  if (name != "printf" && name != "format") return name != "concat";
  static const std::regex kVariableWidth(R"(\*|\{[^}]{0,32}\{)");
  const std::string format = FindLiteralText(call->arguments[0]);
  return format.empty() || std::regex_search(format, kVariableWidth);
}

}  // namespace

void ResultCounts::Add(const ExpressionPtr& expression, double result_count) {
  if (std::ranges::none_of(counts_, [&](const auto& known) { return AreEqual(known.first, expression); }))
    counts_.emplace_back(expression, std::max(1.0, std::abs(result_count)));
}

void ResultCounts::Merge(const ResultCounts& other) {
  for (const auto& [expression, result_count] : other.counts_) Add(expression, result_count);
}

double ResultCounts::CountCombinations() const {
  double product = 1;
  for (const auto& [expression, result_count] : counts_) product *= result_count;
  return product;
}

bool ResultCounts::HasRemainder() const {
  return std::ranges::any_of(counts_, [](const auto& entry) {
    return IsCallOf(entry.first, {Function::kModulo, Function::kBitwiseAnd, Function::kRight});
  });
}

Resolution::Resolution(const SqlType& type)
    : min_bucket_width_(kWideFractionBucketWidth), steps_per_bucket_(kWideBucketSteps) {
  if (type.kind == TypeKind::kVarchar) {
    min_bucket_width_ = kInfinity;
    max_prefix_length_ = kTextPrefixLength;
  } else if (type.kind == TypeKind::kTimestamp) {
    min_bucket_width_ = kDaysPerHour;
    date_resolution_ = std::make_shared<Resolution>(ParseType("DATE"));
  } else if (IsExactType(type) && GetTypeRange(type).GetBitWidth() <= kMaxNarrowBits) {
    steps_per_bucket_ = kNarrowBucketSteps;
    min_bucket_width_ = kNarrowBucketSteps / std::pow(10, type.scale);
  } else if (IsExactType(type)) {
    min_bucket_width_ = type.scale == 0
                            ? kWideIntegerBucketWidth
                            : kWideFractionBucketWidth / std::pow(10, std::max(0, type.scale - 2));
  }
}

bool Resolution::AreResiduesExact() const {
  return residues_.CountCombinations() > split_allowance_ * kTolerance;
}

bool Resolution::IsExact() const {
  return min_bucket_width_ || AreResiduesExact() ||
         std::min(bit_tests_.CountCombinations(), combined_bit_tests_.CountCombinations()) > kFewValuesBound;
}

bool Resolution::CanSelectFewValues() const {
  return !IsIdentity() || GetSelectivity() > Selectivity::kWideRange;
}

std::optional<Selectivity> Resolution::GetSelectivity() const {
  const std::optional<Selectivity> selectivity = selection_.GetSelectivity(residues_.CountCombinations());
  return AreResiduesExact() ? std::max(selectivity, std::optional(Selectivity::kUnknown)) : selectivity;
}

void Resolution::AddGrid(const BucketGrid& grid) {
  const auto is_equal = [&](const BucketGrid& known) {
    return known.relative_width == grid.relative_width &&
           (known.shift && grid.shift ? AreEqual(known.shift, grid.shift) : known.shift == grid.shift);
  };
  if (std::ranges::none_of(grids_, is_equal)) grids_.push_back(grid);
}

void Resolution::Merge(const Resolution& other) {
  if (date_resolution_ || other.date_resolution_) {
    Resolution merged = GetDateResolution();
    merged.Merge(other.GetDateResolution());
    date_resolution_ = std::make_shared<Resolution>(std::move(merged));
  }
  if (other.min_bucket_width_) {
    max_prefix_length_ =
        min_bucket_width_ ? std::min(max_prefix_length_, other.max_prefix_length_) : other.max_prefix_length_;
  }
  min_bucket_width_ = std::max(min_bucket_width_, other.min_bucket_width_);
  split_allowance_ = std::min(split_allowance_, other.split_allowance_);
  residues_.Merge(other.residues_);
  classes_.Merge(other.classes_);
  if (!shift_) shift_ = other.shift_;
  steps_per_bucket_ = std::max(steps_per_bucket_, other.steps_per_bucket_);
  for (const BucketGrid& grid : other.grids_) AddGrid(grid);
  is_rounded_ |= other.is_rounded_;
  decides_length_ |= other.decides_length_;
  if (!nonmonotonic_call_) nonmonotonic_call_ = other.nonmonotonic_call_;
  bit_tests_.Merge(other.bit_tests_);
  combined_bit_tests_.Merge(other.combined_bit_tests_);
  selection_.Merge(other.selection_);
  positions_.Merge(other.positions_);
}

Resolution Resolution::Coarsen() const {
  Resolution result = *this;
  result.min_bucket_width_.reset();
  return result;
}

Resolution Resolution::Classify(const ExpressionPtr& call, double result_count) const {
  Resolution result = Coarsen();
  result.classes_.Add(call, result_count);
  return result;
}

Resolution Resolution::Scale(double factor) const {
  if (factor == 0) return Coarsen();
  Resolution result = *this;
  result.min_bucket_width_ = min_bucket_width_.value_or(kInfinity) * std::abs(factor);
  result.max_prefix_length_ = 0;
  return result;
}

Resolution Resolution::Bucket(const ExpressionPtr& call, double width) const {
  const double allowance = std::abs(width) / min_bucket_width_.value_or(kInfinity);
  if (!(allowance * kTolerance >= 1)) {
    Resolution rounded = *this;
    rounded.is_rounded_ |= !IsLosslessCast(call);
    return rounded;
  }
  Resolution result = Classify(call, kAssumedBucketCount / std::min(split_allowance_, allowance));
  result.split_allowance_ = std::min(split_allowance_, allowance);
  result.AddGrid({std::exchange(result.shift_, nullptr), allowance * steps_per_bucket_ / kTolerance});
  return result;
}

Resolution Resolution::TakeResidue(const ExpressionPtr& call, double value_count) const {
  Resolution result = Classify(call, value_count);
  result.residues_.Add(call, value_count);
  return result;
}

Resolution Resolution::TakeSubstring(const ExpressionPtr& call, bool is_prefix,
                                     std::optional<double> length) const {
  if (!length || *length < 0) return Scale(kInfinity);
  if (!is_prefix || *length > static_cast<double>(max_prefix_length_))
    return TakeResidue(call, std::pow(10, *length));
  Resolution result = Classify(call, std::min(std::pow(10, *length), kAssumedBucketCount));
  result.split_allowance_ = 1;
  return result;
}

Resolution Resolution::ApplyCast(const ExpressionPtr& cast) const {
  const TypeKind source_kind = cast->arguments[0]->type.kind;
  switch (cast->type.kind) {
    case TypeKind::kVarchar: {
      Resolution result = Scale(kInfinity);
      const bool is_time = source_kind == TypeKind::kDate || source_kind == TypeKind::kTimestamp;
      result.max_prefix_length_ = is_time ? kMonthPrefixLength : kNumberPrefixLength;
      return result;
    }
    case TypeKind::kInteger:
    case TypeKind::kDecimal:
    case TypeKind::kDate:
      return Bucket(cast, std::pow(10, -cast->type.scale));
    default:
      return *this;
  }
}

std::optional<Resolution> Resolution::ApplyArithmetic(const ExpressionPtr& call, size_t argument_index,
                                                      Scaling scaling) const {
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  const std::optional<double> operand =
      arguments.size() == 2 ? FindLiteralNumber(arguments[1 - argument_index]) : std::nullopt;
  Resolution ratio = *this;
  if (min_bucket_width_ != kInfinity) ratio.min_bucket_width_ = kRatioBucketWidth;
  if (IsCallOf(call, {Function::kMultiply})) return Scale(scaling.factor);
  if (IsCallOf(call, {Function::kLog}) && arguments.size() == 2) {
    // A base near 1 multiplies the natural logarithm.
    if (argument_index == 0 || !operand || *operand <= 0) return Scale(kInfinity);
    return ratio.Scale(std::max(1.0, 1 / std::abs(std::log(*operand))));
  }
  if (IsCallOf(call, {Function::kLn, Function::kLog, Function::kLog2, Function::kLog10})) return ratio;
  if (IsCallOf(call, {Function::kDivide, Function::kIntegerDivide})) {
    const Resolution quotient = (scaling.is_ratio ? ratio : *this).Scale(scaling.factor);
    return call->type.kind == TypeKind::kInteger ? quotient.Bucket(call, 1) : quotient;
  }
  if (IsCallOf(call,
               {Function::kRound, Function::kTrunc, Function::kFloor, Function::kCeil, Function::kEven}) &&
      argument_index == 0 && (operand || arguments.size() == 1)) {
    return Bucket(call, std::pow(10, -operand.value_or(0)));
  }
  if (!operand || !IsExactType(call->type)) return std::nullopt;
  if (IsCallOf(call, {Function::kModulo}) && argument_index == 0)
    return TakeResidue(call, *operand * std::pow(10, call->type.scale));
  if (IsCallOf(call, {Function::kBitwiseAnd}) && *operand >= 0) return TakeResidue(call, *operand + 1);
  return std::nullopt;
}

std::optional<Resolution> Resolution::ApplyDateFunction(const ExpressionPtr& call) const {
  const std::string first_text = FindLiteralText(call->arguments[0]);
  if (IsCallOf(call, {Function::kEpoch}) || (IsCallOf(call, {Function::kDatePart}) && first_text == "epoch"))
    return Scale(kSecondsPerDay);
  if (IsCallOf(call, {Function::kTimeBucket})) return Bucket(call, MeasureInterval(first_text));
  if (IsCallOf(call, {Function::kStrftime})) {
    Resolution result = Coarsen();
    double residue_count = 1;
    for (const DatePart& part : ListFormatParts(first_text + FindLiteralText(call->arguments.at(1)))) {
      const Resolution bucket = Bucket(call, part.days);
      result.split_allowance_ = std::min(result.split_allowance_, bucket.split_allowance_);
      if (bucket.min_bucket_width_) residue_count *= part.value_count;
    }
    result.residues_.Add(call, residue_count);
    return result.Classify(call, residue_count * kAssumedBucketCount / result.split_allowance_);
  }
  const bool names_part =
      IsCallOf(call, {Function::kDatePart, Function::kDateTrunc, Function::kDateDiff, Function::kDateSub});
  const std::optional<DatePart> part =
      FindDatePart(names_part ? first_text : GetFunctionName(call->function));
  if (!part) return std::nullopt;
  if (IsCallOf(call, {Function::kDateDiff, Function::kDateSub})) return Scale(1 / part->days).Bucket(call, 1);
  const Resolution bucket = Bucket(call, part->days);
  return IsCallOf(call, {Function::kDateTrunc}) || !bucket.min_bucket_width_
             ? bucket
             : TakeResidue(call, part->value_count);
}

Resolution Resolution::ApplyCall(const ExpressionPtr& call, size_t argument_index, Scaling scaling,
                                 ComparedOperand operand) const {
  Resolution result = min_bucket_width_ ? ApplyFunction(call, argument_index, scaling) : *this;
  if (min_bucket_width_) {
    result.selection_ =
        selection_.ApplyCall(call, argument_index, operand, /*is_coarse=*/!result.min_bucket_width_);
    if (IsCallOf(call, {Function::kAdd, Function::kSubtract})) result.shift_ = call;
    result.decides_length_ |= CanDecideLength(call, argument_index);
    if (IsCallOf(call, {Function::kAbs}) ||
        (scaling.is_repeated && (is_rounded_ || nonmonotonic_call_ || call->kind == ExpressionKind::kCase)))
      result.nonmonotonic_call_ = call;
    if (!result.min_bucket_width_ && result.nonmonotonic_call_) {
      result.combined_bit_tests_.Add(result.nonmonotonic_call_, 2);
      result.bit_tests_.Add(std::exchange(result.nonmonotonic_call_, nullptr), 2);
    }
  }
  // A Boolean has two results, and the conditions of a CASE choose one branch, however many tests they
  // combine.
  const size_t branch_count = (call->arguments.size() + 1) / 2;
  const bool is_condition = call->kind == ExpressionKind::kCase && argument_index % 2 == 0 &&
                            argument_index + 1 < call->arguments.size();
  if (!min_bucket_width_ && bit_tests_.CountCombinations() > 1 &&
      (is_condition || IsCallOf(call, {Function::kAnd, Function::kOr}))) {
    result.combined_bit_tests_ = {};
    result.combined_bit_tests_.Add(call, is_condition ? static_cast<double>(branch_count) : 2);
  }
  if (date_resolution_)
    result.date_resolution_ =
        std::make_shared<Resolution>(date_resolution_->ApplyCall(call, argument_index, scaling, operand));
  return result;
}

Resolution Resolution::ApplyFunction(const ExpressionPtr& call, size_t argument_index,
                                     Scaling scaling) const {
  const std::vector<ExpressionPtr>& arguments = call->arguments;
  if (decides_length_ && IsCallOf(call, {Function::kLength, Function::kStrlen})) return *this;
  if (call->type.kind == TypeKind::kBoolean ||
      IsCallOf(call, {Function::kSign, Function::kLength, Function::kStrlen, Function::kBitCount}))
    return Classify(call, 2);
  if (call->kind == ExpressionKind::kCast) return ApplyCast(call);
  if (IsCallOf(call, {Function::kAdd, Function::kSubtract}))
    return scaling.factor == 1 ? *this : Scale(scaling.factor);
  if (call->kind == ExpressionKind::kCase ||
      IsCallOf(call, {Function::kAbs, Function::kCoalesce, Function::kGreatest, Function::kLeast,
                      Function::kTry, Function::kAge, Function::kLower, Function::kUpper}) ||
      (IsCallOf(call, {Function::kTrim}) && arguments.size() == 1)) {
    return *this;
  }
  if (IsCallOf(call, {Function::kLeft, Function::kRight}) && argument_index == 0)
    return TakeSubstring(call, call->function == Function::kLeft, FindLiteralNumber(arguments[1]));
  if (IsCallOf(call, {Function::kSubstring, Function::kArraySlice}) && arguments.size() == 3 &&
      argument_index == 0)
    return TakeSubstring(call, FindLiteralNumber(arguments[1]) == 1, FindLiteralNumber(arguments[2]));
  if (const auto result = ApplyArithmetic(call, argument_index, scaling)) return *result;
  if (const auto result = ApplyDateFunction(call)) return *result;
  Resolution result = Scale(kInfinity);
  result.nonmonotonic_call_ = call;
  return result;
}

}  // namespace tercet
