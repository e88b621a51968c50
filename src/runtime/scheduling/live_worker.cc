#include "runtime/scheduling/live_worker.h"

#include "runtime/memory_limits.h"

namespace tercet {
namespace {

// The resident memory, and the estimates of small secret runs, may exceed the budget by this fraction.
constexpr uint64_t kSlackDivisor = 10;
// A secret run of at most this fraction of the budget is small.
constexpr uint64_t kSmallRunDivisor = 128;
// Secret runs leave at most this fraction of the budget free for the next local run.
constexpr uint64_t kLocalReserveDivisor = 3;

}  // namespace

void LiveWorker::AddUnreservedMemory() {
  const uint64_t reserved_bytes = local_memory_bytes + secret_load.memory_bytes;
  unreserved_memory_bytes = std::max(report->resident_bytes, reserved_bytes) - reserved_bytes;
}

bool LiveWorker::CanAdmitLocalRun(const LocalTask& task, size_t job_run_count) const {
  if (local_run_count == 0 && secret_load.memory_bytes <= kMinTaskMemoryLimit) return true;
  const uint64_t memory_bytes = task.memory_bytes + queued_memory_bytes;
  if (job_run_count > 0) return local_run_count < report->thread_count && HasMemory(memory_bytes);
  return local_run_count < report->thread_count + kExtraLocalThreadCount &&
         HasMemory(memory_bytes, report->memory_budget_bytes / kSlackDivisor);
}

bool LiveWorker::CanAdmitSecretRun(uint64_t memory_bytes) const {
  if (secret_load.run_count == 0 && (local_run_count == 0 || memory_bytes <= kMinTaskMemoryLimit))
    return true;
  const uint64_t budget_bytes = report->memory_budget_bytes;
  const uint64_t reserve_bytes = std::min(kLocalTaskMemoryBytes, budget_bytes / kLocalReserveDivisor);
  return HasMemory(memory_bytes + (local_run_count == 0 ? reserve_bytes : 0));
}

bool LiveWorker::CanAdmitSmallSecretRun(uint64_t memory_bytes) const {
  const uint64_t budget_bytes = report->memory_budget_bytes;
  return memory_bytes <= budget_bytes / kSmallRunDivisor &&
         HasMemory(memory_bytes, budget_bytes / kSlackDivisor);
}

bool LiveWorker::HasMemory(uint64_t memory_bytes, uint64_t excess_bytes) const {
  const uint64_t budget_bytes = report->memory_budget_bytes;
  const uint64_t reserved_bytes = local_memory_bytes + secret_load.memory_bytes + memory_bytes;
  return reserved_bytes <= budget_bytes + excess_bytes &&
         reserved_bytes + unreserved_memory_bytes <=
             budget_bytes + budget_bytes / kSlackDivisor + excess_bytes / 2;
}

}  // namespace tercet
