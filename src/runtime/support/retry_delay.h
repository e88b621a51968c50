// Exponential backoff for work that the environment failed.
#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/timeouts.h"

namespace tercet {

class RetryDelay {
 public:
  // The first retry is immediate. Later ones wait 100 ms, doubling up to 6.4 s.
  void RecordFailure(RuntimeClock::time_point now) {
    constexpr std::chrono::milliseconds kBaseDelay{100};
    constexpr size_t kMaxDoublingCount = 6;
    if (failure_count_ > 0)
      retry_time_ = now + kBaseDelay * (1 << std::min(failure_count_ - 1, kMaxDoublingCount));
    ++failure_count_;
  }

  bool IsElapsed(RuntimeClock::time_point now) const { return now >= retry_time_; }
  size_t GetFailureCount() const { return failure_count_; }

 private:
  size_t failure_count_ = 0;
  RuntimeClock::time_point retry_time_;
};

}  // namespace tercet
