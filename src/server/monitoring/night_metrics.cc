#include "server/monitoring/night_metrics.h"

#include <regex>

#include "server/monitoring/alert_metrics.h"

namespace tercet {

std::set<std::string> ListAwaitedNodes(const std::vector<std::string>& phrases,
                                       const std::map<std::string, Organization>& organizations) {
  constexpr size_t kMaxPhraseLength = 1000;  // std::regex recurses for each character of a match
  // DescribePeer, "coordinator of ORGANIZATION", or any other word.
  static const std::regex kPattern(R"((?:worker ([\w.-]+) of |(coordinator) of )?([\w-]+))");
  std::set<std::string> nodes;
  for (const std::string& phrase : phrases) {
    const std::string text = phrase.substr(0, kMaxPhraseLength);
    for (std::sregex_iterator match(text.begin(), text.end(), kPattern), end; match != end; ++match) {
      const std::string node = match->str(1) + match->str(2);
      if (organizations.contains(match->str(3)))
        nodes.insert(match->str(3) + (node.empty() ? "" : "/" + node));
    }
  }
  return nodes;
}

std::vector<Metric> NightMetrics::CollectMetrics() {
  Metric deliveries{kMissingDeliveryMetric, "The time since a request first lacked an owner's delivery"};
  for (const auto& [business_date, owner, seconds] : late_owners_.ListAwaitedOwners())
    deliveries.samples.push_back({seconds, {{"business_date", business_date}, {"owner", owner}}});

  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  std::map<std::string, Observation> observations;
  Metric stalls{kStallMetric, "The time without progress of a batch, or of the log, by awaited node"};
  const auto add_stall = [&](const std::string& name, Progress progress,
                             const std::vector<std::string>& phrases) {
    const auto previous = observations_.find(name);
    const bool is_unchanged = previous != observations_.end() && previous->second.progress == progress;
    observations[name] = is_unchanged ? previous->second : Observation{progress, now};
    const std::chrono::duration<double> duration = now - observations[name].first_time;
    std::set<std::string> nodes = ListAwaitedNodes(phrases, context_.federation.organizations);
    if (nodes.empty()) nodes.insert("unknown");
    for (const std::string& node : nodes)
      stalls.samples.push_back({duration.count(), {{"batch", name}, {"waiting_for", node}}});
  };
  const std::string log_stall_reason = context_.log.GetStallReason();
  if (!log_stall_reason.empty()) add_stall("", {context_.log.GetIndex(), 0}, {log_stall_reason});
  Metric slack{kSlackMetric, "The predicted time from the end of an unfinished batch to its deadline"};
  for (const LoggedBatch& batch : status_service_.ListRunningBatches()) {
    const BatchStatus status = status_service_.DescribeBatch(
        batch.original_id.empty() ? batch : context_.GetBatch(batch.original_id));
    const std::map<std::string, std::string> labels = {{"batch", status.batch_id}};
    if (status.IsFinished() || std::ranges::count(slack.samples, labels, &Metric::Sample::labels) > 0)
      continue;
    const auto elapsed_seconds = static_cast<double>(std::time(nullptr) - status.unix_time);
    slack.samples.push_back(
        {static_cast<double>(deadline_seconds_) - elapsed_seconds - status.remaining_seconds.value_or(0),
         labels});
    const auto is_queue = [](const std::string& phrase) { return phrase.ends_with("earlier batches"); };
    // While the log waits for a computing party, the other delays are its effects.
    if (log_stall_reason.empty() && std::ranges::none_of(status.waiting_for, is_queue))
      add_stall(status.batch_id, {status.finished_task_count, status.finished_fraction}, status.waiting_for);
  }
  observations_ = std::move(observations);
  return {deliveries, stalls, slack};
}

}  // namespace tercet
