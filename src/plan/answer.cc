#include "plan/answer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <span>

namespace tercet {
namespace {

// Indexed by ErrorClass.
constexpr std::array<const char*, kOutputErrorPlaneCount> kErrorMessages = {
    "a value is out of range or cannot be converted; cast to a wider type, or use TRY_CAST",
    "the answer has more rows than limits.max_result_rows; add a LIMIT or a filter, or raise the limit",
    "a padded partition overflowed; submit the query again, with a new hash seed",
    "a value exceeds the bound that the plan assumes: a public table no longer lists a value of a domain, "
    "an owner's task exceeds its memory or spill limit, a computed string is too long, a group of "
    "string_agg or list has more than 64 values, a join exceeds limits.max_join_expansion, or "
    "a recursive CTE needs more steps than limits.max_recursion_depth; "
    "shorten the string with left(), keep fewer rows per group with row_number(), or join on more columns",
};
constexpr const char* kInternalErrorMessage =
    "an owner's statement failed with an internal error; the log of the worker that ran it has the details";
constexpr const char* kWithheldErrorMessage =
    "the answer is withheld, since it could show values row by row: a group, the part of one that a FILTER, "
    "a CASE or a NULL selects, or the difference of its sums or counts rests on one customer or one row of "
    "other owners; use wider groups and conditions, filter by IS NOT NULL, remove groups of one customer "
    "with "
    "HAVING count(DISTINCT key) >= 3 for each column in `keys` (if a key is in a table of your own and the "
    "query "
    "tests hidden columns, remove them by their labels), list the domain of each category in a key in the "
    "policy (a domain table counts only if the query reads its column), or ask each owner to run `tercet "
    "approve "
    "--allow-detail`";

const char* GetErrorMessage(uint64_t error_planes) {
  if (error_planes == kInternalErrorPlanes) return kInternalErrorMessage;
  if (error_planes == kWithheldErrorPlanes) return kWithheldErrorMessage;
  return kErrorMessages.at(std::bit_width(error_planes) - 1);
}

// Removes and returns the lowest `bit_count` bits.
BigInt TakeBits(BigInt& bits, size_t bit_count) {
  BigInt taken;
  mpz_fdiv_r_2exp(taken.get_mpz_t(), bits.get_mpz_t(), bit_count);
  bits >>= bit_count;
  return taken;
}

// A row is the concatenation of its bits in `fields`, of which the first has the error word and the validity.
std::optional<std::string> VisitRows(const std::vector<OutputColumn>& columns,
                                     std::span<const ClearColumn> fields, bool are_valid_rows_first,
                                     const std::function<bool(SqlRow)>& visit) {
  std::optional<std::string> error;
  for (size_t row = 0; row < fields.front().row_count; ++row) {
    BigInt bits = fields.front().GetValue(row);
    const uint64_t error_planes = TakeBits(bits, kOutputErrorPlaneCount).get_ui();
    if (error_planes != 0) error = GetErrorMessage(error_planes);
    if (TakeBits(bits, 1) == 0) {
      if (are_valid_rows_first) break;
      continue;
    }
    size_t bit_count = fields.front().bit_width - kOutputErrorPlaneCount - 1;
    for (const ClearColumn& field : fields.subspan(1)) {
      bits |= field.GetValue(row) << bit_count;
      bit_count += field.bit_width;
    }
    SqlRow values;
    for (const OutputColumn& column : columns) {
      const bool is_present = TakeBits(bits, 1) != 0;
      const BigInt encoded = TakeBits(bits, GetEncodedRange(column.type, column.bounds).GetBitWidth());
      values.push_back(is_present ? DecodeValue(encoded, column.type, column.bounds) : SqlValue());
      if (auto* real = std::get_if<double>(&values.back());
          column.is_nan_negative && real != nullptr && std::isnan(*real))
        *real = std::copysign(*real, -1.0);
    }
    if (!visit(std::move(values))) break;
  }
  return error;
}

Answer DecodeRows(const std::vector<OutputColumn>& columns, std::span<const ClearColumn> fields,
                  bool are_valid_rows_first) {
  Answer answer;
  for (const OutputColumn& column : columns) {
    answer.rows.column_names.push_back(column.name);
    answer.rows.column_types.push_back(column.type);
  }
  answer.error = VisitRows(columns, fields, are_valid_rows_first, [&](SqlRow row) {
    answer.rows.rows.push_back(std::move(row));
    return true;
  });
  return answer;
}

// A value has one word. A DOUBLE has a second one. So do a string and a long integer, followed by their text.
uint64_t GetMaxValueBytes(const OutputColumn& column) {
  constexpr uint64_t kWordBytes = 8;
  constexpr size_t kMaxShortIntegerBits = 60;
  const ValueBounds& bounds = column.bounds;
  if (column.type.kind == TypeKind::kDouble) return 2 * kWordBytes;
  if (IsExactType(column.type)) {
    const BigInt magnitude = bounds.range.GetMagnitude();
    return GetBitLength(magnitude) <= kMaxShortIntegerBits ? kWordBytes
                                                           : 2 * kWordBytes + 1 + magnitude.get_str().size();
  }
  if (!bounds.domain) return 2 * kWordBytes + bounds.max_length;
  size_t max_length = 0;
  for (const SqlValue& value : *bounds.domain)
    max_length = std::max(max_length, std::get<std::string>(value).size());
  return 2 * kWordBytes + max_length;
}

}  // namespace

uint64_t GetMaxRowBytes(const std::vector<OutputColumn>& columns) {
  uint64_t byte_count = 0;
  for (const OutputColumn& column : columns) byte_count += GetMaxValueBytes(column);
  return byte_count;
}

std::optional<std::string> VisitAnswerRows(const std::vector<OutputColumn>& columns,
                                           const ClearColumn& output,
                                           const std::function<bool(SqlRow)>& visit) {
  return VisitRows(columns, {&output, 1}, /*are_valid_rows_first=*/true, visit);
}

Answer DecodeAnswer(const std::vector<OutputColumn>& columns, const ClearColumn& output) {
  return DecodeRows(columns, {&output, 1}, /*are_valid_rows_first=*/true);
}

Answer DecodeFeedback(const std::vector<OutputColumn>& columns, const std::vector<ClearColumn>& fields) {
  return DecodeRows(columns, fields, /*are_valid_rows_first=*/false);
}

}  // namespace tercet
