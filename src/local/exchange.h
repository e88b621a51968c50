// Moves rows between tasks of one owner, as row streams in bundles (journal/local_exchange.md).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "local/bundle.h"
#include "local/job.h"
#include "local/parquet_sql.h"
#include "local/task_database.h"

namespace tercet {

// The power of two of segments or tasks into which `row_count` rows are divided.
size_t ChooseBucketCount(uint64_t row_count, size_t worker_count);

// SQL for a 64-bit hash of `expressions`. Clustered segments and partitions depend on this function: a change
// needs a new snapshot version and a new kPartitioningVersion.
std::string FormatClusteringHash(const std::vector<std::string>& expressions);
// SQL for a row's bucket: that hash modulo `bucket_count`.
std::string FormatHashBucket(const std::vector<std::string>& expressions, size_t bucket_count);

// The position of `bucket`, of a power of two, in the order of the partitions that its keys belong to.
size_t GetBucketRank(size_t bucket, size_t bucket_count);

// Collects what a task sends, in temporary files.
class ExchangeWriter {
 public:
  explicit ExchangeWriter(TaskDatabase& database) : database_(database) {}

  // Sends each row of the FROM item `source` to output `outputs.first + bucket`, or to all of `outputs` if
  // the SQL `bucket` is empty. Sends nothing if it throws.
  void SendRows(const std::string& channel, const std::string& source,
                const std::vector<NamedColumn>& columns, const std::string& bucket, IndexRange outputs);
  void WriteSections(size_t output, BundleWriter& bundle) const;

  // A row stream in a temporary file.
  struct Section {
    std::string name;
    std::filesystem::path path;
    IndexRange bytes;
    uint64_t checksum = 0;
  };

 private:
  TaskDatabase& database_;
  std::multimap<size_t, Section> sections_;  // by output
};

// Collects what a task receives, in temporary Parquet files.
class ExchangeReader {
 public:
  explicit ExchangeReader(TaskDatabase& database) : database_(database) {}

  void DeclareChannel(const std::string& channel, const std::vector<NamedColumn>& columns);
  // True if an ExchangeWriter wrote the section `name` for a declared channel.
  bool ExpectsSection(const std::string& name) const { return parts_.contains(name); }
  void AddSection(const std::string& name, std::string content);
  // Call it after the last AddSection.
  void WriteFiles();
  // Throws EnvironmentError if a file has changed since it was written. Call it after the last statement.
  void VerifyFiles() const;
  // A FROM item with the rows of `channel`. Their order depends only on the sections.
  std::string GetSource(const std::string& channel) const;

 private:
  // The rows of one channel that have the same stored types.
  struct Part {
    std::vector<NamedColumn> columns;
    std::vector<std::string> streams;  // that no file has yet
    std::vector<std::filesystem::path> files;
  };

  TaskDatabase& database_;
  std::map<std::string, Part> parts_;  // by section name
  std::map<std::filesystem::path, uint64_t> checksums_;
  size_t buffered_row_count_ = 0;
  size_t buffered_byte_count_ = 0;
};

}  // namespace tercet
