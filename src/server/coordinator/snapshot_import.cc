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
          state.FindPinningBatch(version).has_value()};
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

// Dropped snapshots count too: a bound that shrank would disclose that the data did (I2).
std::optional<Manifest> FindPreviousManifest(const CoordinatorContext& context, const std::string& table) {
  return context.log.ReadState([&](const LogState& state) {
    std::optional<Manifest> manifest;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (snapshot.owner == context.organization && snapshot.record->table == table &&
          snapshot.record->policy_hash == context.federation.policy_hash) {
        manifest = snapshot.record->manifest;
      }
    }
    return manifest;
  });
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
        record_{.snapshot_id = request.request_id + "." + EncodeHex(GenerateRandomBytes(8)),
                .policy_hash = context.federation.policy_hash,
                .table = request.table} {}
  ~SnapshotImporter() { context_.runtime.ReleaseLocalJob(record_.snapshot_id); }
  SnapshotImporter(const SnapshotImporter&) = delete;
  SnapshotImporter& operator=(const SnapshotImporter&) = delete;

  // Both return the number of rows.
  uint64_t AddPublicTable() {
    const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
    if (workers.empty()) throw EnvironmentError("waiting for a worker of " + context_.organization);
    PublicTableRequest request{catalog_, request_.table};
    for (const SourceLocation& source : sources_) request.paths.push_back(source.path);
    const WorkerAddress& worker = sources_.empty() ? workers.front() : sources_.front().worker;
    record_.public_rows = context_.CallWorker(worker, kReadPublicTable, request, kBulkCallTimeout);
    record_.manifest.row_bound = record_.public_rows->size();
    record_.base_index = context_.log.GetIndex();
    context_.log.CommitRecord(record_, kCallTimeout);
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
    const Snapshot snapshot = job->BuildSnapshot(summaries, {FindPreviousManifest(context_, request_.table),
                                                             Manifest{.row_bound = request_.min_row_bound}});
    record_.manifest = snapshot.manifest;
    replicas.StoreSnapshot(record_, snapshot, files);
    uint64_t row_count = 0;
    for (const Segment& segment : snapshot.segments) row_count += segment.row_count;
    return row_count;
  }

 private:
  std::vector<SourceFile> InspectFiles() const {
    std::vector<SourceFile> files(sources_.size());
    RunInParallel(
        files.size(),
        [&](size_t index) {
          files[index] = context_.CallWorker(sources_[index].worker, kInspectFile,
                                             {request_.table, sources_[index].path}, kBulkCallTimeout);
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

  std::vector<SourceLocation> sources = FindWorkerFiles(context, request.worker_patterns);
  sources.insert(sources.end(), request.uploads.begin(), request.uploads.end());
  try {
    SnapshotImporter importer(context, request, sources);
    const uint64_t row_count =
        table.is_public ? importer.AddPublicTable() : importer.AddPrivateTable(replicas);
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
  return context.log.ReadState([](const LogState& state) {
    std::vector<SnapshotInfo> snapshots;
    for (const auto& [version, snapshot] : state.GetSnapshots()) {
      if (!snapshot.is_dropped) snapshots.push_back(DescribeSnapshot(state, version));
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
