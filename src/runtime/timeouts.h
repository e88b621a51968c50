// The runtime's failure detection. No value affects an answer: a false suspicion only repeats work.
#pragma once

#include <chrono>
#include <string_view>

namespace tercet {

using RuntimeClock = std::chrono::steady_clock;

// Starts an EnvironmentError that was thrown only after a timeout without progress.
inline constexpr std::string_view kStallMessage = "no progress for ";

struct RuntimeTimeouts {
  std::chrono::milliseconds heartbeat_interval{250};
  // A node without a heartbeat for this long is down, and a worker's tasks move to other workers.
  std::chrono::milliseconds heartbeat_timeout{5'000};
  // A coordinator resumes batches no sooner than this after its start, so that all its workers have joined.
  std::chrono::milliseconds recovery_delay{2'000};
};

}  // namespace tercet
