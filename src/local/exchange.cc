#include "local/exchange.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "common/error.h"
#include "local/columnar/parquet_writer.h"
#include "local/columnar/row_stream.h"
#include "local/snapshot/segment_store.h"

namespace tercet {
namespace {

// A sender or a receiver holds rows in memory up to these limits, the second a fraction of its memory limit.
constexpr size_t kMaxBufferedRows = 1 << 20;
constexpr uint64_t kBufferMemoryDivisor = 32;

constexpr uint64_t kMaxBucketRows = 4 << 20;
// Below these sizes, a task's fixed cost outweighs the use of another core or of another worker.
constexpr uint64_t kMinRowsPerCore = 512 << 10;
constexpr uint64_t kMinRowsPerWorker = 2'000;
constexpr uint64_t kAssumedCoreCount = 16;

// Sums have 128 bits, and nearly always fit into 64. A narrow section stores them so.
std::string GetSectionName(const std::string& channel, bool is_narrow) {
  return (is_narrow ? "narrow rows/" : "rows/") + channel;
}

SqlType GetNarrowType(const SqlType& type) {
  if (type == kHugeintType) return kBigintType;
  const bool is_wide = type.kind == TypeKind::kDecimal && type.precision > kMaxInt64Precision &&
                       type.scale <= kMaxInt64Precision;
  return is_wide ? MakeDecimalType(kMaxInt64Precision, type.scale) : type;
}

// A row stream needs a column.
std::vector<NamedColumn> ListSectionColumns(std::vector<NamedColumn> columns, bool is_narrow) {
  if (columns.empty()) columns.push_back({"placeholder", kBooleanType});
  for (NamedColumn& column : columns) column.type = is_narrow ? GetNarrowType(column.type) : column.type;
  return columns;
}

// A ColumnVector converts a HUGEINT to text itself, in the few rows that need it.
std::string FormatSentColumns(const std::vector<NamedColumn>& columns) {
  std::vector<std::string> items;
  items.reserve(columns.size());
  for (const auto& [name, type] : columns)
    items.push_back(fmt::format("CAST({} AS {})", QuoteIdentifier(name),
                                type == kHugeintType ? type.name : GetStoredType(type).name));
  return items.empty() ? "TRUE" : JoinSql(items);
}

bool FitsNarrowType(const ResultColumn& column, size_t row_count) {
  constexpr int64_t kLimit = 1'000'000'000'000'000'000;
  for (size_t row = 0; row < row_count; ++row) {
    const __int128 value = column.GetInteger(row);
    if ((value <= -kLimit || value >= kLimit) && !column.IsNull(row)) return false;
  }
  return true;
}

// Distributes the rows of one statement, and appends their streams to one file.
class StatementSender {
 public:
  StatementSender(const std::filesystem::path& path, const TaskLimits& limits, std::string channel,
                  const std::vector<NamedColumn>& columns, size_t stream_count)
      : file_(GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncate)),
        limits_(limits),
        channel_(std::move(channel)),
        columns_(ListSectionColumns(columns, false)) {
    for (const bool is_narrow : {false, true}) {
      std::vector<SqlType> types;
      std::ranges::transform(ListSectionColumns(columns, is_narrow), std::back_inserter(types),
                             &NamedColumn::type);
      writers_.emplace_back(types, stream_count);
    }
  }

  // `batch` has the columns, and then the index of the stream.
  void AppendRows(const ResultBatch& batch) {
    std::vector<uint32_t> streams(batch.GetRowCount());
    const ResultColumn& indexes = batch.GetColumn(columns_.size());
    for (size_t row = 0; row < streams.size(); ++row)
      streams[row] = static_cast<uint32_t>(indexes.GetInteger(row));
    bool is_narrow = true;
    for (size_t index = 0; is_narrow && index < columns_.size(); ++index)
      is_narrow = GetNarrowType(columns_[index].type) == columns_[index].type ||
                  FitsNarrowType(batch.GetColumn(index), streams.size());
    RowStreamWriter& writer = writers_[is_narrow ? 1 : 0];
    writer.AppendRows(batch, streams);
    buffered_row_count_ += streams.size();
    if (buffered_row_count_ > kMaxBufferedRows ||
        writer.GetByteCount() > limits_.memory_bytes / kBufferMemoryDivisor)
      WriteStreams();
  }

