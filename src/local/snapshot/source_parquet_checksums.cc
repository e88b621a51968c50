#include "local/snapshot/source_parquet_checksums.h"

#include <fmt/format.h>
#include <zlib.h>

#include <fstream>
#include <map>

#include "common/error.h"
#include "local/columnar/thrift_compact.h"
#include "local/snapshot/table_columns.h"

namespace tercet {
namespace {

// The fields of PageHeader in parquet.thrift.
constexpr int64_t kCompressedSizeField = 3;
constexpr int64_t kChecksumField = 4;

constexpr int64_t kBufferBytes = 64 << 10;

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
    const std::map<int64_t, int64_t> header = ReadThriftStruct(file);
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
  const RowSet chunks = database.GetConnection().QueryRows(fmt::format(
      "SELECT path_in_schema, if(dictionary_page_offset > 0, dictionary_page_offset, data_page_offset), "
      "total_compressed_size FROM parquet_metadata({}) WHERE num_values > 0",
      QuoteInputPath(path)));
  std::ifstream file(path, std::ios::binary);
  for (const SqlRow& chunk : chunks.rows) {
    if (IsChunkIntact(file, std::get<BigInt>(chunk[1]).get_si(), std::get<BigInt>(chunk[2]).get_si()))
      continue;
    throw UserError(fmt::format("{}: a page of column {} is corrupt; export or copy the file again",
                                path.string(), std::get<std::string>(chunk[0])));
  }
}

}  // namespace tercet
