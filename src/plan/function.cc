#include "plan/function.h"

#include <array>
#include <map>
#include <ranges>

#include "common/error.h"

namespace tercet {
namespace {

using enum FunctionKind;
using enum FunctionProperty;

// NULL if an argument is NULL, and for some other arguments: a zero divisor, an infinite date.
constexpr FunctionProperty kPartial = kCannotFail | kPropagatesNull;
// NULL exactly if an argument is NULL.
constexpr FunctionProperty kTotal = kPartial | kPreservesNotNull;

constexpr std::array<FunctionDefinition, static_cast<size_t>(Function::kEnd)> kDefinitions = {{
    {Function::kNone, kInternal, ""},

    {Function::kEqual,
     kOperator,
     "= COMPARE_EQUAL",
     kTotal | kComparison | kHoldsIfEqual,
     {.negation = Function::kNotEqual}},
    {Function::kNotEqual,
     kOperator,
     "<> COMPARE_NOTEQUAL",
     kTotal | kComparison | kHoldsIfLess | kHoldsIfGreater,
     {.negation = Function::kEqual}},
    {Function::kLess,
     kOperator,
     "< COMPARE_LESSTHAN",
     kTotal | kComparison | kHoldsIfLess,
     {.negation = Function::kGreaterEqual, .mirror = Function::kGreater}},
    {Function::kLessEqual,
     kOperator,
     "<= COMPARE_LESSTHANOREQUALTO",
     kTotal | kComparison | kHoldsIfLess | kHoldsIfEqual,
     {.negation = Function::kGreater, .mirror = Function::kGreaterEqual}},
    {Function::kGreater,
     kOperator,
     "> COMPARE_GREATERTHAN",
     kTotal | kComparison | kHoldsIfGreater,
     {.negation = Function::kLessEqual, .mirror = Function::kLess}},
    {Function::kGreaterEqual,
     kOperator,
     ">= COMPARE_GREATERTHANOREQUALTO",
     kTotal | kComparison | kHoldsIfGreater | kHoldsIfEqual,
     {.negation = Function::kLess, .mirror = Function::kLessEqual}},
    {Function::kIsDistinctFrom,
     kOperator,
     "is_distinct_from COMPARE_DISTINCT_FROM",
     kCannotFail | kComparison | kHoldsIfLess | kHoldsIfGreater,
     {.negation = Function::kIsNotDistinctFrom}},
    {Function::kIsNotDistinctFrom,
     kOperator,
     "is_not_distinct_from COMPARE_NOT_DISTINCT_FROM",
     kCannotFail | kComparison | kHoldsIfEqual,
     {.negation = Function::kIsDistinctFrom}},
    {Function::kIsNull,
     kOperator,
     "is_null OPERATOR_IS_NULL",
     kCannotFail,
     {.negation = Function::kIsNotNull}},
    {Function::kIsNotNull,
     kOperator,
     "is_not_null OPERATOR_IS_NOT_NULL",
     kCannotFail,
     {.negation = Function::kIsNull}},
    {Function::kAnd, kOperator, "and CONJUNCTION_AND", kCannotFail | kPreservesNotNull},
    {Function::kOr, kOperator, "or CONJUNCTION_OR", kCannotFail | kPreservesNotNull},
    {Function::kIn, kOperator, "in COMPARE_IN COMPARE_NOT_IN", kCannotFail | kPreservesNotNull},
    {Function::kNot, kOperator, "not OPERATOR_NOT", kTotal},
    {Function::kCoalesce, kOperator, "coalesce OPERATOR_COALESCE", kCannotFail},

    {Function::kAdd, kScalar, "+ add", kTotal},
    {Function::kSubtract, kScalar, "- subtract", kTotal},
    {Function::kMultiply, kScalar, "* multiply", kTotal},
    {Function::kDivide, kScalar, "/", kPartial},
    {Function::kIntegerDivide, kScalar, "// divide", kPartial},
    {Function::kModulo, kScalar, "% mod", kPartial},
    {Function::kBitwiseAnd, kScalar, "&", kTotal},
    {Function::kBitwiseOr, kScalar, "|", kTotal},
    {Function::kBitwiseXor, kScalar, "xor", kTotal},
    {Function::kBitwiseNot, kScalar, "~", kTotal},
    {Function::kShiftLeft, kScalar, "<<"},
    {Function::kShiftRight, kScalar, ">>"},
    {Function::kBitCount, kScalar, "bit_count", kTotal},
    {Function::kAbs, kScalar, "abs @", kTotal},
    {Function::kSign, kScalar, "sign", kTotal},
    {Function::kRound, kScalar, "round", kTotal},
    {Function::kTrunc, kScalar, "trunc", kTotal},
    {Function::kFloor, kScalar, "floor", kTotal},
    {Function::kCeil, kScalar, "ceil ceiling", kTotal},
    {Function::kIsNan, kScalar, "isnan", kTotal},
    {Function::kIsInf, kScalar, "isinf", kTotal},
    {Function::kIsFinite, kScalar, "isfinite", kTotal},
    {Function::kGreatest, kScalar, "greatest", kCannotFail},
    {Function::kLeast, kScalar, "least", kCannotFail},
    {Function::kPow, kScalar, "pow power ** ^", kPartial},
    {Function::kCbrt, kScalar, "cbrt", kPartial},
    {Function::kExp, kScalar, "exp", kPartial},
    {Function::kAtan, kScalar, "atan", kPartial},
    {Function::kAtan2, kScalar, "atan2", kPartial},
    {Function::kEven, kScalar, "even"},
    {Function::kGcd, kScalar, "gcd greatest_common_divisor"},
    {Function::kLcm, kScalar, "lcm least_common_multiple"},
    {Function::kSqrt, kScalar, "sqrt"},
    {Function::kLn, kScalar, "ln"},
    {Function::kLog, kScalar, "log"},
    {Function::kLog2, kScalar, "log2"},
    {Function::kLog10, kScalar, "log10"},
    {Function::kPi, kScalar, "pi"},
    {Function::kSin, kScalar, "sin"},
    {Function::kCos, kScalar, "cos"},
    {Function::kTan, kScalar, "tan"},
    {Function::kCot, kScalar, "cot"},
    {Function::kAsin, kScalar, "asin"},
    {Function::kAcos, kScalar, "acos"},
    {Function::kSinh, kScalar, "sinh"},
    {Function::kCosh, kScalar, "cosh"},
    {Function::kTanh, kScalar, "tanh"},
    {Function::kDegrees, kScalar, "degrees"},
    {Function::kRadians, kScalar, "radians"},
    {Function::kSignbit, kScalar, "signbit"},

    {Function::kConcatOperator, kScalar, "||", kTotal},
    {Function::kConcat, kScalar, "concat", kCannotFail},
    {Function::kConcatWs, kScalar, "concat_ws", kCannotFail},
    {Function::kLength, kScalar, "length len char_length character_length", kTotal},
    {Function::kStrlen, kScalar, "strlen", kTotal},
    {Function::kBitLength, kScalar, "bit_length", kTotal},
    {Function::kLower, kScalar, "lower lcase", kTotal},
    {Function::kUpper, kScalar, "upper ucase", kTotal},
    {Function::kSubstring, kScalar, "substring substr", kTotal},
    {Function::kLeft, kScalar, "left", kTotal},
    {Function::kRight, kScalar, "right", kTotal},
    {Function::kTrim, kScalar, "trim", kTotal},
    {Function::kLtrim, kScalar, "ltrim", kTotal},
    {Function::kRtrim, kScalar, "rtrim", kTotal},
    {Function::kReplace, kScalar, "replace", kTotal},
    {Function::kReverse, kScalar, "reverse", kTotal},
    {Function::kTranslate, kScalar, "translate", kTotal},
    {Function::kStripAccents, kScalar, "strip_accents", kTotal},
    {Function::kInstr, kScalar, "instr strpos position", kTotal},
    {Function::kContains, kScalar, "contains", kTotal},
    {Function::kStartsWith, kScalar, "starts_with prefix ^@", kTotal},
    {Function::kEndsWith, kScalar, "ends_with suffix", kTotal},
    {Function::kLike, kScalar, "~~", kTotal},
    {Function::kNotLike, kScalar, "!~~", kTotal},
    {Function::kIlike, kScalar, "~~*", kTotal},
    {Function::kNotIlike, kScalar, "!~~*", kTotal},
    {Function::kAscii, kScalar, "ascii", kTotal},
    {Function::kUnicode, kScalar, "unicode ord", kTotal},
    {Function::kMd5, kScalar, "md5", kTotal},
    {Function::kSha1, kScalar, "sha1", kTotal},
    {Function::kSha256, kScalar, "sha256", kTotal},
    {Function::kLevenshtein, kScalar, "levenshtein", kTotal},
    {Function::kGlob, kScalar, "~~~"},
    {Function::kLikeEscape, kScalar, "like_escape"},
    {Function::kNotLikeEscape, kScalar, "not_like_escape"},
    {Function::kIlikeEscape, kScalar, "ilike_escape"},
    {Function::kNotIlikeEscape, kScalar, "not_ilike_escape"},
    {Function::kLpad, kScalar, "lpad"},
    {Function::kRpad, kScalar, "rpad"},
    {Function::kRepeat, kScalar, "repeat"},
    {Function::kRegexpMatches, kScalar, "regexp_matches"},
    {Function::kRegexpFullMatch, kScalar, "regexp_full_match"},
    {Function::kRegexpReplace, kScalar, "regexp_replace"},
    {Function::kRegexpExtract, kScalar, "regexp_extract"},
    {Function::kRegexpExtractAll, kScalar, "regexp_extract_all"},
    {Function::kChr, kScalar, "chr"},
    {Function::kFormat, kScalar, "format"},
    {Function::kPrintf, kScalar, "printf"},
    {Function::kHex, kScalar, "hex to_hex"},
    {Function::kHash, kScalar, "hash"},
    {Function::kHamming, kScalar, "hamming"},
    {Function::kJaccard, kScalar, "jaccard"},
    {Function::kJaroSimilarity, kScalar, "jaro_similarity"},
    {Function::kJaroWinklerSimilarity, kScalar, "jaro_winkler_similarity"},
    {Function::kDamerauLevenshtein, kScalar, "damerau_levenshtein"},
    {Function::kStringSplitRegex, kScalar, "string_split_regex regexp_split_to_array"},
    {Function::kStringSplit, kScalar, "string_split str_split string_to_array split"},

    {Function::kListValue, kScalar, "list_value list_pack unpivot_list", kCannotFail},
    {Function::kGenerateSeries, kScalar, "generate_series"},
    {Function::kRange, kScalar, "range"},
    {Function::kListSort, kScalar, "list_sort array_sort"},
    {Function::kArrayExtract, kScalar, "array_extract"},
    {Function::kListExtract, kScalar, "list_extract list_element"},
    {Function::kArraySlice, kScalar, "array_slice list_slice"},
    {Function::kArrayLength, kScalar, "array_length"},
    {Function::kListContains, kScalar, "list_contains array_contains list_has array_has"},

    {Function::kAge, kScalar, "age", kPartial},
    {Function::kDatePart, kScalar, "date_part datepart", kPartial},
    {Function::kDateTrunc, kScalar, "date_trunc datetrunc", kPartial},
    {Function::kDateDiff, kScalar, "date_diff datediff", kPartial},
    {Function::kDateSub, kScalar, "date_sub datesub", kPartial},
    {Function::kYear, kScalar, "year", kPartial},
    {Function::kQuarter, kScalar, "quarter", kPartial},
    {Function::kMonth, kScalar, "month", kPartial},
    {Function::kDay, kScalar, "day dayofmonth", kPartial},
    {Function::kHour, kScalar, "hour", kPartial},
    {Function::kMinute, kScalar, "minute", kPartial},
    {Function::kSecond, kScalar, "second", kPartial},
    {Function::kWeek, kScalar, "week weekofyear", kPartial},
    {Function::kDayOfWeek, kScalar, "dayofweek weekday", kPartial},
    {Function::kIsoDayOfWeek, kScalar, "isodow", kPartial},
    {Function::kDayOfYear, kScalar, "dayofyear", kPartial},
    {Function::kIsoYear, kScalar, "isoyear", kPartial},
    {Function::kYearWeek, kScalar, "yearweek", kPartial},
    {Function::kDecade, kScalar, "decade", kPartial},
    {Function::kCentury, kScalar, "century", kPartial},
    {Function::kMillennium, kScalar, "millennium", kPartial},
    {Function::kEpoch, kScalar, "epoch", kPartial},
    {Function::kEpochUs, kScalar, "epoch_us", kPartial},
    {Function::kDayName, kScalar, "dayname", kPartial},
    {Function::kMonthName, kScalar, "monthname", kPartial},
    {Function::kLastDay, kScalar, "last_day", kPartial},
    {Function::kStrftime, kScalar, "strftime", kPartial},
    {Function::kNormalizedInterval, kScalar, "normalized_interval", kPartial},
    {Function::kMillisecond, kScalar, "millisecond"},
    {Function::kMicrosecond, kScalar, "microsecond"},
    {Function::kEpochMs, kScalar, "epoch_ms"},
    {Function::kMakeDate, kScalar, "make_date"},
    {Function::kMakeTime, kScalar, "make_time"},
    {Function::kMakeTimestamp, kScalar, "make_timestamp"},
    {Function::kTimeBucket, kScalar, "time_bucket"},
    {Function::kStrptime, kScalar, "strptime"},
    {Function::kTryStrptime, kScalar, "try_strptime"},
    {Function::kToYears, kScalar, "to_years", kMakesInterval},
    {Function::kToQuarters, kScalar, "to_quarters", kMakesInterval},
    {Function::kToMonths, kScalar, "to_months", kMakesInterval},
    {Function::kToWeeks, kScalar, "to_weeks", kMakesInterval},
    {Function::kToDays, kScalar, "to_days", kMakesInterval},
    {Function::kToHours, kScalar, "to_hours", kMakesInterval},
    {Function::kToMinutes, kScalar, "to_minutes", kMakesInterval},
    {Function::kToSeconds, kScalar, "to_seconds", kMakesInterval},
    {Function::kToMilliseconds, kScalar, "to_milliseconds", kMakesInterval},
    {Function::kToMicroseconds, kScalar, "to_microseconds", kMakesInterval},
    {Function::kToDecades, kScalar, "to_decades", kMakesInterval},
    {Function::kToCenturies, kScalar, "to_centuries", kMakesInterval},

    {Function::kCountStar, kAggregate, "count_star", kCountsRows},
    {Function::kCount, kAggregate, "count", kCountsRows},
    {Function::kCountIf, kAggregate, "count_if countif"},
    {Function::kSum, kAggregate, "sum", kSelfCombining},
    {Function::kAvg, kAggregate, "avg mean"},
    {Function::kMin,
     kAggregate,
     "min",
     kSelfCombining | kIgnoresDuplicates | kSelectsByValue,
     {.combiner = Function::kLeast}},
    {Function::kMax,
     kAggregate,
     "max",
     kSelfCombining | kIgnoresDuplicates | kSelectsByValue,
     {.combiner = Function::kGreatest}},
    {Function::kBoolAnd,
     kAggregate,
     "bool_and",
     kSelfCombining | kIgnoresDuplicates | kSelectsByValue,
     {.combiner = Function::kLeast}},
    {Function::kBoolOr,
     kAggregate,
     "bool_or",
     kSelfCombining | kIgnoresDuplicates | kSelectsByValue,
     {.combiner = Function::kGreatest}},
    {Function::kBitAnd, kAggregate, "bit_and"},
    {Function::kBitOr, kAggregate, "bit_or"},
    {Function::kBitXor, kAggregate, "bit_xor"},
    {Function::kProduct, kAggregate, "product"},
    {Function::kMedian, kAggregate, "median"},
    {Function::kMad, kAggregate, "mad"},
    {Function::kQuantileDisc, kAggregate, "quantile_disc quantile", kQuantile | kSelectsByValue},
    {Function::kQuantileCont, kAggregate, "quantile_cont", kQuantile},
    {Function::kVarSamp, kAggregate, "var_samp variance", kMoment | kVariance | kOfSample},
    {Function::kVarPop, kAggregate, "var_pop", kMoment | kVariance},
    {Function::kStddevSamp, kAggregate, "stddev_samp stddev", kMoment | kStandardDeviation | kOfSample},
    {Function::kStddevPop, kAggregate, "stddev_pop", kMoment | kStandardDeviation},
    {Function::kCovarSamp, kAggregate, "covar_samp", kMoment | kOfSample},
    {Function::kCovarPop, kAggregate, "covar_pop", kMoment},
    {Function::kSkewness, kAggregate, "skewness", kMoment},
    {Function::kKurtosis, kAggregate, "kurtosis", kMoment},
    {Function::kCorr, kAggregate, "corr", kMoment | kRegression},
    {Function::kRegrSlope, kAggregate, "regr_slope", kMoment | kRegression},
    {Function::kRegrIntercept, kAggregate, "regr_intercept", kMoment | kRegression},
    {Function::kRegrR2, kAggregate, "regr_r2", kMoment | kRegression},
    {Function::kRegrCount, kAggregate, "regr_count", kMoment | kRegression},
    {Function::kArgMin, kAggregate, "arg_min argmin min_by",
     kArgumentOfExtreme | kIgnoresDuplicates | kSelectsRow},
    {Function::kArgMax, kAggregate, "arg_max argmax max_by",
     kArgumentOfExtreme | kIgnoresDuplicates | kSelectsRow},
    {Function::kAnyValue, kAggregate, "any_value", kSelectsRow},
    {Function::kFirst, kAggregate, "first arbitrary", kDependsOnRowOrder | kSelectsRow},
    {Function::kLast, kAggregate, "last", kDependsOnRowOrder | kSelectsRow},
    {Function::kMode, kAggregate, "mode", kDependsOnRowOrder | kSelectsRow},
    {Function::kList, kAggregate, "list array_agg", kDependsOnRowOrder},
    {Function::kStringAgg, kAggregate, "string_agg group_concat listagg", kDependsOnRowOrder},

    {Function::kRank, kWindow, "rank WINDOW_RANK", kRanksPeers},
    {Function::kDenseRank, kWindow, "dense_rank WINDOW_RANK_DENSE", kRanksPeers},
    {Function::kPercentRank, kWindow, "percent_rank WINDOW_PERCENT_RANK", kRanksPeers},
    {Function::kCumeDist, kWindow, "cume_dist WINDOW_CUME_DIST", kRanksPeers},
    {Function::kRowNumber, kWindow, "row_number WINDOW_ROW_NUMBER", kPositional},
    {Function::kNtile, kWindow, "ntile WINDOW_NTILE", kPositional},
    {Function::kLag, kWindow, "lag WINDOW_LAG", kPositional | kSelectsRow},
    {Function::kLead, kWindow, "lead WINDOW_LEAD", kPositional | kSelectsRow},
    {Function::kFirstValue, kWindow, "first_value WINDOW_FIRST_VALUE", kPositional | kSelectsRow},
    {Function::kLastValue, kWindow, "last_value WINDOW_LAST_VALUE", kPositional | kSelectsRow},
    {Function::kNthValue, kWindow, "nth_value WINDOW_NTH_VALUE", kPositional | kSelectsRow},

    {Function::kExactAdd, kInternal, "exact_add", kTotal},
    {Function::kExactMultiply, kInternal, "exact_multiply", kTotal},
    {Function::kToFixedPoint, kInternal, "to_fixed_point"},
    {Function::kFromFixedPoint, kInternal, "from_fixed_point"},
    {Function::kQuantileList, kInternal, "quantile_list", kCannotFail},
    {Function::kFinishAverage, kInternal, "average", kCannotFail},
    {Function::kTry, kInternal, "try", kPartial},
    {Function::kUnnest, kInternal, "unnest"},
    {Function::kError, kInternal, "error"},
    {Function::kKahanAvg, kInternal, "favg"},
}};

constexpr bool AreDefinitionsInOrder() {
  for (size_t index = 0; index < kDefinitions.size(); ++index) {
    if (static_cast<size_t>(kDefinitions[index].function) != index) return false;
  }
  return true;
}
static_assert(AreDefinitionsInOrder(), "kDefinitions needs one entry for each Function, in their order");

}  // namespace

Function::Function(const char* name) {
  for (const FunctionKind kind : {kOperator, kScalar, kAggregate, kWindow, kInternal}) {
    if (const auto function = FindFunction(kind, name)) {
      id = function->id;
      return;
    }
  }
  Check(*name == 0, std::string("unknown function ") + name);
  id = kNone;
}

const FunctionDefinition& GetDefinition(Function function) {
  return kDefinitions[static_cast<size_t>(function)];
}

std::string GetFunctionName(Function function) {
  const std::string_view names = GetDefinition(function).names;
  return std::string(names.substr(0, names.find(' ')));
}

bool HasProperty(Function function, FunctionProperty properties) {
  return (static_cast<uint32_t>(GetDefinition(function).properties) & static_cast<uint32_t>(properties)) != 0;
}

std::optional<Function> FindFunction(FunctionKind kind, std::string_view name) {
  static const auto kFunctions = [] {
    std::map<std::pair<FunctionKind, std::string_view>, Function> functions;
    for (const FunctionDefinition& definition : kDefinitions) {
      for (const auto word : std::views::split(definition.names, ' '))
        functions[{definition.kind, std::string_view(word.begin(), word.end())}] = definition.function;
    }
    return functions;
  }();
  const auto found = kFunctions.find({kind, name});
  return found == kFunctions.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tercet
