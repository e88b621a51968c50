#include "common/threads.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <thread>
#include <vector>

namespace tercet {

void RunInParallel(size_t count, const std::function<void(size_t)>& function, size_t max_thread_count) {
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr first_error;
  const auto run_calls = [&] {
    for (size_t index = next_index++; index < count && !has_failed; index = next_index++) {
      try {
        function(index);
      } catch (...) {
        if (!has_failed.exchange(true)) first_error = std::current_exception();
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    for (size_t thread = 1; thread < std::min(count, max_thread_count); ++thread)
      threads.emplace_back(run_calls);
    run_calls();
  }
  if (first_error) std::rethrow_exception(first_error);
}

bool SleepFor(std::chrono::milliseconds duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace tercet
