#include "runtime/support/thread_pool.h"

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <map>
#include <mutex>

#include "common/parallel_loop.h"

namespace tercet {

struct ThreadPool::State : asio::thread_pool {
  using asio::thread_pool::thread_pool;

  std::function<void()> TakeFirstFunction() {
    const std::lock_guard lock(mutex);
    return std::move(functions.extract(functions.begin()).mapped());
  }

  std::mutex mutex;
  std::multimap<uint64_t, std::function<void()>> functions;  // by ticket
};

ThreadPool::ThreadPool(size_t thread_count)
    : thread_count_(thread_count), state_(std::make_unique<State>(thread_count)) {}

ThreadPool::~ThreadPool() { state_->join(); }

void ThreadPool::PostFunction(std::function<void()> function, uint64_t ticket) {
  // The last step cannot throw, so each queued function has one handler.
  std::multimap<uint64_t, std::function<void()>> entry;
  entry.emplace(ticket, std::move(function));
  const std::lock_guard lock(state_->mutex);
  asio::post(state_->get_executor(), [state = state_.get()] { state->TakeFirstFunction()(); });
  state_->functions.merge(entry);
}

void ThreadPool::RunInParallel(size_t count, const std::function<void(size_t)>& body) {
  // A thread of the pool may join after the last iteration has ended.
  const auto loop = std::make_shared<ParallelLoop>(count, body);
  for (size_t helper = 1; helper < std::min(count, thread_count_); ++helper) {
    PostFunction([loop] { loop->RunIterations(); });
  }
  loop->RunIterations();
  loop->WaitForIterations();
}

}  // namespace tercet
