#include "log/sequencer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/error.h"
#include "common/threads.h"
#include "log/records.h"

namespace tercet {
namespace {

constexpr size_t kMaxGroupBytes = size_t{4} << 20;

// Runs `function` for the three parties concurrently.
template <typename Function>
auto MapParties(const Function& function) {
  std::array<decltype(function(0)), 3> results;
  RunInParallel(results.size(), [&](size_t party) { results[party] = function(party); });
  return results;
}

int64_t GetUnixTime() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

// Whether a user's command, and not a coordinator's own work, made `record`.
bool IsCommandRecord(const Record& record) {
  if (const auto* drop = std::get_if<DropRecord>(&record)) return !drop->is_abandonment;
  if (const auto* termination = std::get_if<TerminationRecord>(&record)) return !termination->failure;
  return std::holds_alternative<DeliveryRecord>(record) || std::holds_alternative<ApprovalRecord>(record) ||
         std::holds_alternative<RevocationRecord>(record) || std::holds_alternative<BatchRecord>(record) ||
         std::holds_alternative<PolicyRecord>(record) || std::holds_alternative<PurgeRecord>(record);
}

// Whether the log's rules may judge `statement` by an approval of `owner`.
bool DependsOnApprovals(const Statement& statement, const std::string& owner) {
  const Record record = ParseRecord(statement.text);
  const auto* batch = std::get_if<BatchRecord>(&record);
  if (batch == nullptr) return statement.author == owner;
  const auto has_owner = [&](const std::string& table) {
    return !batch->versions.contains(table) || batch->versions.at(table).contains(owner);
  };
  return batch->absent_owners.contains(owner) ||
         std::ranges::any_of(batch->queries, [&](const BatchQuery& query) {
           return query.absent_owners.contains(owner) || std::ranges::any_of(query.tables, has_owner);
         });
}

// Two quorums have two organizations in common. If both have restarted, both may have lost their disks.
bool MayHaveLostReplacement(const std::vector<ReplicaSummary>& probes) {
  return std::ranges::none_of(probes, &ReplicaSummary::HasCommittedReplacement) &&
         std::ranges::count_if(probes, &ReplicaSummary::has_reconciled) < 2;
}

}  // namespace

Sequencer::Sequencer(const LogContext& context, const LogReplica& replica)
    : context_(context), replica_(replica) {}

Sequencer::~Sequencer() { Stop(); }

void Sequencer::Start() {
  thread_ = std::jthread([this] { RunEpochs(stop_source_.get_token()); });
}

void Sequencer::Stop() {
  stop_source_.request_stop();
  ReportStall("the log's sequencer, which is stopping");
}

uint64_t Sequencer::CommitStatement(Statement statement) {
  VerifyStatement(statement, context_.GetCurrentTrust());
  // An unreadable entry would stop every organization.
  const Record record = ParseRecord(statement.text);
  const bool follows_deposits =
      std::holds_alternative<BatchRecord>(record) || std::holds_alternative<ApprovalRecord>(record);
  if (std::holds_alternative<PartyReplacement>(record)) throw UserError("a replacement cannot be proposed");
  return SubmitProposal({std::move(statement), follows_deposits}, IsCommandRecord(record));
}

void Sequencer::WaitForHeartbeat() { SubmitProposal({}, /*is_command=*/false); }

CommitCertificate Sequencer::CertifyReplacement(const PartyReplacement& replacement) {
  const Epoch epoch = StartEpoch(replacement.replaced_party);
  if (epoch.replacement_entry.index > 0) return epoch.first_certificate;
  const LogEntry entry = MakeNextEntry(epoch.last, GetUnixTime(),
                                       SignStatement(context_.identity, SerializeRecord(replacement)));
  const auto signatures = MapParties([&](size_t party) -> std::string {
    return CallParty(party, kAppendEntries,
                     AppendRequest{epoch.replicas[party].incarnation, epoch.number, epoch.last, {entry}});
  });
  return {epoch.number, entry.position, signatures};
}

bool Sequencer::ReconcileReplicas() {
  const std::vector<ReplicaSummary> probes = ProbeReplicas(nullptr);
  if (std::ranges::all_of(probes, &ReplicaSummary::has_reconciled) ||
      std::ranges::any_of(probes, &ReplicaSummary::HasCommittedReplacement))
    return false;
  StartEpoch(nullptr);
  return true;
}

uint64_t Sequencer::SubmitProposal(Proposal proposal, bool is_command) {
  std::future<uint64_t> committed_index;
  {
    const std::scoped_lock lock(mutex_);
    if (!stall_reason_.empty()) throw EnvironmentError("waiting for " + stall_reason_);
    ++proposal_count_;
    if (is_command) last_command_numbers_[proposal.statement.author] = proposal_count_;
    committed_index = proposals_.emplace_back(std::move(proposal)).committed_index.get_future();
  }
  changed_.notify_all();
  try {
    return committed_index.get();
  } catch (const std::future_error&) {
    throw EnvironmentError("the log's epoch ended before the statement was committed");
  }
}

uint64_t Sequencer::GetCommittedIndex(const std::string& organization) {
  std::unique_lock lock(mutex_);
  if (!certificate_) throw EnvironmentError("waiting for " + stall_reason_);
  const uint64_t command_number = last_command_numbers_[organization];
  if (!changed_.wait_for(lock, stop_source_.get_token(), context_.timeouts.poll_interval,
                         [&] { return resolved_count_ >= command_number; }))
    throw EnvironmentError("waiting for the commit of an earlier command of " + organization);
  return certificate_->position.index;
}

FollowResponse Sequencer::ReadCommitted(const FollowRequest& request, uint64_t last_index) {
  FollowResponse response;
  {
    std::unique_lock lock(mutex_);
    if (request.is_long_poll) {
      changed_.wait_for(lock, stop_source_.get_token(), context_.timeouts.poll_interval,
                        [&] { return certificate_ && certificate_->position.index > request.known.index; });
    }
    if (!certificate_ || stop_source_.stop_requested())
      throw EnvironmentError("waiting for " + DescribeStall());
    response.certificate = *certificate_;
    response.stall_reason = DescribeStall();
  }
  const uint64_t committed_index = response.certificate.position.index;
  if (request.known.index > committed_index || replica_.FindPosition(request.known.index) != request.known) {
    throw EnvironmentError(fmt::format(
        "the sequencer's log lacks the follower's entry {}: restore a computing party's log from a backup",
        request.known.index));
  }
  response.entries = replica_.ReadEntries(request.known.index + 1, std::min(committed_index, last_index));
  return response;
}

FollowResponse Sequencer::ReadPrefix(const FollowRequest& request, uint64_t last_index) {
  const bool is_complete = request.known.index >= last_index;
  if (is_complete && request.is_long_poll)
    SleepFor(context_.timeouts.poll_interval, stop_source_.get_token());
  FollowResponse response = ReadCommitted({.known = request.known, .is_long_poll = false}, last_index);
  response.has_left = true;
  response.certificate = {response.certificate.epoch,
                          is_complete ? request.known : replica_.FindPosition(last_index).value()};
  if (is_complete) return response;  // a follower verifies only the certificate of new entries
  response.certificate.signatures = MapParties([&](size_t party) -> std::string {
    return context_.call(context_.parties[party], kCertifyPosition, response.certificate,
                         context_.timeouts.call_timeout, stop_source_.get_token());
  });
  return response;
}

void Sequencer::RunEpochs(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      Epoch epoch = StartEpoch(nullptr);
      PublishCertificate(epoch.first_certificate);
      // Only the new parties append after a replacement.
      if (epoch.replacement_entry.replacement.ApplyTo(context_.parties) != context_.parties)
        return ReportStall("the replacement of " + epoch.replacement_entry.replacement.replaced_party);
      spdlog::info("event=log_epoch epoch={} last_index={}", epoch.number, epoch.last.index);
      while (!stop_token.stop_requested()) CommitNextGroup(epoch);
    } catch (const std::exception& error) {
      ReportStall(error.what());
      SleepFor(context_.timeouts.retry_interval, stop_token);
    }
  }
}

