// Blocking helpers for control code, whose threads mostly wait for other nodes.
#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <limits>
#include <stop_token>

namespace tercet {

// Calls `function(index)` for each index below `count`, on at most `max_thread_count` threads, and waits for
// them. After an exception no further call starts, and the first exception is rethrown.
void RunInParallel(size_t count, const std::function<void(size_t)>& function,
                   size_t max_thread_count = std::numeric_limits<size_t>::max());

// Returns false, early, if a stop is requested.
bool SleepFor(std::chrono::milliseconds duration, const std::stop_token& stop_token);

}  // namespace tercet
