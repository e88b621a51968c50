#include "runtime/execution/send_window.h"

namespace tercet {

void SendWindow::AddWaiter(uint64_t ticket, Waiter waiter) {
  const std::lock_guard lock(mutex_);
  waiters_.emplace(ticket, waiter);
  AdmitWaiters();
}

SendWindow::Permit SendWindow::CreatePermit(uint64_t byte_count) {
  return {this, [byte_count](SendWindow* window) {
            const std::lock_guard lock(window->mutex_);
            window->used_byte_count_ -= byte_count;
            window->AdmitWaiters();
          }};
}

void SendWindow::AdmitWaiters() {
  while (!waiters_.empty() && used_byte_count_ < byte_limit_) {
    const Waiter waiter = waiters_.extract(waiters_.begin()).mapped();
    used_byte_count_ += waiter.byte_count;
    pool_.PostFunction(waiter.coroutine);
  }
}

}  // namespace tercet
