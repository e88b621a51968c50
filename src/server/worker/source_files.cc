#include "server/worker/source_files.h"

#include <glob.h>

#include <algorithm>
#include <format>

#include "local/snapshot/source_integrity.h"
#include "server/checksummed_store.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;

bool IsBelow(const fs::path& path, const fs::path& directory) {
  return !directory.empty() &&
         std::ranges::mismatch(directory, fs::weakly_canonical(path)).in1 == directory.end();
}

std::vector<std::string> ExpandGlob(const std::string& pattern) {
  glob_t matches{};
  const int result = glob(pattern.c_str(), 0, nullptr, &matches);
  const std::unique_ptr<glob_t, void (*)(glob_t*)> owner(&matches, globfree);
  if (result == GLOB_NOMATCH) return {};
  if (result != 0) throw EnvironmentError("cannot expand the pattern " + pattern);
  return {matches.gl_pathv, matches.gl_pathv + matches.gl_pathc};
}

}  // namespace

SourceFileService::SourceFileService(Transport& transport, const NodeConfig& config,
                                     const Federation& federation)
    : federation_(federation), upload_directory_(fs::canonical(config.state_directory) / "uploads") {
  if (!config.import_directory.empty()) import_directory_ = fs::canonical(config.import_directory);
  GetSystemFileSystem().Remove(upload_directory_);
  GetSystemFileSystem().CreateDirectories(upload_directory_);
  transport.RegisterHandler(kUploadChunk, [this](const Request& request) {
    Message response;
    response.header =
        WriteChunk(ConvertBody<UploadChunk>(request.header), request.payload.GetBytes()).string();
    return response;
  });
  ServeMethod(transport, kRemoveUpload, [this](const std::string& upload_id) {
    GetSystemFileSystem().Remove(GetUploadDirectory(upload_id));
  });
  ServeMethod(transport, kMatchFiles, [this](const std::string& pattern) { return MatchFiles(pattern); });
  ServeMethod(transport, kCheckFiles, [](const std::vector<std::string>& paths) {
    return std::ranges::all_of(paths, [](const std::string& path) { return fs::exists(path); });
  });
  ServeMethod(transport, kInspectFile, [this](const InspectRequest& request) {
    CheckSourcePath(request.path);
    return InspectSourceFile(federation_.tables.at(request.table), request.path, request.csv_format);
  });
  ServeMethod(transport, kReadPublicTable,
              [this](const PublicTableRequest& request) { return ReadPublicRows(request); });
}

fs::path SourceFileService::GetUploadDirectory(const std::string& upload_id) const {
  if (!IsIdentifier(upload_id)) throw UserError(std::format("\"{}\" is not a valid upload ID", upload_id));
  return upload_directory_ / upload_id;
}

fs::path SourceFileService::WriteChunk(const UploadChunk& chunk, std::string_view bytes) const {
  // The name is kept for its extensions, which tell the format and the compression.
  if (chunk.file_name.find('/') != std::string::npos)
    throw UserError("an uploaded file's name contains a slash");
  const fs::path path =
      GetUploadDirectory(chunk.upload_id) / std::format("{}-{}", chunk.file_index, chunk.file_name);
  fs::create_directories(path.parent_path());
  // A restart removes a partial upload. Continuing it would leave a gap.
  const uint64_t stored_bytes = fs::exists(path) ? fs::file_size(path) : 0;
  if (stored_bytes != chunk.offset) {
    throw EnvironmentError(std::format("the upload of {} has {} bytes, but the chunk starts at {}",
                                       chunk.file_name, stored_bytes, chunk.offset));
  }
  GetSystemFileSystem().OpenForWriting(path, WriteMode::kAppend)->Append(bytes);
  return path;
}

std::vector<MatchedFile> SourceFileService::MatchFiles(const std::string& pattern) const {
  std::vector<MatchedFile> files;
  if (import_directory_.empty()) return files;
  const fs::path absolute_pattern = import_directory_ / pattern;
  if (!IsBelow(absolute_pattern, import_directory_)) {
    throw UserError(std::format("the pattern {} is outside the import_directory {}", pattern,
                                import_directory_.string()));
  }
  for (const std::string& path : ExpandGlob(absolute_pattern)) {
    const std::string version = GetFileVersion(path);
    if (version.empty()) throw UserError("cannot read " + path);
    if (!fs::is_directory(path)) files.push_back({path, fs::path(path).filename().string() + " " + version});
  }
  return files;
}

void SourceFileService::CheckSourcePath(const fs::path& path) const {
  if (IsBelow(path, upload_directory_)) {
    if (!fs::exists(path))
      throw EnvironmentError(std::format("the worker lost the upload {}", path.string()));
  } else if (!IsBelow(path, import_directory_)) {
    throw UserError(std::format("{} is outside the worker's import_directory", path.string()));
  }
}

std::vector<SqlRow> SourceFileService::ReadPublicRows(const PublicTableRequest& request) const {
  const std::vector<fs::path> paths(request.paths.begin(), request.paths.end());
  for (const fs::path& path : paths) CheckSourcePath(path);
  const TemporaryDirectory scratch_directory(upload_directory_);
  return ReadPublicTable(MakeCatalog(federation_, request.catalog), request.table, paths,
                         scratch_directory.GetPath(), request.csv_format);
}

}  // namespace tercet
