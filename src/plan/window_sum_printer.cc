#include "plan/window_sum_printer.h"

#include <fmt/format.h>

#include <cmath>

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

}  // namespace

std::string PrintReproducibleWindowSum(const std::string& value, const std::string& frame,
                                       const std::string& is_sorted) {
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

}  // namespace tercet
