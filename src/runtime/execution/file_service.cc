#include "runtime/execution/file_service.h"

#include <algorithm>
#include <map>
#include <vector>

#include "common/files.h"
#include "common/threads.h"
#include "local/job.h"
#include "net/transport.h"
#include "runtime/protocol.h"
#include "runtime/support/byte_list.h"

namespace tercet {
namespace {

constexpr uint64_t kChunkBytes = uint64_t{8} << 20;
// A task may have inputs on each worker, and each copy waits for a round trip.
constexpr size_t kMaxConcurrentCopies = 8;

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
    return ReadChunks(request.header.at("names").get<std::vector<std::string>>(),
                      request.header.at("offset"));
  });
  transport_.RegisterHandler(kReadBundleSections, [this](const Request& request) {
    return EncodeFirstSections(ReadBundleSections(
        ResolveName(request.header.at("name")), request.header.at("sections").get<std::set<std::string>>()));
  });
}

Message FileService::ReadChunks(const std::vector<std::string>& names, uint64_t offset) const {
  std::string list;
  bool is_last_complete = true;
  for (auto name = names.begin(); name != names.end() && list.size() < kChunkBytes; ++name, offset = 0) {
    const auto file = GetSystemFileSystem().OpenForReading(ResolveName(*name));
    const uint64_t byte_count = std::min(kChunkBytes - list.size(), file->GetSize() - offset);
    AppendToByteList(file->ReadRange(offset, byte_count), list);
    is_last_complete = offset + byte_count == file->GetSize();
  }
  Message response{.payload = Payload(std::move(list))};
  response.header = is_last_complete;
  return response;
}

std::vector<std::filesystem::path> FileService::ObtainFiles(const std::vector<WorkerFile>& files,
                                                            const std::string& copy_prefix,
                                                            const std::stop_token& stop_token) const {
  struct Copies {
    std::vector<WorkerFile> files;
    std::vector<std::filesystem::path> targets;
  };
  std::vector<Copies> copies;
  std::map<std::string, size_t> indexes;  // in `copies`, by address
  std::vector<std::filesystem::path> paths;
  for (const WorkerFile& file : files) {
    if (file.address == address_) {
      paths.push_back(ResolveName(file.name));
      continue;
    }
    const auto [entry, is_new] = indexes.try_emplace(file.address, copies.size());
    if (is_new) copies.emplace_back();
    copies[entry->second].files.push_back(file);
    copies[entry->second].targets.push_back(paths.emplace_back(copy_prefix + std::to_string(paths.size())));
  }
  const auto copy_files = [&](size_t index) {
    CopyWorkerFiles(transport_, copies[index].files, copies[index].targets, stop_token);
  };
  RunInParallel(copies.size(), copy_files, kMaxConcurrentCopies);
  return paths;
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
