#include "runtime/support/thread_pool.h"

#include <algorithm>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "common/parallel_loop.h"

namespace tercet {

// Not an asio::thread_pool, whose constructor hangs if it cannot create a thread.
struct ThreadPool::State : asio::io_context {
  ~State() { work_guard.reset(); }

  std::function<void()> TakeFirstFunction() {
    const std::lock_guard lock(mutex);
    return std::move(functions.extract(functions.begin()).mapped());
  }

  asio::executor_work_guard<executor_type> work_guard{get_executor()};
  std::mutex mutex;
  std::multimap<uint64_t, std::function<void()>> functions;  // by ticket
  std::vector<std::jthread> threads;
};

ThreadPool::ThreadPool(size_t thread_count) : thread_count_(thread_count), state_(std::make_unique<State>()) {
  for (size_t index = 0; index < thread_count; ++index)
    state_->threads.emplace_back([state = state_.get()] { state->run(); });
}

ThreadPool::~ThreadPool() {
  state_->work_guard.reset();
  state_->threads.clear();  // running functions may still post through state_
}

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