std::vector<ReplicaSummary> Sequencer::ProbeReplicas(const nlohmann::json& lost_party) {
  std::vector<ReplicaSummary> probes(context_.parties.size());
  RunInParallel(probes.size(),
                [&](size_t party) { probes[party] = CallParty(party, kProbeReplica, lost_party); });
  std::string standby_party = context_.standby_party;
  // After the loss of its disk, the sequencer may run a policy from before the standby party was named.
  if (standby_party.empty() && !replica_.HasReconciled())
    standby_party = std::ranges::max(probes, {}, &ReplicaSummary::standby_party).standby_party;
  {
    const std::scoped_lock lock(mutex_);
    standby_party_ = standby_party;
  }
  if (standby_party.empty() || !MayHaveLostReplacement(probes)) return probes;
  if (std::ranges::count(context_.parties, standby_party) > 0) {
    throw EnvironmentError(fmt::format("the fourth organization, since two of {} have restarted without it",
                                       fmt::join(context_.parties, ", ")));
  }
  probes.push_back(CallParty(probes.size(), kProbeReplica, nullptr));
  return probes;
}

Sequencer::Epoch Sequencer::StartEpoch(const nlohmann::json& lost_party) {
  const std::vector<ReplicaSummary> probes = ProbeReplicas(lost_party);
  Epoch epoch{.number = std::ranges::max(probes, {}, &ReplicaSummary::promised_epoch).promised_epoch + 1};
  const uint64_t last_index =
      std::ranges::max(probes, {}, [](const ReplicaSummary& probe) { return probe.last.index; }).last.index;
  // The log of a coordinator that is no party has no epoch. After its copy, the epochs must still exceed
  // those of any backup, which the number of seconds since 1970 does.
  if (epoch.number == 1 && last_index > 0) epoch.number = GetUnixTime();
  // They may also have lost the vote that named the standby party.
  const bool needs_member_check = standby_party_.empty() && !context_.replacement &&
                                  context_.observe_replacement && MayHaveLostReplacement(probes);
  epoch.replicas.resize(probes.size());
  RunInParallel(probes.size(), [&](size_t party) {
    epoch.replicas[party] =
        CallParty(party, kPromiseEpoch,
                  PromiseRequest{probes[party].incarnation, epoch.number, needs_member_check, last_index});
  });
  // Every committed entry is in the longest log of the highest synced epoch, unless all three lost it.
  // A log that ends before another's certificate is an old backup, whatever its epoch.
  uint64_t committed_index = 0;
  for (const ReplicaSummary& replica : epoch.replicas)
    committed_index = std::max(committed_index, replica.committed.index);
  const auto source = std::ranges::max_element(epoch.replicas, {}, [&](const ReplicaSummary& replica) {
    return std::tuple(replica.last.index >= committed_index, replica.synced_epoch, replica.last.index);
  });
  epoch.last = source->last;
  epoch.replacement_entry = source->replacement_entry;
  if (const auto& [index, replacement] = epoch.replacement_entry;
      index > 0 && index < epoch.last.index && replacement.ApplyTo(context_.parties) != context_.parties)
    throw EnvironmentError("the replacement of " + replacement.replaced_party);
  const auto signatures =
      MapParties([&](size_t party) { return CopyLog(epoch, source - epoch.replicas.begin(), party); });
  epoch.first_certificate = {epoch.number, epoch.last, signatures};
  return epoch;
}

