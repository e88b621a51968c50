#include "server/coordinator/policy_service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/policy_change.h"
#include "common/crypto.h"
#include "common/threads.h"
#include "server/api/request_validation.h"
#include "server/api/worker_protocol.h"
#include "server/coordinator/carry_over.h"
#include "server/sql/sql_tokens.h"

namespace tercet {
namespace {

constexpr size_t kIdLength = 12;

std::vector<std::string> ListUnfinishedBatches(const CoordinatorContext& context) {
  return context.log.ReadState([&](const LogState& state) {
    std::vector<std::string> batch_ids;
    for (const std::string& batch_id : state.GetUnfinishedBatchIds()) {
      if (state.GetBatches().at(batch_id).record->policy_hash == context.federation.policy_hash)
        batch_ids.push_back(batch_id);
    }
    return batch_ids;
  });
}

// DuckDB executes a schema to parse it, and this one may be another organization's.
void CheckSchemaHasNoQuery(const std::string& schema_sql) {
  size_t position = 0;  // in the statement
  for (const SqlToken& token : TokenizeSql(schema_sql)) {
    position = token.Matches(";") ? 0 : position + 1;
    if ((position == 1 && !token.Matches("create")) || (position == 2 && !token.Matches("table")) ||
        token.Matches("as"))
      throw UserError("the proposed schema must consist of plain CREATE TABLE statements");
  }
}

}  // namespace

std::optional<PolicyDocument> PolicyService::FollowChanges(const std::string& policy_hash) const {
  return context_.log.ReadState([&](const LogState& state) -> std::optional<PolicyDocument> {
    const PolicyDocument* last = nullptr;
    for (const PolicyRecord& change : state.GetPolicyChanges().ListAdoptions(context_.organization)) {
      if (change.previous_hash == (last == nullptr ? policy_hash : last->policy_hash))
        last = &change.document;
    }
    return last == nullptr ? std::nullopt : std::optional(*last);
  });
}

bool PolicyService::IsRestartDue() const {
  const std::optional<PolicyDocument> latest = FollowChanges(source_.file_policy.policy_hash);
  return latest && latest->policy_hash != context_.federation.policy_hash &&
         ListUnfinishedBatches(context_).empty();
}

void PolicyService::FollowAdoptions() {
  if (const auto latest = IsRestartDue() ? FollowChanges(source_.file_policy.policy_hash) : std::nullopt) {
    // After the loss of its disk, a coordinator may first have to finish the batches of an intermediate
    // policy.
    source_.request_restart(context_.log.ReadState([&](const LogState& state) {
      for (const PolicyRecord& change : state.GetPolicyChanges().ListAdoptions(context_.organization)) {
        for (const std::string& batch_id : state.GetUnfinishedBatchIds()) {
          if (state.GetBatches().at(batch_id).record->policy_hash == change.document.policy_hash)
            return change.document;
        }
      }
      return *latest;
    }));
    throw EnvironmentError("the coordinator is restarting with the new policy");
  }
  const bool is_awaited = context_.log.ReadState([&](const LogState& state) {
    const PolicyChanges& changes = state.GetPolicyChanges();
    return changes.GetPendingCarryOvers().contains(context_.organization) &&
           !changes.IsReplaced(context_.organization, context_.federation.policy_hash);
  });
  if (has_carried_over_ && !is_awaited) return;
  const CarryOverRecord record = MakeCarryOverRecord(context_);
  if (is_awaited || !record.versions.empty() || !record.approvals.empty())
    context_.log.CommitRecord(record, kLogTimeout);
  has_carried_over_ = true;
}

std::optional<PolicyDocument> PolicyService::FindSuccessor(const std::string& policy_hash) const {
  std::optional<PolicyDocument> latest = FollowChanges(policy_hash);
  const std::string& running_hash = context_.federation.policy_hash;
  if (policy_hash == running_hash || !latest || latest->policy_hash != running_hash) return std::nullopt;
  return latest;
}

// The ID follows from what takes effect, so every voter derives the same from its own copy of the files.
PolicyRecord PolicyService::MakeRecord(const PolicyDocument& document) const {
  const Federation& current = context_.federation;
  CheckSchemaHasNoQuery(document.schema_sql);
  const Federation next = ParsePolicyDocument(document);
  if (next.policy_hash == current.policy_hash) throw UserError("the federation already runs this policy");
  if (next.computing_parties != current.computing_parties)
    throw UserError(
        "computing_parties cannot change: those organizations hold the log and the output shares");
  PolicyRecord record{.previous_hash = current.policy_hash, .document = MakePolicyDocument(next)};
  std::string text = fmt::format("tercet policy change 1\n{}\n{}\n", current.policy_hash, next.policy_hash);
  for (auto& [name, organization] : record.document.organizations) {
    if (current.organizations.contains(name)) {
      record.voters.insert(name);
      organization = current.organizations.at(name);
      continue;
    }
    std::ignore = TrustStore(std::map<std::string, std::string>{{name, organization.ca_certificate}});
    if (organization.coordinator_address.empty())
      throw UserError(fmt::format("organizations.{}.address is missing", name));
    text += nlohmann::json(organization).dump();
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
  PolicyStatus status{.document = MakePolicyDocument(context_.federation)};
  for (const auto& [id, record] : ListProposals()) status.proposals.push_back(DescribeChange(record));
  try {
    CheckPolicyIsCurrent(context_);
    CheckCarryOvers(context_, {});
  } catch (const EnvironmentError& error) {
    status.delay = error.what();
  }
  return status;
}

PolicyChangeInfo PolicyService::VoteForChange(const PolicyVote& vote) const {
  context_.log.CatchUp(kLogTimeout);
  const uint64_t base_index = context_.log.GetIndex();
  // The last vote restarts the coordinator, so its client may repeat it.
  const std::string adopted_id = context_.log.ReadState([&](const LogState& state) {
    const auto adoptions = state.GetPolicyChanges().ListAdoptions(context_.organization);
    const std::string id = adoptions.empty() ? "" : adoptions.back().change_id.substr(0, kIdLength);
    return !id.empty() &&
                   (id == vote.id || adoptions.back().document.policy_hash == vote.document.policy_hash)
               ? id
               : "";
  });
  if (!adopted_id.empty()) return {adopted_id};
  CheckPolicyIsCurrent(context_);
  std::map<std::string, PolicyRecord> proposals = ListProposals();
  if (!vote.id.empty() && !proposals.contains(vote.id))
    throw UserError(fmt::format("no proposal has the ID {}; see `tercet policy show`", vote.id));
  PolicyRecord record = vote.id.empty() ? MakeRecord(vote.document) : proposals.at(vote.id);
  if (!record.voters.contains(context_.organization))
    throw UserError(
        fmt::format("{} leaves with this change, which does not need its vote", context_.organization));
  record.base_index = base_index;
  PolicyChangeInfo info = DescribeChange(record);
  if (!vote.is_dry_run) {
    context_.log.CommitRecord(record, kLogTimeout);
    info.missing_voters.erase(context_.organization);
  }
  return info;
}

void PolicyService::WithdrawVote() const {
  context_.log.CatchUp(kLogTimeout);
  const PolicyRecord record{.base_index = context_.log.GetIndex()};
  if (!context_.log.ReadState([&](const LogState& state) {
        return state.GetPolicyChanges().GetVotes().contains(context_.organization);
      }))
    throw UserError(context_.organization + " has no open vote");
  context_.log.CommitRecord(record, kLogTimeout);
}

void CheckPolicyIsCurrent(const CoordinatorContext& context) {
  if (!context.log.ReadState([&](const LogState& state) {
        return state.GetPolicyChanges().IsReplaced(context.organization, context.federation.policy_hash);
      })) {
    return;
  }
  const std::vector<std::string> batch_ids = ListUnfinishedBatches(context);
  if (batch_ids.empty())
    throw EnvironmentError("the new policy is waiting for the restart of this coordinator");
  throw EnvironmentError(fmt::format(
      "the new policy is waiting for the end, or the cancellation, of batch {}", fmt::join(batch_ids, ", ")));
}

void CheckCarryOvers(const CoordinatorContext& context, const std::set<std::string>& absent_owners) {
  std::set<std::string> names = context.log.ReadState(
      [](const LogState& state) { return state.GetPolicyChanges().GetPendingCarryOvers(); });
  std::erase_if(names, [&](const std::string& name) {
    return absent_owners.contains(name) ||
           std::ranges::none_of(context.federation.tables,
                                [&](const auto& table) { return CanPublish(table.second, name); });
  });
  if (!names.empty())
    throw EnvironmentError(
        fmt::format("the new policy is waiting for the coordinator of {}", fmt::join(names, ", ")));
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
