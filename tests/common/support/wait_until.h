// Synchronization with work that other threads or processes do.
#pragma once

#include <chrono>
#include <functional>
#include <thread>

namespace tercet {

// Polls `condition`. False after two minutes, which only a failing test waits for.
[[nodiscard]] inline bool WaitUntil(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace tercet
