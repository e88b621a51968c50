#include "server/coordinator/late_owners/late_owner_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/api/request_validation.h"
#include "server/coordinator/late_owners/late_owner_rule.h"
#include "server/coordinator/snapshots/logged_catalog.h"

namespace tercet {
namespace {

// One organization's inputs to a request.
struct OwnerInputs {
  std::set<uint64_t> versions;  // of its private tables
  std::vector<MissingDelivery> missing_deliveries;
  bool allows_stale = false;
  bool allows_omission = false;
  std::optional<OutageTracker::Clock::duration> outage_duration;
};
using InputsByOwner = std::map<std::string, OwnerInputs>;

enum class Treatment { kCurrent, kStale, kOmitted, kAwaited };

InputsByOwner GroupInputsByOwner(const Federation& federation, const BatchRequest& request,
                                 const std::set<std::string>& tables, const SnapshotVersions& versions,
                                 const std::vector<MissingDelivery>& missing_deliveries) {
  InputsByOwner owners;
  for (const std::string& table : tables) {
    for (const std::string& owner : federation.tables.at(table).owners) {
      const std::optional<uint64_t> version = FindVersion(versions, table, owner);
      if (version && !request.absent_owners.contains(owner)) owners[owner].versions.insert(*version);
    }
  }
  for (const MissingDelivery& delivery : missing_deliveries)
    owners[delivery.owner].missing_deliveries.push_back(delivery);
  return owners;
}

// An owner consents if all of its approvals of the queries do. A query that it has not approved either does
// not read its tables, or is refused anyway.
void ReadConsents(const CoordinatorContext& context, const BatchRequest& request,
                  const std::vector<std::string>& hashes, InputsByOwner& owners) {
  const std::string recipient = ResolveRecipient(context.federation, request.recipient);
  context.log.ReadState([&](const LogState& state) {
    for (auto& [owner, inputs] : owners) {
      // Neither the recipient's choice of an earlier snapshot nor a pruning makes an owner late.
      const auto is_overridden = [&](const auto& table) { return table.second.contains(owner); };
      const auto is_public = [&](const MissingDelivery& delivery) {
        return context.federation.tables.at(delivery.table).is_public;
      };
      if (std::ranges::any_of(request.versions, is_overridden) ||
          std::ranges::any_of(inputs.missing_deliveries, is_public) ||
          std::ranges::any_of(inputs.missing_deliveries, &MissingDelivery::is_pruned))
        continue;
      std::vector<const ApprovalTerms*> terms;
      for (const std::string& hash : hashes) {
        const Approval* approval =
            state.GetApprovals().FindApproval(owner, hash, recipient, context.federation.policy_hash);
        if (approval != nullptr && !approval->IsExpiredAt(std::time(nullptr)))
          terms.push_back(&approval->terms);
      }
      inputs.allows_stale = !terms.empty() && std::ranges::all_of(terms, &ApprovalTerms::allows_stale);
      inputs.allows_omission = !terms.empty() && std::ranges::all_of(terms, &ApprovalTerms::allows_omission);
    }
  });
}

// A batch needs its submitter, its recipient and the computing parties in any case, so their outages decide
// nothing.
void MeasureOutages(const CoordinatorContext& context, const BatchRequest& request, OutageTracker& outages,
                    InputsByOwner& owners) {
  const std::string recipient = ResolveRecipient(context.federation, request.recipient);
  std::map<std::string, std::set<uint64_t>> versions;
  for (const auto& [owner, inputs] : owners) {
    if (inputs.allows_omission && owner != context.organization && owner != recipient &&
        !context.FindParty(owner))
      versions[owner] = inputs.versions;
  }
  for (const auto& [owner, duration] : outages.ProbeOwners(request.batch_id, versions))
    owners[owner].outage_duration = duration;
}

// As if the deadline had passed, and enough other owners were on time.
Treatment ChooseTreatment(const LateOwnerRule& rule, const OwnerInputs& inputs) {
  const auto is_usable = [&](const MissingDelivery& delivery) {
    return inputs.allows_stale && IsWithinStaleLimit(rule, delivery);
  };
  if (!std::ranges::all_of(inputs.missing_deliveries, is_usable))
    return inputs.allows_omission ? Treatment::kOmitted : Treatment::kAwaited;
  if (inputs.outage_duration)
    return *inputs.outage_duration >= std::chrono::seconds(rule.outage_seconds) ? Treatment::kOmitted
                                                                                : Treatment::kAwaited;
  return inputs.missing_deliveries.empty() ? Treatment::kCurrent : Treatment::kStale;
}

// `violation` is why the rule does not apply to the owners that have consented to it.
std::vector<std::string> DescribeAwaitedInputs(const LateOwnerRule& rule, const InputsByOwner& owners,
                                               const std::vector<MissingDelivery>& missing_deliveries,
                                               const std::optional<std::string>& violation) {
  std::vector<std::string> phrases;
  const auto add_phrase = [&](const std::string& owner, const std::string& phrase) {
    const bool is_covered = ChooseTreatment(rule, owners.at(owner)) != Treatment::kAwaited;
    phrases.push_back(violation && is_covered ? fmt::format("{} [{}]", phrase, *violation) : phrase);
  };
  for (const MissingDelivery& delivery : missing_deliveries)
    add_phrase(delivery.owner, DescribeMissingDelivery(delivery));
  for (const auto& [owner, inputs] : owners) {
    if (inputs.outage_duration)
      add_phrase(owner, fmt::format("the tables of {} (its nodes are unavailable)", owner));
  }
  return phrases;
}

}  // namespace

LateOwnerDecision LateOwnerService::DecideInputs(const BatchRequest& request) {
  if (request.business_date.empty()) return {};
  const Federation& federation = context_.federation;
  BatchRecord batch{.recipient = ResolveRecipient(federation, request.recipient),
                    .versions = SelectVersions(context_, request.versions, request.business_date),
                    .business_date = request.business_date,
                    .absent_owners = request.absent_owners};
  std::vector<MissingDelivery> missing_deliveries =
      ListMissingDeliveries(context_, batch.business_date, batch.versions, batch.absent_owners);
  if (missing_deliveries.empty() && !federation.late_owner_rule) return {};
  const DecidingQueries queries = SelectDecidingQueries(context_, request);
  const std::set<std::string>& tables = queries.tables;
  std::erase_if(missing_deliveries,
                [&](const MissingDelivery& delivery) { return !tables.contains(delivery.table); });
  InputsByOwner owners = GroupInputsByOwner(federation, request, tables, batch.versions, missing_deliveries);
  if (federation.late_owner_rule) {
    ReadConsents(context_, request, queries.approval_hashes, owners);
    MeasureOutages(context_, request, outages_, owners);
  }
  const LateOwnerRule rule = federation.late_owner_rule.value_or(LateOwnerRule{});
  LateOwnerDecision decision;
  bool has_awaited_owner = false;
  for (const auto& [owner, inputs] : owners) {
    std::set<std::string> missing_tables;
    for (const MissingDelivery& delivery : inputs.missing_deliveries) missing_tables.insert(delivery.table);
    awaited_deliveries_.RecordRequest(batch.business_date, owner, missing_tables,
                                      inputs.outage_duration.has_value());
    const Treatment treatment = ChooseTreatment(rule, inputs);
    has_awaited_owner |= treatment == Treatment::kAwaited;
    if (treatment == Treatment::kOmitted) decision.omitted_owners.insert(owner);
    if (treatment != Treatment::kStale) continue;
    for (const std::string& table : missing_tables) {
      batch.stale_parts[table].insert(owner);
      decision.stale_versions[table][owner] = batch.versions.at(table).at(owner);
    }
  }
  batch.omitted_owners = decision.omitted_owners;
  batch.absent_owners.insert(batch.omitted_owners.begin(), batch.omitted_owners.end());
  const std::optional<std::string> violation =
      FindLateOwnerViolation(federation, batch, tables, missing_deliveries, std::time(nullptr));
  if (!has_awaited_owner && !violation) return decision;
  return {.missing_inputs = DescribeAwaitedInputs(rule, owners, missing_deliveries, violation)};
}

}  // namespace tercet
