#include "runtime/support/allocator.h"

#include <malloc.h>

#include <algorithm>

namespace tercet {

void ConfigureAllocator(uint64_t thread_budget_bytes) {
  constexpr uint64_t kBudgetDivisor = 128;
  // The largest threshold that mallopt(3) accepts is 32 MiB.
  const auto min_mapped_bytes =
      static_cast<int>(std::clamp<uint64_t>(thread_budget_bytes / kBudgetDivisor, 2 << 20, 32 << 20));
  mallopt(M_MMAP_THRESHOLD, min_mapped_bytes);
  // Setting either threshold disables glibc's adjustment of both. Its default trim threshold of 128 KiB would
  // then return and fault in the top of an arena for every temporary vector.
  mallopt(M_TRIM_THRESHOLD, 4 * min_mapped_bytes);
}

void ReleaseFreeMemory() { malloc_trim(0); }

}  // namespace tercet
