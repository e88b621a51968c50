#include "runtime/execution/link_queue.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tercet {
namespace {

// The window is this multiple of the measured bandwidth-delay product, as in BBR (Cardwell and others, ACM
// Queue 14(5), 2016).
constexpr double kWindowGain = 1.4;
// The measured rate is a maximum that decays by this factor in each round trip.
constexpr double kRateDecay = 0.9;
// The window is at least this fraction of the declared link's bandwidth-delay product.
constexpr double kMinWindowFraction = 0.3;
constexpr uint64_t kMinWindowBytes = uint64_t{512} << 10;
// A message of at most this size delays no other, so it does not wait.
constexpr uint64_t kMaxUnqueuedBytes = uint64_t{16} << 10;
constexpr std::chrono::seconds kAcknowledgmentTimeout{1};

double ConvertToSeconds(RuntimeClock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

uint64_t ComputeMinWindowBytes(const Network& network) {
  const auto round_trip_bytes = static_cast<double>(2 * network.delay_ms * network.bandwidth_mbit * 125);
  return std::max(kMinWindowBytes, static_cast<uint64_t>(kMinWindowFraction * round_trip_bytes));
}

}  // namespace

LinkQueue::LinkQueue(const Network& network, Clock get_time)
    : get_time_(std::move(get_time)),
      min_window_bytes_(ComputeMinWindowBytes(network)),
      declared_round_trip_(std::chrono::milliseconds(2 * network.delay_ms)),
      window_bytes_(min_window_bytes_) {}

void LinkQueue::EnqueueMessage(uint64_t ticket, uint64_t byte_count, std::stop_token stop_token,
                               Sender send) {
  QueuedMessage message{byte_count, std::move(stop_token), std::move(send)};
  std::unique_lock lock(mutex_);
  if (byte_count <= kMaxUnqueuedBytes) return SendMessage(std::move(message), lock);
  queued_messages_.emplace(ticket, std::move(message));
  FillWindow(lock);
}

void LinkQueue::ExpireMessages() {
  std::unique_lock lock(mutex_);
  const RuntimeClock::time_point cutoff = get_time_() - kAcknowledgmentTimeout - declared_round_trip_;
  while (!sent_messages_.empty() && sent_messages_.begin()->second.send_time < cutoff)
    unacknowledged_bytes_ -= sent_messages_.extract(sent_messages_.begin()).mapped().byte_count;
  std::vector<Sender> stopped_senders;
  std::erase_if(queued_messages_, [&](const auto& entry) {
    if (!entry.second.stop_token.stop_requested()) return false;
    stopped_senders.push_back(entry.second.send);
    return true;
  });
  FillWindow(lock);
  lock.unlock();
  for (const Sender& send : stopped_senders) send([](bool) {});
}

void LinkQueue::SendMessage(QueuedMessage message, std::unique_lock<std::mutex>& lock) {
  const uint64_t id = next_id_++;
  sent_messages_[id] = {message.byte_count, get_time_()};
  unacknowledged_bytes_ += message.byte_count;
  lock.unlock();
  std::exchange(message.send,
                nullptr)([this, id](bool is_acknowledged) { FinishMessage(id, is_acknowledged); });
  lock.lock();
}

// One thread at a time sends, so that messages which fail at once do not recurse.
void LinkQueue::FillWindow(std::unique_lock<std::mutex>& lock) noexcept {
  if (std::exchange(is_filling_, true)) return;
  while (!queued_messages_.empty() && unacknowledged_bytes_ < window_bytes_)
    SendMessage(std::move(queued_messages_.extract(queued_messages_.begin()).mapped()), lock);
  is_filling_ = false;
}

void LinkQueue::FinishMessage(uint64_t id, bool is_acknowledged) {
  std::unique_lock lock(mutex_);
  if (const auto entry = sent_messages_.extract(id)) {
    unacknowledged_bytes_ -= entry.mapped().byte_count;
    if (is_acknowledged) UpdateWindow(entry.mapped());
  }
  FillWindow(lock);
}

void LinkQueue::UpdateWindow(const SentMessage& message) {
  const RuntimeClock::time_point now = get_time_();
  min_round_trip_ = std::min(min_round_trip_, now - message.send_time);
  const RuntimeClock::duration round_trip = std::max(min_round_trip_, declared_round_trip_);
  sample_bytes_ += message.byte_count;
  if (now - sample_start_time_ < round_trip) return;
  const double sample_rate = static_cast<double>(std::exchange(sample_bytes_, 0)) /
                             ConvertToSeconds(now - std::exchange(sample_start_time_, now));
  bytes_per_second_ = std::max(sample_rate, kRateDecay * bytes_per_second_);
  window_bytes_ = std::max(min_window_bytes_, static_cast<uint64_t>(kWindowGain * bytes_per_second_ *
                                                                    ConvertToSeconds(round_trip)));
}

}  // namespace tercet
