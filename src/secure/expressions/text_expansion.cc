#include "secure/expressions/text_expansion.h"

#include "plan/expression_traits.h"
#include "secure/expressions/date_parts.h"
#include "secure/expressions/integer_formula.h"

namespace tercet {
namespace {

ExpressionPtr MakeText(std::string text) { return MakeConstant(std::move(text), kVarcharType); }

ExpressionPtr Concatenate(const ExpressionPtr& left, const ExpressionPtr& right) {
  return left ? MakeFunction(Function::kConcatOperator, {left, right}, kVarcharType) : right;
}

// `number` has few values.
ExpressionPtr FormatDigits(const IntegerFormula& number, int min_digit_count) {
  const ExpressionPtr format = MakeText("%0" + std::to_string(min_digit_count) + "d");
  return MakeFunction(Function::kPrintf, {format, number.expression}, kVarcharType);
}

// At least four digits, unless `year` is negative.
ExpressionPtr FormatYear(const IntegerFormula& year) {
  const ExpressionPtr is_short = MakeConjunction(
      {CompareFormulas(Function::kGreaterEqual, year, 0), CompareFormulas(Function::kLess, year, 1000)});
  return MakeCase({is_short, FormatDigits(year % 1000, 4), MakeCast(year.expression, kVarcharType)});
}

// Formats the day `offset` days after 1970-01-01, which has few values.
ExpressionPtr FormatDayOffset(const IntegerFormula& offset, const std::string& format) {
  const SqlType date_type = ParseType("DATE");
  const ExpressionPtr date = MakeFunction(
      Function::kAdd, {MakeConstant(BigInt(0), date_type), MakeCast(offset.expression, ParseType("INTEGER"))},
      date_type);
  return MakeFunction(Function::kStrftime, {date, MakeText(format)}, kVarcharType);
}

// Null for an unsupported `specifier`, which starts with "%".
ExpressionPtr FormatField(const std::string& specifier, const ExpressionPtr& moment) {
  static const std::map<char, Function> kFields = {
      {'m', Function::kMonth},  {'d', Function::kDay},       {'H', Function::kHour}, {'M', Function::kMinute},
      {'S', Function::kSecond}, {'j', Function::kDayOfYear}, {'V', Function::kWeek}};
  const char letter = specifier.back();
  if (const auto field = kFields.find(letter); field != kFields.end()) {
    const ExpressionPtr timestamp = MakeCast(moment, ParseType("TIMESTAMP"));
    const int digit_count = letter == 'j' ? 3 : 2;
    return FormatDigits(ExtractField(field->second, std::isupper(letter) != 0 ? timestamp : moment),
                        specifier[1] == '-' ? 1 : digit_count);
  }
  if (specifier == "%%") return MakeText("%");
  if (specifier == "%Y") return FormatYear(ExtractField(Function::kYear, moment));
  if (specifier == "%y")
    return FormatDigits(
        MakeFunction(Function::kAbs, {(ExtractField(Function::kYear, moment) % 100).expression}, kBigintType),
        2);
  if (specifier == "%b" || specifier == "%B")
    return FormatDayOffset(ExtractField(Function::kMonth, moment) * 30 - 15, specifier);
  // 1970-01-04 is a Sunday.
  const bool is_weekday = std::string_view("aAuw").find(letter) != std::string_view::npos;
  return is_weekday ? FormatDayOffset(ExtractField(Function::kDayOfWeek, moment) + 3, specifier) : nullptr;
}

// NULL for an infinite `moment`. Null if `format` has an unsupported specifier.
ExpressionPtr FormatFiniteMoment(const ExpressionPtr& moment, const std::string& format) {
  ExpressionPtr text;
  for (size_t start = 0, end = 0; start < format.size(); start = end) {
    const bool is_specifier = format[start] == '%';
    end = is_specifier ? start + (format.compare(start, 2, "%-") == 0 ? 3 : 2) : format.find('%', start);
    const std::string token = format.substr(start, end - start);
    const ExpressionPtr part = is_specifier ? FormatField(token, moment) : MakeText(token);
    if (!part) return nullptr;
    text = Concatenate(text, part);
  }
  return text;
}

ExpressionPtr FormatInfinity(const ExpressionPtr& moment, const ExpressionPtr& finite_text) {
  const ExpressionPtr zero = MakeConstant(BigInt(0), moment->type);
  return MakeCase(
      {MakePredicate(Function::kIsNotNull, {ExtractField(Function::kDayOfWeek, moment).expression}),
       finite_text, MakePredicate(Function::kGreater, {moment, zero}), MakeText("infinity"),
       MakePredicate(Function::kLess, {moment, zero}), MakeText("-infinity"),
       MakeConstant({}, kVarcharType)});
}

ExpressionPtr FormatDate(const ExpressionPtr& date) {
  const IntegerFormula year = ExtractField(Function::kYear, date);
  const ExpressionPtr is_common_era = CompareFormulas(Function::kGreater, year, 0);
  const ExpressionPtr year_text =
      FormatYear(MakeCase({is_common_era, year.expression, (1 - year).expression}));
  const ExpressionPtr era = MakeCase({is_common_era, MakeText(""), MakeText(" (BC)")});
  return FormatInfinity(date, Concatenate(Concatenate(year_text, FormatFiniteMoment(date, "-%m-%d")), era));
}

// The padding depends only on the length of the text.
ExpressionPtr ExpandPadding(const ExpressionPtr& call) {
  const ExpressionPtr& count = call->arguments[1];
  const ExpressionPtr& characters = call->arguments[2];
  if (IsConstant(call->arguments[0]) || !IsConstant(count) || count->value < SqlValue(BigInt(0)) ||
      !IsConstant(characters))
    return nullptr;
  const ExpressionPtr text =
      MakeFunction(Function::kLeft, {call->arguments[0], MakeCast(count, kBigintType)}, kVarcharType);
  const IntegerFormula missing = IntegerFormula(count) - MakeFunction(Function::kLength, {text}, kBigintType);
  const ExpressionPtr padding =
      ReplaceArguments(call, {MakeText(""), MakeCast(missing.expression, count->type), characters});
  return call->function == Function::kLpad ? Concatenate(padding, text) : Concatenate(text, padding);
}

ExpressionPtr FormatQuantiles(const ExpressionPtr& list) {
  ExpressionPtr text;
  for (const ExpressionPtr& element : list->arguments) {
    if (element->type.kind > TypeKind::kDate) return nullptr;
    text = Concatenate(Concatenate(text, MakeText(text ? ", " : "[")), MakeCast(element, kVarcharType));
  }
  return Concatenate(text, MakeText("]"));
}

ExpressionPtr MakeDouble(double value) { return MakeConstant(value, kDoubleType); }

// The fraction of `magnitude`, in thousandths, with the fewest digits that identify the DOUBLE. From 2^43 on,
// those can be fewer than the digits that it was rounded to.
IntegerFormula FindShortestFraction(const ExpressionPtr& magnitude, const ExpressionPtr& integer_part) {
  const ExpressionPtr fraction = MakeFunction(Function::kSubtract, {magnitude, integer_part}, kDoubleType);
  const auto scale_fraction = [&](int unit) {
    return IntegerFormula(MakeFunction(Function::kMultiply, {fraction, MakeDouble(unit)}, kDoubleType)) %
           unit;
  };
  std::vector<ExpressionPtr> branches;
  for (const int unit : {10, 100}) {
    const IntegerFormula digits = scale_fraction(unit);
    const ExpressionPtr value = MakeFunction(
        Function::kDivide, {MakeCast(digits.expression, kDoubleType), MakeDouble(unit)}, kDoubleType);
    branches.push_back(MakePredicate(
        Function::kEqual, {MakeFunction(Function::kAdd, {integer_part, value}, kDoubleType), magnitude}));
    branches.push_back((digits * (1000 / unit)).expression);
  }
  branches.push_back(scale_fraction(1000).expression);
  return MakeCase(std::move(branches));
}

}  // namespace

ExpressionPtr ExpandTextCast(const ExpressionPtr& call) {
  if (call->kind != ExpressionKind::kCast || call->type != kVarcharType) return nullptr;
  const ExpressionPtr& operand = call->arguments.front();
  return IsCallOf(operand, {Function::kQuantileList}) ? FormatQuantiles(operand) : nullptr;
}

bool IsTextOfRoundedDouble(const Expression& call) {
  if (call.kind != ExpressionKind::kCast || call.type != kVarcharType) return false;
  const ExpressionPtr& rounded = call.arguments.front();
  if (!IsCallOf(rounded, {Function::kRound}) || rounded->type != kDoubleType) return false;
  const SqlValue digit_count = rounded->arguments.size() == 1 ? BigInt(0) : rounded->arguments.back()->value;
  return digit_count >= SqlValue(BigInt(0)) && digit_count <= SqlValue(BigInt(3));
}

// DuckDB prints the shortest digits that identify a DOUBLE, without an exponent below 1e16.
ExpressionPtr FormatRoundedDouble(const ExpressionPtr& rounded, const ExpressionPtr& significand,
                                  const ExpressionPtr& exponent) {
  const ExpressionPtr magnitude = MakeFunction(Function::kAbs, {rounded}, kDoubleType);
  const ExpressionPtr integer_part = MakeFunction(Function::kFloor, {magnitude}, kDoubleType);
  const ExpressionPtr digits = MakeFunction(
      Function::kRtrim, {FormatDigits(FindShortestFraction(magnitude, integer_part), 3), MakeText("0")},
      kVarcharType);
  const ExpressionPtr fraction =
      MakeCase({MakePredicate(Function::kEqual, {digits, MakeText("")}), MakeText("0"), digits});
  const ExpressionPtr integer = MakeCast(IntegerFormula(integer_part).expression, kVarcharType);
  const ExpressionPtr finite_text =
      MakeCase({MakePredicate(Function::kGreaterEqual, {magnitude, MakeDouble(1e16)}),
                Concatenate(significand, Concatenate(MakeText("e+"), MakeCast(exponent, kVarcharType))),
                Concatenate(integer, Concatenate(MakeText("."), fraction))});
  const ExpressionPtr is_negative = MakePredicate(Function::kSignbit, {rounded});
  return Concatenate(MakeCase({is_negative, MakeText("-"), MakeText("")}),
                     MakeCase({MakePredicate(Function::kIsNan, {rounded}), MakeText("nan"),
                               MakePredicate(Function::kIsInf, {rounded}), MakeText("inf"), finite_text}));
}

ExpressionPtr ExpandTextFunction(const ExpressionPtr& call) {
  if (IsCallOf(call, {Function::kLpad, Function::kRpad})) return ExpandPadding(call);
  if (call->type != kVarcharType || call->arguments.empty() || !IsTemporal(call->arguments.front()->type))
    return nullptr;
  const ExpressionPtr& moment = call->arguments.front();
  if (call->kind == ExpressionKind::kCast)
    return moment->type.kind == TypeKind::kDate ? FormatDate(moment) : nullptr;
  if (IsCallOf(call, {Function::kDayName, Function::kMonthName}))
    return FormatField(call->function == Function::kDayName ? "%A" : "%B", moment);
  const auto* format = std::get_if<std::string>(&call->arguments.back()->value);
  const ExpressionPtr text = IsCallOf(call, {Function::kStrftime}) && format != nullptr
                                 ? FormatFiniteMoment(moment, *format)
                                 : nullptr;
  return text ? FormatInfinity(moment, text) : nullptr;
}

}  // namespace tercet
