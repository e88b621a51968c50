#include "local/columnar/thrift_compact.h"

#include <algorithm>
#include <utility>

#include "common/encoding.h"
#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kMaxStructDepth = 8;
constexpr int kMaxNibble = 15;

int64_t ReadZigzagInteger(std::istream& input) {
  const uint64_t value = ReadVarint(input);
  return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
}

}  // namespace

void AppendZigzagInteger(std::string& output, int64_t value) {
  AppendVarint(output, (static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
}

void ThriftStruct::AddFieldHeader(int field_id, ThriftType type) {
  const int delta = field_id - std::exchange(last_field_id_, field_id);
  const bool is_short = delta > 0 && delta <= kMaxNibble;
  bytes_.push_back(static_cast<char>((is_short ? delta << 4 : 0) | static_cast<int>(type)));
  if (!is_short) AppendZigzagInteger(bytes_, field_id);
}

ThriftStruct& ThriftStruct::AddBoolean(int field_id, bool value) {
  AddFieldHeader(field_id, value ? ThriftType::kTrue : ThriftType::kFalse);
  return *this;
}

ThriftStruct& ThriftStruct::AddInt32(int field_id, int64_t value) {
  Check(std::in_range<int32_t>(value), "a Thrift i32 field overflows");
  AddFieldHeader(field_id, ThriftType::kInt32);
  AppendZigzagInteger(bytes_, value);
  return *this;
}

ThriftStruct& ThriftStruct::AddInt64(int field_id, uint64_t value) {
  AddFieldHeader(field_id, ThriftType::kInt64);
  AppendZigzagInteger(bytes_, static_cast<int64_t>(value));
  return *this;
}

ThriftStruct& ThriftStruct::AddBinary(int field_id, std::string_view bytes) {
  AddFieldHeader(field_id, ThriftType::kBinary);
  AppendVarint(bytes_, bytes.size());
  bytes_.append(bytes);
  return *this;
}

ThriftStruct& ThriftStruct::AddStruct(int field_id, const ThriftStruct& value) {
  AddFieldHeader(field_id, ThriftType::kStruct);
  bytes_.append(value.GetBytes());
  return *this;
}

ThriftStruct& ThriftStruct::AddList(int field_id, ThriftType element_type,
                                    const std::vector<std::string>& elements) {
  AddFieldHeader(field_id, ThriftType::kList);
  const size_t short_count = std::min<size_t>(elements.size(), kMaxNibble);
  bytes_.push_back(static_cast<char>(short_count << 4 | static_cast<size_t>(element_type)));
  if (short_count == kMaxNibble) AppendVarint(bytes_, elements.size());
  for (const std::string& element : elements) {
    if (element_type == ThriftType::kBinary) AppendVarint(bytes_, element.size());
    bytes_.append(element);
  }
  return *this;
}

uint64_t ReadVarint(std::istream& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const int byte = input.get();
    value |= static_cast<uint64_t>(byte & 0x7F) << shift;
    if ((byte & 0x80) == 0) return value;
  }
  input.setstate(std::ios::failbit);
  return 0;
}

std::map<int64_t, int64_t> ReadThriftStruct(std::istream& input, size_t depth) {
  using enum ThriftType;
  std::map<int64_t, int64_t> integers;
  int64_t field_id = 0;
  for (int byte = input.get(); input && byte != static_cast<int>(kStop); byte = input.get()) {
    field_id = byte >> 4 == 0 ? static_cast<int16_t>(ReadZigzagInteger(input)) : field_id + (byte >> 4);
    const auto type = static_cast<ThriftType>(byte & kMaxNibble);
    if (type == kInt16 || type == kInt32 || type == kInt64) {
      integers[field_id] = ReadZigzagInteger(input);
    } else if (type == kBinary || type == kInt8) {
      input.ignore(type == kInt8 ? 1 : static_cast<uint32_t>(ReadVarint(input)));
    } else if (type == kStruct && depth < kMaxStructDepth) {
      for (const auto& [nested_id, value] : ReadThriftStruct(input, depth + 1)) {
        if (depth == 0) integers[GetNestedFieldId(field_id, nested_id)] = value;
      }
    } else if (type == kTrue || type == kFalse) {
      integers[field_id] = type == kTrue ? 1 : 0;
    } else {
      input.setstate(std::ios::failbit);
    }
  }
  return integers;
}

}  // namespace tercet
