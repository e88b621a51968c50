// The named pipe through which a connector sends its files and its result. The worker writes the files, so
// that they are encrypted like all others, and no connector needs a key.
#pragma once

#include <chrono>
#include <optional>

#include "common/files.h"

namespace tercet {

// A frame is a type byte, a 64-bit size and a payload: the path of the next file ('F'), bytes of that file
// ('D'), the result ('R'), or nothing if it only reports progress ('P'). Not thread-safe. Methods throw
// EnvironmentError.
class ConnectorOutput {
 public:
  explicit ConnectorOutput(const std::filesystem::path& pipe_path);
  ~ConnectorOutput();
  ConnectorOutput(const ConnectorOutput&) = delete;
  ConnectorOutput& operator=(const ConnectorOutput&) = delete;

  // Returns their number, which is zero if none arrives within `timeout`.
  size_t ReceiveBytes(std::chrono::milliseconds timeout);
  // Set once all files are written.
  const std::optional<std::string>& GetResult() const { return result_; }

 private:
  void HandleFrame(char type, std::string_view payload);

  int descriptor_ = -1;
  std::string read_buffer_;
  std::string pending_bytes_;
  std::unique_ptr<WritableFile> file_;
  std::optional<std::string> result_;
};

}  // namespace tercet
