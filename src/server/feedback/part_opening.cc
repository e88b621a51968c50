#include "server/feedback/part_opening.h"

#include <fmt/format.h>

#include <array>

#include "common/threads.h"
#include "log/reruns.h"
#include "mpc/shares.h"
#include "server/feedback/feedback_shares.h"

namespace tercet {
namespace {

// The attempt of `original` that has the committed output of `query`.
LoggedBatch GetReleasedAttempt(const CoordinatorContext& context, const LoggedBatch& original, size_t query) {
  LoggedBatch batch =
      context.log.ReadState([&](const LogState& state) { return GetLastAttempt(state, original, query); });
  const std::string batch_name = context.GetBatchName(original);
  const std::string& name = original.record->queries[query].name;
  const QueryOutcome& outcome = batch.outcomes[query];
  if (batch.is_purged) throw UserError(fmt::format("the answers of batch {} were purged", batch_name));
  if (outcome.kind == QueryOutcome::Kind::kCommitted) return batch;
  if (outcome.kind != QueryOutcome::Kind::kPending)
    throw UserError(fmt::format("{} has no answer: {}", name, outcome.message));
  const std::string message = fmt::format("{} is still running; see `tercet status {}`", name, batch_name);
  // The user has seen the original released, so its client waits for the rerun.
  if (!batch.original_id.empty()) throw EnvironmentError(message);
  throw UserError(message);
}

PartShares FetchComponent(const CoordinatorContext& context, const std::string& party,
                          const PartitionRequest& request, const PartRequest& part) {
  PartitionLocation location;
  try {
    location = LocatePartition(context, party, request);
  } catch (const UserError&) {
    // This organization has left the federation, or else the party repeats its refusal.
    const Message response = context.transport.Call(context.GetCoordinatorEndpoint(party), kRelayPart,
                                                    EncodeBody(request), {.stop_token = context.stop_token});
    return ParsePartShares(response.payload.GetBytes());
  }
  return FetchPart(context.transport, location, kReleasePart, part, context.stop_token);
}

// components[party] has the component that this party has in common with its next party, and the hash of the
// one that it has in common with its previous party.
void CheckConsistency(const std::array<PartShares, kPartyCount>& components, const ComputingParties& parties,
                      const PartRequest& part) {
  std::array<bool, kPartyCount> differs_from_next{};
  for (int party = 0; party < kPartyCount; ++party)
    differs_from_next[party] = HashFields(components[party].fields) != components[GetNextParty(party)].tag;
  const auto difference_count = std::ranges::count(differs_from_next, true);
  if (difference_count == 0) return;
  for (int party = 0; party < kPartyCount && difference_count == 2; ++party) {
    if (differs_from_next[GetNextParty(party)]) continue;
    throw EnvironmentError(fmt::format(
        "the feedback shares of {0} differ from the other two parties'; they are repaired once {0} moves "
        "feedback/{1}/{2}.value out of its workers' state directories",
        parties[party], part.key, part.owner));
  }
  throw EnvironmentError(
      fmt::format("the computing parties' shares in feedback/{}/{}.value differ", part.key, part.owner));
}

ClearColumn OpenField(const std::array<PartShares, kPartyCount>& components, size_t field) {
  std::array<Shares, kPartyCount> shares;
  for (int party = 0; party < kPartyCount; ++party)
    shares[party] = RepairShares(components[GetPreviousParty(party)].fields.at(field),
                                 components[party].fields.at(field));
  return OpenShares(shares);
}

}  // namespace

OpenedPartition OpenFeedbackPartition(const CoordinatorContext& context, const FeedbackRequest& request) {
  const LoggedBatch original = context.GetNamedBatch(request.batch_id);
  const size_t query = GetQueryIndex(*original.record, request.query_name);
  if (original.record->queries[query].absent_owners.contains(context.organization)) {
    throw UserError(fmt::format("{} has no part for {}, which was omitted from batch {}", request.query_name,
                                context.organization, context.GetBatchName(original)));
  }
  if (!original.record->queries[query].feedback_recipients.contains(context.organization))
    throw UserError(fmt::format("{} has no part for {}", request.query_name, context.organization));
  const LoggedBatch batch = GetReleasedAttempt(context, original, query);
  const PartRequest part{
      MakePartitionSet(batch, query, batch.outcomes[query].GetAttemptId(), request.partition).key,
      context.organization};
  std::array<PartShares, kPartyCount> components;
  RunInParallel(components.size(), [&](size_t party) {
    components[party] = FetchComponent(context, context.federation.computing_parties[party],
                                       {batch.record->batch_id, query, request.partition}, part);
  });
  CheckConsistency(components, context.federation.computing_parties, part);
  OpenedPartition opened{batch.outcomes[query].GetAttemptId(), CountCommittedPartitions(batch, query),
                         components[0].columns};
  for (size_t field = 0; field < components[0].fields.size(); ++field)
    opened.fields.push_back(OpenField(components, field));
  const uint64_t first_row = opened.fields.at(0).limbs.at(0);
  if (batch.original_id.empty() && (first_row >> static_cast<int>(ErrorClass::kPartitionOverflow) & 1) != 0) {
    throw EnvironmentError(fmt::format("a partition of {} overflowed; waiting for {} to run it again",
                                       request.query_name, batch.record->recipient));
  }
  return opened;
}

void CheckIsNotFeedback(const CoordinatorContext& context, const FetchRequest& request) {
  const LoggedBatch batch = context.GetNamedBatch(request.batch_id);
  for (const BatchQuery& query : batch.record->queries) {
    if (query.name != request.query_name || query.feedback_recipients.empty()) continue;
    throw UserError(fmt::format("{} is a feedback report; each owner gets its own part by `tercet fetch {}`",
                                query.name, context.GetBatchName(batch)));
  }
}

}  // namespace tercet
