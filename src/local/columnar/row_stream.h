// The format in which split tasks send rows to merge tasks (journal/loading_speed.md).
//
// A stream is a sequence of chunks. A chunk has its row count, then for each column one length-prefixed
// string: the packed validity, the strings that are new to the stream, and the packed non-NULL values or
// codes.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "local/columnar/column_vector.h"

namespace tercet {

// Distributes rows over one stream per bucket, in memory.
class RowStreamWriter {
 public:
  RowStreamWriter(const std::vector<SqlType>& types, size_t bucket_count);

  // The first columns of `batch` have the stored types of `types`. `buckets` has one entry per row.
  void AppendRows(const ResultBatch& batch, std::span<const uint32_t> buckets);
  // Of the streams and the strings.
  size_t GetByteCount() const;
  // By bucket. The writer is then as if new.
  std::vector<std::string> FinishStreams();

 private:
  // The last stream that received a string, and its code there. A clustering key has only one stream.
  struct StreamCode {
    uint32_t bucket = UINT32_MAX;
    uint32_t code = 0;
  };
  struct Column {
    ColumnVector vector;
    std::vector<StreamCode> stream_codes;  // by code of the vector's pool
    std::vector<uint32_t> string_counts;   // by bucket
  };

  void WriteChunks();
  static void AppendNewStrings(std::string& output, Column& column, uint32_t bucket,
                               std::span<int64_t> codes);

  std::vector<SqlType> types_;
  std::vector<Column> columns_;
  std::vector<uint32_t> buckets_;  // of the rows in columns_
  std::vector<std::string> streams_;
  size_t stream_byte_count_ = 0;
};

// Decodes the rows of several streams one column at a time. The streams must outlive it.
class RowStreamReader {
 public:
  RowStreamReader(std::span<const std::string> streams, size_t column_count);

  size_t GetRowCount() const { return row_count_; }
  // Replaces the rows and the strings of `target`, whose type must be that of the column.
  void ReadColumn(size_t column, ColumnVector& target) const;

 private:
  struct Chunk {
    size_t row_count = 0;
    std::vector<std::string_view> columns;
  };

  std::vector<std::vector<Chunk>> chunks_;  // by stream
  size_t row_count_ = 0;
};

}  // namespace tercet
