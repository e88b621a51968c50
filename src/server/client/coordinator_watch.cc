#include "server/client/coordinator_watch.h"

#include <thread>

#include "common/threads.h"

namespace tercet {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kProbeTimeout{4};
constexpr std::chrono::milliseconds kProbeRetryInterval{100};

}  // namespace

void CallWhileResponsive(const CoordinatorCall& call, const CoordinatorCall& probe,
                         std::chrono::milliseconds timeout) {
  std::stop_source call_stop;
  std::string probe_error;  // set before the stop request
  const std::jthread prober([&](const std::stop_token& stop_token) {
    Clock::duration silence{};
    while (!stop_token.stop_requested()) {
      const Clock::time_point start_time = Clock::now();
      try {
        probe({kProbeTimeout, stop_token});
        silence = {};
      } catch (const std::exception& error) {
        if (!SleepFor(kProbeRetryInterval, stop_token)) return;
        // A probe takes longer than its timeout only if this process was paused.
        silence += std::min<Clock::duration>(Clock::now() - start_time, kProbeTimeout);
        if (silence < timeout) continue;
        probe_error = error.what();
        call_stop.request_stop();
        return;
      }
    }
  });
  try {
    call({.stop_token = call_stop.get_token()});
  } catch (const EnvironmentError&) {
    if (!call_stop.stop_requested()) throw;
    throw StallError("the coordinator does not respond: " + probe_error);
  }
}

}  // namespace tercet
