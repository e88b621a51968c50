#include "runtime/scheduling/failure_history.h"

#include <fmt/format.h>

#include "runtime/support/resource_errors.h"

namespace tercet {

void FailureHistory::AddWorker(const WorkerId& worker) {
  if (std::ranges::count(workers_, worker) == 0) workers_.push_back(worker);
}

void FailureHistory::RecordLostWorkers(LiveWorkers& workers) {
  failure_count_ += std::erase_if(workers_, [&](const WorkerId& worker) {
    if (FindLiveWorker(workers, worker) != nullptr) return false;
    cause_ = fmt::format("worker {} stopped while running it; check whether it was killed for lack of memory",
                         worker.name);
    return true;
  });
}

void FailureHistory::RecordError(const WorkerId& worker, const std::string& error) {
  ++failure_count_;
  if (IsOutOfMemoryError(error)) {
    cause_ = fmt::format("worker {} ran out of memory", worker.name);
  } else if (IsDiskFullError(error)) {
    cause_ = fmt::format("the disk of worker {} is full", worker.name);
  } else if (IsDiskFailureError(error)) {
    cause_ = fmt::format("the disk of worker {} is read-only or has I/O errors", worker.name);
  } else if (cause_.empty()) {
    cause_ = fmt::format("worker {} lost a connection or a file; its log has the details", worker.name);
  }
}

std::string FailureHistory::DescribeFailures() const {
  return failure_count_ < 2 ? "" : fmt::format("which has failed {} times: {}", failure_count_, cause_);
}

}  // namespace tercet
