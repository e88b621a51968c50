// Every organization's snapshots, in one process.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "common/files.h"
#include "local/snapshot/segment_store.h"
#include "local/snapshot/snapshot_builder.h"

namespace tercet {

// Stores segments in a temporary directory. Add a public table before the tables whose domains refer to it.
// Methods that add data replace the owner's previous snapshot, and throw UserError for invalid data.
class TestFederation {
 public:
  // A table gets up to `worker_count` segments, if each has a few thousand rows.
  explicit TestFederation(Federation federation, size_t worker_count = 1, size_t thread_count = 1);

  // Later snapshots get the bucket counts of tables with `scale` times their rows.
  void SetBucketScale(uint64_t scale) { bucket_scale_ = scale; }

  // `owner` is ignored for a public table.
  void AddFiles(const std::string& table, const std::string& owner,
                const std::vector<std::filesystem::path>& paths, const ManifestFloors& floors = {});
  // Fills in the request's worker count and domain tables.
  void AddSnapshot(SnapshotRequest request, const ManifestFloors& floors = {});
  // The rows of the DuckDB `query`, whose columns are cast to those of the table by position.
  void AddQuery(const std::string& table, const std::string& owner, const std::string& query);
  void AddRows(const std::string& table, const std::string& owner, const std::vector<SqlRow>& rows);
  // Adds DIRECTORY/public/<table>/* and DIRECTORY/<owner>/<table>/*. A missing directory means no rows.
  void AddDirectory(const std::filesystem::path& directory);

  const Catalog& GetCatalog() const { return catalog_; }
  // By table, with the large public tables.
  std::map<std::string, Snapshot> GetSnapshots(const std::string& owner) const;
  // A FROM item with the rows of the stored segments.
  std::string FormatSnapshotRows(const std::string& table, const std::string& owner) const;
  const SegmentStore& GetStore() const { return store_; }
  size_t GetWorkerCount() const { return worker_count_; }
  size_t GetThreadCount() const { return thread_count_; }

 private:
  Catalog catalog_;
  size_t worker_count_;
  size_t thread_count_;
  uint64_t bucket_scale_ = 1;
  TemporaryDirectory directory_;
  SegmentStore store_;
  std::map<std::string, std::map<std::string, Snapshot>> snapshots_;  // by owner, then table
  std::map<std::string, Snapshot> public_snapshots_;                  // by large public table
};

}  // namespace tercet
