#include "local/snapshot/source_parquet_checksums.h"

#include <zlib.h>

#include <format>
#include <fstream>
#include <map>

#include "common/error.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

// The fields of PageHeader in parquet.thrift.
constexpr int64_t kCompressedSizeField = 3;
constexpr int64_t kChecksumField = 4;
constexpr size_t kMaxStructDepth = 8;
constexpr int64_t kBufferBytes = 64 << 10;

// The types of Thrift's compact protocol that a PageHeader has.
enum FieldType { kStop = 0, kTrue = 1, kFalse = 2, kInt32 = 5, kInt64 = 6, kBinary = 8, kStruct = 12 };

// These functions set the failbit of `file` on malformed input.
uint64_t ReadVarint(std::istream& file) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const int byte = file.get();
    value |= static_cast<uint64_t>(byte & 0x7F) << shift;
    if ((byte & 0x80) == 0) return value;
  }
  file.setstate(std::ios::failbit);
  return 0;
}

int64_t ReadZigzagInteger(std::istream& file) {
  const uint64_t value = ReadVarint(file);
  return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
}

// Reads a struct, and returns its integer fields by ID.
std::map<int64_t, int64_t> ReadStruct(std::istream& file, size_t depth = 0) {
  std::map<int64_t, int64_t> integers;
  int64_t field_id = 0;
  for (int byte = file.get(); file && byte != kStop; byte = file.get()) {
    field_id = byte >> 4 == 0 ? static_cast<int16_t>(ReadZigzagInteger(file)) : field_id + (byte >> 4);
    const int type = byte & 0x0F;
    if (type == kInt32 || type == kInt64) {
      integers[field_id] = ReadZigzagInteger(file);
    } else if (type == kBinary) {
      file.ignore(static_cast<uint32_t>(ReadVarint(file)));
    } else if (type == kStruct && depth < kMaxStructDepth) {
      ReadStruct(file, depth + 1);
    } else if (type != kTrue && type != kFalse) {
      file.setstate(std::ios::failbit);
    }
  }
  return integers;
}

uint32_t ComputeChecksum(std::istream& file, int64_t byte_count) {
  std::string buffer(kBufferBytes, '\0');
  uLong checksum = crc32(0, nullptr, 0);
  for (; byte_count > 0 && file.read(buffer.data(), std::min(byte_count, kBufferBytes));
       byte_count -= file.gcount())
    checksum = crc32(checksum, reinterpret_cast<const Bytef*>(buffer.data()), file.gcount());
  return checksum;
}

// Stops at the first page without a checksum.
bool IsChunkIntact(std::istream& file, int64_t offset, int64_t byte_count) {
  for (file.seekg(offset); file && static_cast<int64_t>(file.tellg()) - offset < byte_count;) {
    const std::map<int64_t, int64_t> header = ReadStruct(file);
    if (!file || !header.contains(kCompressedSizeField)) return false;
    if (!header.contains(kChecksumField)) return true;
    if (ComputeChecksum(file, header.at(kCompressedSizeField)) !=
        static_cast<uint32_t>(header.at(kChecksumField)))
      return false;
  }
  return !file.fail();
}

}  // namespace

void VerifyPageChecksums(TaskDatabase& database, const std::filesystem::path& path) {
  // Some writers store 0 for an absent dictionary page.
  const RowSet chunks = database.GetConnection().QueryRows(std::format(
      "SELECT path_in_schema, if(dictionary_page_offset > 0, dictionary_page_offset, data_page_offset), "
      "total_compressed_size FROM parquet_metadata({}) WHERE num_values > 0",
      QuoteInputPath(path)));
  std::ifstream file(path, std::ios::binary);
  for (const SqlRow& chunk : chunks.rows) {
    if (IsChunkIntact(file, std::get<BigInt>(chunk[1]).get_si(), std::get<BigInt>(chunk[2]).get_si()))
      continue;
    throw UserError(std::format("{}: a page of column {} is corrupt; export or copy the file again",
                                path.string(), std::get<std::string>(chunk[0])));
  }
}

}  // namespace tercet
