#include "common/result_batch.h"

#include <arrow-adbc/adbc.h>

#include <map>
#include <string>

#include "common/error.h"

namespace tercet {
namespace {

// Arrow metadata is a 32-bit pair count, followed by keys and values that each have a 32-bit length.
std::map<std::string, std::string> ParseMetadata(const char* cursor) {
  std::map<std::string, std::string> metadata;
  if (cursor == nullptr) return metadata;
  const auto read_length = [&cursor] {
    int32_t length = 0;
    std::memcpy(&length, cursor, sizeof(length));
    cursor += sizeof(length);
    return length;
  };
  const auto read_string = [&] {
    const int32_t length = read_length();
    cursor += length;
    return std::string(cursor - length, cursor);
  };
  for (int32_t pair_count = read_length(); pair_count > 0; --pair_count) {
    const std::string key = read_string();
    metadata[key] = read_string();
  }
  return metadata;
}

ColumnLayout GetExtensionLayout(const std::string& name, const std::string& parameters) {
  if (name == "arrow.bool8") return {kBooleanType, 1};
  if (name == "arrow.opaque" && parameters.find("\"hugeint\"") != std::string::npos)
    return {kHugeintType, 16};
  if (name == "arrow.opaque" && parameters.find("\"uhugeint\"") != std::string::npos) {
    return {ParseType("UHUGEINT"), 16, true};
  }
  return {};
}

BigInt ConvertToBigInt(__int128 value, bool is_unsigned) {
  if (!is_unsigned && value == static_cast<int64_t>(value)) return static_cast<int64_t>(value);
  BigInt result =
      is_unsigned ? BigInt(static_cast<uint64_t>(value >> 64)) : static_cast<int64_t>(value >> 64);
  result <<= 64;
  return result + static_cast<uint64_t>(value);
}

}  // namespace

ColumnLayout GetColumnLayout(const ArrowSchema& schema) {
  static const std::map<std::string_view, ColumnLayout> kLayouts = {
      {"c", {ParseType("TINYINT"), 1}},  {"C", {ParseType("UTINYINT"), 1, true}},
      {"s", {ParseType("SMALLINT"), 2}}, {"S", {ParseType("USMALLINT"), 2, true}},
      {"i", {ParseType("INTEGER"), 4}},  {"I", {ParseType("UINTEGER"), 4, true}},
      {"l", {ParseType("BIGINT"), 8}},   {"L", {ParseType("UBIGINT"), 8, true}},
      {"tdD", {ParseType("DATE"), 4}},   {"tsu:", {ParseType("TIMESTAMP"), 8}},
      {"g", {ParseType("DOUBLE"), 8}},   {"U", {ParseType("VARCHAR")}}};
  if (schema.dictionary != nullptr) return {};
  std::map<std::string, std::string> metadata = ParseMetadata(schema.metadata);
  if (const auto name = metadata.find("ARROW:extension:name"); name != metadata.end()) {
    return GetExtensionLayout(name->second, metadata["ARROW:extension:metadata"]);
  }
  const std::string format = schema.format;
  if (format.starts_with("d:")) {  // "d:precision,scale,128"
    return {MakeDecimalType(std::stoi(format.substr(2)), std::stoi(format.substr(format.find(',') + 1))), 16};
  }
  const auto layout = kLayouts.find(format);
  return layout == kLayouts.end() ? ColumnLayout{} : layout->second;
}

ResultColumn::ResultColumn(ColumnLayout layout, const ArrowArray& array)
    : layout_(std::move(layout)), offset_(array.offset) {
  if (layout_.type.kind == TypeKind::kOther) return;
  if (array.null_count != 0) validity_ = static_cast<const uint8_t*>(array.buffers[0]);
  values_ = static_cast<const char*>(array.buffers[1]);
  if (layout_.type.kind == TypeKind::kVarchar) characters_ = static_cast<const char*>(array.buffers[2]);
}

SqlValue ResultColumn::GetValue(size_t row) const {
  Check(layout_.type.kind != TypeKind::kOther, "a result column of TypeKind::kOther cannot be read");
  if (IsNull(row)) return {};
  if (layout_.type.kind == TypeKind::kDouble) return GetDouble(row);
  if (layout_.type.kind == TypeKind::kVarchar) return std::string(GetString(row));
  return ConvertToBigInt(GetInteger(row), layout_.is_unsigned);
}

ResultBatch::ResultBatch(const ArrowArray& array, std::span<const ColumnLayout> layouts)
    : array_(new ArrowArray(array), [](ArrowArray* owned) {
        owned->release(owned);
        delete owned;
      }) {
  columns_.reserve(layouts.size());
  for (size_t index = 0; index < layouts.size(); ++index) {
    columns_.emplace_back(layouts[index], *array_->children[index]);
  }
}

size_t ResultBatch::GetRowCount() const { return array_->length; }

}  // namespace tercet
