#include "common/allocation_retry.h"

#include <sys/resource.h>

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

rlim_t initial_data_limit = 0;
rlim_t initial_address_space_limit = 0;

rlim_t GetSoftLimit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

bool HasLoweredLimit() {
  return GetSoftLimit(RLIMIT_DATA) < initial_data_limit ||
         GetSoftLimit(RLIMIT_AS) < initial_address_space_limit;
}

bool HasMemoryForSmallAllocation() {
  void* volatile memory = std::malloc(kSmallAllocationBytes);
  const bool is_allocated = memory != nullptr;
  std::free(memory);
  return is_allocated;
}

// Returns false once the shortage has outlasted kShortageTimeout.
bool WaitForMemory() {
  Clock::time_point deadline = Clock::now() + kShortageTimeout;
  while (!HasMemoryForSmallAllocation()) {
    if (HasLoweredLimit()) deadline = Clock::now() + kShortageTimeout;
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

// `operator new` calls it after each failure, and tries again if it returns. It is not told the size.
void HandleFailedAllocation() {
  thread_local int attempt_count = 0;
  if (!HasMemoryForSmallAllocation()) {
    attempt_count = 0;
    if (!WaitForMemory()) throw std::bad_alloc();
  }
  if (++attempt_count < kMaxAttemptCount) return;
  attempt_count = 0;
  throw std::bad_alloc();
}

}  // namespace

void RetrySmallAllocations() {
  initial_data_limit = GetSoftLimit(RLIMIT_DATA);
  initial_address_space_limit = GetSoftLimit(RLIMIT_AS);
  std::set_new_handler(HandleFailedAllocation);
}

using Destructor = void (*)(void*);
int RegisterWithGlibc(Destructor destructor, void* object, void* library) __asm__("__cxa_thread_atexit_impl");

// Replaces the C++ runtime's function, which a thread calls at its first use of a thread_local object, also
// in libraries. glibc aborts if it cannot allocate the destructor's list entry.
int RegisterThreadDestructor(Destructor destructor, void* object,
                             void* library) __asm__("__cxa_thread_atexit");
int RegisterThreadDestructor(Destructor destructor, void* object, void* library) {
  WaitForMemory();
  return RegisterWithGlibc(destructor, object, library);
}

}  // namespace tercet
