#include "runtime/worker_file.h"

#include <fmt/format.h>

#include "common/files.h"
#include "net/transport.h"
#include "runtime/protocol.h"

namespace tercet {
namespace {

// The response to a read is one chunk of the file, and has the file's size as its header.
void ReadChunks(Transport& transport, const WorkerFile& file, const std::stop_token& stop_token,
                const std::function<void(std::string_view)>& consume_chunk) {
  const Endpoint endpoint{transport.GetIdentity().GetPeer().organization, file.address};
  for (uint64_t offset = 0;;) {
    Message request;
    request.header = {{"name", file.name}, {"offset", offset}};
    const Message response =
        transport.Call(endpoint, kReadWorkerFile, std::move(request), {.stop_token = stop_token});
    consume_chunk(response.payload.GetBytes());
    offset += response.payload.size();
    if (offset >= response.header.get<uint64_t>()) return;
  }
}

}  // namespace

WorkerFile GetSegmentFile(const std::string& address, const std::string& segment_id) {
  return {address, "segments/" + segment_id};
}

WorkerFile GetLocalOutputFile(const std::string& address, uint64_t run_id, size_t output) {
  return {address, fmt::format("runs/{}/{}", run_id, output)};
}

std::string ReadWorkerFile(Transport& transport, const WorkerFile& file, const std::stop_token& stop_token) {
  std::string content;
  ReadChunks(transport, file, stop_token, [&](std::string_view chunk) { content += chunk; });
  return content;
}

void CopyWorkerFile(Transport& transport, const WorkerFile& file, const std::filesystem::path& target,
                    const std::stop_token& stop_token) {
  GetSystemFileSystem().CreateDirectories(target.parent_path());
  const auto writer = GetSystemFileSystem().OpenForWriting(target, WriteMode::kTruncate);
  ReadChunks(transport, file, stop_token, [&](std::string_view chunk) { writer->Append(chunk); });
}

}  // namespace tercet
