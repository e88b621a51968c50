// Repeats a call of the coordinator's services while they are unavailable.
#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <thread>
#include <utility>

#include "common/error.h"
#include "server/postgres/client_channel.h"

namespace tercet::postgres {

// The client has asked to cancel while a call was being retried.
class InterruptedRetryError : public EnvironmentError {
 public:
  using EnvironmentError::EnvironmentError;
};

// Calls `function` until it throws no EnvironmentError, for up to a minute, and sends each new cause to
// `client`. `advice` ends the message of the final error.
template <typename Function>
auto RetryCall(ClientChannel& client, std::string_view advice, const Function& function) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::seconds kRetryTimeout{60};
  constexpr std::chrono::milliseconds kRetryInterval{50};
  const Clock::time_point deadline = Clock::now() + kRetryTimeout;
  for (std::string reported_cause;; std::this_thread::sleep_for(kRetryInterval)) {
    try {
      return function();
    } catch (const EnvironmentError& error) {
      const std::string message = std::string(error.what()).append(advice);
      if (client.TakeCancelRequest()) throw InterruptedRetryError(message);
      if (Clock::now() >= deadline) throw EnvironmentError(message);
      if (std::exchange(reported_cause, error.what()) != error.what()) client.SendNotice(reported_cause);
    }
  }
}

}  // namespace tercet::postgres
