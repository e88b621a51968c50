#include "common/allocation_retry.h"

#include <gmp.h>
#include <sys/resource.h>

#include <algorithm>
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

bool HasMemory(size_t byte_count = kSmallAllocationBytes) {
  void* volatile memory = std::malloc(byte_count);
  const bool is_allocated = memory != nullptr;
  std::free(memory);
  return is_allocated;
}

// Returns false once the shortage has outlasted kShortageTimeout.
bool WaitForMemory(size_t byte_count = kSmallAllocationBytes) {
  Clock::time_point deadline = Clock::now() + kShortageTimeout;
  while (!HasMemory(byte_count)) {
    if (HasLoweredLimit()) deadline = Clock::now() + kShortageTimeout;
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

// `operator new` calls it after each failure, and tries again if it returns. It is not told the size.
void HandleFailedAllocation() {
  thread_local int attempt_count = 0;
  if (!HasMemory()) {
    attempt_count = 0;
    if (!WaitForMemory()) throw std::bad_alloc();
  }
  if (++attempt_count < kMaxAttemptCount) return;
  attempt_count = 0;
  throw std::bad_alloc();
}

// GMP cannot handle a failure, neither as a null pointer nor as an exception. Its own functions abort at
// once.
void* ReallocateForGmp(void* memory, size_t /*old_byte_count*/, size_t byte_count) {
  while (true) {
    if (void* result = std::realloc(memory, byte_count)) return result;
    if (!WaitForMemory(std::max(byte_count, kSmallAllocationBytes))) std::abort();
  }
}

void* AllocateForGmp(size_t byte_count) { return ReallocateForGmp(nullptr, 0, byte_count); }

}  // namespace

void RetrySmallAllocations() {
  initial_data_limit = GetSoftLimit(RLIMIT_DATA);
  initial_address_space_limit = GetSoftLimit(RLIMIT_AS);
  std::set_new_handler(HandleFailedAllocation);
  mp_set_memory_functions(AllocateForGmp, ReallocateForGmp, nullptr);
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
