// Decides when a worker's disk hangs. The worker then sends no heartbeats, so that its work moves elsewhere.
#pragma once

#include <chrono>
#include <filesystem>
#include <utility>

namespace tercet {

// Not thread-safe.
class DiskStallDetector {
 public:
  DiskStallDetector(std::filesystem::path directory, std::chrono::milliseconds timeout)
      : directory_(std::move(directory)), initial_timeout_(timeout), timeout_(timeout) {}

  // Whether a FileOperation below the directory has lasted for the timeout. The end of a stall doubles the
  // timeout for an hour, so that work on a merely slow disk is not restarted without end.
  bool DetectStall();

 private:
  const std::filesystem::path directory_;
  const std::chrono::milliseconds initial_timeout_;
  std::chrono::milliseconds timeout_;
  std::chrono::steady_clock::time_point reset_time_;
  bool is_stalled_ = false;
};

}  // namespace tercet
