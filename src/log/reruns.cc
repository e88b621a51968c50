#include "log/reruns.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "common/error.h"
#include "log/approval_rules.h"

namespace tercet {
namespace {

bool HasEqualContent(const BatchQuery& left, const BatchQuery& right) {
  const auto list_fields = [](const BatchQuery& query) {
    return std::tie(query.name, query.sql, query.tables, query.absent_owners, query.template_id,
                    query.arguments, query.allows_detail, query.feedback_recipients, query.has_few_owners);
  };
  return list_fields(left) == list_fields(right);
}

}  // namespace

const LoggedBatch& GetLastAttempt(const LogState& state, const LoggedBatch& original, size_t query) {
  for (const std::string& rerun_id : std::views::reverse(original.rerun_ids)) {
    const LoggedBatch& rerun = state.GetBatches().at(rerun_id);
    if (rerun.record->rerun_queries.contains(query)) return rerun;
  }
  return state.GetBatches().at(original.record->batch_id);
}

bool CountsAsAnswer(const LogState& state, const LoggedBatch& original, size_t query) {
  const LoggedBatch& attempt =
      original.outcomes[query].is_overflow_confirmed ? GetLastAttempt(state, original, query) : original;
  const QueryOutcome::Kind kind = attempt.outcomes[query].kind;
  return kind == QueryOutcome::Kind::kPending || kind == QueryOutcome::Kind::kCommitted;
}

bool CanRerunUnderReplacedPolicy(const LogState& state, const std::string& original_id,
                                 const std::string& policy_hash) {
  if (!state.GetUnreceivedBatchIds().contains(original_id)) return false;
  const LoggedBatch& original = state.GetBatches().at(original_id);
  return original.record->policy_hash == policy_hash &&
         !state.GetPolicyChanges().HasOtherActivation(policy_hash, original.log_index);
}

std::optional<std::string> FindRerunObjection(const LogState& state, const BatchRecord& rerun, size_t query) {
  const BatchRecord& original = *state.GetBatches().at(rerun.rerun_of).record;
  const BatchQuery& run = rerun.queries.at(query);
  try {
    if (!HasEqualContent(run, original.queries.at(query)) ||
        SelectInputs(rerun, run) != SelectInputs(original, run))
      return "the query would have other inputs";
    state.CheckVersions(SelectInputs(rerun, run), rerun.GetCompiledPolicyHash());
  } catch (const UserError& error) {
    return error.what();
  }
  // The acceptance of the original settled the approvals under its own policy.
  if (rerun.GetCompiledPolicyHash() == original.policy_hash || rerun.unaffected_queries.contains(query))
    return std::nullopt;
  for (const std::string& owner : state.ListOwners(rerun, run)) {
    const Approval* approval = state.GetApprovals().FindApproval(owner, ComputeApprovalHash(run),
                                                                 rerun.recipient, rerun.policy_hash);
    if (approval == nullptr) return fmt::format("{} has not approved the query under the new policy", owner);
    if (state.GetBatches().at(rerun.rerun_of).format >= 4 && run.allows_detail && !AllowsDetail(*approval))
      return fmt::format("{} has not allowed detail under the new policy", owner);
    if (run.has_few_owners && !approval->terms.allows_few_owners)
      return fmt::format("{} has not allowed few owners under the new policy", owner);
  }
  return std::nullopt;
}

void CheckRerun(const LogState& state, const std::string& author, const BatchRecord& rerun) {
  const auto entry = state.GetBatches().find(rerun.rerun_of);
  if (entry == state.GetBatches().end() || !entry->second.original_id.empty())
    throw UserError(fmt::format("there is no batch {} to run again", rerun.rerun_of));
  const LoggedBatch& original = entry->second;
  if (author != original.record->recipient || rerun.recipient != author)
    throw UserError(fmt::format("only the recipient of batch {} may run it again", rerun.rerun_of));
  if (!rerun.earlier_policy_hash.empty() && rerun.earlier_policy_hash != original.record->policy_hash)
    throw UserError(fmt::format("earlier_policy_hash is not the policy of batch {}", rerun.rerun_of));
  if (original.is_purged) throw UserError(fmt::format("the answers of batch {} were purged", rerun.rerun_of));
  if (rerun.queries.size() != original.outcomes.size() || rerun.rerun_queries.empty() ||
      *rerun.rerun_queries.rbegin() >= rerun.queries.size())
    throw UserError(fmt::format("the rerun lists other queries than batch {}", rerun.rerun_of));
  for (size_t query = 0; query < rerun.queries.size(); ++query) {
    const BatchQuery& run = rerun.queries[query];
    const bool is_listed = rerun.rerun_queries.contains(query);
    // One rerun per query, so that a delayed record cannot replace an answer.
    const bool is_eligible = original.outcomes[query].kind == QueryOutcome::Kind::kCommitted &&
                             &GetLastAttempt(state, original, query) == &original;
    if (is_listed ? !is_eligible : !run.refusal)
      throw UserError(fmt::format("{} of batch {} cannot run again", run.name, rerun.rerun_of));
    if (run.refusal) continue;
    if (const auto objection = FindRerunObjection(state, rerun, query)) throw UserError(*objection);
  }
}

const LoggedBatch* FindFormat2Original(const LogState& state, const std::string& author,
                                       const BatchRecord& record) {
  if (record.batch_id != record.request_hash || !record.batch_id.starts_with(kRerunIdPrefix)) return nullptr;
  const std::vector<const LoggedBatch*>& batches = state.GetBatchSequence();
  const auto original = std::ranges::find_if(batches, [&](const LoggedBatch* batch) {
    return record.batch_id == fmt::format("{}{}", kRerunIdPrefix, batch->log_index) &&
           batch->record->recipient == author && batch->outcomes.size() == record.queries.size() &&
           !batch->is_purged;
  });
  return original == batches.end() ? nullptr : *original;
}

}  // namespace tercet
