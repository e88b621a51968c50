#include "server/coordinator/snapshot_import.h"

#include <spdlog/spdlog.h>

#include <format>
#include <ranges>
#include <thread>

#include "common/crypto.h"
#include "common/threads.h"
#include "server/coordinator/logged_catalog.h"
#include "server/coordinator/source_discovery.h"
#include "server/request_validation.h"

namespace tercet {
namespace {

constexpr size_t kMaxConcurrentCalls = 32;

SnapshotInfo DescribeSnapshot(const LogState& state, uint64_t version) {
  const LoggedSnapshot& snapshot = state.GetSnapshots().at(version);
  return {version,
          snapshot.record->table,
          snapshot.owner,
          snapshot.record->manifest,
          snapshot.unix_time,
          state.FindPinningBatch(version).has_value(),
          snapshot.is_dropped};
}

// Each attempt of a request has its own snapshot ID, which starts with the request's ID.
std::optional<SnapshotInfo> FindAddedSnapshot(const CoordinatorContext& context,
                                              const std::string& request_id) {
  return context.log.ReadState([&](const LogState& state) -> std::optional<SnapshotInfo> {
    for (const auto& [version, snapshot] : std::views::reverse(state.GetSnapshots())) {
      if (snapshot.owner == context.organization &&
          snapshot.record->snapshot_id.starts_with(request_id + ".")) {
        return DescribeSnapshot(state, version);
      }
    }
    return std::nullopt;
  });
}

SnapshotRecord MakeSnapshotRecord(const Federation& federation, const SnapshotImport& request) {
  const TableDefinition& table = federation.tables.at(request.table);
  SnapshotRecord record{request.request_id + "." + EncodeHex(GenerateRandomBytes(8)), federation.policy_hash,
                        table.name};
  for (const ColumnDefinition& column : table.columns) record.column_names.push_back(column.name);
  for (const std::vector<size_t>& key : table.keys) {
    std::vector<std::string>& names = record.key_names.emplace_back();
    for (const size_t column : key) names.push_back(table.columns[column].name);
    std::ranges::sort(names);
  }
  return record;
}

// The largest bounds that this organization has published for the columns and keys of `record`. Dropped
// snapshots and earlier policies count too: a bound that shrank would disclose that the data did (I2).
Manifest CollectPublishedBounds(const CoordinatorContext& context, const SnapshotRecord& record) {
  Manifest bounds{.key_bounds = std::vector<uint64_t>(record.key_names.size())};
  bounds.columns.resize(record.column_names.size(), {.has_few_values = true});
  const auto raise_bounds = [&](const SnapshotRecord& earlier) {
    bounds.row_bound = std::max(bounds.row_bound, earlier.manifest.row_bound);
    for (size_t key = 0; key < bounds.key_bounds.size(); ++key) {
      const size_t index =
          std::ranges::find(earlier.key_names, record.key_names[key]) - earlier.key_names.begin();
      if (index == earlier.key_names.size()) continue;
      bounds.key_bounds[key] = std::max(bounds.key_bounds[key], earlier.manifest.key_bounds.at(index));
    }
    for (size_t column = 0; column < bounds.columns.size(); ++column) {
      const size_t index =
          std::ranges::find(earlier.column_names, record.column_names[column]) - earlier.column_names.begin();
      if (index == earlier.column_names.size()) continue;
      const ColumnBounds& published = earlier.manifest.columns.at(index);
      bounds.columns[column].max_length = std::max(bounds.columns[column].max_length, published.max_length);
      bounds.columns[column].has_few_values &= published.has_few_values;
    }
  };
  context.log.ReadState([&](const LogState& state) {
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      const SnapshotRecord& earlier = *snapshot.record;
      if (snapshot.owner == context.organization && earlier.table == record.table && !earlier.public_rows)
        raise_bounds(earlier);
    }
  });
  return bounds;
}

// One attempt of `snapshot add`.
class SnapshotImporter {
 public:
  SnapshotImporter(const CoordinatorContext& context, const SnapshotImport& request,
                   const std::vector<SourceLocation>& sources)
      : context_(context),
        request_(request),
        sources_(sources),
        catalog_{.public_rows = LoadCatalogContent(context, SelectVersions(context)).public_rows},
        record_(MakeSnapshotRecord(context.federation, request)) {}
  ~SnapshotImporter() { context_.runtime.ReleaseLocalJob(record_.snapshot_id); }
  SnapshotImporter(const SnapshotImporter&) = delete;
  SnapshotImporter& operator=(const SnapshotImporter&) = delete;

  const Manifest& GetManifest() const { return record_.manifest; }

  // Both return the number of rows.
  uint64_t AddPublicTable() {
    const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
    if (workers.empty()) throw EnvironmentError("waiting for a worker of " + context_.organization);
    PublicTableRequest request{
        .catalog = catalog_, .table = request_.table, .csv_format = request_.csv_format};
    for (const SourceLocation& source : sources_) request.paths.push_back(source.path);
    const WorkerAddress& worker = sources_.empty() ? workers.front() : sources_.front().worker;
    record_.public_rows = context_.CallWorker(worker, kReadPublicTable, request, kBulkCallTimeout);
    record_.manifest.row_bound = record_.public_rows->size();
    record_.base_index = context_.log.GetIndex();
    if (!request_.is_dry_run) context_.log.CommitRecord(record_, kCallTimeout);
    return record_.manifest.row_bound;
  }