  // By stream.
  std::multimap<size_t, ExchangeWriter::Section> FinishSections() {
    WriteStreams();
    return std::move(sections_);
  }

 private:
  void WriteStreams() {
    std::string bytes;
    for (const bool is_narrow : {false, true}) {
      const std::vector<std::string> streams = writers_[is_narrow ? 1 : 0].FinishStreams();
      for (size_t index = 0; index < streams.size(); ++index) {
        if (streams[index].empty()) continue;
        sections_.insert({index,
                          {.name = GetSectionName(channel_, is_narrow),
                           .bytes = {byte_count_ + bytes.size(), streams[index].size()},
                           .checksum = XXH3_64bits(streams[index].data(), streams[index].size())}});
        bytes += streams[index];
      }
    }
    row_count_ += std::exchange(buffered_row_count_, 0);
    byte_count_ += bytes.size();
    // DuckDB does not count this file as spilled bytes. Equal rows occupy no bytes, but the receiver's time.
    if (std::max(byte_count_, row_count_ * sizeof(uint64_t) * (columns_.size() + 1)) >=
        limits_.spill_bytes.value_or(UINT64_MAX))
      throw DuckDbError(fmt::format("a task sends {} or more rows", row_count_),
                        DuckDbErrorKind::kLimitExceeded);
    file_->Append(bytes);
  }

  const std::unique_ptr<WritableFile> file_;
  const TaskLimits& limits_;
  const std::string channel_;
  const std::vector<NamedColumn> columns_;
  std::vector<RowStreamWriter> writers_;  // for the declared types, and for the narrow ones
  std::multimap<size_t, ExchangeWriter::Section> sections_;
  size_t buffered_row_count_ = 0;
  uint64_t row_count_ = 0;
  uint64_t byte_count_ = 0;
};

[[noreturn]] void ThrowCorruptFile(const std::filesystem::path& path) {
  throw EnvironmentError(fmt::format("the temporary file {} does not match its checksum", path.string()));
}

}  // namespace

size_t ChooseBucketCount(uint64_t row_count, size_t worker_count) {
  return std::bit_ceil(std::max({(row_count + kMaxBucketRows - 1) / kMaxBucketRows,
                                 std::min(row_count / kMinRowsPerCore, kAssumedCoreCount),
                                 std::min<uint64_t>(row_count / kMinRowsPerWorker, worker_count)}));
}

std::string FormatClusteringHash(const std::vector<std::string>& expressions) {
  // DuckDB hashes a string in 8-byte words, and differences in their last bytes often cancel. A copy that is
  // shifted by 4 bytes tells such strings apart (journal/segment_clustering.md).
  std::vector<std::string> shifted_strings;
  shifted_strings.reserve(expressions.size());
  for (const std::string& expression : expressions) {
    shifted_strings.push_back(
        fmt::format("CASE WHEN typeof({0}) = 'VARCHAR' THEN '____' || ({0})::VARCHAR END", expression));
  }
  // DuckDB's hash tables use the bits of hash(key), which must not be constant within a bucket.
  return fmt::format("hash(hash({}, {}))", JoinSql(expressions), JoinSql(shifted_strings));
}

std::string FormatHashBucket(const std::vector<std::string>& expressions, size_t bucket_count) {
  return fmt::format("{} % {}", FormatClusteringHash(expressions), bucket_count);
}

size_t GetBucketRank(size_t bucket, size_t bucket_count) {
  size_t rank = 0;
  for (size_t bit = 1; bit < bucket_count; bit *= 2) rank = 2 * rank + ((bucket & bit) != 0 ? 1 : 0);
  return rank;
}

