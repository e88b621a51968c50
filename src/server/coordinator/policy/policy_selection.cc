#include "server/coordinator/policy/policy_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "log/reruns.h"

namespace tercet {
namespace {

// From the commit of an output, for its recipient. That may be gone for good, so the wait is limited.
constexpr int64_t kRunningBatchDeliverySeconds = 120;
constexpr int64_t kFinishedBatchDeliverySeconds = 5;  // if the commit preceded the adoption

const PolicyDocument* FindAdoptedPolicy(std::span<const PolicyAdoption> adoptions,
                                        const std::string& policy_hash) {
  const PolicyDocument* document = nullptr;
  for (const PolicyAdoption& adoption : adoptions) {
    if (adoption.vote.document.policy_hash == policy_hash) document = &adoption.vote.document;
  }
  return document;
}

// Whether `policy_hash` is `first_hash`, or `adoptions` lead to it from there.
bool IsReachable(std::span<const PolicyAdoption> adoptions, const std::string& first_hash,
                 const std::string& policy_hash) {
  std::set<std::string> hashes = {first_hash};
  for (const PolicyAdoption& adoption : adoptions) {
    if (hashes.contains(adoption.vote.previous_hash)) hashes.insert(adoption.vote.document.policy_hash);
  }
  return hashes.contains(policy_hash);
}

// Whether the file has changed since the node's previous start, other than to a policy that was adopted in
// its place.
bool IsFileReplaced(std::span<const PolicyAdoption> adoptions, const PolicySource& source) {
  return !source.previous_file_hash.empty() &&
         !IsReachable(adoptions, source.previous_file_hash, source.file_policy.policy_hash);
}

// With a standby coordinator, the logged file may be the other machine's. This machine's file is then no
// replacement if votes lead from it to the activated policy, and nobody has returned to it since.
bool IsFileSuperseded(const PolicyChanges& changes, const Organization& organization,
                      const PolicySource& source) {
  const std::span<const PolicyAdoption> adoptions = changes.ListAdoptions(organization.name);
  const std::string& file_hash = source.file_policy.policy_hash;
  const auto has_returned = [&](const std::string& name) {
    const PolicyActivation& activation = changes.GetActivation(name);
    return activation.policy_hash == file_hash && activation.base_index >= adoptions.back().log_index;
  };
  return !organization.standby_address.empty() && !adoptions.empty() && !IsFileReplaced(adoptions, source) &&
         IsReachable(adoptions, file_hash, changes.GetActivation(organization.name).policy_hash) &&
         std::ranges::none_of(std::views::keys(source.file_policy.organizations), has_returned);
}

bool IsAnswerInTransit(const LoggedBatch& batch, const PolicyAdoption& adoption, int64_t unix_time) {
  return !batch.is_purged && std::ranges::any_of(batch.outcomes, [&](const QueryOutcome& outcome) {
    const int64_t timeout = outcome.confirmation_time >= adoption.unix_time ? kRunningBatchDeliverySeconds
                                                                            : kFinishedBatchDeliverySeconds;
    return outcome.kind == QueryOutcome::Kind::kCommitted && outcome.late_canceller.empty() &&
           unix_time < outcome.confirmation_time + timeout;
  });
}

}  // namespace

std::vector<const PolicyDocument*> ListSelectedPolicies(const PolicyChanges& changes,
                                                        const std::string& organization,
                                                        const PolicySource& source,
                                                        const PolicyDocument& running) {
  const std::span<const PolicyAdoption> adoptions = changes.ListAdoptions(organization);
  const PolicyActivation& activation = changes.GetActivation(organization);
  const std::string& file_hash = source.file_policy.policy_hash;
  std::vector<const PolicyDocument*> policies = {&source.file_policy};
  if (running.policy_hash != file_hash && FindAdoptedPolicy(adoptions, running.policy_hash) == nullptr) {
    policies = {&running};  // a restored log lacks its adoption
  } else if (source.file->HasSeenPolicy(activation.file_policy_hash) ||
             IsFileSuperseded(changes, running.organizations.at(organization), source)) {
    if (const PolicyDocument* adopted = FindAdoptedPolicy(adoptions, activation.policy_hash))
      policies = {adopted};
  }
  // Earlier formats logged no file, so only this node's disk tells whether it was replaced.
  const uint64_t base_index =
      std::max(activation.base_index, IsFileReplaced(adoptions, source) ? activation.format2_index : 0);
  for (const PolicyAdoption& adoption : adoptions) {
    if (adoption.log_index > base_index && adoption.vote.previous_hash == policies.back()->policy_hash)
      policies.push_back(&adoption.vote.document);
  }
  return policies;
}

std::optional<std::string> FindRemainingWork(const LogState& state, const std::string& organization,
                                             const std::string& policy_hash, int64_t unix_time) {
  std::vector<std::string> batch_ids;
  for (const std::string& batch_id : state.GetUnfinishedBatchIds()) {
    if (state.GetBatches().at(batch_id).record->policy_hash == policy_hash) batch_ids.push_back(batch_id);
  }
  if (!batch_ids.empty())
    return fmt::format("the end, or the cancellation, of batch {}", fmt::join(batch_ids, ", "));
  const PolicyChanges& changes = state.GetPolicyChanges();
  const std::span<const PolicyAdoption> adoptions = changes.ListAdoptions(organization);
  if (adoptions.empty() || adoptions.back().vote.previous_hash != policy_hash) return std::nullopt;
  for (const LoggedBatch* batch : state.GetBatchSequence()) {
    const std::string& recipient = batch->record->recipient;
    if (changes.HasLeft(recipient) && changes.GetDepartureIndex(recipient) < adoptions.back().log_index &&
        IsAnswerInTransit(*batch, adoptions.back(), unix_time))
      return fmt::format("{}, which leaves, to store the answers of batch {}", recipient,
                         batch->record->batch_id);
  }
  for (const std::string& batch_id : state.GetUnreceivedBatchIds()) {
    const LoggedBatch& batch = state.GetBatches().at(batch_id);
    if (unix_time < batch.finish_time + kRunningBatchDeliverySeconds &&
        CanRerunUnderReplacedPolicy(state, batch_id, policy_hash))
      return fmt::format("{} to store the answers of batch {}", batch.record->recipient, batch_id);
  }
  return std::nullopt;
}

}  // namespace tercet
