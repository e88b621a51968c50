#include "runtime/worker_file.h"

#include <fmt/format.h>

#include "common/files.h"
#include "net/transport.h"
#include "runtime/protocol.h"
#include "runtime/support/byte_list.h"

namespace tercet {
namespace {

// `files` are on one worker. Calls `consume_chunk` with each file's index and its chunks in order, at least
// once per file. A response has one chunk for each of the first files; its header tells whether the last is
// complete.
void ReadChunks(Transport& transport, const std::vector<WorkerFile>& files, const std::stop_token& stop_token,
                const std::function<void(size_t, std::string_view)>& consume_chunk) {
  const Endpoint endpoint{transport.GetIdentity().GetPeer().organization, files.at(0).address};
  uint64_t offset = 0;
  for (size_t first = 0; first < files.size();) {
    Message request;
    request.header = {{"offset", offset}};
    for (size_t index = first; index < files.size(); ++index)
      request.header["names"].push_back(files[index].name);
    const Message response =
        transport.Call(endpoint, kReadWorkerFile, std::move(request), {.stop_token = stop_token});
    const std::vector<Payload> chunks = SplitByteList(response.payload);
    for (const Payload& chunk : chunks) consume_chunk(first++, chunk.GetBytes());
    if (response.header.get<bool>()) {
      offset = 0;
    } else {
      offset = (chunks.size() == 1 ? offset : 0) + chunks.back().size();
      --first;
    }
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
  ReadChunks(transport, {file}, stop_token,
             [&](size_t /*index*/, std::string_view chunk) { content += chunk; });
  return content;
}

void CopyWorkerFile(Transport& transport, const WorkerFile& file, const std::filesystem::path& target,
                    const std::stop_token& stop_token) {
  CopyWorkerFiles(transport, {file}, {target}, stop_token);
}

void CopyWorkerFiles(Transport& transport, const std::vector<WorkerFile>& files,
                     const std::vector<std::filesystem::path>& targets, const std::stop_token& stop_token) {
  std::unique_ptr<WritableFile> writer;
  size_t opened_count = 0;
  ReadChunks(transport, files, stop_token, [&](size_t index, std::string_view chunk) {
    if (index == opened_count) {
      GetSystemFileSystem().CreateDirectories(targets.at(index).parent_path());
      writer = GetSystemFileSystem().OpenForWriting(targets[opened_count++], WriteMode::kTruncate);
    }
    writer->Append(chunk);
  });
}

}  // namespace tercet
