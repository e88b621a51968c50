#include "runtime/execution/link_queue.h"

#include <gmock/gmock.h>

#include <deque>

namespace tercet {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

constexpr uint64_t kMessageBytes = 1'000'000;  // three fill the initial window

class LinkQueueTest : public testing::Test {
 protected:
  void EnqueueMessage(uint64_t ticket, uint64_t byte_count = kMessageBytes, std::stop_token stop_token = {}) {
    queue_.EnqueueMessage(ticket, byte_count, std::move(stop_token),
                          [this, ticket](LinkQueue::Completion finish) {
                            sent_tickets_.push_back(ticket);
                            completions_.push_back(std::move(finish));
                          });
  }

  void AcknowledgeMessages(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      completions_.front()(true);
      completions_.pop_front();
    }
  }

  RuntimeClock::time_point now_;
  LinkQueue queue_{{}, [this] { return now_; }};
  std::vector<uint64_t> sent_tickets_;
  std::deque<LinkQueue::Completion> completions_;
};

TEST_F(LinkQueueTest, EarliestTicketGetsTheWindowAndSmallMessagesDoNotWait) {
  for (const uint64_t ticket : {7, 7, 7, 9, 2, 5}) EnqueueMessage(ticket);
  EnqueueMessage(99, 100);
  EXPECT_THAT(sent_tickets_, ElementsAre(7, 7, 7, 99));
  AcknowledgeMessages(2);
  EXPECT_THAT(sent_tickets_, ElementsAre(7, 7, 7, 99, 2, 5));
}

TEST_F(LinkQueueTest, WindowGrowsWhileTheRoundTripStaysShort) {
  for (size_t index = 0; index < 2000; ++index) EnqueueMessage(1);
  for (size_t round_trip = 0; round_trip < 14; ++round_trip) {
    now_ += milliseconds(60);
    AcknowledgeMessages(completions_.size());
  }
  EXPECT_GT(completions_.size(), 20);
  // The link now carries two messages per round trip.
  for (size_t step = 0; step < 100; ++step) {
    now_ += milliseconds(30);
    AcknowledgeMessages(1);
  }
  EXPECT_EQ(completions_.size(), 3);
}

TEST_F(LinkQueueTest, UnacknowledgedMessagesExpireAndStoppedOnesLeave) {
  const std::stop_source stop_source;
  for (const uint64_t ticket : {1, 1, 1, 2}) EnqueueMessage(ticket);
  EnqueueMessage(3, kMessageBytes, stop_source.get_token());
  stop_source.request_stop();
  queue_.ExpireMessages();
  EXPECT_THAT(sent_tickets_, ElementsAre(1, 1, 1, 3));
  now_ += milliseconds(2000);
  queue_.ExpireMessages();
  EXPECT_THAT(sent_tickets_, ElementsAre(1, 1, 1, 3, 2));
}

TEST_F(LinkQueueTest, MessagesThatFailAtOnceDoNotRecurse) {
  for (size_t index = 0; index < 3; ++index) EnqueueMessage(1);
  size_t failure_count = 0;
  for (size_t index = 0; index < 100'000; ++index) {
    queue_.EnqueueMessage(2, kMessageBytes, {}, [&](const LinkQueue::Completion& finish) {
      ++failure_count;
      finish(false);
    });
  }
  AcknowledgeMessages(1);
  EXPECT_EQ(failure_count, 100'000);
}

}  // namespace
}  // namespace tercet
