#include "log/query_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/error.h"
#include "common/threads.h"
#include "log/deposits.h"
#include "log/member_logs.h"
#include "log/missed_replacement.h"

namespace tercet {

namespace {

using Clock = std::chrono::steady_clock;

bool IsPartyOrStandby(const LogContext& context, const std::string& organization) {
  return std::ranges::count(context.parties, organization) > 0 || organization == context.standby_party;
}

// The replacement that the federation file reflects, if `replica` has yet to commit one.
std::optional<PartyReplacement> FindAwaitedReplacement(const LogContext& context, const LogReplica& replica) {
  const CommitCertificate certificate = replica.GetCertificate();
  if (replica.GetSummary().HasCommittedReplacement()) return std::nullopt;
  return FindMissedReplacement(certificate, context.GetPrefixSigners(certificate));
}

}  // namespace

QueryLog::QueryLog(LogContext context, const std::filesystem::path& directory)
    : context_(std::move(context)), replica_(context_, directory), state_(context_.GetFirstParties()) {
  // The log is then never ready: WatchReplacement reads the replacement, which restarts the services.
  const std::optional<PartyReplacement> awaited = FindAwaitedReplacement(context_, replica_);
  if (awaited) state_.SetParties(awaited->RevertIn(context_.parties));
  if (context_.GetOrganization() == context_.parties[0] && !awaited) {
    sequencer_ = std::make_unique<Sequencer>(context_, replica_);
  }
  if (!context_.standby_party.empty() && !context_.replacement && !awaited &&
      IsPartyOrStandby(context_, context_.GetOrganization()))
    party_monitor_ = std::make_unique<PartyMonitor>(context_, replica_, stop_source_.get_token());
  ApplyCommittedEntries();
}

QueryLog::~QueryLog() { Stop(); }

void QueryLog::Start() {
  last_response_time_ = Clock::now();
  if (sequencer_) sequencer_->Start();
  follower_thread_ = std::jthread([this] { FollowSequencer(); });
  if (party_monitor_) party_monitor_->Start();
  if (context_.replacement || !context_.observe_replacement) return;
  std::vector<std::string> other_members;
  for (const std::string& member : std::views::keys(context_.trust_stores.front().GetCaCertificates())) {
    if (IsPartyOrStandby(context_, member)) {
      replacement_threads_.emplace_back([this, member] { WatchReplacement({member}); });
    } else {
      other_members.push_back(member);
    }
  }
  // Two parties may have lost the vote that named the successor of the third. The other members learn it from
  // those two.
  if (!other_members.empty() && context_.standby_party.empty() &&
      IsPartyOrStandby(context_, context_.GetOrganization()))
    replacement_threads_.emplace_back([this, other_members] { WatchReplacement(other_members); });
}

void QueryLog::Stop() {
  stop_source_.request_stop();
  if (sequencer_) sequencer_->Stop();
}

nlohmann::json QueryLog::HandleRequest(const std::string& sender, const MessageType& type,
                                       const nlohmann::json& request) {
  if (type.name == kProposeStatement.name) {
    Sequencer& sequencer = GetSequencer();
    CheckMembership(sender, 0);
    return sequencer.CommitStatement(request);
  }
  if (type.name == kFollowLog.name) {
    FollowResponse response = GetSequencer().ReadCommitted(request);
    if (!response.entries.empty()) CheckMembership(sender, response.entries.back().position.index);
    return response;
  }
  if (type.name == kGetCommittedIndex.name) return GetSequencer().GetCommittedIndex(sender);
  if (type.name == kDepositStatement.name) {
    replica_.StoreDeposit(request);
    return nullptr;
  }
  if (type.name == kReadReplacement.name) return ReadReplacement(sender, request);
  if (type.name == kAwaitHeartbeat.name) {
    GetSequencer().WaitForHeartbeat();
    return nullptr;
  }
  if (type.name == kProbeReplica.name && !request.is_null() &&
      !(party_monitor_ && party_monitor_->IsLost(request)))
    throw EnvironmentError(fmt::format("{} has not lost {}", context_.GetOrganization(), request.dump()));
  const bool is_from_monitor =
      party_monitor_ && (sender == context_.standby_party ||
                         (type.name == kProbeReplica.name && IsPartyOrStandby(context_, sender)));
  if (sender != context_.parties[0] && !is_from_monitor) {
    throw UserError(fmt::format("only the sequencer, {}, may send {}", context_.parties[0], type.name));
  }
  if (type.name == kProbeReplica.name) {
    ReplicaSummary summary = replica_.GetSummary();
    if (context_.has_live_workers) summary.has_live_workers = context_.has_live_workers();
    summary.standby_party = context_.standby_party;
    return summary;
  }
  if (type.name == kReadDeposits.name) return replica_.ListDeposits();
  if (type.name == kPromiseEpoch.name) return PromiseEpoch(request);
  if (type.name == kReadTail.name) return replica_.ReadEntries(request, replica_.GetSummary().last.index);
  if (type.name == kCertifyPosition.name) {
    const auto certificate = request.get<CommitCertificate>();
    return replica_.CertifyPosition(certificate.epoch, certificate.position);
  }
  Check(type.name == kAppendEntries.name, "the message type does not belong to the log");
  return replica_.AppendEntries(request);
}

// Each party asks for itself, since the members refuse a replaced sequencer that has left.
ReplicaSummary QueryLog::PromiseEpoch(const PromiseRequest& request) {
  const auto check_member = [&](const std::optional<std::string>& member) {
    const std::scoped_lock lock(mutex_);
    if (member) member_with_later_entries_ = member;
    if (!member_with_later_entries_) return;
    throw EnvironmentError(
        fmt::format("it waits for the standby party that {} knows, whose log is longer than the parties'; if "
                    "this lasts, give {} the current federation file and member files, and restart it",
                    *member_with_later_entries_, context_.GetOrganization()));
  };
  check_member(std::nullopt);
  // The `last_index` of an obsolete request may precede later commits.
  if (const ReplicaSummary summary = replica_.GetSummary(); request.needs_member_check &&
                                                            request.incarnation == summary.incarnation &&
                                                            request.epoch > summary.promised_epoch)
    check_member(FindMemberWithLaterEntries(context_, request.last_index, stop_source_.get_token()));
  return replica_.PromiseEpoch(request);
}

nlohmann::json QueryLog::HandleFormerMemberRequest(const std::string& sender, const MessageType& type,
                                                   const nlohmann::json& request) {
  const uint64_t last_index = ReadState([&](const LogState& state) {
    if (!state.GetPolicyChanges().HasLeft(sender))
      throw EnvironmentError(fmt::format("waiting for the policy that readmits {}", sender));
    return state.GetLastRelevantIndex(sender);
  });
  if (type.name == kGetCommittedIndex.name) return last_index;
  FollowResponse response{.has_left = true};
  if (type.name != kReadReplacement.name) {
    Check(type.name == kFollowLog.name, "a former member may not send the message type");
    response = GetSequencer().ReadPrefix(request, last_index);
  }
  if (context_.replacement) response.succession = {context_.replacement->replaced_party, context_.successor};
  return response;
}

// After the loss of its disk, the sequencer first runs its federation file, which may list former members.
void QueryLog::CheckMembership(const std::string& sender, uint64_t index) const {
  if (std::ranges::count(context_.parties, sender) > 0) return;
  if (!WaitForState([&](const LogState& state) { return state.GetIndex() >= index; },
                    context_.timeouts.poll_interval)) {
    const std::string stall_reason = GetStallReason();
    throw EnvironmentError("waiting for " +
                           (stall_reason.empty() ? "the sequencer to apply the log" : stall_reason));
  }
  if (ReadState([&](const LogState& state) { return state.GetPolicyChanges().IsExcluded(sender); }))
    throw EnvironmentError(fmt::format("{} has left the federation", sender));
}

Sequencer& QueryLog::GetSequencer() {
  // A successor that has yet to learn of the replacement becomes the sequencer, so the caller must retry.
  if (!sequencer_) throw EnvironmentError(fmt::format("the log's sequencer is {}", context_.parties[0]));
  return *sequencer_;
}

void QueryLog::FollowSequencer() {
  const std::stop_token stop_token = stop_source_.get_token();
  while (!stop_token.stop_requested()) {
    try {
      FetchEntries();
      if (!IsReady()) SleepFor(context_.timeouts.retry_interval, stop_token);
    } catch (const std::exception& error) {
      {
        const std::scoped_lock lock(mutex_);
        stall_reason_ = error.what();
        last_response_time_ = Clock::now();
      }
      SleepFor(context_.timeouts.retry_interval, stop_token);
    }
  }
}

FollowResponse QueryLog::RequestEntries(const FollowRequest& request) const {
  try {
    return context_.call(context_.parties[0], kFollowLog, request, context_.timeouts.call_timeout,
                         stop_source_.get_token());
  } catch (const std::runtime_error& error) {
    throw EnvironmentError(fmt::format("the log's sequencer at {} ({})", context_.parties[0], error.what()));
  }
}

FollowResponse QueryLog::CollectEntries(
    FollowRequest request, const std::function<FollowResponse(const FollowRequest&)>& request_entries) {
  FollowResponse response;
  std::vector<LogEntry> entries;
  do {
    response = request_entries(request);
    request = {.known = VerifyChain(request.known, response.entries), .is_long_poll = false};
    std::ranges::move(response.entries, std::back_inserter(entries));
  } while (request.known.index < response.certificate.position.index);
  response.entries = std::move(entries);
  return response;
}

FollowResponse QueryLog::ReadReplacement(const std::string& sender, const FollowRequest& request) const {
  // Before a replacement, `sender` may lack the vote that named the standby party.
  if (context_.standby_party.empty() && !replica_.GetSummary().HasCommittedReplacement()) return {};
  FollowResponse response{.certificate = replica_.GetCertificate()};
  if (ReadState([&](const LogState& state) {
        return state.GetIndex() < response.certificate.position.index ||
               state.GetPolicyChanges().IsExcluded(sender);
      }))
    return {};
  response.entries = replica_.ReadEntries(request.known.index + 1, response.certificate.position.index);
  return response;
}

// Also without a standby party: after the loss of its disk, a coordinator may run a policy from before it was
// named.
void QueryLog::WatchReplacement(const std::vector<std::string>& sources) {
  const std::stop_token stop_token = stop_source_.get_token();
  for (size_t index = 0; SleepFor(context_.timeouts.poll_interval, stop_token); ++index) {
    const std::string& source = sources[index % sources.size()];
    try {
      if (GetStallReason().empty()) continue;
      const LogPosition committed = replica_.GetCertificate().position;
      const FollowResponse response = CollectEntries({.known = committed}, [&](const FollowRequest& request) {
        return context_.call(source, kReadReplacement, request, context_.timeouts.call_timeout, stop_token)
            .get<FollowResponse>();
      });
      ObserveSuccession(response.succession);
      if (!response.entries.empty())
        replica_.CommitEntries(committed, response.entries, response.certificate, source);
      ApplyCommittedEntries();
      if (source != context_.parties[0] && source != context_.GetOrganization() &&
          (response.certificate.position.index > 0 || response.has_left))
        has_read_second_source_ = true;
      changed_.notify_all();
    } catch (const std::exception& error) {
      spdlog::debug("event=replacement_not_read source={} cause={:?}", source, error.what());
    }
  }
}

void QueryLog::ObserveSuccession(const Succession& succession) {
  if (succession.replaced_party.empty() || context_.replacement || !context_.observe_succession) return;
  {
    const std::scoped_lock lock(mutex_);
    is_ready_ = false;
  }
  context_.observe_succession(succession);
  throw EnvironmentError(fmt::format("the restart of {} after the replacement of {}",
                                     context_.GetOrganization(), succession.replaced_party));
}

void QueryLog::FetchEntries() {
  if (const auto awaited = IsReady() ? std::nullopt : FindAwaitedReplacement(context_, replica_)) {
    throw EnvironmentError(
        fmt::format("the log's entry that replaces {} with {}, as the federation file does; without such a "
                    "replacement, computing_parties cannot change, so restore the setting",
                    awaited->replaced_party, awaited->successor));
  }
  const LogPosition committed = replica_.GetCertificate().position;
  const bool is_party = std::ranges::count(context_.parties, context_.GetOrganization()) > 0;
  const bool is_reconciled = !is_party || replica_.HasReconciled();
  const FollowResponse response = CollectEntries({.known = committed, .is_long_poll = IsReady()},
                                                 std::bind_front(&QueryLog::RequestEntries, this));
  ObserveSuccession(response.succession);
  const std::vector<LogEntry>& entries = response.entries;
  try {
    if (!entries.empty()) replica_.CommitEntries(committed, entries, response.certificate);
    ApplyCommittedEntries();
  } catch (const std::runtime_error& error) {
    const std::scoped_lock lock(mutex_);
    // Nothing acts on a state that has fallen behind the stored log.
    if (state_.GetIndex() < replica_.GetCertificate().position.index) is_ready_ = false;
    throw EnvironmentError(fmt::format("{} to store and apply the log ({})",
                                       context_.identity.GetPeer().organization, error.what()));
  }
  {
    const std::scoped_lock lock(mutex_);
    // A stalled sequencer may have been replaced, and then lacks the later entries.
    const bool may_be_stale = !is_party && !is_ready_ && !response.stall_reason.empty() &&
                              !context_.standby_party.empty() && !context_.replacement &&
                              !has_read_second_source_;
    const bool is_ready = is_reconciled && !may_be_stale && !IsObsolete();
    if (!std::exchange(is_ready_, is_ready) && is_ready)
      spdlog::info("event=log_ready index={}", state_.GetIndex());
    has_left_ = response.has_left;
    stall_reason_ = response.stall_reason;
    last_response_time_ = Clock::now();
  }
  changed_.notify_all();
}

void QueryLog::ApplyCommittedEntries() {
  const ReplicaSummary summary = replica_.GetSummary();
  const uint64_t committed_index = summary.committed.index;
  const std::scoped_lock lock(mutex_);
  // A later policy may list the successor among its computing parties.
  if (state_.GetIndex() == 0 && summary.HasCommittedReplacement())
    state_.SetParties(summary.replacement_entry.replacement.RevertIn(context_.parties));
  while (state_.GetIndex() < committed_index) {
    const std::vector<LogEntry> entries = replica_.ReadEntries(state_.GetIndex() + 1, committed_index);
    if (entries.empty()) throw EnvironmentError("the log's database lacks a committed entry");
    for (const LogEntry& entry : entries) state_.ApplyEntry(entry);
  }
  if (!IsObsolete()) return;
  is_ready_ = false;
  if (context_.observe_replacement) context_.observe_replacement(state_.GetReplacement().value());
}

bool QueryLog::IsReady() const {
  const std::scoped_lock lock(mutex_);
  return is_ready_;
}

bool QueryLog::HasLeft() const {
  const std::scoped_lock lock(mutex_);
  return has_left_;
}

uint64_t QueryLog::GetIndex() const {
  const std::scoped_lock lock(mutex_);
  return state_.GetIndex();
}

std::string QueryLog::GetStallReason() const {
  const std::scoped_lock lock(mutex_);
  if (Clock::now() - last_response_time_ > 3 * context_.timeouts.poll_interval) {
    return fmt::format("the log's sequencer at {} (no response)", context_.parties[0]);
  }
  return stall_reason_.empty() && !is_ready_ ? "the log's reconciliation" : stall_reason_;
}

void QueryLog::CommitRecord(const Record& record, std::chrono::milliseconds timeout) {
  // Every organization reads a rejected entry too, so this rule must hold before the record leaves.
  for (const std::string& policy_hash : ListUsedPolicies(record)) {
    const auto objection = ReadState([&](const LogState& state) {
      return state.GetPolicyChanges().FindObjection(context_.identity.GetPeer().organization, policy_hash);
    });
    if (objection) throw EnvironmentError(*objection);
  }
  const Statement statement = SignStatement(context_.identity, SerializeRecord(record));
  // A caller repeats a statement that timed out, and each copy would delay the next one further.
  constexpr size_t kSmallStatementBytes = size_t{64} << 10;
  constexpr size_t kMinBytesPerMillisecond = 32;
  const size_t excess_bytes = std::max(statement.text.size(), kSmallStatementBytes) - kSmallStatementBytes;
  CallSequencer(kProposeStatement, statement, timeout,
                std::chrono::milliseconds(excess_bytes / kMinBytesPerMillisecond));
  const std::string statement_id = statement.ComputeId();
  const auto rejection = ReadState([&](const LogState& state) { return state.GetRejection(statement_id); });
  if (rejection) throw UserError(*rejection);
}

void QueryLog::DepositRecord(const RevocationRecord& record, std::chrono::milliseconds timeout) {
  const Statement statement = SignStatement(context_.identity, SerializeRecord(record));
  DepositAtParties(context_, statement, timeout, stop_source_.get_token());
  const std::scoped_lock lock(mutex_);
  own_deposits_.emplace(statement.ComputeId(), statement);
}

void QueryLog::CatchUp(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  if (has_left_) own_deposits_.clear();
  const std::map<std::string, Statement> deposits = own_deposits_;
  lock.unlock();
  for (const auto& [id, statement] : deposits) {
    CallSequencer(kProposeStatement, statement, timeout);
    const std::scoped_lock erase_lock(mutex_);
    own_deposits_.erase(id);
  }
  CallSequencer(kGetCommittedIndex, nullptr, timeout);
}

void QueryLog::CallSequencer(const MessageType& type, const nlohmann::json& request,
                             std::chrono::milliseconds timeout, std::chrono::milliseconds transfer_time) {
  const Clock::time_point deadline = Clock::now() + timeout;
  const auto get_remaining_time = [&] {
    return std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  };
  std::optional<std::string> cause;
  do {
    try {
      const uint64_t index =
          context_.call(context_.parties[0], type, request,
                        std::min(get_remaining_time(), context_.timeouts.call_timeout) + transfer_time,
                        stop_source_.get_token());
      if (WaitForState([&](const LogState& state) { return state.GetIndex() >= index; },
                       get_remaining_time() + transfer_time)) {
        return;
      }
    } catch (const EnvironmentError& error) {
      // An attempt that the deadline has interrupted says less than an earlier one.
      if (!cause || Clock::now() < deadline) cause = error.what();
    }
  } while (SleepFor(context_.timeouts.retry_interval, stop_source_.get_token()) && Clock::now() < deadline);
  const std::string stall_reason = GetStallReason();
  throw EnvironmentError(stall_reason.empty()
                             ? "the log is unavailable: " + cause.value_or("the timeout expired")
                             : "waiting for " + stall_reason);
}

bool QueryLog::WaitForState(const std::function<bool(const LogState&)>& condition,
                            std::chrono::milliseconds timeout) const {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, stop_source_.get_token(), timeout,
                           [&] { return is_ready_ && condition(state_); });
}

}  // namespace tercet
