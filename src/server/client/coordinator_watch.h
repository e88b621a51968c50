// Ends a call without a timeout if the coordinator stops responding, as a paused or cut-off one does.
#pragma once

#include <chrono>
#include <functional>
#include <stop_token>

#include "net/transport.h"

namespace tercet {

// The command's timeout has passed without progress, so it must not be retried for another one.
class StallError : public EnvironmentError {
 public:
  using EnvironmentError::EnvironmentError;
};

using CoordinatorCall = std::function<void(const CallOptions&)>;

// Runs `call`, and meanwhile repeats `probe` without a delay after a success. Throws StallError if the probes
// have failed for `timeout`.
void CallWhileResponsive(const CoordinatorCall& call, const CoordinatorCall& probe,
                         std::chrono::milliseconds timeout);

}  // namespace tercet
