#include "log/member_logs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "common/error.h"
#include "common/threads.h"

namespace tercet {

std::optional<std::string> FindMemberWithLaterEntries(const LogContext& context, uint64_t last_index,
                                                      const std::stop_token& stop_token) {
  std::vector<std::string> members;
  for (const std::string& member : std::views::keys(context.trust_stores.front().GetCaCertificates())) {
    if (std::ranges::count(context.parties, member) == 0) members.push_back(member);
  }
  const std::chrono::milliseconds retry_duration = 2 * context.timeouts.poll_interval;
  const auto retry_deadline = std::chrono::steady_clock::now() + retry_duration;
  // The first start of a log is rare, so it waits longer for a slow member than a restart does.
  const std::chrono::milliseconds max_timeout = context.timeouts.call_timeout / 2;
  const std::chrono::milliseconds timeout =
      last_index == 0 ? max_timeout : std::min(retry_duration, max_timeout);
  // LogContext::call may raise `timeout` after slow transfers, so a timer enforces it.
  std::stop_source call_stop_source;
  const std::stop_callback stop_calls(stop_token, [&] { call_stop_source.request_stop(); });
  const std::jthread timer([&](const std::stop_token& timer_stop_token) {
    if (SleepFor(timeout, timer_stop_token)) call_stop_source.request_stop();
  });
  // An index beyond any log asks for the certificate alone: entries could outlast `timeout` on a slow link.
  const FollowRequest request{.known = {.index = uint64_t{1} << 62U}};
  std::vector<FollowResponse> responses(members.size());
  RunInParallel(members.size(), [&](size_t index) {
    do {
      try {
        responses[index] =
            context.call(members[index], kReadReplacement, request, timeout, call_stop_source.get_token());
        return;
      } catch (const std::runtime_error& error) {
        spdlog::debug("event=replacement_not_read source={} cause={:?}", members[index], error.what());
      }
    } while (std::chrono::steady_clock::now() < retry_deadline &&
             SleepFor(context.timeouts.retry_interval, call_stop_source.get_token()));
  });
  if (stop_token.stop_requested()) throw EnvironmentError("the log is stopping");
  for (size_t index = 0; index < members.size(); ++index) {
    // A party can leave only after its replacement.
    if (responses[index].has_left || responses[index].certificate.position.index > last_index)
      return members[index];
  }
  return std::nullopt;
}

}  // namespace tercet
