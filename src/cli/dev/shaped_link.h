// One direction of the link between two organizations, and the relay of a connection's bytes over it.
#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <atomic>
#include <chrono>
#include <mutex>

#include "cli/dev/link_shape.h"

namespace tercet {

// Thread-safe. Connections take turns in small chunks, so they get equal shares of the bandwidth.
class ShapedLink {
 public:
  using Clock = std::chrono::steady_clock;

  explicit ShapedLink(LinkShape shape) : shape_(shape) {}

  const LinkShape& GetShape() const { return shape_; }
  // Queues `byte_count` bytes behind those of earlier calls. Returns when the last of them leaves the sender.
  Clock::time_point ReserveTransmission(size_t byte_count, Clock::time_point now);

  void SetBlocked(bool is_blocked) { is_blocked_ = is_blocked; }
  bool IsBlocked() const { return is_blocked_; }
  asio::awaitable<void> WaitUntilUnblocked() const;

  void CountBytes(size_t byte_count) { byte_count_ += byte_count; }
  uint64_t GetByteCount() const { return byte_count_; }

 private:
  const LinkShape shape_;
  std::mutex mutex_;
  Clock::time_point idle_time_;  // when all reserved bytes have left
  std::atomic<bool> is_blocked_ = false;
  std::atomic<uint64_t> byte_count_ = 0;
};

// Relays bytes until `source` ends, and then ends `destination`'s output. Needs a single-threaded executor.
asio::awaitable<void> RelayBytes(asio::ip::tcp::socket& source, asio::ip::tcp::socket& destination,
                                 ShapedLink& link);

asio::awaitable<void> SleepUntil(ShapedLink::Clock::time_point time);

}  // namespace tercet