std::string Sequencer::CopyLog(const Epoch& epoch, size_t source, size_t target) {
  const ReplicaSummary& replica = epoch.replicas[target];
  AppendRequest request{.incarnation = replica.incarnation,
                        .epoch = epoch.number,
                        .previous = replica.last == epoch.last ? replica.last : replica.committed};
  while (true) {
    request.entries.clear();
    if (request.previous != epoch.last) {
      request.entries = CallParty(source, kReadTail, request.previous.index + 1);
      if (request.entries.empty()) {
        throw EnvironmentError(fmt::format("a repair of the log: {} has committed entries that {} lacks",
                                           context_.parties[target], GetPartyName(source)));
      }
    }
    const LogPosition last = request.entries.empty() ? request.previous : request.entries.back().position;
    request.is_complete = last == epoch.last;
    std::string signature = CallParty(target, kAppendEntries, request);
    if (request.is_complete) return signature;
    request.previous = last;
  }
}

void Sequencer::CommitNextGroup(Epoch& epoch) {
  // Without proposals this is a heartbeat, which detects a restarted party. After an exception, the destroyed
  // promises fail their proposals.
  std::vector<Proposal> proposals = TakeProposals();
  // After the proposals have arrived, and before any replica has them: a later epoch may roll them forward.
  std::vector<Statement> statements;
  if (!epoch.has_read_deposits || std::ranges::any_of(proposals, &Proposal::follows_deposits))
    statements = ReadNewDeposits(epoch, proposals);
  for (Proposal& proposal : proposals) {
    if (!proposal.statement.text.empty()) statements.push_back(std::move(proposal.statement));
  }
  const LogPosition previous = epoch.last;
  std::vector<LogEntry> entries;
  for (Statement& statement : statements) {
    entries.push_back(MakeNextEntry(epoch.last, GetUnixTime(), std::move(statement)));
    epoch.last = entries.back().position;
  }
  const auto signatures = MapParties([&](size_t party) -> std::string {
    return CallParty(party, kAppendEntries,
                     AppendRequest{epoch.replicas[party].incarnation, epoch.number, previous, entries});
  });
  if (!entries.empty()) PublishCertificate({epoch.number, epoch.last, signatures});
  for (Proposal& proposal : proposals) proposal.committed_index.set_value(epoch.last.index);
}

