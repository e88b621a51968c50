// A coroutine that nothing awaits. It holds no thread while it waits for a message.
#pragma once

#include <coroutine>
#include <exception>
#include <functional>
#include <utility>

namespace tercet {

// Suspended until Start, which must be called exactly once.
class [[nodiscard]] DetachedCoroutine {
 public:
  // Receives the coroutine's exception, or null. It must not throw.
  using FinishCallback = std::function<void(const std::exception_ptr&)>;

  struct promise_type {
    FinishCallback on_finish;
    std::exception_ptr error;

    DetachedCoroutine get_return_object() {
      return DetachedCoroutine(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() { return {}; }
    void return_void() {}
    void unhandled_exception() { error = std::current_exception(); }
    std::suspend_never final_suspend() noexcept {
      on_finish(error);
      return {};
    }
  };

  // Runs the coroutine until it first suspends. `on_finish` runs after its local variables are destroyed.
  void Start(FinishCallback on_finish) && {
    coroutine_.promise().on_finish = std::move(on_finish);
    coroutine_.resume();
  }

 private:
  explicit DetachedCoroutine(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  std::coroutine_handle<promise_type> coroutine_;
};

}  // namespace tercet
