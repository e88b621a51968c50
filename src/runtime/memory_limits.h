// Which secret tasks a worker's memory budget allows.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tercet {

// A task of at most this estimate runs under any budget. An idle worker occupies as much.
inline constexpr uint64_t kMinTaskMemoryLimit = uint64_t{64} << 20;

// The largest estimate of a task that a worker runs. The rest is for the process and its plans.
constexpr uint64_t GetTaskMemoryLimit(uint64_t memory_budget_bytes) {
  return std::max(kMinTaskMemoryLimit, memory_budget_bytes - memory_budget_bytes / 8);
}

}  // namespace tercet
