// The runtime's failure detection. No value affects an answer: a false suspicion only repeats work.
#pragma once

#include <chrono>
#include <string_view>

namespace tercet {

using RuntimeClock = std::chrono::steady_clock;

// Starts an EnvironmentError that was thrown only after a timeout without progress.
inline constexpr std::string_view kStallMessage = "no progress for ";

// A shorter period without CPU time is no stall, whatever a command's timeout: a busy disk can take that
// long.
inline constexpr std::chrono::milliseconds kMinBlockedTimeout{10'000};

struct RuntimeTimeouts {
  std::chrono::milliseconds heartbeat_interval{250};
  // A node without a heartbeat for this long is down, and a worker's tasks move to other workers.
  std::chrono::milliseconds heartbeat_timeout{5'000};
  // A coordinator resumes batches no sooner than this after its start, so that all its workers have joined.
  std::chrono::milliseconds recovery_delay{2'000};
  // A worker sends no heartbeats while a system call on its state directory has lasted this long.
  std::chrono::milliseconds disk_stall_timeout{20'000};
};

}  // namespace tercet
