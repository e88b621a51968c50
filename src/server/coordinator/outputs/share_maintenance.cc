#include "server/coordinator/outputs/share_maintenance.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <random>

#include "common/threads.h"

namespace tercet {
namespace {

// After it, new inventories show the workers that have returned.
constexpr std::chrono::seconds kMaxRestorationTime{10};

// A party may have stored an output that the query's failure or cancellation preceded in the log.
bool MayHaveShares(const LoggedBatch& batch) {
  return std::ranges::any_of(batch.outcomes, [](const QueryOutcome& outcome) {
    return outcome.confirmation_time != 0 || outcome.kind == QueryOutcome::Kind::kFailed ||
           outcome.kind == QueryOutcome::Kind::kCancelled;
  });
}

bool IsCommitted(const LoggedBatch& batch, size_t query) {
  return batch.outcomes[query].kind == QueryOutcome::Kind::kCommitted;
}

}  // namespace

ShareMaintenance::ShareMaintenance(const CoordinatorContext& context, const ShareReplicas& replicas,
                                   OutputShares& output_shares, const FeedbackShares& feedback_shares)
    : context_(context),
      replicas_(replicas),
      output_shares_(output_shares),
      feedback_shares_(feedback_shares),
      party_(context.FindParty(context.organization)) {
  if (!party_) return;
  output_shares.SetDelayedRecordCheck(std::bind_front(&ShareMaintenance::RemoveLostOutputs, this));
  context.transport.RegisterHandler(kCheckConfirmations.type, [this](const Request& request) {
    return EncodeBody(
        ServeCheck(request.peer.organization, ConvertBody<OutputRecord>(DecodeBody(request.payload))));
  });
}

void ShareMaintenance::AddSets(const LoggedBatch& batch, const StoredOutput& output,
                               std::vector<ConfirmedSet>& sets) {
  const size_t query = output.query;
  sets.push_back({&batch, query, &output, std::nullopt, {MakeOutputKey(batch, query, output.attempt_id)}});
  for (size_t partition = 0; partition < output.feedback_partition_count; ++partition)
    sets.push_back(
        {&batch, query, &output, partition, MakePartitionSet(batch, query, output.attempt_id, partition)});
}

std::set<size_t> ShareMaintenance::CheckOutputs(const LoggedBatch& batch,
                                                const std::vector<StoredOutput>& outputs) {
  std::vector<ConfirmedSet> sets;
  for (const StoredOutput& output : outputs) {
    if (NamesStoredAttempt(output) && !IsCommitted(batch, output.query)) AddSets(batch, output, sets);
  }
  ShareInventories inventories;
  if (std::ranges::any_of(sets, [](const ConfirmedSet& set) { return set.partition.has_value(); })) {
    replicas_.AwaitWorkers();
    inventories = replicas_.CollectInventories();
  }
  WithdrawLostSets(sets, inventories);
  std::set<size_t> lost_queries;
  for (const ConfirmedSet& confirmed : sets) {
    if (!confirmed.error.empty()) lost_queries.insert(confirmed.query);
  }
  return lost_queries;
}

std::set<size_t> ShareMaintenance::ServeCheck(const std::string& requester, const OutputRecord& request) {
  if (!context_.FindParty(requester)) throw UserError(requester + " is no computing party");
  const std::optional<LoggedBatch> batch = context_.FindBatch(request.batch_id);
  if (!batch) throw EnvironmentError(context_.organization + " has yet to catch up with the log");
  for (const StoredOutput& output : request.outputs) {
    if (output.query >= batch->outcomes.size()) throw UserError("the batch has no such query");
  }
  return CheckOutputs(*batch, request.outputs);
}

void ShareMaintenance::RemoveLostOutputs(const LoggedBatch& batch, OutputRecord& record) {
  std::array<std::set<size_t>, 3> lost_queries;
  RunInParallel(lost_queries.size(), [&](size_t party) {
    if (static_cast<int>(party) == party_) {
      lost_queries[party] = CheckOutputs(batch, record.outputs);
      return;
    }
    OutputRecord request = record;
    std::erase_if(request.outputs, [&](const StoredOutput& output) {
      return batch.outcomes[output.query].outputs[party].attempt_id != output.attempt_id;
    });
    if (request.outputs.empty()) return;
    try {
      lost_queries[party] = CallMethod(
          context_.transport, context_.GetCoordinatorEndpoint(context_.federation.computing_parties[party]),
          kCheckConfirmations, request, {kLogTimeout, context_.stop_token});
    } catch (const std::runtime_error& error) {
      spdlog::debug("event=confirmations_not_checked cause={:?}", error.what());
      // The record could commit as soon as that party returns, ahead of its withdrawal.
      for (const StoredOutput& output : request.outputs) lost_queries[party].insert(output.query);
    }
  });
  std::erase_if(record.outputs, [&](const StoredOutput& output) {
    return std::ranges::any_of(
        lost_queries, [&](const std::set<size_t>& queries) { return queries.contains(output.query); });
  });
}

std::string ShareMaintenance::DescribeQuery(const LoggedBatch& batch, size_t query) const {
  return fmt::format("{} of batch {}", batch.record->queries[query].name, context_.GetBatchName(batch));
}

std::vector<ShareMaintenance::ConfirmedSet> ShareMaintenance::ListConfirmedSets(
    const std::vector<LoggedBatch>& batches) const {
  std::vector<ConfirmedSet> sets;
  for (const LoggedBatch& batch : batches) {
    for (size_t query = 0; party_ && !batch.is_purged && query < batch.outcomes.size(); ++query) {
      const StoredOutput& output = batch.outcomes[query].outputs[*party_];
      const bool is_pending = batch.outcomes[query].kind == QueryOutcome::Kind::kPending;
      if (IsCommitted(batch, query) || (is_pending && NamesStoredAttempt(output)))
        AddSets(batch, output, sets);
    }
  }
  return sets;
}

void ShareMaintenance::WithdrawLostOutputs() {
  for (const LoggedBatch& batch : context_.ListUnfinishedBatches()) {
    std::vector<StoredOutput> outputs;
    for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kPending))
      outputs.push_back(batch.outcomes[query].outputs[party_.value()]);
    CheckOutputs(batch, outputs);
  }
}

