#include "server/failover/election.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

#include "common/threads.h"

namespace tercet {
namespace {

constexpr size_t kMajority = 2;
constexpr int kMissedVotesForExclusion = 3;

// Outlives the request, since the third vote may arrive later.
struct Tally {
  void AddVote(const Vote& vote, bool is_excluded = false) {
    const std::scoped_lock lock(mutex);
    ++vote_count;
    granted_count += vote.is_granted && !is_excluded ? 1 : 0;
    latest = std::max(latest, vote.state.record);
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  size_t vote_count = 0;
  size_t granted_count = 0;
  ElectionRecord latest;
};

// A failed call counts as a refusal.
Vote DecodeVote(const std::exception_ptr& error, const Message& response) {
  try {
    return error ? Vote{} : ConvertBody<Vote>(DecodeBody(response.payload));
  } catch (const std::exception&) {
    return {};
  }
}

template <typename Value>
void RaiseValue(std::atomic<Value>& value, Value minimum) {
  for (Value known = value; known < minimum && !value.compare_exchange_weak(known, minimum);) continue;
}

}  // namespace

Election::Election(Transport& transport, Voter& own_voter, DiskStateStore& own_disk,
                   std::vector<std::string> voter_addresses, size_t own_index,
                   std::chrono::milliseconds lease_duration)
    : transport_(transport),
      own_voter_(own_voter),
      own_disk_(own_disk),
      voter_addresses_(std::move(voter_addresses)),
      own_index_(own_index),
      lease_duration_(lease_duration) {}

Endpoint Election::GetVoterEndpoint(size_t index) const {
  return {transport_.GetIdentity().GetPeer().organization, voter_addresses_.at(index)};
}

std::optional<ElectionRecord> Election::CollectVotes(const MessageType& type, const nlohmann::json& request,
                                                     std::chrono::milliseconds timeout, const Vote& own_vote,
                                                     size_t excluded_voter) {
  const auto tally = std::make_shared<Tally>();
  RaiseValue(observations_->highest_term, own_vote.state.promised_term);
  tally->AddVote(own_vote);
  for (size_t index = 0; index < voter_addresses_.size(); ++index) {
    if (index == own_index_) continue;
    const bool reads_disk = index == GetPeerIndex() && type.name == kPollVoter.type.name;
    transport_.CallAsync(GetVoterEndpoint(index), type, EncodeBody(request),
                         [tally, index, excluded_voter, reads_disk, observations = observations_](
                             const std::exception_ptr& error, const Message& response) {
                           const Vote vote = DecodeVote(error, response);
                           RaiseValue(observations->highest_term, vote.state.promised_term);
                           if (reads_disk && vote.has_caught_up)
                             observations->peer_disk = std::make_shared<const DiskState>(vote.disk);
                           std::atomic<int>& missed_count = observations->missed_vote_counts[index];
                           missed_count =
                               vote.has_caught_up ? 0 : std::min(missed_count + 1, kMissedVotesForExclusion);
                           tally->AddVote(vote, index == excluded_voter);
                         },
                         {.timeout = timeout});
  }
  std::unique_lock lock(tally->mutex);
  tally->changed.wait(lock, [&] {
    return tally->granted_count >= kMajority || tally->vote_count == voter_addresses_.size();
  });
  return tally->granted_count >= kMajority ? std::optional(tally->latest) : std::nullopt;
}

// Orders two eligible coordinators, neither of which is outdated. The ledger only grows, so its size decides
// between disks without versions. `peer_disk` is null unless the other coordinator has just answered.
int Election::GetRequiredPollCount(const ElectionRecord& latest, const DiskState* peer_disk,
                                   bool has_resigned) const {
  if (!latest.is_mirror_current) return 1;
  const bool is_holder = latest.holder == own_index_;
  if (is_holder && has_resigned) return 14;
  if (peer_disk != nullptr && peer_disk->ledger_bytes > own_disk_.GetState().ledger_bytes) return 10;
  return is_holder ? 6 : 2;
}

void Election::CatchUpOwnVoter(const std::stop_token& stop_token) {
  std::array<bool, kVoterCount> is_reported{};
  do {
    std::array<std::optional<VoterState>, kVoterCount> peer_states;
    std::optional<DiskState> peer_disk;
    std::atomic<int> idle_peer_count = 0;
    RunInParallel(kVoterCount, [&](size_t index) {
      if (index == own_index_) return;
      try {
        const Vote vote = CallMethod(transport_, GetVoterEndpoint(index), kPollVoter, nullptr,
                                     {GetCallTimeout(), stop_token});
        peer_states[index] = vote.state;
        if (own_index_ != kWitnessIndex && index == GetPeerIndex()) peer_disk = vote.disk;
        if (!vote.has_granted_lease) ++idle_peer_count;
      } catch (const std::runtime_error& error) {
        if (!std::exchange(is_reported[index], true))
          spdlog::info("event=voter_awaited voter={} cause={:?}", kVoterNames.at(index), error.what());
      }
    });
    if (idle_peer_count == 2) own_voter_.EndInheritedLease();
    try {
      // First, since after CatchUp a restart may do without the other coordinator.
      if (peer_disk) own_disk_.CompareWithPeer(*peer_disk);
      if (own_voter_.CatchUp(peer_states)) return spdlog::info("event=voter_caught_up");
    } catch (const EnvironmentError& error) {
      if (!std::exchange(is_reported[own_index_], true))
        spdlog::warn("event=voter_not_stored cause={:?}", error.what());
    }
  } while (SleepFor(GetPollInterval(), stop_token));
}

std::optional<ElectionRecord> Election::AcquireTerm(const std::stop_token& stop_token, bool has_resigned) {
  observations_->peer_disk = nullptr;
  const auto collect_votes = [&](const MessageType& type, const nlohmann::json& request,
                                 std::chrono::milliseconds timeout, const Vote& own_vote) {
    return CollectVotes(type, request, timeout, own_vote, own_vote.state.record.exclusion.voter);
  };
  // A promise ends the holder's term, so a poll precedes it.
  for (int poll_count = 0; SleepFor(GetPollInterval(), stop_token);) {
    std::optional<ElectionRecord> latest =
        collect_votes(kPollVoter.type, nullptr, GetPollInterval(), own_voter_.PollState());
    try {
      const std::shared_ptr<const DiskState> peer_disk = observations_->peer_disk.exchange(nullptr);
      if (peer_disk) own_disk_.CompareWithPeer(*peer_disk);
      const bool is_candidate = latest && latest->IsEligible(own_index_) &&
                                !(own_disk_.IsOutdated() && latest->IsEligible(GetPeerIndex()));
      poll_count = is_candidate ? poll_count + 1 : 0;
      if (!latest || poll_count < GetRequiredPollCount(*latest, peer_disk.get(), has_resigned)) continue;
      poll_count = 0;
      const uint64_t term = std::max(GetHighestTerm(), own_disk_.GetState().version.term) + 1;
      const Vote own_vote = own_voter_.PromiseTerm(term);
      if (!own_vote.is_granted) continue;
      latest = collect_votes(kPromiseTerm.type, term, GetCallTimeout(), own_vote);
      if (!latest || !latest->IsEligible(own_index_)) continue;
      // Until the first write, the other coordinator stays eligible in case this one fails to start.
      return ElectionRecord{.term = term,
                            .holder = own_index_,
                            .is_mirror_current = latest->is_mirror_current,
                            .exclusion = {latest->exclusion.voter}};
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=election_failed cause={:?}", error.what());
    }
  }
  return std::nullopt;
}

DiskState Election::PollPeerDisk() {
  const Vote vote = CallMethod(transport_, GetVoterEndpoint(GetPeerIndex()), kPollVoter, nullptr,
                               {.timeout = GetCallTimeout()});
  own_disk_.CompareWithPeer(vote.disk);
  return vote.disk;
}

bool Election::WriteRecord(const ElectionRecord& record) {
  Vote own_vote;
  try {
    own_vote = own_voter_.AcceptRecord(record);
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=voter_not_stored cause={:?}", error.what());
  }
  RaiseValue(observations_->highest_term, own_vote.state.promised_term);
  return own_vote.is_granted &&
         CollectVotes(kAcceptRecord.type, record, GetCallTimeout(), own_vote, record.exclusion.voter);
}

void Election::CheckVoters() const {
  RunInParallel(voter_addresses_.size(), [&](size_t index) {
    Vote vote;
    try {
      vote =
          CallMethod(transport_, GetVoterEndpoint(index), kPollVoter, nullptr, {.timeout = GetCallTimeout()});
    } catch (const std::runtime_error& error) {
      throw EnvironmentError(
          fmt::format("voters.{} is unreachable: {}", kVoterNames.at(index), error.what()));
    }
    if (!vote.has_caught_up || own_voter_.PollState().state.record.exclusion.voter == index)
      throw EnvironmentError(fmt::format("voters.{} is catching up", kVoterNames.at(index)));
  });
}

Leadership::Leadership(Election& election, const ElectionRecord& first_record)
    : election_(election), term_(first_record.term), record_(first_record) {
  if (!RenewLease()) return;
  renewal_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!end_source_.stop_requested() && SleepFor(election_.GetPollInterval(), stop_token)) {
      while (RenewLease() && AdvanceExclusion()) continue;
    }
  });
}

