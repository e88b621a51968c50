#include "common/allocation_retry.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <chrono>
#include <cstdlib>
#include <functional>
#include <latch>
#include <string>
#include <thread>

#include "common/big_int.h"

// AddressSanitizer's allocator ends the process instead of returning null.
#ifndef __SANITIZE_ADDRESS__

namespace tercet {
namespace {

// Returns the last allocation of a list that holds all free memory.
void* AllocateAllMemory() {
  void* list = nullptr;
  for (size_t byte_count = 1024; byte_count > 0; byte_count -= sizeof(void*)) {
    while (void* memory = std::malloc(byte_count)) {
      *static_cast<void**>(memory) = list;
      list = memory;
    }
  }
  return list;
}

// Returns 0 if `step` returned true on a thread that ran it during a shortage of 200 ms.
int RunWithoutMemory(const std::function<bool()>& step) {
  RetrySmallAllocations();
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  std::latch shortage_start(1);
  void* volatile allocations = nullptr;
  bool has_succeeded = false;
  std::thread thread([&] {
    const rlimit lowered_limit{4096, limit.rlim_max};
    setrlimit(RLIMIT_DATA, &lowered_limit);
    allocations = AllocateAllMemory();
    shortage_start.count_down();
    has_succeeded = step();
  });
  shortage_start.wait();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  setrlimit(RLIMIT_DATA, &limit);
  thread.join();
  return has_succeeded ? 0 : 1;
}

TEST(AllocationRetryDeathTest, ThreadLocalObjectWaitsForMemory) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto use_thread_local = [] {
    thread_local std::string text;
    return text.append("value") == "value";
  };
  EXPECT_EXIT(std::_Exit(RunWithoutMemory(use_thread_local)), testing::ExitedWithCode(0), "");
}

TEST(AllocationRetryDeathTest, BigIntWaitsForMemory) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto use_big_int = [] {
    BigInt value = 1;
    value <<= 1000;
    return GetBitLength(value) == 1001;
  };
  EXPECT_EXIT(std::_Exit(RunWithoutMemory(use_big_int)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tercet

#endif
