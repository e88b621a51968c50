#include "local/ingest/parquet/parquet_checksums.h"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <map>
#include <optional>

#include "common/encoding.h"
#include "common/error.h"
#include "common/input_file_stream.h"
#include "local/columnar/thrift_compact.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

// The fields of PageHeader in parquet.thrift.
constexpr int64_t kTypeField = 1;
constexpr int64_t kUncompressedSizeField = 2;
constexpr int64_t kCompressedSizeField = 3;
constexpr int64_t kChecksumField = 4;
constexpr int64_t kValueCountField = GetNestedFieldId(5, 1);
constexpr int64_t kDictionarySizeField = GetNestedFieldId(7, 1);
constexpr int64_t kValueCountV2Field = GetNestedFieldId(8, 1);
constexpr int64_t kDefinitionBytesField = GetNestedFieldId(8, 5);
constexpr int64_t kRepetitionBytesField = GetNestedFieldId(8, 6);
constexpr int64_t kIsCompressedField = GetNestedFieldId(8, 7);

enum PageType { kDataPage = 0, kIndexPage = 1, kDictionaryPage = 2, kDataPageV2 = 3 };

constexpr int64_t kBufferBytes = 64 << 10;
constexpr uint32_t kMinFooterBytes = 16;

uint32_t ComputeChecksum(std::istream& file, int64_t byte_count) {
  std::string buffer(kBufferBytes, '\0');
  uLong checksum = crc32(0, nullptr, 0);
  for (; byte_count > 0 && file.read(buffer.data(), std::min(byte_count, kBufferBytes));
       byte_count -= file.gcount())
    checksum = crc32(checksum, reinterpret_cast<const Bytef*>(buffer.data()), file.gcount());
  return checksum;
}

// The number of values in the page, or std::nullopt if its header is inconsistent.
std::optional<int64_t> CountPageValues(const std::map<int64_t, int64_t>& header) {
  bool is_valid = true;
  const auto get_field = [&](int64_t field_id) -> int64_t {
    const auto field = header.find(field_id);
    is_valid &= field != header.end() && field->second >= 0 && field->second < INT32_MAX;
    return is_valid ? field->second : 0;
  };
  const int64_t type = get_field(kTypeField);
  const int64_t uncompressed_size = get_field(kUncompressedSizeField);
  const int64_t compressed_size = get_field(kCompressedSizeField);
  int64_t value_count = 0;
  bool is_consistent = type <= kDataPageV2;
  if (type == kDataPage) value_count = get_field(kValueCountField);
  if (type == kDictionaryPage) is_consistent = get_field(kDictionarySizeField) <= 8 * uncompressed_size;
  if (type == kDataPageV2) {
    value_count = get_field(kValueCountV2Field);
    const bool is_compressed = !header.contains(kIsCompressedField) || header.at(kIsCompressedField) != 0;
    const int64_t level_byte_count = get_field(kDefinitionBytesField) + get_field(kRepetitionBytesField);
    is_consistent = level_byte_count <= std::min(compressed_size, uncompressed_size) &&
                    (is_compressed || compressed_size == uncompressed_size);
  }
  return is_valid && is_consistent ? std::optional(value_count) : std::nullopt;
}

// Advances `offset` to the end of the chunk.
bool IsChunkIntact(std::istream& file, int64_t file_size, int64_t& offset, int64_t value_count) {
  while (value_count > 0) {
    const std::map<int64_t, int64_t> header = ReadThriftStruct(file.seekg(offset));
    const std::optional<int64_t> page_value_count = CountPageValues(header);
    if (!file || !page_value_count) return false;
    value_count -= *page_value_count;
    offset = static_cast<int64_t>(file.tellg()) + header.at(kCompressedSizeField);
    if (offset > file_size) return false;
    if (header.contains(kChecksumField) && ComputeChecksum(file, header.at(kCompressedSizeField)) !=
                                               static_cast<uint32_t>(header.at(kChecksumField)))
      return false;
  }
  return value_count == 0;
}

// Whether a footer and the start of another file follow `data_end`. A file ends with its footer's length and
// the magic number with which it starts.
bool HasFileBoundary(std::istream& file, int64_t file_size, int64_t data_end) {
  constexpr std::string_view kMagicNumbers = "PAR1PAR1";
  constexpr size_t kLengthBytes = sizeof(uint32_t);
  constexpr int64_t kOverlapBytes = kLengthBytes + kMagicNumbers.size();
  for (int64_t offset = data_end; offset < file_size; offset += kBufferBytes - kOverlapBytes) {
    std::string buffer(std::min(kBufferBytes, file_size - offset), '\0');
    file.seekg(offset).read(buffer.data(), std::ssize(buffer));
    for (size_t index = buffer.find(kMagicNumbers, kLengthBytes); index != std::string::npos;
         index = buffer.find(kMagicNumbers, index + 1)) {
      const auto footer_bytes =
          BinaryReader(std::string_view(buffer).substr(index - kLengthBytes)).ReadInteger<uint32_t>();
      if (footer_bytes >= kMinFooterBytes && footer_bytes <= offset - data_end + index - kLengthBytes)
        return true;
    }
  }
  return false;
}

}  // namespace

uint64_t VerifyPageChecksums(TaskDatabase& database, const std::filesystem::path& path) {
  // Some writers store 0 for an absent dictionary page.
  const RowSet chunks = database.GetConnection().QueryRows(fmt::format(
      "SELECT path_in_schema, if(dictionary_page_offset > 0, dictionary_page_offset, data_page_offset), "
      "num_values, total_uncompressed_size FROM parquet_metadata({}) WHERE num_values > 0",
      QuoteInputPath(path)));
  InputFileStream file(path);
  const auto file_size = static_cast<int64_t>(GetSystemFileSystem().OpenForReading(path)->GetSize());
  int64_t data_end = 0;
  uint64_t uncompressed_byte_count = 0;
  for (const SqlRow& chunk : chunks.rows) {
    uncompressed_byte_count += std::get<BigInt>(chunk[3]).get_ui();
    int64_t offset = std::get<BigInt>(chunk[1]).get_si();
    if (IsChunkIntact(file, file_size, offset, std::get<BigInt>(chunk[2]).get_si())) {
      data_end = std::max(data_end, offset);
      continue;
    }
    if (!file.IsOpen() || file.bad()) throw EnvironmentError("cannot read " + path.string());
    throw UserError(fmt::format("{}: a page of column {} is corrupt; export or copy the file again",
                                path.string(), std::get<std::string>(chunk[0])));
  }
  // The offsets in the last footer of a concatenation can address valid pages of its first part.
  if (HasFileBoundary(file, file_size, data_end)) {
    throw UserError(
        fmt::format("{}: the file is a concatenation of Parquet files; add each part as a file of its own",
                    path.string()));
  }
  if (!file) throw EnvironmentError("cannot read " + path.string());
  return uncompressed_byte_count;
}

}  // namespace tercet