// `inventories` must be later than the log's state in `sets`, since a party stores before it confirms.
void ShareMaintenance::WithdrawLostSets(std::vector<ConfirmedSet>& sets,
                                        const ShareInventories& inventories) {
  for (ConfirmedSet& confirmed : sets) {
    if (IsCommitted(*confirmed.batch, confirmed.query)) continue;
    if (confirmed.partition ? !ListHolders(confirmed.set, inventories).empty()
                            : output_shares_.ReadStoredValue(confirmed.set.key).has_value())
      continue;
    output_shares_.WithdrawOutput(*confirmed.batch, *confirmed.output);
    confirmed.error = "they were lost before the commit, and are being stored again";
  }
}

void ShareMaintenance::RestoreSet(const ConfirmedSet& confirmed, const ShareInventories& inventories,
                                  size_t replica_count) {
  const ShareSet& set = confirmed.set;
  if (confirmed.partition) {
    return feedback_shares_.RestorePartition(*confirmed.batch, confirmed.query, *confirmed.partition, set,
                                             inventories, replica_count);
  }
  std::optional<std::string> value;
  replicas_.RestoreReplicas(set, inventories, replica_count, [&](const WorkerAddress& worker) {
    if (!value) value = output_shares_.ReadStoredValue(set.key);
    if (!value) throw EnvironmentError("the coordinator has yet to repair its own file");
    replicas_.StoreOutputReplica(worker, set.key, *value);
  });
}

void ShareMaintenance::RestoreSets(std::vector<ConfirmedSet>& sets, const ShareInventories& inventories) {
  const size_t replica_count = replicas_.CountRequiredReplicas();
  std::vector<ConfirmedSet*> due_sets;
  for (ConfirmedSet& confirmed : sets) {
    if (confirmed.error.empty() && NeedsRestoration(confirmed.set, inventories, replica_count))
      due_sets.push_back(&confirmed);
  }
  // Sets that keep failing must not use up the time of the others in every call.
  std::ranges::shuffle(due_sets, std::mt19937(std::random_device()()));
  const auto deadline = std::chrono::steady_clock::now() + kMaxRestorationTime;
  const auto restore_set = [&](size_t index) {
    ConfirmedSet& confirmed = *due_sets[index];
    try {
      if (std::chrono::steady_clock::now() > deadline) throw EnvironmentError("other repairs precede it");
      RestoreSet(confirmed, inventories, replica_count);
    } catch (const std::runtime_error& error) {
      if (!context_.GetBatch(confirmed.batch->record->batch_id).is_purged) confirmed.error = error.what();
    }
  };
  RunInParallel(due_sets.size(), restore_set, kMaxConcurrentPartitions);
}

void ShareMaintenance::RemoveObsoleteFiles(const std::vector<LoggedBatch>& batches,
                                           const ShareInventory& inventory) const {
  const std::map<std::string, size_t>& keys = inventory.file_counts;
  std::vector<std::string> obsolete_keys;
  for (const LoggedBatch& batch : batches) {
    for (size_t query = 0; query < batch.outcomes.size(); ++query) {
      if (batch.outcomes[query].kind == QueryOutcome::Kind::kPending) continue;
      const auto is_committed_key = [&](const std::string& key) {
        if (!IsCommitted(batch, query) || batch.is_purged) return false;
        const std::string& attempt_id = batch.outcomes[query].GetAttemptId();
        return IsPartitionKey(key) ? key.starts_with(MakePartitionPrefix(batch, query, attempt_id))
                                   : key == MakeOutputKey(batch, query, attempt_id);
      };
      for (const char separator : {'-', '_'}) {
        const std::string prefix = fmt::format("{}-{}{}", batch.storage_key, query, separator);
        for (auto key = keys.lower_bound(prefix); key != keys.end() && key->first.starts_with(prefix);
             ++key) {
          if (!is_committed_key(key->first)) obsolete_keys.push_back(key->first);
        }
      }
    }
  }
  try {
    if (!obsolete_keys.empty())
      context_.CallWorker(inventory.worker, kRemovePartitions, obsolete_keys, kBulkCallTimeout);
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=shares_not_removed cause={:?}", error.what());  // the next call repeats it
  }
}

