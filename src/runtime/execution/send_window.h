// Bounds the input shares that a worker has produced and their receivers have not yet acknowledged.
#pragma once

#include <coroutine>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include "runtime/support/thread_pool.h"

namespace tercet {

// Thread-safe. It must outlive its permits.
class SendWindow {
 public:
  // The bytes are free again when the last copy is destroyed.
  using Permit = std::shared_ptr<void>;

  SendWindow(ThreadPool& pool, uint64_t byte_limit) : pool_(pool), byte_limit_(byte_limit) {}

  // `co_await` yields a Permit, on a thread of the pool, once less than the limit is in use. The lowest
  // ticket goes first, so that the oldest run starts evaluating while later ones still receive their inputs.
  auto AcquirePermit(uint64_t ticket, uint64_t byte_count) {
    struct Awaiter : std::suspend_always {
      SendWindow* window;
      uint64_t ticket;
      uint64_t byte_count;
      void await_suspend(std::coroutine_handle<> coroutine) const {
        window->AddWaiter(ticket, {coroutine, byte_count});
      }
      Permit await_resume() const { return window->CreatePermit(byte_count); }
    };
    return Awaiter{{}, this, ticket, byte_count};
  }

 private:
  struct Waiter {
    std::coroutine_handle<> coroutine;
    uint64_t byte_count = 0;
  };

  void AddWaiter(uint64_t ticket, Waiter waiter);
  Permit CreatePermit(uint64_t byte_count);
  void AdmitWaiters();

  ThreadPool& pool_;
  const uint64_t byte_limit_;
  std::mutex mutex_;
  uint64_t used_byte_count_ = 0;
  std::multimap<uint64_t, Waiter> waiters_;
};

}  // namespace tercet
