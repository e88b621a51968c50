#include "server/client/snapshot_delivery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/crypto.h"
#include "local/ingest/source_integrity.h"
#include "runtime/timeouts.h"
#include "server/client/client.h"
#include "server/client/coordinator_watch.h"
#include "server/client/file_upload.h"

namespace tercet {

SnapshotDelivery::SnapshotDelivery(Transport& transport, Endpoint coordinator,
                                   std::vector<SnapshotImport> imports, std::chrono::milliseconds timeout,
                                   std::chrono::steady_clock::time_point start_time)
    : transport_(transport),
      coordinator_(std::move(coordinator)),
      imports_(std::move(imports)),
      timeout_(timeout),
      start_time_(start_time) {
  for (const SnapshotImport& entry : imports_) {
    for (const std::string& path : entry.files) file_versions_[path] = GetFileVersion(path);
  }
  if (std::ranges::all_of(imports_,
                          [](const SnapshotImport& entry) { return entry.worker_patterns.empty(); }))
    listing_.emplace();
}

template <typename RequestBody, typename ResponseBody>
ResponseBody SnapshotDelivery::CallCoordinator(const Method<RequestBody, ResponseBody>& method,
                                               const std::type_identity_t<RequestBody>& request) {
  ResponseBody response{};
  CallWhileResponsive(
      [&](const CallOptions& options) {
        response = CallMethod(transport_, coordinator_, method, request, options);
      },
      [&](const CallOptions& options) {
        CallMethod(transport_, coordinator_, kRenewDelivery, attempt_id_, options);
      },
      timeout_);
  return response;
}

void SnapshotDelivery::CheckFilesUnchanged() const {
  for (const auto& [path, version] : file_versions_) CheckFileUnchanged(path, version);
}

std::vector<AddedSnapshot> SnapshotDelivery::RunAttempt() {
  attempt_id_ = EncodeHex(GenerateRandomBytes(16));
  if (!start_index_) start_index_ = CallCoordinator(kStartDelivery, nullptr);
  if (!listing_) listing_ = CallCoordinator(kFindSourceFiles, imports_);
  std::vector<WorkerAddress> workers = CallCoordinator(kListLiveWorkers, nullptr);
  if (workers.empty()) throw EnvironmentError("waiting for a worker of " + coordinator_.organization);
  DeliveryRequest request{imports_, attempt_id_, *start_index_};
  const auto has_failed = [&](const WorkerAddress& worker) {
    return failed_worker_names_.contains(worker.name);
  };
  if (std::ranges::all_of(workers, has_failed)) failed_worker_names_.clear();
  std::erase_if(workers, has_failed);
  FileUpload upload(transport_, workers, timeout_);
  for (SnapshotImport& entry : request.imports) {
    try {
      entry.uploads = entry.source.name.empty() ? upload.UploadFiles(entry.files)
                                                : upload.ReadSource(entry.table, entry.source);
    } catch (const UploadError& error) {
      if (error.IsTimeout() && workers.size() == 1) throw StallError(error.what());
      failed_worker_names_.insert(workers.at(error.GetWorkerIndex()).name);
      throw;
    }
    entry.worker_files = listing_->files[entry.table];
  }
  CheckFilesUnchanged();
  request.age_ms =
      std::chrono::floor<std::chrono::milliseconds>(std::chrono::steady_clock::now() - start_time_).count();
  request.timeout_ms = timeout_.count();
  has_requested_commit_ = std::ranges::none_of(imports_, &SnapshotImport::is_dry_run);
  try {
    std::vector<AddedSnapshot> added = CallCoordinator(kAddSnapshots, request);
    if (!added.empty()) std::ranges::copy(listing_->warnings, std::back_inserter(added.front().warnings));
    return added;
  } catch (const EnvironmentError& error) {
    if (std::string_view(error.what()).find(kStallMessage) == std::string_view::npos) throw;
    throw StallError(error.what());
  }
}

void SnapshotDelivery::AcknowledgeSourceAppends() const {
  for (const SnapshotImport& entry : imports_) {
    if (!entry.is_append || entry.source_description.empty()) continue;
    try {
      CallMethod(transport_, coordinator_, kAcknowledgeAppend, entry.request_id, {.timeout = timeout_});
    } catch (const std::runtime_error& error) {
      spdlog::warn("the next append of {} will be checked for repeated rows: {}", entry.source_description,
                   error.what());
    }
  }
}

std::string SnapshotDelivery::DescribeFailureEffect() const {
  if (!has_requested_commit_) return kNoSnapshotLoggedMessage;
  if (std::ranges::none_of(imports_, &SnapshotImport::is_append))
    return "the snapshot may have been logged, and repeating the command is safe";
  if (std::ranges::any_of(imports_, &SnapshotImport::allows_duplicate_files))
    return "the snapshot may have been logged, and --allow-duplicate-files would append its rows again; "
           "repeating the command is safe only if `tercet snapshot list` shows no new version";
  if (std::ranges::any_of(imports_, [](const SnapshotImport& entry) { return !entry.source.name.empty(); }))
    return "the snapshot may have been logged; a repetition refuses to append its rows twice, but if nearly "
           "all "
           "rows of the source may have changed, run the command again only if `tercet snapshot list` shows "
           "no new version";
  return "the snapshot may have been logged, and repeating the command is safe: it refuses to append a "
         "file twice";
}

}  // namespace tercet
