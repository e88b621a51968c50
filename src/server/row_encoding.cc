#include "server/row_encoding.h"

#include <bit>

#include "local/binary_format.h"
#include "server/api_json.h"

namespace tercet {
namespace {

// Each value starts with a 64-bit word whose low bits are its tag.
enum Tag : uint64_t { kNull, kSmallInteger, kLargeInteger, kDouble, kString };
constexpr int kTagBits = 3;
constexpr size_t kMaxSmallIntegerBits = 63 - kTagBits;
constexpr const char* kRowsKey = "packed_rows_v1";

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

SqlValue ReadValue(BinaryReader& reader) {
  const uint64_t word = reader.ReadInteger();
  if (word % (1U << kTagBits) == kSmallInteger) return BigInt(static_cast<int64_t>(word) >> kTagBits);
  if (word == kNull) return {};
  if (word == kDouble) return std::bit_cast<double>(reader.ReadInteger());
  if (word == kString) return std::string(reader.ReadString());
  if (BigInt exact; word == kLargeInteger && exact.set_str(std::string(reader.ReadString()), 10) == 0)
    return exact;
  throw EnvironmentError("an answer has a malformed value");
}

}  // namespace

void to_json(nlohmann::json& json, const RowSet& rows) {
  std::string bytes;
  for (const SqlRow& row : rows.rows) {
    for (const SqlValue& value : row) AppendValue(bytes, value);
  }
  json = {{"column_names", rows.column_names}, {"column_types", rows.column_types}};
  json[kRowsKey] = nlohmann::json::binary({bytes.begin(), bytes.end()});
}

void from_json(const nlohmann::json& json, RowSet& rows) {
  json.at("column_names").get_to(rows.column_names);
  json.at("column_types").get_to(rows.column_types);
  if (json.contains("rows")) {
    json.at("rows").get_to(rows.rows);
    return;
  }
  const std::vector<uint8_t>& bytes = json.at(kRowsKey).get_binary();
  BinaryReader reader({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  while (!reader.IsAtEnd() && !rows.column_types.empty()) {
    for (SqlValue& value : rows.rows.emplace_back(rows.column_types.size())) value = ReadValue(reader);
  }
}

}  // namespace tercet
