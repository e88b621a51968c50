#include "server/worker/source_files.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/threads.h"
#include "local/ingest/source_integrity.h"
#include "local/ingest/source_paths.h"
#include "local/ingest/source_reader.h"
#include "server/storage/checksummed_store.h"
#include "server/worker/isolated_source_read.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMissedRenewalCount = 12;

bool IsBelow(const fs::path& path, const fs::path& directory) {
  return !directory.empty() &&
         std::ranges::mismatch(directory, fs::weakly_canonical(path)).in1 == directory.end();
}

// Machines that start from one image can give different files the same inode, size and time.
std::string HashFileEnds(const fs::path& path) {
  constexpr uint64_t kSampleBytes = 16 << 10;
  try {
    const std::unique_ptr<ReadableFile> file = GetSystemFileSystem().OpenForReading(path);
    const uint64_t byte_count = std::min(file->GetSize(), kSampleBytes);
    return ComputeSha256Hex(file->ReadRange(0, byte_count) +
                            file->ReadRange(file->GetSize() - byte_count, byte_count));
  } catch (const EnvironmentError& error) {
    if (NamesTransientError(error.what())) throw;
    throw UserError(error.what());
  }
}

}  // namespace

void CheckWorkerPolicy(const Federation& federation, const std::string& policy_hash) {
  if (policy_hash != federation.policy_hash)
    throw EnvironmentError("the worker has yet to restart with its coordinator's policy");
}

SourceFileService::SourceFileService(Transport& transport, WatchedCalls& watched_calls,
                                     const NodeConfig& config, const Federation& federation)
    : federation_(federation),
      upload_directory_(fs::canonical(config.state_directory) / "uploads"),
      import_directory_(config.import_directory),
      connector_runs_(config.sources_file) {
  ResolveImportDirectory();
  GetSystemFileSystem().Remove(upload_directory_);
  GetSystemFileSystem().CreateDirectories(upload_directory_);
  transport.RegisterHandler(kUploadChunk, [this](const Request& request) {
    const auto chunk = ConvertBody<UploadChunk>(request.header);
    RenewUpload(chunk.upload_id);
    Message response;
    response.header = WriteChunk(chunk, request.payload.GetBytes()).string();
    return response;
  });
  ServeMethod(transport, kRenewUpload, [this](const std::string& upload_id) { RenewUpload(upload_id); });
  ServeMethod(transport, kRemoveUpload, [this](const std::string& upload_id) {
    connector_runs_.StopRuns(upload_id);
    GetSystemFileSystem().Remove(GetUploadDirectory(upload_id));
  });
  ServeMethod(transport, kPollConnector, [this](const ConnectorRequest& request) {
    const auto table = federation_.tables.find(request.table);
    if (table == federation_.tables.end())
      throw EnvironmentError("the worker's policy has no table " + request.table);
    RenewUpload(request.upload_id);
    return connector_runs_.PollRun(request, table->second, GetUploadDirectory(request.upload_id));
  });
  ServeMethod(transport, kMatchFiles, [this](const std::string& pattern) { return MatchFiles(pattern); });
  ServeMethod(transport, kCheckFiles, [](const std::vector<std::string>& paths) {
    return std::ranges::all_of(paths, [](const std::string& path) { return fs::exists(path); });
  });
  watched_calls.ServeWatchedMethod(
      kInspectFile, [this, thread_count = config.thread_count](const InspectRequest& request) {
        CheckWorkerPolicy(federation_, request.policy_hash);
        CheckSourcePath(request.path);
        InspectionOptions options = request.options;
        options.scratch_directory = upload_directory_;
        options.thread_count = thread_count;
        const TableDefinition& table = federation_.tables.at(request.table);
        return IsCsvFile(request.path) ? InspectSourceFile(table, request.path, request.csv_format, options)
                                       : ReadSourceInChild(table, request.path, request.csv_format, options);
      });
  expiry_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (SleepFor(kUploadRenewalInterval, stop_token)) RemoveExpiredUploads();
  });
}

