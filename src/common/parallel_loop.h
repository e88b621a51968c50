// A loop whose iterations any number of threads divide among themselves.
#pragma once

#include <atomic>
#include <cstddef>
#include <exception>
#include <functional>
#include <latch>

namespace tercet {

// Thread-safe. `body` must live until WaitForIterations returns.
class ParallelLoop {
 public:
  ParallelLoop(size_t count, const std::function<void(size_t)>& body)
      : count_(count), body_(body), remaining_(static_cast<ptrdiff_t>(count)) {}

  // Calls `body` for indexes that no thread has taken, until none is left. After an exception no further call
  // starts.
  void RunIterations() {
    for (size_t index = next_index_++; index < count_; index = next_index_++) {
      try {
        if (!has_failed_) body_(index);
      } catch (...) {
        if (!has_failed_.exchange(true)) first_error_ = std::current_exception();
      }
      remaining_.count_down();
    }
  }

  // Rethrows the first exception of `body`.
  void WaitForIterations() const {
    remaining_.wait();
    if (first_error_) std::rethrow_exception(first_error_);
  }

 private:
  const size_t count_;
  const std::function<void(size_t)>& body_;
  std::atomic<size_t> next_index_ = 0;
  std::latch remaining_;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr first_error_;
};

}  // namespace tercet
