#include "server/postgres/result_encoding.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <limits>

#include "server/answers/value_text.h"
#include "server/postgres/error.h"
#include "server/postgres/messages.h"

namespace tercet::postgres {
namespace {

std::string FormatText(const SqlValue& value, const SqlType& type) {
  if (const auto* real = std::get_if<double>(&value)) {
    if (std::isnan(*real)) return "NaN";
    if (std::isinf(*real)) return *real < 0 ? "-Infinity" : "Infinity";
    return fmt::format("{}", *real);
  }
  const auto& exact = std::get<BigInt>(value);
  if (type.kind == TypeKind::kBoolean) return exact == 0 ? "f" : "t";
  if (type.kind != TypeKind::kDate && type.kind != TypeKind::kTimestamp)
    return FormatScaledInteger(exact, type.scale);
  constexpr std::string_view kDuckDbEra = " (BC)";
  std::string text = FormatValue(value, type);
  const size_t era_offset = text.find(kDuckDbEra);
  return era_offset == std::string::npos ? text : text.erase(era_offset, kDuckDbEra.size()) + " BC";
}

template <typename Integer>
void AppendTemporalValue(std::string& bytes, int64_t value, int64_t epoch_offset) {
  using Limits = std::numeric_limits<Integer>;
  if (std::abs(value) == Limits::max())
    return AppendBigEndian(bytes, value < 0 ? Limits::min() : Limits::max());
  if (value <= Limits::min() + epoch_offset)
    throw PostgresError(sqlstate::kDataException, "a date is too early for the binary format; request text");
  AppendBigEndian(bytes, static_cast<Integer>(value - epoch_offset));
}

void AppendNumeric(std::string& bytes, const BigInt& value, int scale) {
  constexpr unsigned kBase = 10'000;
  const size_t fraction_digit_count = (scale + kNumericDigitWidth - 1) / kNumericDigitWidth;
  BigInt rest = abs(value);
  for (size_t width = scale; width < fraction_digit_count * kNumericDigitWidth; ++width) rest *= 10;
  std::vector<uint16_t> digits;  // least significant first
  while (rest != 0) digits.push_back(mpz_tdiv_q_ui(rest.get_mpz_t(), rest.get_mpz_t(), kBase));
  AppendBigEndian(bytes, static_cast<uint16_t>(digits.size()));
  AppendBigEndian(bytes, static_cast<int16_t>(digits.empty() ? 0 : digits.size() - fraction_digit_count - 1));
  AppendBigEndian(bytes, value < 0 ? kNumericNegative : kNumericPositive);
  AppendBigEndian(bytes, static_cast<uint16_t>(scale));
  for (size_t index = digits.size(); index-- > 0;) AppendBigEndian(bytes, digits[index]);
}

// With its shortest digits.
void AppendDoubleAsNumeric(std::string& bytes, double value) {
  constexpr uint64_t kNanSign = 0xC000;
  constexpr uint64_t kInfinitySign = 0xD000;
  constexpr uint64_t kNegativeInfinitySign = 0xF000;
  if (std::isnan(value)) return AppendBigEndian(bytes, kNanSign << 16);
  if (std::isinf(value))
    return AppendBigEndian(bytes, (value < 0 ? kNegativeInfinitySign : kInfinitySign) << 16);
  std::string digits = fmt::format("{}", value);
  int exponent = 0;
  if (const size_t offset = digits.find('e'); offset != std::string::npos) {
    exponent = std::stoi(digits.substr(offset + 1));
    digits.resize(offset);
  }
  if (const size_t offset = digits.find('.'); offset != std::string::npos) {
    digits.erase(offset, 1);
    exponent -= static_cast<int>(digits.size() - offset);
  }
  AppendNumeric(bytes, BigInt(digits, 10) * GetPowerOfTen(std::max(exponent, 0)), std::max(-exponent, 0));
}

void AppendBinaryExactValue(std::string& bytes, const BigInt& value, const ResultColumn& column) {
  const int64_t integer = value.get_si();
  switch (column.postgres_type.oid) {
    case TypeOid::kBool:
      return AppendBigEndian(bytes, static_cast<int8_t>(integer));
    case TypeOid::kInt2:
      return AppendBigEndian(bytes, static_cast<int16_t>(integer));
    case TypeOid::kInt4:
      return AppendBigEndian(bytes, static_cast<int32_t>(integer));
    case TypeOid::kInt8:
      return AppendBigEndian(bytes, integer);
    case TypeOid::kDate:
      return AppendTemporalValue<int32_t>(bytes, integer, kEpochOffsetDays);
    case TypeOid::kTimestamp:
      return AppendTemporalValue<int64_t>(bytes, integer, kEpochOffsetDays * kMicrosecondsPerDay);
    default:
      return AppendNumeric(bytes, value, column.type.scale);
  }
}

void AppendValue(std::string& bytes, const SqlValue& value, const ResultColumn& column) {
  if (const auto* text = std::get_if<std::string>(&value)) {
    bytes += *text;
  } else if (!column.is_binary || column.postgres_type.oid == TypeOid::kText) {
    bytes += FormatText(value, column.type);
  } else if (const auto* real = std::get_if<double>(&value)) {
    if (column.postgres_type.oid == TypeOid::kNumeric) return AppendDoubleAsNumeric(bytes, *real);
    AppendBigEndian(bytes, std::bit_cast<uint64_t>(*real));
  } else {
    AppendBinaryExactValue(bytes, std::get<BigInt>(value), column);
  }
}

}  // namespace

std::string EncodeRowDescription(const std::vector<ResultColumn>& columns) {
  std::string body;
  AppendBigEndian(body, static_cast<uint16_t>(columns.size()));
  for (const ResultColumn& column : columns) {
    AppendTerminatedString(body, column.name);
    AppendBigEndian<uint32_t>(body, 0);  // no source table
    AppendBigEndian<uint16_t>(body, 0);  // no source column
    AppendBigEndian(body, static_cast<uint32_t>(column.postgres_type.oid));
    AppendBigEndian(body, column.postgres_type.byte_count);
    AppendBigEndian(body, column.states_scale ? GetTypeModifier(column.type) : -1);
    AppendBigEndian<uint16_t>(body, column.is_binary ? 1 : 0);
  }
  return body;
}

std::string EncodeDataRow(const std::vector<ResultColumn>& columns, const SqlRow& row) {
  constexpr int32_t kNullLength = -1;
  std::string body;
  std::string field;
  AppendBigEndian(body, static_cast<uint16_t>(columns.size()));
  for (size_t index = 0; index < columns.size(); ++index) {
    field.clear();
    if (!IsNull(row[index])) AppendValue(field, row[index], columns[index]);
    AppendBigEndian(body, IsNull(row[index]) ? kNullLength : static_cast<int32_t>(field.size()));
    body += field;
  }
  return body;
}

}  // namespace tercet::postgres
