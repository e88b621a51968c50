// A worker's priority queue for the messages to one other organization.
//
// The network serves its queue in the order of arrival. The worker therefore keeps only a window of bytes
// unacknowledged, and holds the rest here in the order of their tickets. The link stays full, and the first
// runs advance at little more than its delay per round (journal/link_utilization.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <stop_token>

#include "catalog/federation.h"
#include "runtime/timeouts.h"

namespace tercet {

// Thread-safe. It must outlive the messages' completions.
class LinkQueue {
 public:
  // Call it once, when the message is acknowledged or has failed.
  using Completion = std::function<void(bool is_acknowledged)>;
  // Starts sending. It must not block or throw.
  using Sender = std::function<void(Completion)>;
  using Clock = std::function<RuntimeClock::time_point()>;

  explicit LinkQueue(const Network& network, Clock get_time = RuntimeClock::now);

  // Calls `send` exactly once: when the window has room and no earlier ticket waits, or after a stop request.
  void EnqueueMessage(uint64_t ticket, uint64_t byte_count, std::stop_token stop_token, Sender send);
  // Call it periodically. Messages to a paused worker then stop counting, and stopped ones leave the queue.
  void ExpireMessages();

 private:
  struct QueuedMessage {
    uint64_t byte_count = 0;
    std::stop_token stop_token;
    Sender send;
  };
  struct SentMessage {
    uint64_t byte_count = 0;
    RuntimeClock::time_point send_time;
  };

  void SendMessage(QueuedMessage message, std::unique_lock<std::mutex>& lock);
  // An exception would leave the queue without a sending thread, so it ends the process instead.
  void FillWindow(std::unique_lock<std::mutex>& lock) noexcept;
  void FinishMessage(uint64_t id, bool is_acknowledged);
  void UpdateWindow(const SentMessage& message);

  const Clock get_time_;
  const uint64_t min_window_bytes_;
  const RuntimeClock::duration declared_round_trip_;

  std::mutex mutex_;
  std::multimap<uint64_t, QueuedMessage> queued_messages_;  // by ticket
  std::map<uint64_t, SentMessage> sent_messages_;           // by ID
  uint64_t next_id_ = 0;
  uint64_t unacknowledged_bytes_ = 0;
  bool is_filling_ = false;

  uint64_t window_bytes_;
  double bytes_per_second_ = 0;
  RuntimeClock::duration min_round_trip_ = RuntimeClock::duration::max();
  RuntimeClock::time_point sample_start_time_;
  uint64_t sample_bytes_ = 0;
};

}  // namespace tercet
