#include "local/exchange.h"

#include <algorithm>
#include <bit>
#include <format>

namespace tercet {
namespace {

constexpr std::string_view kSectionPrefix = "rows/";

constexpr uint64_t kMaxBucketRows = 4 << 20;
// Below these sizes, a task's fixed cost outweighs the use of another core or of another worker.
constexpr uint64_t kMinRowsPerCore = 512 << 10;
constexpr uint64_t kMinRowsPerWorker = 2'000;
constexpr uint64_t kAssumedCoreCount = 16;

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
        std::format("CASE WHEN typeof({0}) = 'VARCHAR' THEN '____' || ({0})::VARCHAR END", expression));
  }
  // DuckDB's hash tables use the bits of hash(key), which must not be constant within a bucket.
  return std::format("hash(hash({}, {}))", JoinSql(expressions), JoinSql(shifted_strings));
}

std::string FormatHashBucket(const std::vector<std::string>& expressions, size_t bucket_count) {
  return std::format("{} % {}", FormatClusteringHash(expressions), bucket_count);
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
  const bool is_broadcast = bucket.empty() || outputs.count == 1;
  // DuckDB does not count these files as spilled bytes.
  const uint64_t max_row_count =
      database_.GetLimits().spill_bytes.value_or(UINT64_MAX) / sizeof(uint64_t) / (columns.size() + 1);
  ResultStream result = database_.GetConnection().StreamQuery(std::format(
      "COPY (SELECT {}{} FROM {} AS source LIMIT {}) TO {} (FORMAT parquet, WRITE_BLOOM_FILTER false{})",
      FormatStoredColumns(columns), is_broadcast ? "" : std::format(", {} AS bucket", bucket), source,
      max_row_count, QuoteString(path.string()), is_broadcast ? "" : ", PARTITION_BY (bucket)"));
  if (result.ReadBatch().value().GetColumn(0).GetInteger(0) == max_row_count)
    throw DuckDbError(std::format("a task sends {} or more rows", max_row_count),
                      DuckDbErrorKind::kLimitExceeded);
  for (size_t i = 0; i < outputs.count; ++i) {
    auto& files = files_[outputs.first + i];
    if (is_broadcast) {
      files.emplace_back(channel, path);
      continue;
    }
    const std::filesystem::path directory = path / std::format("bucket={}", i);
    for (const std::string& name : GetSystemFileSystem().ListDirectory(directory)) {
      files.emplace_back(channel, directory / name);
    }
  }
}

Bundle ExchangeWriter::BuildBundle(size_t output) const {
  Bundle bundle;
  if (const auto found = files_.find(output); found != files_.end()) {
    for (const auto& [channel, path] : found->second) {
      bundle.emplace(std::string(kSectionPrefix) + channel, ReadFile(path));
    }
  }
  return bundle;
}

void ExchangeReader::AddBundle(const Bundle& bundle) {
  ThrowIfStopped(database_.GetStopToken());
  for (const auto& [name, content] : bundle) {
    if (!name.starts_with(kSectionPrefix)) continue;
    const std::filesystem::path path = database_.MakeTemporaryPath();
    GetSystemFileSystem().OpenForWriting(path, WriteMode::kTruncate)->Append(content);
    files_[name.substr(kSectionPrefix.size())].push_back(path);
  }
}

std::string ExchangeReader::GetSource(const std::string& channel,
                                      const std::vector<NamedColumn>& columns) const {
  const auto found = files_.find(channel);
  return FormatParquetSource(found == files_.end() ? std::vector<std::filesystem::path>{} : found->second,
                             columns);
}

}  // namespace tercet
