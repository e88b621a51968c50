// The coroutine type in which protocols are written.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace tercet {

// Starts when it is awaited or its handle is resumed. Destroying it destroys the protocols that it awaits.
// Arguments passed by reference must outlive it.
template <typename Result>
class [[nodiscard]] Protocol {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct ResumeCaller : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) noexcept { return handle.promise().caller; }
  };

  struct promise_type {
    std::coroutine_handle<> caller = std::noop_coroutine();
    std::optional<Result> result;
    std::exception_ptr exception;

    Protocol get_return_object() { return Protocol(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void return_value(Result value) { result = std::move(value); }
    void unhandled_exception() { exception = std::current_exception(); }
  };

  Protocol(Protocol&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Protocol& operator=(Protocol&&) = delete;
  ~Protocol() {
    if (handle_) handle_.destroy();
  }

  std::coroutine_handle<> GetHandle() const { return handle_; }
  bool IsDone() const { return handle_.done(); }
  // Rethrows the protocol's exception, if any.
  Result TakeResult() {
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
    return std::move(*handle_.promise().result);
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  Result await_resume() { return TakeResult(); }

 private:
  explicit Protocol(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace tercet