  uint64_t AddPrivateTable(SnapshotReplicas& replicas) {
    const SnapshotRequest job_request{request_.table, context_.organization, InspectFiles(),
                                      std::max<size_t>(context_.ListLiveWorkers().size(), 1)};
    const auto job =
        std::make_shared<const SnapshotJob>(MakeCatalog(context_.federation, catalog_), job_request);
    std::vector<WorkerFile> files = RunJob(job, job_request);
    std::vector<std::string> summaries(job->GetSummaryOutputs().size());
    const size_t segment_count = files.size() - summaries.size();
    RunInParallel(
        summaries.size(),
        [&](size_t index) {
          summaries[index] =
              ReadWorkerFile(context_.transport, files[segment_count + index], context_.stop_token);
        },
        kMaxConcurrentCalls);
    files.resize(segment_count);
    const Snapshot snapshot =
        job->BuildSnapshot(summaries, {CollectPublishedBounds(context_, record_), request_.pinned_manifest});
    record_.manifest = snapshot.manifest;
    if (!request_.is_dry_run) replicas.StoreSnapshot(record_, snapshot, files);
    uint64_t row_count = 0;
    for (const Segment& segment : ListSegments(snapshot)) row_count += segment.row_count;
    return row_count;
  }

 private:
  std::vector<SourceFile> InspectFiles() const {
    std::vector<SourceFile> files(sources_.size());
    RunInParallel(
        files.size(),
        [&](size_t index) {
          files[index] = context_.CallWorker(sources_[index].worker, kInspectFile,
                                             {request_.table, sources_[index].path, request_.csv_format},
                                             kBulkCallTimeout);
        },
        kMaxConcurrentCalls);
    return files;
  }

  // The segments' files, then the summaries'.
  std::vector<WorkerFile> RunJob(const std::shared_ptr<const SnapshotJob>& job,
                                 const SnapshotRequest& job_request) const {
    LocalJobRequest request{.job_id = record_.snapshot_id,
                            .job = job,
                            .kind = std::string(kSnapshotJobKind),
                            .parameters = std::string(
                                EncodeBody(SnapshotJobParameters{catalog_, job_request}).payload.GetBytes()),
                            .outputs = job->GetSegmentOutputs()};
    std::ranges::copy(job->GetSummaryOutputs(), std::back_inserter(request.outputs));
    for (const SourceLocation& source : sources_) request.source_file_workers.push_back(source.worker.name);
    // No other worker can take over a source file, so its loss ends the attempt, and the client uploads
    // again.
    std::stop_source job_stop;
    const std::stop_callback forward_stop(context_.stop_token, [&] { job_stop.request_stop(); });
    const std::jthread watchdog([&](const std::stop_token& stop_token) {
      WaitForSourceLoss(context_, sources_, stop_token);
      if (!stop_token.stop_requested()) job_stop.request_stop();
    });
    return context_.runtime.RunLocalJob(request, job_stop.get_token());
  }

  const CoordinatorContext& context_;
  const SnapshotImport& request_;
  const std::vector<SourceLocation>& sources_;
  const CatalogContent catalog_;
  SnapshotRecord record_;
};

}  // namespace

AddedSnapshot AddSnapshot(const CoordinatorContext& context, SnapshotReplicas& replicas,
                          const SnapshotImport& request) {
  const TableDefinition& table = GetTableToPublish(context.federation, request.table, context.organization);
  if (!IsIdentifier(request.request_id)) throw UserError("the request ID is malformed");
  context.log.CatchUp(kLogTimeout);
  if (const auto info = FindAddedSnapshot(context, request.request_id)) return {*info};

  if (const size_t known_count = context.runtime.ListWorkers().size(); known_count < request.worker_count) {
    throw EnvironmentError(std::format("only {} of the {} workers with files have reached the coordinator",
                                       known_count, request.worker_count));
  }
  std::vector<SourceLocation> sources = FindWorkerFiles(context, request.worker_patterns);
  sources.insert(sources.end(), request.uploads.begin(), request.uploads.end());
  try {
    SnapshotImporter importer(context, request, sources);
    const uint64_t row_count =
        table.is_public ? importer.AddPublicTable() : importer.AddPrivateTable(replicas);
    if (request.is_dry_run)
      return {{0, table.name, context.organization, importer.GetManifest()}, sources.size(), row_count};
    const SnapshotInfo info = FindAddedSnapshot(context, request.request_id).value();
    spdlog::info("event=snapshot_added table={} version={}", info.table, info.version);
    return {info, sources.size(), row_count};
  } catch (const UserError& error) {
    // The log rejects this attempt if an earlier one committed at the same time.
    if (const auto info = FindAddedSnapshot(context, request.request_id)) return {*info};
    throw UserError(ReplaceSourcePaths(error.what(), sources));
  }
}

std::vector<SnapshotInfo> ListSnapshots(const CoordinatorContext& context) {
  context.log.CatchUp(kLogTimeout);
  return context.log.ReadState([&](const LogState& state) {
    std::vector<SnapshotInfo> snapshots;
    snapshots.reserve(state.GetSnapshots().size());
    const std::set<uint64_t> approved_versions =
        state.ListVersionsPinnedByApprovals(context.federation.policy_hash);
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      snapshots.push_back(DescribeSnapshot(state, version));
      snapshots.back().is_pinned |= approved_versions.contains(version);
    }
    return snapshots;
  });
}

void DropSnapshot(const CoordinatorContext& context, uint64_t version) {
  const std::string snapshot_id = context.log.ReadState([&](const LogState& state) {
    const auto snapshot = state.GetSnapshots().find(version);
    if (snapshot == state.GetSnapshots().end() || snapshot->second.owner != context.organization) {
      throw UserError(
          std::format("{} has no snapshot {}; see `tercet snapshot list`", context.organization, version));
    }
    return snapshot->second.record->snapshot_id;
  });
  context.log.CommitRecord(DropRecord{snapshot_id}, kLogTimeout);
}

}  // namespace tercet
