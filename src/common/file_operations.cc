#include "common/file_operations.h"

#include <algorithm>
#include <cerrno>
#include <mutex>
#include <vector>

namespace tercet {
namespace {

struct PendingOperations {
  std::mutex mutex;
  std::vector<const FileOperation*> operations;
};

// Never destroyed, because threads may outlive main.
PendingOperations& GetPendingOperations() {
  static auto* pending = new PendingOperations;
  return *pending;
}

}  // namespace

FileOperation::FileOperation(const std::filesystem::path& path) : path_(path) {
  PendingOperations& pending = GetPendingOperations();
  const std::scoped_lock lock(pending.mutex);
  pending.operations.push_back(this);
}

FileOperation::~FileOperation() {
  const int error_number = errno;
  {
    PendingOperations& pending = GetPendingOperations();
    const std::scoped_lock lock(pending.mutex);
    std::erase(pending.operations, this);
  }
  errno = error_number;
}

std::chrono::steady_clock::duration FileOperation::GetMaxAge(const std::filesystem::path& directory) {
  const std::string prefix = directory / "";
  PendingOperations& pending = GetPendingOperations();
  const std::scoped_lock lock(pending.mutex);
  const auto now = std::chrono::steady_clock::now();
  auto start_time = now;
  for (const FileOperation* operation : pending.operations) {
    if ((operation->path_ / "").native().starts_with(prefix))
      start_time = std::min(start_time, operation->start_time_);
  }
  return now - start_time;
}

}  // namespace tercet
