#include "log/party_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/error.h"
#include "common/threads.h"

namespace tercet {
namespace {

bool IsLogRunning(const LogContext& context, const std::stop_token& stop_token) {
  try {
    context.call(context.parties[0], kAwaitHeartbeat, nullptr, context.timeouts.poll_interval, stop_token);
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace

PartyMonitor::PartyMonitor(const LogContext& context, LogReplica& replica, std::stop_token stop_token)
    : context_(context), replica_(replica), stop_token_(std::move(stop_token)) {}

void PartyMonitor::Start() {
  for (size_t party = 0; party < context_.parties.size(); ++party) {
    if (context_.parties[party] != context_.GetOrganization())
      threads_.emplace_back([this, party] { ProbeParty(party); });
  }
  if (context_.GetOrganization() == context_.standby_party) threads_.emplace_back([this] { RunStandby(); });
}

bool PartyMonitor::IsLost(const std::string& party) const {
  const size_t index = std::ranges::find(context_.parties, party) - context_.parties.begin();
  return index < outage_nanoseconds_.size() &&
         std::chrono::nanoseconds(outage_nanoseconds_[index].load()) >
             context_.timeouts.replacement_timeout + context_.timeouts.poll_interval;
}

std::optional<ReplicaSummary> PartyMonitor::ProbeCoordinator(const std::string& organization,
                                                             std::chrono::milliseconds timeout) const {
  try {
    return context_.call(organization, kProbeReplica, nullptr, timeout, stop_token_).get<ReplicaSummary>();
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

void PartyMonitor::ProbeParty(size_t party) {
  using Clock = std::chrono::steady_clock;
  const LogTimeouts& timeouts = context_.timeouts;
  const auto timeout = std::min(timeouts.call_timeout, timeouts.replacement_timeout);
  bool was_lost = false;
  for (Clock::time_point time = Clock::now(); SleepFor(timeouts.poll_interval, stop_token_);
       time = Clock::now()) {
    const std::optional<ReplicaSummary> summary = ProbeCoordinator(context_.parties[party], timeout);
    is_unreachable_[party] = !summary;
    // While this organization has no workers either, a replacement would gain nothing.
    const auto has_own_workers = [&] {
      const std::optional<ReplicaSummary> own = ProbeCoordinator(context_.GetOrganization(), timeout);
      return own && own->has_live_workers;
    };
    if (summary && (summary->has_live_workers || !has_own_workers())) {
      outage_nanoseconds_[party] = 0;
    } else {
      // An iteration takes longer only if this process was paused.
      outage_nanoseconds_[party] +=
          std::min<std::chrono::nanoseconds>(Clock::now() - time, timeouts.poll_interval + timeout).count();
    }
    const bool is_lost = IsLost(context_.parties[party]);
    if (!std::exchange(was_lost, is_lost) && is_lost)
      spdlog::warn("event=party_lost party={}", context_.parties[party]);
  }
}

void PartyMonitor::RunStandby() {
  std::string last_error;
  do {
    ReconcileRemainingReplicas();
    try {
      // An unreachable party comes first, since the replacement of one without workers needs its signature.
      std::optional<size_t> lost;
      for (size_t party = 0; party < context_.parties.size(); ++party) {
        if (IsLost(context_.parties[party]) && (!lost || (is_unreachable_[party] && !is_unreachable_[*lost])))
          lost = party;
      }
      if (lost) {
        ReplaceParty(context_.parties[*lost]);
      } else if (!replica_.HasReconciled()) {
        // If the three parties still append, no earlier process of this one has certified a replacement.
        context_.call(context_.parties[0], kAwaitHeartbeat, nullptr, context_.timeouts.call_timeout,
                      stop_token_);
        replica_.SetReconciled();
        spdlog::info("event=standby_party_ready");
      }
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        spdlog::info("event=standby_party_waiting cause={:?}", last_error);
    }
  } while (!replica_.GetSummary().HasCommittedReplacement() &&
           SleepFor(context_.timeouts.poll_interval, stop_token_));
}

void PartyMonitor::RunSequencerWithout(const std::string& party,
                                       const std::function<void(Sequencer&)>& run) const {
  LogContext context = context_;
  context.parties = PartyReplacement{party, context_.standby_party}.ApplyTo(context.parties);
  Sequencer sequencer(context, replica_);
  const std::stop_callback stop_sequencer(stop_token_, [&] { sequencer.Stop(); });
  run(sequencer);
}

// Otherwise a second restart would leave too few reconciled replicas for the replacement.
void PartyMonitor::ReconcileRemainingReplicas() {
  // Of the unreachable parties, the one with the longest outage. Another may just have restarted.
  std::optional<size_t> absent;
  for (size_t party = 0; party < context_.parties.size(); ++party) {
    if (is_unreachable_[party] && (!absent || outage_nanoseconds_[party] > outage_nanoseconds_[*absent]))
      absent = party;
  }
  // The epoch would interrupt a log that runs, as it does while only this organization cannot reach a party.
  if (!absent || IsLogRunning(context_, stop_token_) ||
      ProbeCoordinator(context_.parties[*absent], context_.timeouts.poll_interval))
    return;
  RunSequencerWithout(context_.parties[*absent], [&](Sequencer& sequencer) {
    const bool was_ready = replica_.HasReconciled();
    try {
      if (!sequencer.ReconcileReplicas()) return;
    } catch (const std::exception& error) {
      return spdlog::debug("event=replicas_not_reconciled cause={:?}", error.what());
    }
    spdlog::info("event=replicas_reconciled absent_party={}", context_.parties[*absent]);
    if (!was_ready) spdlog::info("event=standby_party_ready");
  });
}

void PartyMonitor::ReplaceParty(const std::string& party) {
  CommitCertificate certificate;
  RunSequencerWithout(party, [&](Sequencer& sequencer) {
    certificate = sequencer.CertifyReplacement({party, context_.standby_party});
  });
  const LogPosition committed = replica_.GetCertificate().position;
  std::vector<LogEntry> entries;
  while (committed.index + entries.size() < certificate.position.index) {
    std::vector<LogEntry> chunk =
        replica_.ReadEntries(committed.index + entries.size() + 1, certificate.position.index);
    if (chunk.empty()) throw EnvironmentError("the log's database lacks a certified entry");
    std::ranges::move(chunk, std::back_inserter(entries));
  }
  replica_.CommitEntries(committed, entries, certificate);
}

}  // namespace tercet
