#include "runtime/support/allocator.h"

#include <malloc.h>

namespace tercet {

void ConfigureAllocator() {
  constexpr int kMinMappedBytes = 2 << 20;
  // Setting either threshold disables glibc's adjustment of both. Its default trim threshold of 128 KiB would
  // then return and fault in the top of an arena for every temporary vector.
  constexpr int kMinTrimmedBytes = 8 << 20;
  mallopt(M_MMAP_THRESHOLD, kMinMappedBytes);
  mallopt(M_TRIM_THRESHOLD, kMinTrimmedBytes);
}

void ReleaseFreeMemory() { malloc_trim(0); }

}  // namespace tercet
