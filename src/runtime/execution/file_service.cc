#include "runtime/execution/file_service.h"

#include <algorithm>
#include <vector>

#include "common/files.h"
#include "local/job.h"
#include "net/transport.h"
#include "runtime/protocol.h"

namespace tercet {
namespace {

constexpr uint64_t kChunkBytes = uint64_t{8} << 20;

Message ReadChunk(const std::filesystem::path& path, uint64_t offset) {
  const auto file = GetSystemFileSystem().OpenForReading(path);
  Message response{.payload =
                       Payload(file->ReadRange(offset, std::min(kChunkBytes, file->GetSize() - offset)))};
  response.header = file->GetSize();
  return response;
}

bool IsNumber(const std::string& text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string::npos;
}

}  // namespace

FileService::FileService(Transport& transport, std::string address, std::filesystem::path run_directory,
                         const SegmentStore& segments)
    : transport_(transport),
      address_(std::move(address)),
      run_directory_(std::move(run_directory)),
      segments_(segments) {
  GetSystemFileSystem().CreateDirectories(run_directory_);
  transport_.RegisterHandler(kReadWorkerFile, [this](const Request& request) {
    return ReadChunk(ResolveName(request.header.at("name")), request.header.at("offset"));
  });
}

std::filesystem::path FileService::ObtainFile(const WorkerFile& file, const std::filesystem::path& copy_path,
                                              const std::stop_token& stop_token) const {
  if (file.address == address_) return ResolveName(file.name);
  CopyWorkerFile(transport_, file, copy_path, stop_token);
  return copy_path;
}

// Accepts only the names that GetSegmentFile and GetLocalOutputFile produce.
std::filesystem::path FileService::ResolveName(const std::string& name) const {
  const std::filesystem::path path(name);
  const std::vector<std::string> parts(path.begin(), path.end());
  if (parts.size() == 2 && parts[0] == "segments") return segments_.GetSegmentPath(parts[1]);
  if (parts.size() == 3 && parts[0] == "runs" && IsNumber(parts[1]) && IsNumber(parts[2])) {
    return run_directory_ / parts[1] / parts[2];
  }
  throw EnvironmentError("\"" + name + "\" names no file of this worker");
}

}  // namespace tercet
