#include "common/threads.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "common/parallel_loop.h"
#include "common/progress_watch.h"

namespace tercet {

void RunInParallel(size_t count, const std::function<void(size_t)>& function, size_t max_thread_count) {
  ParallelLoop loop(count, function);
  std::vector<std::jthread> threads;
  for (size_t thread = 1; thread < std::min(count, max_thread_count); ++thread) {
    threads.emplace_back([&loop, watch = ProgressWatch::FindCurrentWatch()] {
      const ProgressWatch::Scope scope(watch);
      loop.RunIterations();
    });
  }
  loop.RunIterations();
  threads.clear();
  loop.WaitForIterations();
}

bool SleepFor(std::chrono::milliseconds duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace tercet
