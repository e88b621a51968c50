#include "common/result_batch.h"

#include <arrow-adbc/adbc.h>

#include <map>
#include <string>

#include "common/duckdb_api.h"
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

// DuckDB stores a DECIMAL in the smallest integer type that holds all its digits.
size_t GetDecimalByteWidth(int precision) {
  if (precision <= 4) return 2;
  if (precision <= 9) return 4;
  return precision <= 18 ? 8 : 16;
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
    const int precision = std::stoi(format.substr(2));
    return {MakeDecimalType(precision, std::stoi(format.substr(format.find(',') + 1))),
            GetDecimalByteWidth(precision)};
  }
  const auto layout = kLayouts.find(format);
  return layout == kLayouts.end() ? ColumnLayout{} : layout->second;
}

ResultColumn::ResultColumn(ColumnLayout layout, void* vector, size_t row_count) : layout_(std::move(layout)) {
  if (layout_.type.kind == TypeKind::kOther) return;
  if (const uint64_t* mask = duckdb_api::GetValidityMask(vector))
    validity_.assign(mask, mask + (row_count + 63) / 64);
  void* data = duckdb_api::GetVectorData(vector);
  if (layout_.type.kind != TypeKind::kVarchar) {
    values_.assign(static_cast<const char*>(data), row_count * layout_.byte_width);
    return;
  }
  auto* strings = static_cast<duckdb_api::String*>(data);
  offsets_.resize(row_count + 1);
  for (size_t row = 0; row < row_count; ++row)
    offsets_[row + 1] = offsets_[row] + (IsNull(row) ? 0 : strings[row].length);
  values_.reserve(offsets_.back());
  for (size_t row = 0; row < row_count; ++row) {
    if (!IsNull(row)) values_.append(duckdb_api::GetStringData(&strings[row]), strings[row].length);
  }
}

SqlValue ResultColumn::GetValue(size_t row) const {
  Check(layout_.type.kind != TypeKind::kOther, "a result column of TypeKind::kOther cannot be read");
  if (IsNull(row)) return {};
  if (layout_.type.kind == TypeKind::kDouble) return GetDouble(row);
  if (layout_.type.kind == TypeKind::kVarchar) return std::string(GetString(row));
  return ConvertToBigInt(GetInteger(row), layout_.is_unsigned);
}

ResultBatch::ResultBatch(void* chunk, std::span<const ColumnLayout> layouts)
    : row_count_(duckdb_api::CountChunkRows(chunk)) {
  std::vector<ResultColumn> columns;
  columns.reserve(layouts.size());
  for (const ColumnLayout& layout : layouts)
    columns.emplace_back(layout, duckdb_api::GetChunkVector(chunk, columns.size()), row_count_);
  columns_ = std::make_shared<const std::vector<ResultColumn>>(std::move(columns));
}

}  // namespace tercet
