#include "common/allocation_retry.h"

#include <chrono>
#include <cstdlib>
#include <new>
#include <thread>

namespace tercet {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kSmallAllocationBytes = size_t{64} << 10;
constexpr std::chrono::seconds kShortageTimeout{30};
constexpr std::chrono::milliseconds kRetryInterval{10};
// Another thread can take the memory between the probe and the retry.
constexpr int kMaxAttemptCount = 8;

bool HasMemoryForSmallAllocation() {
  void* volatile memory = std::malloc(kSmallAllocationBytes);
  const bool is_allocated = memory != nullptr;
  std::free(memory);
  return is_allocated;
}

// `operator new` calls it after each failure, and tries again if it returns. It is not told the size.
void HandleFailedAllocation() {
  thread_local int attempt_count = 0;
  const Clock::time_point deadline = Clock::now() + kShortageTimeout;
  while (!HasMemoryForSmallAllocation()) {
    attempt_count = 0;
    if (Clock::now() > deadline) throw std::bad_alloc();
    std::this_thread::sleep_for(kRetryInterval);
  }
  if (++attempt_count < kMaxAttemptCount) return;
  attempt_count = 0;
  throw std::bad_alloc();
}

}  // namespace

void RetrySmallAllocations() { std::set_new_handler(HandleFailedAllocation); }

}  // namespace tercet
