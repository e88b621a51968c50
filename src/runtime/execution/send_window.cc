#include "runtime/execution/send_window.h"

namespace tercet {

void SendWindow::AddWaiter(uint64_t ticket, Waiter waiter) {
  const std::lock_guard lock(mutex_);
  waiters_.emplace(ticket, waiter);
  AdmitWaiters();
}

SendWindow::Permit SendWindow::CreatePermit(uint64_t ticket, uint64_t byte_count) {
  return {this, [ticket, byte_count](SendWindow* window) {
            const std::lock_guard lock(window->mutex_);
            window->permits_.erase(window->permits_.find({ticket, byte_count}));
            window->AdmitWaiters();
          }};
}

bool SendWindow::HasRoom(uint64_t ticket) const {
  uint64_t earlier_bytes = 0;
  uint64_t total_bytes = 0;
  for (const auto& [permit_ticket, byte_count] : permits_) {
    total_bytes += byte_count;
    if (permit_ticket <= ticket) earlier_bytes = total_bytes;
  }
  return earlier_bytes < byte_limit_ / 8 || (earlier_bytes < byte_limit_ && total_bytes < 2 * byte_limit_);
}

void SendWindow::AdmitWaiters() {
  while (!waiters_.empty() && HasRoom(waiters_.begin()->first)) {
    const auto entry = waiters_.extract(waiters_.begin());
    permits_.emplace(entry.key(), entry.mapped().byte_count);
    pool_.PostFunction(entry.mapped().coroutine, entry.key());
  }
}

}  // namespace tercet