void SourceFileService::RenewUpload(const std::string& upload_id) {
  GetUploadDirectory(upload_id);  // validates it
  const std::scoped_lock lock(mutex_);
  missed_renewal_counts_[upload_id] = 0;
}

// It counts intervals instead of reading a clock, so that a pause of this process expires nothing.
void SourceFileService::RemoveExpiredUploads() {
  const std::scoped_lock lock(mutex_);
  for (auto upload = missed_renewal_counts_.begin(); upload != missed_renewal_counts_.end();) {
    std::error_code error;
    const bool is_expired = ++upload->second > kMaxMissedRenewalCount;
    if (is_expired) {
      connector_runs_.StopRuns(upload->first);
      fs::remove_all(upload_directory_ / upload->first, error);
    }
    if (error) spdlog::warn("event=upload_not_removed cause={:?}", error.message());
    upload = is_expired && !error ? missed_renewal_counts_.erase(upload) : std::next(upload);
  }
}

fs::path SourceFileService::ResolveImportDirectory() const {
  if (import_directory_.empty()) return {};
  std::error_code error;
  fs::path directory = fs::canonical(import_directory_, error);
  if (!error) return directory;
  throw EnvironmentError(
      fmt::format("cannot access the import_directory {}: {}", import_directory_.string(), error.message()));
}

fs::path SourceFileService::GetUploadDirectory(const std::string& upload_id) const {
  if (!IsIdentifier(upload_id)) throw UserError(fmt::format("\"{}\" is not a valid upload ID", upload_id));
  return upload_directory_ / upload_id;
}

fs::path SourceFileService::WriteChunk(const UploadChunk& chunk, std::string_view bytes) const {
  // The name is kept for its extensions, which tell the format and the compression.
  if (chunk.file_name.find('/') != std::string::npos)
    throw UserError("an uploaded file's name contains a slash");
  const fs::path path =
      GetUploadDirectory(chunk.upload_id) / fmt::format("{}-{}", chunk.file_index, chunk.file_name);
  fs::create_directories(path.parent_path());
  // A restart removes a partial upload. Continuing it would leave a gap.
  const uint64_t stored_bytes = fs::exists(path) ? GetSystemFileSystem().OpenForReading(path)->GetSize() : 0;
  if (stored_bytes != chunk.offset) {
    throw EnvironmentError(fmt::format("the upload of {} has {} bytes, but the chunk starts at {}",
                                       chunk.file_name, stored_bytes, chunk.offset));
  }
  GetSystemFileSystem().OpenForWriting(path, WriteMode::kAppend)->Append(bytes);
  return path;
}

std::optional<std::vector<MatchedFile>> SourceFileService::MatchFiles(const std::string& pattern) const {
  std::vector<MatchedFile> files;
  if (import_directory_.empty()) return std::nullopt;
  const fs::path directory = ResolveImportDirectory();
  const fs::path absolute_pattern = directory / pattern;
  if (!IsBelow(absolute_pattern, directory)) {
    throw UserError(fmt::format("the pattern {} is outside the import_directory {}", pattern,
                                import_directory_.string()));
  }
  const fs::path relative_pattern = absolute_pattern.lexically_normal().lexically_relative(directory);
  for (const fs::path match : ExpandSourcePattern(relative_pattern, directory)) {
    const std::string path = match.lexically_normal();
    const std::string version = GetFileVersion(path);
    if (version.empty() || !fs::is_regular_file(path)) throw UserError("cannot read " + path + " as a file");
    files.push_back({path, fs::relative(path, directory), version + " " + HashFileEnds(path)});
  }
  return files;
}

void SourceFileService::CheckSourcePath(const fs::path& path) const {
  if (IsBelow(path, upload_directory_)) {
    if (!fs::exists(path))
      throw EnvironmentError(fmt::format("the worker lost the upload {}", path.string()));
  } else if (const fs::path directory = ResolveImportDirectory(); !IsBelow(path, directory)) {
    throw UserError(fmt::format("{} is outside the worker's import_directory, which is now \"{}\"",
                                path.string(), directory.string()));
  }
}

}  // namespace tercet
