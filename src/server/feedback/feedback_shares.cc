#include "server/feedback/feedback_shares.h"

#include <fmt/format.h>

#include <mutex>

#include "common/crypto.h"
#include "common/threads.h"
#include "server/api/replacement_protocol.h"
#include "server/coordinator/outputs/committed_output.h"
#include "server/coordinator/outputs/replaced_party.h"
#include "server/coordinator/workers/watched_call.h"

namespace tercet {
namespace {

constexpr size_t kAttemptHashLength = 16;
constexpr std::chrono::seconds kBlockedDiskTimeout{20};

template <typename RequestBody>
void WritePartition(const CoordinatorContext& context, const WorkerAddress& worker,
                    const Method<RequestBody, NoBody>& method, RequestBody request) {
  RunWatchedCall(context, worker, "storing feedback shares", kBlockedDiskTimeout,
                 [&](const CoordinatorContext& call_context, const std::string& call_id) {
                   request.call_id = call_id;
                   call_context.CallWorker(worker, method, request, kBulkCallTimeout);
                 });
}

}  // namespace

std::string MakePartitionPrefix(const LoggedBatch& batch, size_t query, const std::string& attempt_id) {
  return fmt::format("{}-{}_{}-", batch.storage_key, query,
                     ComputeSha256Hex(attempt_id).substr(0, kAttemptHashLength));
}

ShareSet MakePartitionSet(const LoggedBatch& batch, size_t query, const std::string& attempt_id,
                          size_t partition) {
  return {MakePartitionPrefix(batch, query, attempt_id) + std::to_string(partition),
          batch.record->queries[query].feedback_recipients.size()};
}

size_t CountCommittedPartitions(const LoggedBatch& batch, size_t query) {
  return batch.outcomes[query].outputs[0].feedback_partition_count;
}

void StoreFeedback(const CoordinatorContext& context, const ShareReplicas& replicas, size_t query,
                   const QueryPlan& plan, const QueryOutput& output) {
  if (!plan.feedback) return;
  const LoggedBatch batch = context.GetBatch(output.batch_id);
  std::mutex mutex;
  std::map<std::string, std::string> worker_errors;  // a blocked worker must not delay each partition
  const auto store_partition = [&](size_t partition) {
    const PartitionCheckpoints request{MakePartitionSet(batch, query, output.attempt_id, partition).key,
                                       output.batch_id,
                                       {plan.columns},
                                       plan.feedback->parts,
                                       output.feedback_sections[partition]};
    const auto store_replica = [&](const WorkerAddress& worker) {
      if (const std::scoped_lock lock(mutex); worker_errors.contains(worker.name))
        throw EnvironmentError(worker_errors.at(worker.name));
      try {
        WritePartition(context, worker, kStorePartition, request);
      } catch (const EnvironmentError& error) {
        const std::scoped_lock lock(mutex);
        worker_errors.emplace(worker.name, error.what());
        throw;
      }
    };
    replicas.StoreNewReplicas(request.key, store_replica, request.fields.front().address);
  };
  RunInParallel(output.feedback_sections.size(), store_partition, kMaxConcurrentPartitions);
}

PartitionLocation LocatePartition(const CoordinatorContext& context, const std::string& party,
                                  const PartitionRequest& request) {
  try {
    return {party, CallMethod(context.transport, context.GetCoordinatorEndpoint(party), kLocatePartition,
                              request, {.stop_token = context.stop_token})};
  } catch (const EnvironmentError& error) {
    throw EnvironmentError(fmt::format("the coordinator of {}: {}", party, error.what()));
  }
}

FeedbackShares::FeedbackShares(const CoordinatorContext& context, LedgerMarks& marks,
                               const ShareReplicas& replicas)
    : context_(context), marks_(marks), replicas_(replicas) {
  if (!FindShareRole(context.federation, context.organization)) return;
  context.transport.RegisterHandler(kLocatePartition.type, [this](const Request& request) {
    return EncodeBody(
        ServeLocation(request.peer.organization, ConvertBody<PartitionRequest>(DecodeBody(request.payload))));
  });
  context.transport.RegisterHandler(kRelayPart, [this](const Request& request) {
    return RelayPart(request.peer.organization, ConvertBody<PartitionRequest>(DecodeBody(request.payload)));
  });
}

Message FeedbackShares::RelayPart(const std::string& owner, const PartitionRequest& request) {
  const PartitionLocation location{
      context_.organization, ServeLocation(owner, {request.batch_id, request.query, request.partition})};
  const LoggedBatch batch = context_.GetBatch(request.batch_id);
  const std::string& attempt_id = batch.outcomes[request.query].GetAttemptId();
  const PartRequest part{MakePartitionSet(batch, request.query, attempt_id, request.partition).key, owner};
  const PartShares shares =
      FetchPart(context_.transport, location, kReadShareReplica, part, context_.stop_token);
  Message message{.payload = Payload(SerializePartShares(
                      ExtractReleasedComponent(shares, context_.FindParty(context_.organization).value())))};
  message.batch_id = request.batch_id;
  message.label = batch.record->queries[request.query].name;
  context_.transport.GetEgressLedger().RecordBatchSeed(message.batch_id, batch.record->fingerprint_seed);
  context_.transport.GetEgressGate().AllowBatch(message.batch_id,
                                                {{EgressClass::kOutputShares, message.label, owner}});
  return message;
}

std::vector<std::string> FeedbackShares::ServeLocation(const std::string& requester,
                                                       const PartitionRequest& request) {
  const auto& [batch_id, query, partition, is_for_repair] = request;
  if (!is_for_repair && !context_.FindParty(context_.organization))
    throw EnvironmentError(context_.organization + " is no longer a computing party");
  const LoggedBatch batch = WaitForCommittedOutput(context_, {batch_id, query});
  const std::set<std::string>& recipients = batch.record->queries[query].feedback_recipients;
  if (is_for_repair ? !context_.FindParty(requester) : !recipients.contains(requester))
    throw UserError(requester + " has no part in the feedback report");
  if (partition >= CountCommittedPartitions(batch, query))
    throw UserError(fmt::format("the feedback report has no partition {}", partition));
  marks_.PublishMark();
  const ShareSet set = MakePartitionSet(batch, query, batch.outcomes[query].GetAttemptId(), partition);
  const ShareInventories inventories = GrantPartition(batch, query, set);
  if (is_for_repair || !ListHolders(set, inventories).empty()) return ListAddresses(set, inventories);
  std::exception_ptr repair_error;
  try {
    RestorePartition(batch, query, partition, set, inventories, 1);
  } catch (const EnvironmentError&) {
    repair_error = std::current_exception();  // the requester's own part may be intact
  }
  std::vector<std::string> addresses = ListAddresses(set, GrantPartition(batch, query, set));
  if (addresses.empty() && repair_error) std::rethrow_exception(repair_error);
  return addresses;
}

ShareInventories FeedbackShares::GrantPartition(const LoggedBatch& batch, size_t query,
                                                const ShareSet& set) const {
  const BatchRecord& record = *batch.record;
  const PartitionGrant grant{set.key, record.batch_id, record.fingerprint_seed, record.queries[query].name,
                             record.queries[query].feedback_recipients};
  ShareInventories inventories = replicas_.CollectInventories([&](const WorkerAddress& worker) {
    return context_.CallWorker(worker, kGrantPartition, grant, kLogTimeout);
  });
  if (inventories.empty()) throw EnvironmentError("waiting for the workers of " + context_.organization);
  return inventories;
}

void FeedbackShares::RestorePartition(const LoggedBatch& batch, size_t query, size_t partition,
                                      const ShareSet& set, const ShareInventories& inventories,
                                      size_t replica_count) const {
  std::vector<std::string> addresses = ListAddresses(set, inventories);
  replicas_.RestoreReplicas(set, inventories, replica_count, [&](const WorkerAddress& worker) {
    PartitionRepair repair{set.key, batch.record->queries[query].feedback_recipients, addresses};
    std::erase(repair.replica_addresses, worker.address);
    try {
      WritePartition(context_, worker, kRepairPartition, repair);
    } catch (const EnvironmentError&) {
      // No share leaves a party before the commit (I12).
      if (batch.outcomes[query].kind != QueryOutcome::Kind::kCommitted) throw;
      RepairFromOtherParties(batch, {batch.record->batch_id, query, partition, /*is_for_repair=*/true},
                             worker, std::move(repair));
    }
    addresses.insert(addresses.begin(), worker.address);
  });
}

void FeedbackShares::RepairFromOtherParties(const LoggedBatch& batch, const PartitionRequest& request,
                                            const WorkerAddress& worker, PartitionRepair repair) const {
  const int party = context_.FindParty(context_.organization).value();
  const auto repair_from = [&](const ComputingParties& parties) {
    repair.other_parties = {LocatePartition(context_, parties[GetPreviousParty(party)], request),
                            LocatePartition(context_, parties[GetNextParty(party)], request)};
    // Not watched: the worker may wait long for a slow link.
    context_.CallWorker(worker, kRepairPartition, repair, kBulkCallTimeout);
  };
  try {
    repair_from(context_.federation.computing_parties);
  } catch (const EnvironmentError&) {
    // The successor cannot have repaired a part that this survivor lacks.
    const std::optional<PartyReplacement>& replacement = context_.federation.replacement;
    const ReplacedParty replaced_party(context_);
    if (!replacement || replacement->successor == context_.organization ||
        !replaced_party.CanSubstituteFor(replacement->successor, batch) || !replaced_party.IsMember())
      throw;
    repair_from(replacement->RevertIn(context_.federation.computing_parties));
  }
}

}  // namespace tercet
