#include "server/coordinator/policy/policy_service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "catalog/ca_certificate.h"
#include "catalog/policy_change.h"
#include "common/crypto.h"
#include "common/threads.h"
#include "net/certificate_authority.h"
#include "server/api/worker_protocol.h"
#include "server/coordinator/policy/policy_lookup.h"
#include "server/coordinator/policy/policy_selection.h"
#include "server/coordinator/policy/standby_files.h"

namespace tercet {
namespace {

constexpr size_t kIdLength = 12;
constexpr std::chrono::seconds kCarryOverRetryInterval{10};
constexpr std::chrono::seconds kStandbyPartyPollInterval{1};
constexpr std::chrono::seconds kRestartHoldExtension{3};
constexpr std::chrono::seconds kMaxRestartHold{30};

// Until then, no carry-over is logged.
bool HasOtherPolicy(const LogState& state, const std::string& policy_hash) {
  return state.GetPolicyChanges().HasChanges() ||
         std::ranges::any_of(
             state.GetSnapshots(),
             [&](const auto& entry) { return entry.second.record->policy_hash != policy_hash; }) ||
         std::ranges::any_of(state.GetApprovals().ListApprovals(""),
                             [&](const Approval* approval) { return approval->policy_hash != policy_hash; });
}

std::string FormatCandidates(const CarryOverCandidates& candidates) {
  std::string text = fmt::format("{}", std::views::keys(candidates.snapshots));
  for (const Approval& approval : candidates.approvals)
    text += fmt::format("\n{} {} {} {}", approval.query.sql_hash, approval.recipient, approval.policy_hash,
                        approval.base_index);
  return text;
}

// The nodes would start with these mistakes, but never reach `joiner`.
void CheckJoinerIsReachable(const Organization& joiner, const Federation& current, const Federation& next) {
  if (!IsCaCertificate(joiner.ca_certificate)) {
    throw UserError(
        fmt::format("organizations.{}.ca_certificate is not the certificate of a CA; use that organization's "
                    "member file, or its ca.crt",
                    joiner.name));
  }
  for (const auto& [name, organization] : next.organizations) {
    const Organization& other =
        current.organizations.contains(name) ? current.organizations.at(name) : organization;
    if (name != joiner.name && other.coordinator_address == joiner.coordinator_address) {
      throw UserError(
          fmt::format("organizations.{}.address is {}, the address of {}; each coordinator needs its own",
                      joiner.name, joiner.coordinator_address, name));
    }
  }
}

// A CA can sign for each organization that lists it, also as a retired one.
void CheckJoinerHasOwnAuthority(const Organization& joiner, const Federation& current,
                                const Federation& next) {
  for (const auto& [name, organization] : next.organizations) {
    const Organization& other =
        current.organizations.contains(name) ? current.organizations.at(name) : organization;
    const auto is_shared = [&](const std::string& certificate) {
      return IsSameAuthority(certificate, joiner.ca_certificate);
    };
    if (name == joiner.name ||
        (!is_shared(other.ca_certificate) && std::ranges::none_of(other.retired_ca_certificates, is_shared)))
      continue;
    throw UserError(
        fmt::format("organizations.{0}.ca_certificate has the key of a CA of {1}, and could certify nodes of "
                    "both; {0} needs an issuing CA of its own",
                    joiner.name, name));
  }
}

void CheckPartiesAreKept(const Federation& current, const Federation& next) {
  // This lets the replaced party leave the federation.
  if (current.replacement && next.computing_parties == current.computing_parties &&
      next.standby_party.empty())
    return;
  if (next.computing_parties != current.declared_parties)
    throw UserError(
        "computing_parties cannot change: those organizations hold the log and the output shares");
  if (next.standby_party != current.standby_party && (current.replacement || !current.standby_party.empty()))
    throw UserError("standby_party cannot change once it is named: it takes part in the log's quorums");
}

}  // namespace

PolicyService::PolicyService(const CoordinatorContext& context, const Answers& answers, PolicySource source)
    : context_(context),
      answers_(answers),
      source_(std::move(source)),
      running_(MakePolicyDocument(context.federation)),
      former_recipients_(context, source_) {
  ServeEarlierPolicies(context_);
  if (context.federation.standby_party.empty())
    standby_party_thread_ = std::jthread(std::bind_front(&PolicyService::FollowStandbyParty, this));
  // After a takeover, the stored log is ahead of this machine's policy. FollowAdoptions would wait for a
  // stalled log, and so would revocations and stored answers.
  if (context.federation.organizations.at(context.organization).standby_address.empty()) return;
  context.log.ReadState([&](const LogState& state) {
    if (const PolicyDocument* due = FindDuePolicy(state)) source_.request_restart(*due);
  });
}

const PolicyDocument* PolicyService::FindDuePolicy(const LogState& state) const {
  const std::vector<const PolicyDocument*> policies =
      ListSelectedPolicies(state.GetPolicyChanges(), context_.organization, source_, running_);
  // After the loss of its disk, a coordinator may first have to finish the batches of an intermediate policy.
  const PolicyDocument* due =
      *std::find_if(policies.begin(), policies.end() - 1, [&](const PolicyDocument* policy) {
        return FindRemainingWork(state, context_.organization, policy->policy_hash, std::time(nullptr))
            .has_value();
      });
  if (!NeedsRestart(context_.federation, *due)) return nullptr;
  const auto now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(hold_mutex_);
  if (!hold_deadline_) hold_deadline_ = now + kMaxRestartHold;
  return now < *hold_deadline_ && (hold_count_ > 0 || now < hold_end_time_) ? nullptr : due;
}

void PolicyService::FollowStandbyParty(const std::stop_token& stop_token) const {
  while (SleepFor(kStandbyPartyPollInterval, stop_token) && !context_.log.IsReady()) {
    try {
      const auto [due, has_replacement] = context_.log.ReadState([&](const LogState& state) {
        const PolicyDocument* policy = FindDuePolicy(state);
        return std::pair(policy == nullptr ? std::nullopt : std::optional(*policy),
                         state.GetReplacement().has_value());
      });
      if (due && (has_replacement || !ParsePolicyDocument(*due).standby_party.empty()))
        return source_.request_restart(*due);
    } catch (const std::exception& error) {
      spdlog::warn("event=policy_not_read cause={:?}", error.what());
    }
  }
}

std::shared_ptr<void> PolicyService::HoldRestart() {
  const std::scoped_lock lock(hold_mutex_);
  ++hold_count_;
  return {nullptr, [this](void* /*pointer*/) {
            const std::scoped_lock release_lock(hold_mutex_);
            --hold_count_;
            hold_end_time_ = std::chrono::steady_clock::now() + kRestartHoldExtension;
          }};
}

bool PolicyService::IsRestartDue() const {
  return context_.log.ReadState([&](const LogState& state) { return FindDuePolicy(state) != nullptr; });
}

void PolicyService::FollowAdoptions() {
  const std::optional<PolicyDocument> due = context_.log.ReadState([&](const LogState& state) {
    const PolicyDocument* policy = FindDuePolicy(state);
    return policy == nullptr ? std::nullopt : std::optional(*policy);
  });
  if (due) {
    source_.request_restart(*due);
    throw EnvironmentError("the coordinator is restarting with the new policy");
  }
  if (context_.log.HasLeft()) return;
  former_recipients_.UpdateAccess();
  if (context_.log.ReadState(
          [&](const LogState& state) { return state.GetPolicyChanges().HasLeft(context_.organization); }))
    ConfirmDeparture();
  CarryOver();
}

void PolicyService::CarryOver() {
  const std::string& policy_hash = running_.policy_hash;
  CarryOverRecord record{.policy_hash = policy_hash, .organizations = ListOrganizations()};
  const bool has_changes =
      context_.log.ReadState([](const LogState& state) { return state.GetPolicyChanges().HasChanges(); });
  const std::string present_file_hash =
      has_changes ? source_.file->ReadPolicyHash() : source_.file_policy.policy_hash;
  CarryOverCandidates candidates;
  bool is_activated = false;
  const bool is_needed = context_.log.ReadState([&](const LogState& state) {
    const PolicyChanges& changes = state.GetPolicyChanges();
    const std::vector<const PolicyDocument*> policies =
        ListSelectedPolicies(changes, context_.organization, source_, running_);
    if (!HasOtherPolicy(state, policy_hash) || policies.back()->policy_hash != policy_hash) return false;
    const PolicyActivation& activation = changes.GetActivation(context_.organization);
    // An edit of the file counts as a replacement at the next start, unless it has the running policy or
    // precedes an adoption.
    if (present_file_hash == policy_hash || policies.size() > 1) {
      record.file_policy_hash = present_file_hash;
    } else {
      record.file_policy_hash = source_.file->HasSeenPolicy(activation.file_policy_hash)
                                    ? activation.file_policy_hash
                                    : source_.file_policy.policy_hash;
    }
    std::set<std::string> dissenting_parties = changes.ListDissentingParties(policy_hash);
    dissenting_parties.erase(context_.organization);
    // An adoption that a replaced file overrides must be answered too, or the others would wait for its
    // policy.
    const std::span<const PolicyAdoption> adoptions = changes.ListAdoptions(context_.organization);
    const bool is_same_policy = activation.policy_hash == policy_hash &&
                                (adoptions.empty() || adoptions.back().log_index <= activation.base_index);
    record.base_index = state.GetIndex();
    record.is_settled = dissenting_parties.empty() || (is_same_policy && activation.is_settled);
    is_activated = is_same_policy && activation.file_policy_hash == record.file_policy_hash &&
                   activation.is_settled == record.is_settled;
    candidates = ListCarryOverCandidates(state, context_.organization, policy_hash);
    return true;
  });
  if (!is_needed) return;
  // A snapshot or approval that was in transit during the restart can be logged at any later time.
  std::string state_text = FormatCandidates(candidates);
  const auto now = std::chrono::steady_clock::now();
  if (is_activated && state_text == judged_state_ && (!retry_time_ || now < *retry_time_)) return;
  CarryOverVerdicts verdicts = JudgeCandidates(context_, candidates);
  record.versions = std::move(verdicts.versions);
  record.approvals = std::move(verdicts.approvals);
  if (record.is_settled) record.ended_approvals = std::move(verdicts.judged_approvals);
  if (!is_activated || !record.versions.empty() || !record.approvals.empty() ||
      !record.ended_approvals.empty())
    context_.log.CommitRecord(record, kLogTimeout);
  if (!verdicts.is_complete && !retry_time_)
    spdlog::warn(
        "event=carry_over_incomplete cause=\"no coordinator has the policy of a snapshot or approval, or the "
        "log lacks an approved text\"");
  judged_state_ = std::move(state_text);
  retry_time_ = verdicts.is_complete ? std::nullopt : std::optional(now + kCarryOverRetryInterval);
  const std::scoped_lock lock(mutex_);
  unjudged_versions_ = std::move(verdicts.unjudged_versions);
}

void PolicyService::ConfirmDeparture() const {
  DepartureRecord record;
  const std::string& sequencer = context_.federation.computing_parties[0];
  const bool is_awaited = context_.log.ReadState([&](const LogState& state) {
    record.base_index = state.GetIndex();
    const std::span<const PolicyAdoption> adoptions = state.GetPolicyChanges().ListAdoptions(sequencer);
    return !adoptions.empty() &&
           state.GetPolicyChanges().GetDepartureIndex(context_.organization) < adoptions.back().log_index &&
           FindRemainingWork(state, sequencer, running_.policy_hash, std::time(nullptr));
  });
  if (!is_awaited) return;
  const std::vector<LoggedBatch> batches = context_.ListBatches(
      [&](const LoggedBatch& batch) { return batch.record->recipient == context_.organization; });
  const auto is_opened = [&](const CommittedOutput& output) {
    QueryStatus status;
    answers_.FillStatus(*output.batch, output.query, status);
    return status.state != QueryState::kRunning;
  };
  const auto has_ended = [&](const LoggedBatch& batch) {
    return batch.IsFinished() || batch.record->policy_hash != running_.policy_hash;
  };
  if (!batches.empty() && std::ranges::all_of(batches, has_ended) &&
      std::ranges::all_of(ListCommittedOutputs(batches), is_opened))
    context_.log.CommitRecord(record, kLogTimeout);
}

std::optional<PolicyDocument> PolicyService::FindSuccessor(const std::string& policy_hash) const {
  std::set<std::string> predecessors = {running_.policy_hash};
  context_.log.ReadState([&](const LogState& state) {
    predecessors.insert(state.GetPolicyChanges().GetActivation(context_.organization).file_policy_hash);
    for (const PolicyAdoption& adoption :
         std::views::reverse(state.GetPolicyChanges().ListAdoptions(context_.organization))) {
      if (predecessors.contains(adoption.vote.document.policy_hash))
        predecessors.insert(adoption.vote.previous_hash);
    }
  });
  if (policy_hash == running_.policy_hash || !predecessors.contains(policy_hash)) return std::nullopt;
  return running_;
}

std::map<std::string, Organization> PolicyService::ListFormerMembers() const {
  std::map<std::string, Organization> members;
  const auto add_member = [&](const Organization& organization) {
    Organization& member =
        members.try_emplace(organization.name, Organization{organization.name}).first->second;
    AddFormerCertificates(member, organization);
    if (!organization.coordinator_address.empty())
      member.former_addresses.insert(organization.coordinator_address);
  };
  const auto add_members = [&](const std::map<std::string, Organization>& organizations) {
    for (const auto& [name, organization] : organizations) {
      if (!running_.organizations.contains(name)) add_member(organization);
    }
  };
  add_members(source_.file_policy.organizations);
  // This organization may have joined after one left.
  std::set<std::string> voters(context_.federation.computing_parties.begin(),
                               context_.federation.computing_parties.end());
  voters.insert(context_.organization);
  context_.log.ReadState([&](const LogState& state) {
    for (const std::string& voter : voters) {
      for (const PolicyAdoption& adoption : state.GetPolicyChanges().ListAdoptions(voter)) {
        add_members(adoption.vote.document.organizations);
        add_members(adoption.vote.leaving_organizations);
      }
    }
    // One that left through replaced files is in no vote.
    for (const auto& [version, snapshot] : state.GetSnapshots())
      add_members({{snapshot.owner, {snapshot.owner}}});
    for (const std::string& recipient : state.GetRecipients()) add_members({{recipient, {recipient}}});
  });
  for (const auto& [name, organization] : members)
    add_member(LoadMemberFile(source_.file->GetDirectory(), name));
  return members;
}

// The ID follows from what takes effect, so every voter derives the same from its own copy of the files.
PolicyRecord PolicyService::MakeRecord(const PolicyDocument& document) const {
  const Federation& current = context_.federation;
  const Federation next = ParseUntrustedPolicy(document, current);
  if (next.policy_hash == current.policy_hash) throw UserError("the federation already runs this policy");
  CheckPartiesAreKept(current, next);
  PolicyRecord record{.previous_hash = current.policy_hash, .document = MakePolicyDocument(next)};
  std::string text = fmt::format("tercet policy change 1\n{}\n{}\n", current.policy_hash, next.policy_hash);
  for (auto& [name, organization] : record.document.organizations) {
    if (current.organizations.contains(name)) {
      record.voters.insert(name);
      organization = current.organizations.at(name);
      continue;
    }
    std::ignore = TrustStore(std::map<std::string, std::string>{{name, organization.ca_certificate}});
    CheckJoinerHasOwnAuthority(organization, current, next);
    for (const std::string& certificate : organization.retired_ca_certificates)
      std::ignore = TrustStore(std::map<std::string, std::string>{{name, certificate}});
    if (organization.coordinator_address.empty())
      throw UserError(fmt::format("organizations.{}.address is missing", name));
    CheckJoinerIsReachable(organization, current, next);
    // Each voter adds the CAs under which it knew a returning organization, so they are no part of the ID.
    Organization current_keys = organization;
    current_keys.retired_ca_certificates.clear();
    current_keys.former_addresses.clear();
    text += nlohmann::json(current_keys).dump();
  }
  for (const auto& [name, organization] : current.organizations) {
    if (!next.organizations.contains(name)) record.leaving_organizations[name] = organization;
  }
  record.change_id = ComputeSha256Hex(text);
  return record;
}

PolicyChangeInfo PolicyService::DescribeChange(const PolicyRecord& record) const {
  return {record.change_id.substr(0, kIdLength),
          DescribePolicyChange(context_.federation, ParsePolicyDocument(record.document)),
          context_.log.ReadState(
              [&](const LogState& state) { return state.GetPolicyChanges().ListMissingVoters(record); })};
}

std::map<std::string, PolicyRecord> PolicyService::ListProposals() const {
  std::map<std::string, PolicyRecord> proposals;
  for (const auto& [voter, vote] :
       context_.log.ReadState([](const LogState& state) { return state.GetPolicyChanges().GetVotes(); })) {
    try {
      if (const PolicyRecord record = MakeRecord(vote.document); record.change_id == vote.change_id)
        proposals.emplace(record.change_id.substr(0, kIdLength), record);
    } catch (const UserError& error) {
      spdlog::debug("event=policy_vote_invalid voter={} cause={:?}", voter, error.what());
    }
  }
  return proposals;
}

PolicyStatus PolicyService::GetStatus() const {
  context_.log.CatchUp(kLogTimeout);
  PolicyStatus status{.document = running_};
  for (const auto& [id, record] : ListProposals()) status.proposals.push_back(DescribeChange(record));
  for (const auto& [name, organization] : ListFormerMembers()) status.former_members.push_back(organization);
  try {
    CheckPolicyIsCurrent(context_);
    CheckCarryOvers(context_, {});
  } catch (const EnvironmentError& error) {
    status.delay = error.what();
  }
  return status;
}

std::vector<Diagnosis> PolicyService::DiagnosePolicies() const {
  std::vector<Diagnosis> diagnoses;
  try {
    PolicyStore store(context_.state_directory);
    store.StorePolicy(source_.file_policy);
    store.StorePolicy(running_);
  } catch (const EnvironmentError& error) {
    diagnoses.push_back({"stored policy", false, error.what()});
  }
  const std::scoped_lock lock(mutex_);
  context_.log.ReadState([&](const LogState& state) {
    const SnapshotVersions latest_versions = state.GetLatestVersions(running_.policy_hash);
    for (const uint64_t version : unjudged_versions_) {
      const LoggedSnapshot& snapshot = state.GetSnapshots().at(version);
      if (snapshot.is_dropped || !state.ListSuccessors(version).empty() ||
          FindVersion(latest_versions, snapshot.record->table, snapshot.owner))
        continue;
      diagnoses.push_back(
          {"earlier policy", false,
           fmt::format("no coordinator has the policy of snapshot {} of {}; add the table again", version,
                       snapshot.record->table)});
    }
  });
  return diagnoses;
}

std::set<std::string> PolicyService::ListOrganizations() const {
  const auto names = std::views::keys(running_.organizations);
  return {names.begin(), names.end()};
}

void PolicyService::CheckPassiveFiles(const StandbyFiles& files) const {
  context_.log.ReadState([&](const LogState& state) {
    CheckStandbyFiles(files, state.GetPolicyChanges(), context_.organization, source_, running_);
  });
}

std::optional<std::string> PolicyService::FindAdoptedId(const PolicyVote& vote) const {
  return context_.log.ReadState([&](const LogState& state) -> std::optional<std::string> {
    const PolicyChanges& changes = state.GetPolicyChanges();
    if (changes.ListAdoptions(context_.organization).empty()) return std::nullopt;
    const PolicyRecord& adopted = changes.ListAdoptions(context_.organization).back().vote;
    const std::string& policy_hash = adopted.document.policy_hash;
    std::string id = adopted.change_id.substr(0, kIdLength);
    if ((id != vote.id && policy_hash != vote.document.policy_hash) ||
        ListSelectedPolicies(changes, context_.organization, source_, running_).back()->policy_hash !=
            policy_hash)
      return std::nullopt;
    // The hash omits the addresses and CAs.
    for (const auto& [name, organization] : vote.document.organizations) {
      const auto has_same_keys = [&](const PolicyDocument& document) {
        const auto known = document.organizations.find(name);
        return known != document.organizations.end() &&
               known->second.coordinator_address == organization.coordinator_address &&
               IsSameCertificate(known->second.ca_certificate, organization.ca_certificate);
      };
      if (adopted.voters.contains(name) || has_same_keys(adopted.document) || has_same_keys(running_))
        continue;
      throw UserError(
          fmt::format("change {0} was adopted with another address or CA of {1}; to correct that, every "
                      "organization saves its member file as members/{1}.toml and restarts its nodes",
                      id, name));
    }
    return id;
  });
}

PolicyChangeInfo PolicyService::VoteForChange(
    const PolicyVote& vote, const std::function<void(const std::string&)>& check_departure) const {
  // Before any wait, so that the request of an interrupted client cannot override a later decision.
  const uint64_t base_index = context_.log.GetIndex();
  if (!vote.is_dry_run) ++vote_count_;
  context_.log.CatchUp(kLogTimeout);
  // The last vote restarts the coordinator, so its client may repeat it.
  if (const std::optional<std::string> id = FindAdoptedId(vote)) return {*id};
  CheckPolicyIsCurrent(context_);
  std::map<std::string, PolicyRecord> proposals = ListProposals();
  if (!vote.id.empty() && !proposals.contains(vote.id)) {
    if (const std::optional<std::string> id = FindAdoptedId(vote)) return {*id};
    throw UserError(fmt::format("no proposal has the ID {}; see `tercet policy show`", vote.id));
  }
  PolicyRecord record = vote.id.empty() ? MakeRecord(vote.document) : proposals.at(vote.id);
  if (!record.voters.contains(context_.organization))
    throw UserError(
        fmt::format("{} leaves with this change, which does not need its vote", context_.organization));
  for (const std::string& name : std::views::keys(record.leaving_organizations)) check_departure(name);
  record.base_index = base_index;
  for (const auto& [name, former] : ListFormerMembers()) {
    if (!record.document.organizations.contains(name)) continue;
    Organization& organization = record.document.organizations.at(name);
    AddFormerCertificates(organization, former);
    organization.former_addresses = former.former_addresses;
    organization.former_addresses.erase(organization.coordinator_address);
  }
  std::ignore = MakeRecord(record.document);  // validates the added CAs
  source_.check_policy(record.document);
  PolicyChangeInfo info = DescribeChange(record);
  if (vote.is_dry_run) return info;
  const auto list_missing_voters = [&] {
    std::set<std::string> voters = context_.log.ReadState(
        [&](const LogState& state) { return state.GetPolicyChanges().ListMissingVoters(record); });
    return FindAdoptedId({.id = info.id}) ? std::set<std::string>() : voters;
  };
  try {
    context_.log.CommitRecord(record, kLogTimeout);
  } catch (const UserError&) {
    // The conflicting decision may be an earlier attempt of this command.
    if (list_missing_voters().contains(context_.organization)) throw;
  }
  info.missing_voters = list_missing_voters();
  return info;
}

void PolicyService::WithdrawVote() {
  const uint64_t vote_count = vote_count_;
  context_.log.CatchUp(kLogTimeout);
  // It follows the votes that were in flight, but none that started during the wait.
  const PolicyRecord record{.base_index = context_.log.GetIndex()};
  if (vote_count_ != vote_count)
    throw UserError("another decision on the policy was made at the same time; see `tercet policy show`");
  const auto has_vote = [&] {
    return context_.log.ReadState([&](const LogState& state) {
      return state.GetPolicyChanges().GetVotes().contains(context_.organization);
    });
  };
  const bool is_retry = has_unconfirmed_withdrawal_.exchange(false);
  try {
    // Also without a vote, since the record rejects one that the network still delays.
    const bool had_vote = has_vote();
    context_.log.CommitRecord(record, kLogTimeout);
    if (!had_vote) throw UserError(context_.organization + " has no open vote");
  } catch (const UserError&) {
    // An earlier attempt has withdrawn the vote, unless an adoption has used it.
    if (!is_retry || has_vote()) throw;
    if (context_.log.ReadState([&](const LogState& state) {
          return state.GetPolicyChanges().IsReplaced(context_.organization, running_.policy_hash);
        }))
      throw;
  } catch (const EnvironmentError&) {
    has_unconfirmed_withdrawal_ = true;
    throw;
  }
}

void CheckNoPendingPolicy(const CoordinatorContext& context) {
  const std::string& policy_hash = context.federation.policy_hash;
  context.log.ReadState([&](const LogState& state) {
    if (state.GetPolicyChanges().IsReplaced(context.organization, policy_hash)) {
      throw EnvironmentError("the new policy is waiting for " +
                             FindRemainingWork(state, context.organization, policy_hash, std::time(nullptr))
                                 .value_or("the restart of this coordinator"));
    }
  });
}

void CheckPolicyIsCurrent(const CoordinatorContext& context) {
  CheckNoPendingPolicy(context);
  const std::string& sequencer = context.federation.computing_parties[0];
  context.log.ReadState([&](const LogState& state) {
    if (state.GetPolicyChanges().IsReplaced(sequencer, context.federation.policy_hash))
      throw EnvironmentError(
          fmt::format("the policy of this coordinator has been replaced at {}", sequencer));
  });
}

void CheckWorkerPolicies(const CoordinatorContext& context) {
  const std::vector<WorkerAddress> workers = context.ListLiveWorkers();
  RunInParallel(workers.size(), [&](size_t index) {
    if (context.CallWorker(workers[index], kDescribeNode, "").policy_hash != context.federation.policy_hash)
      throw EnvironmentError(
          fmt::format("waiting for worker {} to restart with the new policy", workers[index].name));
  });
}

}  // namespace tercet
