// Moves rows between tasks of one owner, as Parquet sections of bundles.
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
  // The sections for one output.
  Bundle BuildBundle(size_t output) const;

 private:
  TaskDatabase& database_;
  // By output: the channel and path of each file.
  std::map<size_t, std::vector<std::pair<std::string, std::filesystem::path>>> files_;
};

// Collects what a task receives, in temporary files.
class ExchangeReader {
 public:
  explicit ExchangeReader(TaskDatabase& database) : database_(database) {}

  // Ignores the sections that no ExchangeWriter wrote.
  void AddBundle(const Bundle& bundle);
  // A FROM item with the rows of `channel`, in the order of the bundles.
  std::string GetSource(const std::string& channel, const std::vector<NamedColumn>& columns) const;

 private:
  TaskDatabase& database_;
  std::map<std::string, std::vector<std::filesystem::path>> files_;  // by channel
};

}  // namespace tercet
