#include "server/sources/connector_output.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/encoding.h"

namespace tercet {
namespace {

constexpr size_t kFrameHeaderBytes = 1 + sizeof(uint64_t);
constexpr int kPipeBytes = 1 << 20;

[[noreturn]] void FailOperation(std::string_view operation) {
  throw EnvironmentError(fmt::format("cannot {} the pipe of a connector: {}", operation,
                                     std::generic_category().message(errno)));
}

}  // namespace

ConnectorOutput::ConnectorOutput(const std::filesystem::path& pipe_path) : read_buffer_(kPipeBytes, '\0') {
  if (mkfifo(pipe_path.c_str(), 0600) != 0) FailOperation("create");
  // With O_RDWR, neither side's open blocks, and the pipe never reports an end of file.
  descriptor_ = open(pipe_path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (descriptor_ < 0) FailOperation("open");
  fcntl(descriptor_, F_SETPIPE_SZ, kPipeBytes);  // a failure only costs context switches
}

ConnectorOutput::~ConnectorOutput() { close(descriptor_); }

size_t ConnectorOutput::ReceiveBytes(std::chrono::milliseconds timeout) {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  poll(&request, 1, static_cast<int>(timeout.count()));
  const ssize_t byte_count = read(descriptor_, read_buffer_.data(), read_buffer_.size());
  if (byte_count < 0 && errno != EAGAIN) FailOperation("read");
  if (byte_count <= 0) return 0;
  std::string_view bytes = pending_bytes_.append(read_buffer_, 0, byte_count);
  while (bytes.size() >= kFrameHeaderBytes) {
    const auto payload_size = DecodeFixed<uint64_t>(&bytes[1]);
    if (payload_size > bytes.size() - kFrameHeaderBytes) break;
    HandleFrame(bytes[0], bytes.substr(kFrameHeaderBytes, payload_size));
    bytes.remove_prefix(kFrameHeaderBytes + payload_size);
  }
  pending_bytes_.erase(0, pending_bytes_.size() - bytes.size());
  return static_cast<size_t>(byte_count);
}

void ConnectorOutput::HandleFrame(char type, std::string_view payload) {
  if (type == 'F') {
    file_ = GetSystemFileSystem().OpenForWriting(payload, WriteMode::kTruncate);
  } else if (type == 'D' && file_) {
    file_->Append(payload);
  } else if (type == 'R') {
    result_ = payload;
  } else if (type != 'P') {
    throw EnvironmentError("the source's command sent an invalid frame");
  }
}

}  // namespace tercet
