#include "server/failover/voter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>

namespace tercet {
namespace {

const std::string kStateKey = "version1";

// Whether both voters have accepted the same exclusion, and have promised no later term. Then
// no quorum with the excluded voter has decided anything since.
bool HaveEqualExclusion(const VoterState& first, const VoterState& second) {
  const ElectionRecord& record = first.record;
  return !record.exclusion.is_ending && second.record.exclusion == record.exclusion &&
         second.record.term == record.term && first.promised_term == record.term &&
         second.promised_term == record.term;
}

}  // namespace

std::chrono::nanoseconds ReadLeaseClock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Voter::Voter(const std::filesystem::path& directory, std::chrono::milliseconds lease_duration)
    : lease_duration_(lease_duration), store_(directory), lease_end_(ReadLeaseClock() + lease_duration) {
  if (const std::optional<std::string> text = store_.ReadRestorableValue(kStateKey))
    state_ = nlohmann::json::parse(*text);
}

void Voter::RegisterHandlers(Transport& transport, const DiskStateStore& disk) {
  ServeMethod(transport, kPollVoter, [this, &disk](NoBody) {
    Vote vote = PollState();
    vote.disk = disk.GetState();
    return vote;
  });
  ServeMethod(transport, kPromiseTerm, [this](uint64_t term) { return PromiseTerm(term); });
  ServeMethod(transport, kAcceptRecord,
              [this](const ElectionRecord& record) { return AcceptRecord(record); });
}

bool Voter::CatchUp(const std::array<std::optional<VoterState>, kVoterCount>& peer_states) {
  const std::scoped_lock lock(mutex_);
  if (has_caught_up_) return true;
  bool is_complete = std::ranges::count(peer_states, true, &std::optional<VoterState>::has_value) >= 2;
  VoterState merged = state_;
  for (size_t index = 0; index < kVoterCount; ++index) {
    const std::optional<VoterState>& peer = peer_states[index];
    if (!peer) continue;
    const size_t excluded = state_.record.exclusion.voter;
    is_complete |= excluded != kVoterCount && excluded != index && HaveEqualExclusion(state_, *peer);
    merged = {std::max(merged.promised_term, peer->promised_term), std::max(merged.record, peer->record)};
  }
  if (!is_complete) return false;
  if (merged.promised_term != state_.promised_term || merged.record != state_.record) StoreState(merged);
  has_caught_up_ = true;
  return true;
}

void Voter::EndInheritedLease() {
  const std::scoped_lock lock(mutex_);
  if (!has_granted_lease_) lease_end_ = {};
}

Vote Voter::PollState() const {
  const std::scoped_lock lock(mutex_);
  return MakeVote(has_caught_up_ && ReadLeaseClock() >= lease_end_);
}

Vote Voter::PromiseTerm(uint64_t term) {
  const std::scoped_lock lock(mutex_);
  if (!has_caught_up_ || ReadLeaseClock() < lease_end_ || term <= state_.promised_term)
    return MakeVote(false);
  StoreState({term, state_.record});
  return MakeVote(true);
}

Vote Voter::AcceptRecord(const ElectionRecord& record) {
  const std::scoped_lock lock(mutex_);
  if (!has_caught_up_ || record.term < state_.promised_term) return MakeVote(false);
  if (record > state_.record) StoreState({record.term, record});
  has_granted_lease_ = true;
  lease_end_ = ReadLeaseClock() + lease_duration_;
  return MakeVote(true);
}

void Voter::StoreState(const VoterState& state) {
  store_.WriteValue(kStateKey, nlohmann::json(state).dump());
  state_ = state;
}

void RemoveVoterState(const std::filesystem::path& directory) {
  try {
    if (!GetSystemFileSystem().Exists(directory)) return;
    ChecksummedStore(directory).RemoveValue(kStateKey);
    GetSystemFileSystem().Sync(directory);
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=voter_not_removed cause={:?}", error.what());
  }
}

}  // namespace tercet
