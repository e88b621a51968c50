#include "runtime/execution/disk_stall_detector.h"

#include <spdlog/spdlog.h>

#include "common/file_operations.h"

namespace tercet {

bool DiskStallDetector::DetectStall() {
  const auto now = std::chrono::steady_clock::now();
  if (!is_stalled_ && now >= reset_time_) timeout_ = initial_timeout_;
  const bool was_stalled = std::exchange(is_stalled_, FileOperation::GetMaxAge(directory_) >= timeout_);
  if (is_stalled_ && !was_stalled) {
    spdlog::error("event=disk_stalled directory={:?} timeout_ms={}", directory_.string(), timeout_.count());
  } else if (was_stalled && !is_stalled_) {
    spdlog::info("event=disk_recovered directory={:?}", directory_.string());
    timeout_ *= 2;
    reset_time_ = now + std::chrono::hours(1);
  }
  return is_stalled_;
}

}  // namespace tercet
