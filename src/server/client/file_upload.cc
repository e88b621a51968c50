#include "server/client/file_upload.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <set>

#include "common/crypto.h"
#include "common/input_file_stream.h"
#include "common/threads.h"
#include "local/ingest/source_integrity.h"
#include "server/sources/source_read.h"

namespace tercet {
namespace {

constexpr size_t kChunkBytes = size_t{4} << 20;
constexpr size_t kMaxConcurrentFiles = 8;
constexpr std::chrono::seconds kRemovalTimeout{2};

}  // namespace

FileUpload::FileUpload(Transport& transport, std::vector<WorkerAddress> workers,
                       std::chrono::milliseconds timeout)
    : transport_(transport),
      workers_(std::move(workers)),
      timeout_(timeout),
      upload_id_(EncodeHex(GenerateRandomBytes(16))),
      renewal_thread_([this](const std::stop_token& stop_token) { RenewUploads(stop_token); }) {}

// Without waiting for the responses, so that a paused worker does not delay the others' renewals.
void FileUpload::RenewUploads(const std::stop_token& stop_token) {
  while (SleepFor(kUploadRenewalInterval, stop_token)) {
    for (const WorkerAddress& worker : workers_) {
      transport_.CallAsync(GetEndpoint(worker), kRenewUpload.type, EncodeBody(upload_id_),
                           [](const std::exception_ptr&, const Message&) {},
                           {.timeout = kUploadRenewalInterval});
    }
  }
}

FileUpload::~FileUpload() {
  for (const WorkerAddress& worker : workers_) {
    try {
      CallMethod(transport_, GetEndpoint(worker), kRemoveUpload, upload_id_, {.timeout = kRemovalTimeout});
    } catch (const std::exception& error) {
      spdlog::debug("event=upload_not_removed worker={} cause={:?}", worker.name, error.what());
    }
  }
}

Endpoint FileUpload::GetEndpoint(const WorkerAddress& worker) const {
  return {transport_.GetIdentity().GetPeer().organization, worker.address};
}

std::vector<SourceLocation> FileUpload::UploadFiles(const std::vector<std::string>& paths) {
  std::set<std::filesystem::path> canonical_paths;
  for (const std::string& path : paths) {
    if (!std::filesystem::is_regular_file(path)) throw UserError(path + " is not a file");
    if (!canonical_paths.insert(std::filesystem::canonical(path)).second)
      throw UserError(path + " is listed twice");
  }
  std::vector<SourceLocation> locations(paths.size());
  RunInParallel(
      paths.size(), [&](size_t index) { locations[index] = UploadFile(paths[index], file_count_ + index); },
      kMaxConcurrentFiles);
  file_count_ += paths.size();
  return locations;
}

std::vector<SourceLocation> FileUpload::ReadSource(const std::string& table, const ExternalSource& source) {
  return ReadExternalSource(transport_, workers_, {upload_id_, table, source, workers_.size()}, timeout_);
}

SourceLocation FileUpload::UploadFile(const std::string& path, size_t file_index) {
  SourceLocation location{.worker = workers_[file_index % workers_.size()], .display_name = path};
  const std::string version = GetFileVersion(path);
  InputFileStream file(path);
  if (!file.IsOpen()) FailSourceRead(path, {errno, std::generic_category()});
  UploadChunk chunk{upload_id_, file_index, std::filesystem::path(path).filename().string()};
  while (!file.eof()) {
    std::string bytes(kChunkBytes, '\0');
    if (!file.read(bytes.data(), kChunkBytes) && !file.eof())
      FailSourceRead(path, {errno, std::generic_category()});
    bytes.resize(file.gcount());
    Message message{.payload = Payload(std::move(bytes))};
    message.header = chunk;
    chunk.offset += message.payload.size();
    const auto start_time = std::chrono::steady_clock::now();
    try {
      location.path = ConvertBody<std::string>(
          transport_
              .Call(GetEndpoint(location.worker), kUploadChunk, std::move(message), {.timeout = timeout_})
              .header);
    } catch (const EnvironmentError& error) {
      throw UploadError(
          fmt::format("cannot upload {} to worker {}: {}", path, location.worker.name, error.what()),
          file_index % workers_.size(), std::chrono::steady_clock::now() - start_time >= timeout_);
    }
  }
  CheckFileUnchanged(path, version);
  return location;
}

}  // namespace tercet
