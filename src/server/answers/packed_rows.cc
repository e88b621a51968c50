#include "server/answers/packed_rows.h"

#include <bit>

#include "common/encoding.h"

namespace tercet {
namespace {

// Each value starts with a 64-bit word whose low bits are its tag.
enum Tag : uint64_t { kNull, kSmallInteger, kLargeInteger, kDouble, kString };
constexpr int kTagBits = 3;
constexpr size_t kMaxSmallIntegerBits = 63 - kTagBits;

void AppendValue(std::string& bytes, const SqlValue& value) {
  const auto* exact = std::get_if<BigInt>(&value);
  if (exact != nullptr && GetBitLength(*exact) <= kMaxSmallIntegerBits) {
    AppendInteger(bytes, static_cast<uint64_t>(exact->get_si()) << kTagBits | kSmallInteger);
  } else if (exact != nullptr) {
    AppendInteger(bytes, kLargeInteger);
    AppendString(bytes, exact->get_str());
  } else if (const auto* real = std::get_if<double>(&value)) {
    AppendInteger(bytes, kDouble);
    AppendInteger(bytes, std::bit_cast<uint64_t>(*real));
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    AppendInteger(bytes, kString);
    AppendString(bytes, *text);
  } else {
    AppendInteger(bytes, kNull);
  }
}

// Keeps the storage of `value` if it already has the alternative.
template <typename Alternative>
Alternative& SelectAlternative(SqlValue& value) {
  auto* existing = std::get_if<Alternative>(&value);
  return existing != nullptr ? *existing : value.emplace<Alternative>();
}

// Returns the number of bytes read.
size_t ReadValue(BinaryReader& reader, SqlValue& value) {
  const uint64_t word = reader.ReadInteger();
  if (word % (1U << kTagBits) == kSmallInteger) {
    SelectAlternative<BigInt>(value) = static_cast<int64_t>(word) >> kTagBits;
    return sizeof(word);
  }
  if (word == kNull) {
    value = std::monostate();
    return sizeof(word);
  }
  if (word == kDouble) {
    value = std::bit_cast<double>(reader.ReadInteger());
    return 2 * sizeof(word);
  }
  const std::string_view text = reader.ReadString();
  if (word == kString) {
    SelectAlternative<std::string>(value) = text;
  } else if (word != kLargeInteger || SelectAlternative<BigInt>(value).set_str(std::string(text), 10) != 0) {
    throw EnvironmentError("an answer has a malformed value");
  }
  return 2 * sizeof(word) + text.size();
}

}  // namespace

PackedRows::PackedRows(const RowSet& rows)
    : column_names(rows.column_names), column_types(rows.column_types) {
  std::string encoded;
  for (const SqlRow& row : rows.rows) {
    for (const SqlValue& value : row) AppendValue(encoded, value);
  }
  bytes.assign(encoded.begin(), encoded.end());
}

bool PackedRows::ReadRow(size_t& offset, SqlRow& row) const {
  if (offset >= bytes.size() || column_types.empty()) return false;
  BinaryReader reader({reinterpret_cast<const char*>(bytes.data()) + offset, bytes.size() - offset});
  row.resize(column_types.size());
  for (SqlValue& value : row) offset += ReadValue(reader, value);
  return true;
}

size_t PackedRows::CountRows() const {
  size_t row_count = 0;
  VisitRows([&](const SqlRow&) { ++row_count; });
  return row_count;
}

RowSet PackedRows::UnpackRows() const {
  RowSet rows{column_names, column_types};
  VisitRows([&](const SqlRow& row) { rows.rows.push_back(row); });
  return rows;
}

}  // namespace tercet
