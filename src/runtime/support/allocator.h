// Keeps a worker's resident memory near what its tasks use, which the memory budget assumes.
//
// By default glibc retains freed blocks of up to 32 MiB in one arena per thread. A secret task moves between
// threads, so each arena grows to the task's peak (journal/runtime_memory.md).
#pragma once

#include <cstdint>

namespace tercet {

// Affects the whole process: large blocks are mapped separately, and unmapped when they are freed. Each
// mapping costs page faults, so the threshold grows with the memory budget per thread.
void ConfigureAllocator(uint64_t thread_budget_bytes);
// Returns the arenas' free pages to the operating system.
void ReleaseFreeMemory();

}  // namespace tercet