void ShareMaintenance::MaintainReplicas() {
  const std::vector<LoggedBatch> batches = context_.ListBatches(MayHaveShares);
  if (batches.empty()) return;
  const ShareInventories inventories = replicas_.CollectInventories();
  for (const ShareInventory& inventory : inventories) RemoveObsoleteFiles(batches, inventory);
  std::vector<ConfirmedSet> sets = ListConfirmedSets(batches);
  RestoreSets(sets, inventories);
  for (const ConfirmedSet& confirmed : sets) {
    if (!confirmed.error.empty())
      throw EnvironmentError(DescribeQuery(*confirmed.batch, confirmed.query) + ": " + confirmed.error);
  }
}

std::vector<Diagnosis> ShareMaintenance::DiagnoseReplicas() {
  if (!party_ || !context_.log.IsReady()) return {};
  const std::vector<LoggedBatch> batches = context_.ListBatches(MayHaveShares);
  std::vector<ConfirmedSet> sets = ListConfirmedSets(batches);
  if (sets.empty()) return {};
  try {
    replicas_.VerifyFiles();
  } catch (const EnvironmentError& error) {
    return {{"share replicas", false, error.what()}};
  }
  const ShareInventories inventories = replicas_.CollectInventories();
  WithdrawLostSets(sets, inventories);
  RestoreSets(sets, inventories);
  std::vector<Diagnosis> diagnoses;
  for (const bool is_feedback : {false, true}) {
    const char* subject = is_feedback ? "feedback shares" : "output replicas";
    const char* unit = is_feedback ? "partitions" : "outputs";
    const auto is_of_kind = [&](const ConfirmedSet& set) { return set.partition.has_value() == is_feedback; };
    const auto has_failed = [&](const ConfirmedSet& set) { return is_of_kind(set) && !set.error.empty(); };
    if (const auto failed = std::ranges::find_if(sets, has_failed); failed != sets.end()) {
      diagnoses.push_back(
          {subject, false,
           fmt::format("{} {} await their repair, first of {}: {}", std::ranges::count_if(sets, has_failed),
                       unit, DescribeQuery(*failed->batch, failed->query), failed->error)});
    } else if (const auto count = std::ranges::count_if(sets, is_of_kind); count > 0) {
      diagnoses.push_back({subject, true,
                           fmt::format("the workers have all {} {}, each with at least {} verified replicas",
                                       count, unit, replicas_.CountRequiredReplicas())});
    }
  }
  return diagnoses;
}

void ShareMaintenance::CheckDeparture(const std::string& organization) {
  if (!party_ || !context_.federation.replacement) return;
  const PartyReplacement& replacement = *context_.federation.replacement;
  if (organization != replacement.replaced_party) return;
  std::vector<LoggedBatch> batches = context_.ListBatches(MayHaveShares);
  std::erase_if(batches, [&](const LoggedBatch& batch) {
    return !ReplacedParty(context_).CanSubstituteFor(replacement.successor, batch);
  });
  const ShareInventories inventories = replicas_.CollectInventories();
  for (const ConfirmedSet& confirmed : ListConfirmedSets(batches)) {
    const LoggedBatch& batch = *confirmed.batch;
    if (!IsCommitted(batch, confirmed.query)) continue;
    const auto describe_loss = [&] {
      return fmt::format(
          "{0} lacks its shares of {1}, which may be lost if the replaced party {2} leaves; start {2} until "
          "`tercet doctor` passes here, or have {3} purge that batch",
          context_.organization, DescribeQuery(batch, confirmed.query), replacement.replaced_party,
          batch.record->recipient);
    };
    if (confirmed.partition) {
      // The client repeats its request, while MaintainReplicas may repair the partition.
      if (ListHolders(confirmed.set, inventories).empty()) throw EnvironmentError(describe_loss());
      continue;
    }
    try {
      output_shares_.LoadCommittedOutput(batch, confirmed.query);
    } catch (const EnvironmentError& error) {
      if (IsWaitingForShares(error)) throw UserError(describe_loss());
      throw;
    } catch (const UserError& error) {
      spdlog::debug("event=output_lost cause={:?}", error.what());  // at the replaced party too
    }
  }
}

}  // namespace tercet
