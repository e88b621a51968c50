#include "plan/window_sum_printer.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "common/sql_type.h"

namespace tercet {
namespace {

// A value from 2^kMinExponent up to 2^kMaxExponent is an integer of kLimbCount limbs, in units of
// 2^kUnitExponent. DuckDB sums such BIGINT limbs exactly.
constexpr int kLimbBitWidth = 62;
constexpr int kLimbCount = 4;
constexpr int kUnitExponent = -152;
constexpr int kMinExponent = kUnitExponent + 52;
constexpr int kMaxExponent = kUnitExponent + kLimbCount * kLimbBitWidth;

std::string PrintPowerOfTwo(int exponent) { return FormatLiteral(std::ldexp(1.0, exponent), kDoubleType); }

// Over the fields of `m`: the count n, the means x and y, and the sums of products of deviations xx, xy and
// yy. y is the first argument, and x the last.
const std::map<Function, std::string>& GetMomentFormulas() {
  static const std::map<Function, std::string> kFormulas = {
      {Function::kVarPop, "m.xx / m.n"},
      {Function::kVarSamp, "m.xx / (m.n - 1)"},
      {Function::kStddevPop, "sqrt(m.xx / m.n)"},
      {Function::kStddevSamp, "sqrt(m.xx / greatest(m.n - 1, 1))"},
      {Function::kCovarPop, "m.xy / m.n"},
      {Function::kCovarSamp, "m.xy / (m.n - 1)"},
      {Function::kCorr, "m.xy / (sqrt(m.xx) * sqrt(m.yy))"},
      {Function::kRegrSlope, "m.xy / m.xx"},
      {Function::kRegrIntercept, "m.y - m.xy / m.xx * m.x"},
      {Function::kRegrR2, "CASE WHEN m.yy = 0 THEN 1 ELSE m.xy / m.xx * (m.xy / m.yy) END"}};
  return kFormulas;
}

}  // namespace

std::string PrintReproducibleWindowSum(const std::string& value, const FrameSql& window) {
  const auto& [frame, is_sorted] = window;
  const std::string has_limbs =
      fmt::format("(NOT {1} AND ({0} = 0 OR abs({0}) >= {2} AND abs({0}) < {3}))", value, is_sorted,
                  PrintPowerOfTwo(kMinExponent), PrintPowerOfTwo(kMaxExponent));
  // Infinities and NaN have one sum in every order. This term is NULL for a frame without values.
  std::string sum = fmt::format(
      "sum(CASE WHEN isfinite({0}) THEN 0 ELSE {0} END) {1} + coalesce(list_aggregate(list_sort(list({0}) "
      "FILTER (WHERE isfinite({0}) AND NOT {2}) {1}), 'sum'), 0)",
      value, frame, has_limbs);
  for (int limb = 0; limb < kLimbCount; ++limb) {
    const std::string unit = PrintPowerOfTwo(kUnitExponent + limb * kLimbBitWidth);
    sum += fmt::format(
        " + CAST(sum(CASE WHEN {0} THEN CAST(trunc({1} / {2}) - trunc({1} / {2} / {3}) * {3} AS BIGINT) ELSE "
        "0 "
        "END) {4} AS DOUBLE) * {2}",
        has_limbs, value, unit, PrintPowerOfTwo(kLimbBitWidth), frame);
  }
  return "(" + sum + ")";
}

bool HasSecondOrderMoments(Function function) { return GetMomentFormulas().contains(function); }

std::string PrintReproducibleWindowMoment(Function function, const std::vector<std::string>& values,
                                          const std::vector<std::string>& origins, const FrameSql& window) {
  const std::string x = fmt::format("({} - {})", values.back(), origins.back());
  const std::string y = fmt::format("({} - {})", values.front(), origins.front());
  const auto print_sum = [&](const std::string& term, bool is_needed) {
    return is_needed ? PrintReproducibleWindowSum(term, window) : "0";
  };
  const bool is_pair = values.size() > 1;
  const std::string sums = fmt::format(
      "{{n: count({}) {}, x0: {}, y0: {}, x: {}, y: {}, xx: {}, xy: {}, yy: {}}}", x, window.frame,
      origins.back(), origins.front(), print_sum(x, true), print_sum(y, is_pair),
      print_sum(fmt::format("({0} * {0})", x), true), print_sum(fmt::format("({} * {})", x, y), is_pair),
      print_sum(fmt::format("({0} * {0})", y), is_pair));
  return fmt::format(
      "list_transform(list_transform([{}], lambda s: {{n: s.n, x: s.x0 + s.x / s.n, y: s.y0 + s.y / s.n, xx: "
      "greatest(s.xx - s.x * (s.x / s.n), 0), xy: s.xy - s.x * (s.y / s.n), yy: greatest(s.yy - s.y * (s.y / "
      "s.n), "
      "0)}}), lambda m: {})[1]",
      sums, GetMomentFormulas().at(function));
}

}  // namespace tercet
