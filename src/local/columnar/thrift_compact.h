// Thrift's compact protocol, as far as Parquet's metadata needs it.
#pragma once

#include <cstdint>
#include <istream>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

enum class ThriftType : uint8_t {
  kStop = 0,
  kTrue = 1,
  kFalse = 2,
  kInt8 = 3,
  kInt16 = 4,
  kInt32 = 5,
  kInt64 = 6,
  kBinary = 8,
  kList = 9,
  kStruct = 12
};

void AppendZigzagInteger(std::string& output, int64_t value);

// Encodes one struct.
class ThriftStruct {
 public:
  // `last_field_id` is that of the preceding field, if this continues a struct.
  explicit ThriftStruct(int last_field_id = 0) : last_field_id_(last_field_id) {}

  ThriftStruct& AddBoolean(int field_id, bool value);
  ThriftStruct& AddInt32(int field_id, int64_t value);
  ThriftStruct& AddInt64(int field_id, uint64_t value);
  ThriftStruct& AddBinary(int field_id, std::string_view bytes);
  ThriftStruct& AddStruct(int field_id, const ThriftStruct& value);
  // `elements` are encoded already, but a binary one lacks its length.
  ThriftStruct& AddList(int field_id, ThriftType element_type, const std::vector<std::string>& elements);
  std::string GetBytes() const { return bytes_ + static_cast<char>(ThriftType::kStop); }

 private:
  void AddFieldHeader(int field_id, ThriftType type);

  std::string bytes_;
  int last_field_id_;
};

constexpr int64_t GetNestedFieldId(int64_t struct_field_id, int64_t field_id) {
  return (struct_field_id << 16) + field_id;
}

// These set the failbit of `input` if it is malformed.
uint64_t ReadVarint(std::istream& input);
// Reads a struct that has no list. Returns its integer and Boolean fields by ID, and those of the structs
// that it directly contains by GetNestedFieldId.
std::map<int64_t, int64_t> ReadThriftStruct(std::istream& input, size_t depth = 0);

}  // namespace tercet