bool Leadership::AdvanceExclusion() {
  const std::scoped_lock lock(mutex_);
  VoterExclusion next = record_.exclusion;
  if (next.is_ending) {
    next = {};
  } else if (next.voter != kVoterCount) {
    next.is_ending = election_.GetMissedVoteCount(next.voter) == 0;
  } else {
    for (size_t voter = 0; voter < kVoterCount; ++voter) {
      if (election_.GetMissedVoteCount(voter) >= kMissedVotesForExclusion)
        next = {voter, record_.sequence_number + 1};
    }
  }
  if (std::exchange(record_.exclusion, next) == next) return false;
  ++record_.sequence_number;
  return true;
}

bool Leadership::HasLease() const {
  return ReadLeaseClock() < lease_end_.load() && !end_source_.stop_requested();
}

bool Leadership::RenewLease() {
  std::unique_lock lock(mutex_);
  const ElectionRecord record = record_;
  lock.unlock();
  const std::chrono::nanoseconds start_time = ReadLeaseClock();
  const bool is_accepted = election_.WriteRecord(record);
  const bool is_superseded = election_.GetHighestTerm() > term_;
  if (is_superseded || (!is_accepted && start_time >= lease_end_.load())) {
    if (end_source_.request_stop()) {
      spdlog::warn("event=term_ended term={} cause={:?}", term_,
                   is_superseded ? "a voter has promised a higher term" : "no majority renews the lease");
    }
    return false;
  }
  if (is_accepted) RaiseValue(lease_end_, start_time + election_.GetLeaseDuration() * 3 / 4);
  return is_accepted;
}

ElectionRecord Leadership::GetRecord() {
  const std::scoped_lock lock(mutex_);
  return record_;
}

bool Leadership::TryResign() {
  if (!GetRecord().IsEligible(election_.GetPeerIndex()) || !RenewLease()) return false;
  if (end_source_.request_stop())
    spdlog::warn("event=term_ended term={} cause=\"this coordinator cannot serve\"", term_);
  return true;
}

void Leadership::SetMirrorCurrent(bool is_current) {
  std::unique_lock lock(mutex_);
  bool is_stored = std::exchange(record_.is_mirror_current, is_current) == is_current;
  if (!is_stored) ++record_.sequence_number;
  lock.unlock();
  while (!is_stored && !end_source_.stop_requested()) {
    is_stored = RenewLease();
    if (!is_stored) SleepFor(election_.GetPollInterval(), GetEndToken());
  }
  if (end_source_.stop_requested())
    throw EnvironmentError(fmt::format("this coordinator's term {} has ended", term_));
}

}  // namespace tercet
