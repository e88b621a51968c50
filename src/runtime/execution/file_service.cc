#include "runtime/execution/file_service.h"

#include <algorithm>
#include <vector>

#include "common/files.h"
#include "local/job.h"
#include "net/transport.h"
#include "runtime/protocol.h"
#include "runtime/support/byte_list.h"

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

// The contents of the first sections as a byte list, which ends once it reaches the size of a chunk.
Message EncodeFirstSections(const Bundle& sections) {
  std::string list;
  for (const auto& [name, content] : sections) {
    if (list.size() < kChunkBytes) AppendToByteList(content, list);
  }
  return {.payload = Payload(std::move(list))};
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
  transport_.RegisterHandler(kReadBundleSections, [this](const Request& request) {
    return EncodeFirstSections(ReadBundleSections(
        ResolveName(request.header.at("name")), request.header.at("sections").get<std::set<std::string>>()));
  });
}

std::filesystem::path FileService::ObtainFile(const WorkerFile& file, const std::filesystem::path& copy_path,
                                              const std::stop_token& stop_token) const {
  if (file.address == address_) return ResolveName(file.name);
  CopyWorkerFile(transport_, file, copy_path, stop_token);
  return copy_path;
}

Bundle FileService::ObtainSections(const WorkerFile& file, const std::set<std::string>& names,
                                   const std::stop_token& stop_token) const {
  if (file.address == address_) return ReadBundleSections(ResolveName(file.name), names);
  const Endpoint endpoint{transport_.GetIdentity().GetPeer().organization, file.address};
  Bundle sections;
  for (auto name = names.begin(); name != names.end();) {
    Message request;
    request.header = {{"name", file.name}, {"sections", std::vector(name, names.end())}};
    const Message response =
        transport_.Call(endpoint, kReadBundleSections, std::move(request), {.stop_token = stop_token});
    for (const Payload& content : SplitByteList(response.payload))
      sections.emplace(*name++, content.GetBytes());
  }
  return sections;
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
