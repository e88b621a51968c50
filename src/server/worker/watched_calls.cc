#include "server/worker/watched_calls.h"

#include "server/api/worker_protocol.h"

namespace tercet {

WatchedCalls::WatchedCalls(Transport& transport) : transport_(transport) {
  ServeMethod(transport, kGetBlockedTime, [this](const std::string& call_id) {
    const std::scoped_lock lock(mutex_);
    const std::shared_ptr<ProgressWatch> watch = watches_[call_id].lock();
    return watch == nullptr ? 0 : watch->MeasureBlockedTime().count();
  });
}

std::shared_ptr<ProgressWatch> WatchedCalls::AddWatch(const std::string& call_id) {
  auto watch = std::make_shared<ProgressWatch>();
  const std::scoped_lock lock(mutex_);
  std::erase_if(watches_, [](const auto& entry) { return entry.second.expired(); });
  watches_[call_id] = watch;
  return watch;
}

}  // namespace tercet