void ExchangeWriter::SendRows(const std::string& channel, const std::string& source,
                              const std::vector<NamedColumn>& columns, const std::string& bucket,
                              IndexRange outputs) {
  const std::filesystem::path path = database_.MakeTemporaryPath();
  const size_t stream_count = bucket.empty() ? 1 : outputs.count;
  std::multimap<size_t, Section> sections;
  try {
    StatementSender sender(path, database_.GetLimits(), channel, columns, stream_count);
    ResultStream result = database_.GetConnection().StreamQuery(
        fmt::format("SELECT {}, {} FROM {} AS source", FormatSentColumns(columns),
                    stream_count == 1 ? "0" : bucket, source));
    while (const std::optional<ResultBatch> batch = result.ReadBatch()) sender.AppendRows(*batch);
    sections = sender.FinishSections();
  } catch (const DuckDbError&) {
    GetSystemFileSystem().Remove(path);  // it may have reached the limit, and the statement may run again
    throw;
  }
  for (auto& [stream, section] : sections) {
    section.path = path;
    for (size_t output = stream; output < outputs.count; output += stream_count)
      sections_.emplace(outputs.first + output, section);
  }
}

void ExchangeWriter::WriteSections(size_t output, BundleWriter& bundle) const {
  const auto [begin, end] = sections_.equal_range(output);
  for (const Section& section : std::views::values(std::ranges::subrange(begin, end))) {
    const std::string content = GetSystemFileSystem()
                                    .OpenForReading(section.path)
                                    ->ReadRange(section.bytes.first, section.bytes.count);
    if (XXH3_64bits(content.data(), content.size()) != section.checksum) ThrowCorruptFile(section.path);
    bundle.AddSection(section.name, content);
  }
}

void ExchangeReader::DeclareChannel(const std::string& channel, const std::vector<NamedColumn>& columns) {
  for (const bool is_narrow : {false, true})
    parts_[GetSectionName(channel, is_narrow)].columns = ListSectionColumns(columns, is_narrow);
}

void ExchangeReader::AddSection(const std::string& name, std::string content) {
  Part& part = parts_.at(name);
  buffered_row_count_ += RowStreamReader({&content, 1}, part.columns.size()).GetRowCount();
  buffered_byte_count_ += part.streams.emplace_back(std::move(content)).size();
  if (buffered_row_count_ > kMaxBufferedRows ||
      buffered_byte_count_ > database_.GetLimits().memory_bytes / kBufferMemoryDivisor)
    WriteFiles();
}

void ExchangeReader::WriteFiles() {
  for (Part& part : std::views::values(parts_)) {
    if (part.streams.empty()) continue;
    ThrowIfStopped(database_.GetStopToken());
    const RowStreamReader reader(part.streams, part.columns.size());
    SegmentChecksum checksum;
    ParquetWriter writer(part.files.emplace_back(database_.MakeTemporaryPath()), part.columns,
                         /*compresses_strings=*/false,
                         [&](std::string_view bytes) { checksum.AddBytes(bytes); });
    for (size_t index = 0; index < part.columns.size(); ++index) {
      ColumnVector column(part.columns[index].type);
      reader.ReadColumn(index, column);
      writer.AppendColumn(column, ListRowIndexes(reader.GetRowCount()));
    }
    writer.WriteFooter();
    checksums_[part.files.back()] = checksum.GetValue();
    part.streams.clear();
  }
  buffered_row_count_ = buffered_byte_count_ = 0;
}

void ExchangeReader::VerifyFiles() const {
  for (const auto& [path, checksum] : checksums_) {
    if (ComputeSegmentChecksum(path) != checksum) ThrowCorruptFile(path);
  }
}

std::string ExchangeReader::GetSource(const std::string& channel) const {
  const Part& wide = parts_.at(GetSectionName(channel, false));
  const std::string narrow_source =
      FormatParquetSource(parts_.at(GetSectionName(channel, true)).files, wide.columns);
  return wide.files.empty()
             ? narrow_source
             : fmt::format("({} UNION ALL {})", narrow_source, FormatParquetSource(wide.files, wide.columns));
}

}  // namespace tercet