std::vector<Statement> Sequencer::ReadNewDeposits(Epoch& epoch, std::vector<Proposal>& proposals) {
  auto deposits = MapParties(
      [&](size_t party) { return CallParty(party, kReadDeposits, nullptr).get<std::vector<Statement>>(); });
  const bool is_first_read = !std::exchange(epoch.has_read_deposits, true);
  std::vector<Statement> statements;
  for (Statement& deposit : std::views::join(deposits)) {
    if (epoch.deposit_ids.contains(deposit.ComputeId())) continue;
    try {
      VerifyLoggedStatement(deposit, context_.trust_stores);  // otherwise every append would fail
      epoch.deposit_ids.insert(deposit.ComputeId());
      statements.push_back(std::move(deposit));
    } catch (const UserError& error) {
      // Its holders have verified it, so its author may have been told that it binds.
      const std::string cause = fmt::format(
          "a deposited revocation of {0} must commit first, but {1} cannot verify it: {2}; {1} must "
          "save the current member file of {0}, and restart its nodes",
          deposit.author, context_.GetOrganization(), error.what());
      if (is_first_read) spdlog::warn("event=deposit_not_verified cause={:?}", cause);
      std::vector<Proposal> remaining_proposals;
      for (Proposal& proposal : proposals) {
        if (proposal.follows_deposits && DependsOnApprovals(proposal.statement, deposit.author)) {
          proposal.committed_index.set_exception(std::make_exception_ptr(EnvironmentError(cause)));
        } else {
          remaining_proposals.push_back(std::move(proposal));
        }
      }
      proposals = std::move(remaining_proposals);
    }
  }
  return statements;
}

std::vector<Sequencer::Proposal> Sequencer::TakeProposals() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop_source_.get_token(), context_.timeouts.poll_interval,
                    [this] { return !proposals_.empty(); });
  std::vector<Proposal> group;
  for (size_t byte_count = 0; byte_count < kMaxGroupBytes && !proposals_.empty(); proposals_.pop_front()) {
    byte_count += proposals_.front().statement.text.size();
    group.push_back(std::move(proposals_.front()));
  }
  return group;
}

void Sequencer::PublishCertificate(CommitCertificate certificate) {
  {
    const std::scoped_lock lock(mutex_);
    certificate_ = std::move(certificate);
    resolved_count_ = proposal_count_ - proposals_.size();
    if (!stop_source_.stop_requested()) stall_reason_.clear();
  }
  changed_.notify_all();
}

void Sequencer::ReportStall(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  if (reason != stall_reason_ && !stop_source_.stop_requested()) {
    spdlog::info("event=log_stalled waiting_for={:?}", reason);
  }
  stall_reason_ = reason;
  proposals_.clear();
}

std::string Sequencer::DescribeStall() const {
  // A paused party is named long before its call times out.
  const auto threshold = std::chrono::steady_clock::now() - 2 * context_.timeouts.poll_interval;
  for (size_t party = 0; party < call_start_times_.size(); ++party) {
    if (call_start_times_[party] && *call_start_times_[party] < threshold) {
      return fmt::format("the coordinator of {} (no response)", GetPartyName(party));
    }
  }
  return stall_reason_;
}

const std::string& Sequencer::GetPartyName(size_t party) const {
  return party < context_.parties.size() ? context_.parties[party] : standby_party_;
}

nlohmann::json Sequencer::CallParty(size_t party, const MessageType& type, const nlohmann::json& request) {
  const auto set_start_time = [&](std::optional<std::chrono::steady_clock::time_point> time) {
    const std::scoped_lock lock(mutex_);
    call_start_times_[party] = time;
  };
  set_start_time(std::chrono::steady_clock::now());
  try {
    nlohmann::json response = context_.call(GetPartyName(party), type, request,
                                            context_.timeouts.call_timeout, stop_source_.get_token());
    set_start_time(std::nullopt);
    return response;
  } catch (const std::exception& error) {
    set_start_time(std::nullopt);
    throw EnvironmentError(fmt::format("the coordinator of {} ({})", GetPartyName(party), error.what()));
  }
}

}  // namespace tercet
