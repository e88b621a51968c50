// Serves the calls whose duration depends on the data, and tells their callers how long each has been
// blocked.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "common/progress_watch.h"
#include "server/api/method.h"

namespace tercet {

// Thread-safe.
class WatchedCalls {
 public:
  // Serves kGetBlockedTime.
  explicit WatchedCalls(Transport& transport);

  // As ServeMethod, for a request with a member `call_id`.
  template <typename RequestBody, typename ResponseBody, typename Function>
  void ServeWatchedMethod(const Method<RequestBody, ResponseBody>& method, Function handler) {
    ServeMethod(transport_, method, [this, handler = std::move(handler)](const RequestBody& request) {
      const std::shared_ptr<ProgressWatch> watch = AddWatch(request.call_id);
      const ProgressWatch::Scope scope(watch.get());
      return handler(request);
    });
  }

 private:
  std::shared_ptr<ProgressWatch> AddWatch(const std::string& call_id);

  Transport& transport_;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<ProgressWatch>> watches_;  // by call ID
};

}  // namespace tercet
