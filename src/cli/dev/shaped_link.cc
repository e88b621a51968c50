#include "cli/dev/shaped_link.h"

#include <algorithm>
#include <asio/experimental/awaitable_operators.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>
#include <deque>

namespace tercet {
namespace {

using asio::ip::tcp;
using Clock = ShapedLink::Clock;
using Seconds = std::chrono::duration<double>;

// A connection's turn on the link.
constexpr Seconds kChunkDuration(1e-3);
constexpr size_t kMinChunkBytes = 1500;
constexpr size_t kMaxChunkBytes = size_t{256} << 10;
// A connection reserves the link this far ahead, so that a late wake-up does not leave it idle.
constexpr std::chrono::milliseconds kLookahead(5);
// In flight per connection, if the bandwidth is unlimited.
constexpr size_t kMaxWindowBytes = size_t{64} << 20;
constexpr std::chrono::milliseconds kBlockedPollInterval(10);

// Zero at the end of the stream and after an error.
asio::awaitable<size_t> ReadChunk(tcp::socket& source, char* buffer, size_t capacity) {
  std::error_code ignored;
  co_return co_await source.async_read_some(asio::buffer(buffer, capacity),
                                            asio::redirect_error(asio::use_awaitable, ignored));
}

asio::awaitable<void> DeliverChunk(tcp::socket& destination, std::string_view bytes, ShapedLink& link) {
  co_await link.WaitUntilUnblocked();
  link.CountBytes(bytes.size());
  co_await asio::async_write(destination, asio::buffer(bytes), asio::use_awaitable);
}

asio::awaitable<void> RelayDirectly(tcp::socket& source, tcp::socket& destination, ShapedLink& link) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxChunkBytes);
  while (const size_t byte_count = co_await ReadChunk(source, buffer.get(), kMaxChunkBytes)) {
    co_await DeliverChunk(destination, {buffer.get(), byte_count}, link);
  }
}

// The bytes of one connection that are on the link.
class DelayLine {
 public:
  DelayLine(const asio::any_io_executor& executor, ShapedLink& link)
      : link_(link), queue_changed_(executor, Clock::time_point::max()) {
    const LinkShape& shape = link.GetShape();
    if (shape.bytes_per_second == 0) return;
    const auto count_bytes = [&](Seconds duration) {
      return static_cast<size_t>(duration.count() * shape.bytes_per_second);
    };
    chunk_bytes_ = std::clamp(count_bytes(kChunkDuration), kMinChunkBytes, kMaxChunkBytes);
    window_bytes_ = 2 * (count_bytes(shape.delay + kLookahead) + chunk_bytes_);
  }

  asio::awaitable<void> ReadSource(tcp::socket& source) {
    const auto buffer = std::make_unique_for_overwrite<char[]>(chunk_bytes_);
    for (size_t byte_count = 1; byte_count > 0;) {
      while (queued_bytes_ >= window_bytes_) co_await WaitForQueueChange();
      byte_count = co_await ReadChunk(source, buffer.get(), chunk_bytes_);
      co_await link_.WaitUntilUnblocked();
      const Clock::time_point departure_time = link_.ReserveTransmission(byte_count, Clock::now());
      chunks_.push_back({std::string(buffer.get(), byte_count), departure_time + link_.GetShape().delay});
      queued_bytes_ += byte_count;
      queue_changed_.cancel();
      co_await SleepUntil(departure_time - kLookahead);
    }
  }

  asio::awaitable<void> WriteDestination(tcp::socket& destination) {
    while (true) {
      while (chunks_.empty()) co_await WaitForQueueChange();
      const Chunk chunk = std::move(chunks_.front());
      chunks_.pop_front();
      co_await SleepUntil(chunk.arrival_time);
      if (chunk.bytes.empty()) co_return;
      co_await DeliverChunk(destination, chunk.bytes, link_);
      queued_bytes_ -= chunk.bytes.size();
      queue_changed_.cancel();
    }
  }

 private:
  struct Chunk {
    std::string bytes;  // empty at the end of the stream
    Clock::time_point arrival_time;
  };

  asio::awaitable<void> WaitForQueueChange() {
    std::error_code ignored;
    co_await queue_changed_.async_wait(asio::redirect_error(asio::use_awaitable, ignored));
  }

  ShapedLink& link_;
  size_t chunk_bytes_ = kMaxChunkBytes;
  size_t window_bytes_ = kMaxWindowBytes;
  std::deque<Chunk> chunks_;
  size_t queued_bytes_ = 0;
  asio::steady_timer queue_changed_;  // never expires; cancelling it wakes the waiter
};

}  // namespace

Clock::time_point ShapedLink::ReserveTransmission(size_t byte_count, Clock::time_point now) {
  if (shape_.bytes_per_second == 0) return now;
  const Seconds duration(static_cast<double>(byte_count) / shape_.bytes_per_second);
  const std::lock_guard lock(mutex_);
  idle_time_ = std::max(idle_time_, now) + std::chrono::ceil<Clock::duration>(duration);
  return idle_time_;
}

asio::awaitable<void> ShapedLink::WaitUntilUnblocked() const {
  while (is_blocked_) co_await SleepUntil(Clock::now() + kBlockedPollInterval);
}

asio::awaitable<void> RelayBytes(tcp::socket& source, tcp::socket& destination, ShapedLink& link) {
  using asio::experimental::awaitable_operators::operator&&;
  if (link.GetShape() == LinkShape()) {
    co_await RelayDirectly(source, destination, link);
  } else {
    DelayLine line(source.get_executor(), link);
    co_await (line.ReadSource(source) && line.WriteDestination(destination));
  }
  co_await link.WaitUntilUnblocked();
  destination.shutdown(tcp::socket::shutdown_send);
}

asio::awaitable<void> SleepUntil(Clock::time_point time) {
  if (time <= Clock::now()) co_return;
  asio::steady_timer timer(co_await asio::this_coro::executor, time);
  co_await timer.async_wait(asio::use_awaitable);
}

}  // namespace tercet
