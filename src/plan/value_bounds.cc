#include "plan/value_bounds.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

#include "common/error.h"

namespace tercet {
namespace {

bool HasNoValues(const ValueBounds& bounds) { return bounds.domain && bounds.domain->empty(); }

size_t GetLengthBitCount(const ValueBounds& bounds) { return std::bit_width(bounds.max_length); }

BigInt EncodeString(std::string text, const ValueBounds& bounds) {
  const size_t length = text.size();
  text.resize(bounds.max_length);
  BigInt bytes;
  mpz_import(bytes.get_mpz_t(), text.size(), 1, 1, 0, 0, text.data());
  return (bytes << GetLengthBitCount(bounds)) + length;
}

std::string DecodeString(const BigInt& bits, const ValueBounds& bounds) {
  const BigInt bytes = bits >> GetLengthBitCount(bounds);
  const BigInt length = bits - (bytes << GetLengthBitCount(bounds));
  const size_t significant_byte_count = (GetBitLength(bytes) + 7) / 8;
  Check(significant_byte_count <= bounds.max_length && length <= bounds.max_length,
        "invalid string encoding");
  std::string text(bounds.max_length, '\0');
  mpz_export(text.data() + text.size() - significant_byte_count, nullptr, 1, 1, 0, 0, bytes.get_mpz_t());
  text.resize(length.get_ui());
  return text;
}

}  // namespace

ValueBounds GetConstantBounds(const SqlValue& value) {
  ValueBounds bounds{.is_nullable = IsNull(value)};
  if (const auto* real = std::get_if<double>(&value)) bounds.real = GetDoubleBounds(*real);
  // DOUBLE has no domain: NaN and the two zeros do not sort as SqlValue compares them.
  if (std::holds_alternative<double>(value)) return bounds;
  bounds.domain = std::make_shared<const std::vector<SqlValue>>(IsNull(value) ? 0 : 1, value);
  if (const auto* exact = std::get_if<BigInt>(&value)) bounds.range = {*exact, *exact};
  if (const auto* text = std::get_if<std::string>(&value)) bounds.max_length = text->size();
  return bounds;
}

ValueBounds UniteBounds(const ValueBounds& left, const ValueBounds& right) {
  ValueBounds united = HasNoValues(left) ? right : left;
  united.is_nullable = left.is_nullable || right.is_nullable;
  united.assumes_no_error = left.assumes_no_error || right.assumes_no_error;
  if (HasNoValues(left) || HasNoValues(right)) return united;
  united.is_length_assumed = left.is_length_assumed || right.is_length_assumed;
  united.range = UniteRanges(left.range, right.range);
  united.real = UniteDoubleBounds(left.real, right.real);
  united.max_length = std::max(left.max_length, right.max_length);
  if (!left.domain || !right.domain) {
    united.domain = nullptr;
  } else if (left.domain != right.domain) {
    std::vector<SqlValue> values;
    std::ranges::set_union(*left.domain, *right.domain, std::back_inserter(values));
    united.domain = std::make_shared<const std::vector<SqlValue>>(std::move(values));
  }
  return united;
}

Range GetEncodedRange(const SqlType& type, const ValueBounds& bounds) {
  if (IsExactType(type)) return bounds.range;
  if (type.kind == TypeKind::kDouble) return {0, GetPowerOfTwo(64) - 1};
  if (type.kind != TypeKind::kVarchar) {
    throw UserError(
        "a value of type " + type.name +
        " cannot be secret-shared; cast it to a number, DATE, TIMESTAMP, BOOLEAN or VARCHAR first");
  }
  if (bounds.domain) return {0, std::max<size_t>(bounds.domain->size(), 1) - 1};
  return {0, GetPowerOfTwo(8 * bounds.max_length + GetLengthBitCount(bounds)) - 1};
}

std::optional<BigInt> EncodeValue(const SqlValue& value, const SqlType& type, const ValueBounds& bounds) {
  if (IsNull(value)) return 0;
  if (type.kind == TypeKind::kDouble) {
    const double real = std::get<double>(value);
    return std::bit_cast<uint64_t>(
        std::isnan(real) ? std::copysign(std::numeric_limits<double>::quiet_NaN(), real) : real);
  }
  if (IsExactType(type)) {
    const auto& exact = std::get<BigInt>(value);
    return bounds.range.Contains({exact, exact}) ? std::optional(exact) : std::nullopt;
  }
  if (bounds.domain) {
    const auto found = std::ranges::lower_bound(*bounds.domain, value);
    if (found == bounds.domain->end() || *found != value) return std::nullopt;
    return found - bounds.domain->begin();
  }
  const auto& text = std::get<std::string>(value);
  return text.size() <= bounds.max_length ? std::optional(EncodeString(text, bounds)) : std::nullopt;
}

SqlValue DecodeValue(const BigInt& bits, const SqlType& type, const ValueBounds& bounds) {
  if (type.kind == TypeKind::kDouble) return std::bit_cast<double>(uint64_t{bits.get_ui()});
  if (IsExactType(type)) {
    const size_t bit_width = bounds.range.GetBitWidth();
    const bool is_negative = bounds.range.IsSigned() && GetBitLength(bits) == bit_width;
    return is_negative ? BigInt(bits - GetPowerOfTwo(bit_width)) : bits;
  }
  if (!bounds.domain) return DecodeString(bits, bounds);
  Check(bits < bounds.domain->size(), "a dictionary code is outside its domain");
  return (*bounds.domain)[bits.get_ui()];
}

}  // namespace tercet
