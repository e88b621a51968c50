#include "server/coordinator/outputs/output_shares.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/crypto.h"
#include "common/threads.h"
#include "mpc/shares.h"
#include "server/api/replacement_protocol.h"
#include "server/coordinator/outputs/committed_output.h"
#include "server/coordinator/outputs/purged_outcomes.h"
#include "server/coordinator/snapshots/logged_catalog.h"

namespace tercet {
namespace {

constexpr std::chrono::milliseconds kConfirmationInterval{500};
constexpr std::chrono::seconds kMaxUncheckedDelay{2};
// Replaces a confirmation whose shares were lost. It differs between the parties, so it never commits.
constexpr std::string_view kLostAttemptPrefix = "lost at ";

SharedOutput ParseOutput(std::string bytes) {
  return ConvertBody<SharedOutput>(DecodeBody(Payload(std::move(bytes))));
}

std::string MakeCommittedKey(const LoggedBatch& batch, size_t query) {
  return MakeOutputKey(batch, query, batch.outcomes[query].GetAttemptId());
}

// A party's shares of the partition overflow bit of `output`.
SharedOutput ExtractOverflowShares(const SharedOutput& output) {
  const auto extract_plane = [](const BitPlanes& planes) {
    BitPlanes plane = BitPlanes::MakeZeros(planes.row_count, 1);
    std::copy_n(planes.GetPlane(static_cast<size_t>(ErrorClass::kPartitionOverflow)),
                plane.GetPlaneWordCount(), plane.GetPlane(0));
    return plane;
  };
  const auto shares = std::get<BooleanShares>(DeserializeShares(ExtractErrorShares(output).shares.bytes));
  return {.shares =
              SerializeShares(BooleanShares{extract_plane(shares.first), extract_plane(shares.second)})};
}

// From a query's name to the egress label of a message between computing parties.
using LabelFunction = std::string (*)(const std::string&);

// From the log and the federation file alone: committed outputs may go to the batch's recipient, and their
// repair components to the computing parties. The gate thus checks the requester independently of the
// handlers.
std::vector<EgressRule> ListOutputRules(const CoordinatorContext& context, const LoggedBatch& batch,
                                        EgressClass egress_class, LabelFunction get_label) {
  std::vector<EgressRule> rules;
  for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kCommitted)) {
    const std::string& name = batch.record->queries[query].name;
    if (egress_class == EgressClass::kOutputShares) {
      rules.push_back({egress_class, name, batch.record->recipient});
      continue;
    }
    for (const std::string& party : context.federation.computing_parties)
      rules.push_back({egress_class, get_label(name), party});
  }
  std::erase_if(rules, [&](const EgressRule& rule) { return rule.recipient == context.organization; });
  return rules;
}

Message MakeSharesMessage(const CoordinatorContext& context, LedgerMarks& marks, const LoggedBatch& batch,
                          size_t query, EgressClass egress_class, const SharedOutput& output,
                          LabelFunction get_label = GetRepairLabel) {
  const std::string& name = batch.record->queries[query].name;
  Message message = EncodeBody(output);
  message.batch_id = batch.record->batch_id;
  message.label = egress_class == EgressClass::kOutputShares ? name : get_label(name);
  context.transport.GetEgressLedger().RecordBatchSeed(message.batch_id, batch.record->fingerprint_seed);
  context.transport.GetEgressGate().AllowBatch(message.batch_id,
                                               ListOutputRules(context, batch, egress_class, get_label));
  marks.PublishMark();
  return message;
}

}  // namespace

std::string MakeOutputKey(const LoggedBatch& batch, size_t query, const std::string& attempt_id) {
  return fmt::format("{}-{}-{}", batch.storage_key, query, ComputeSha256Hex(attempt_id));
}

bool NamesStoredAttempt(const StoredOutput& confirmation) {
  return !confirmation.attempt_id.empty() && !confirmation.attempt_id.starts_with(kLostAttemptPrefix);
}

OutputShares::OutputShares(const CoordinatorContext& context, LedgerMarks& marks,
                           const ShareReplicas& replicas, std::chrono::milliseconds scrub_interval)
    : context_(context),
      marks_(marks),
      replicas_(replicas),
      scrub_interval_(scrub_interval),
      party_(FindShareRole(context.federation, context.organization)),
      store_(context, "outputs"),
      error_classes_(context.state_directory / "error_classes", context.file_system),
      unchecked_batches_(context.log) {
  if (context.FindParty(context.organization) || context.organization == context.federation.standby_party)
    ServePurgeStates(context);
  if (!party_) return;
  context.transport.RegisterHandler(kRepairOutput.type, [this](const Request& request) {
    return ExtractRepairComponent(request.peer.organization,
                                  ConvertBody<OutputRequest>(DecodeBody(request.payload)));
  });
  if (!context.FindParty(context.organization)) return;
  for (std::string& key : store_.ListKeys()) unchecked_keys_.insert(std::move(key));
  context.transport.RegisterHandler(kReleaseOutput.type, [this](const Request& request) {
    return ReleaseOutput(request.peer.organization, ConvertBody<OutputRequest>(DecodeBody(request.payload)));
  });
  context.transport.RegisterHandler(kReleaseErrorClass.type, [this](const Request& request) {
    return ReleaseErrorClass(request.peer.organization,
                             ConvertBody<OutputRequest>(DecodeBody(request.payload)));
  });
  context.transport.RegisterHandler(kGetOverflowShares.type, [this](const Request& request) {
    return ReleaseOverflowShares(request.peer.organization,
                                 ConvertBody<OutputRequest>(DecodeBody(request.payload)));
  });
  context.transport.RegisterHandler(kConfirmOverflow.type, [this](const Request& request) {
    ConfirmOverflow(request.peer.organization, ConvertBody<OutputRequest>(DecodeBody(request.payload)));
    return Message{};
  });
}

void OutputShares::StoreOutput(const std::string& batch_id, const StoredOutput& output,
                               const SharedOutput& shares) {
  const LoggedBatch batch = context_.GetBatch(batch_id);
  const std::string key = MakeOutputKey(batch, output.query, output.attempt_id);
  const Payload value = EncodeBody(shares).payload;
  store_.WriteBatchValue(batch, key, value.GetBytes());
  try {
    replicas_.StoreNewReplicas(key, [&](const WorkerAddress& worker) {
      replicas_.StoreOutputReplica(worker, key, value.GetBytes());
    });
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=output_not_replicated key={} cause={:?}", key, error.what());  // it is repeated later
  }
  {
    const std::scoped_lock lock(mutex_);
    latest_outputs_[batch_id][output.query] = output;
    unchecked_keys_.insert(key);
    has_new_output_ = true;
  }
  output_stored_.notify_all();
}

void OutputShares::WithdrawOutput(const LoggedBatch& batch, const StoredOutput& confirmation) {
  const std::string& batch_id = batch.record->batch_id;
  {
    const std::scoped_lock lock(mutex_);
    StoredOutput& latest =
        latest_outputs_[batch_id].try_emplace(confirmation.query, confirmation).first->second;
    if (latest.attempt_id != confirmation.attempt_id) return;
    latest = {confirmation.query, std::string(kLostAttemptPrefix) + context_.organization};
    has_new_output_ = true;
  }
  output_stored_.notify_all();
  spdlog::warn("event=output_withdrawn batch={} query={}", batch_id, confirmation.query);
  const std::vector<size_t> planned_queries = ListPlannedQueries(*batch.record);
  context_.runtime.RepeatDelivery(
      batch_id, std::ranges::find(planned_queries, confirmation.query) - planned_queries.begin());
}

void OutputShares::ConfirmOutputs() {
  {
    std::unique_lock lock(mutex_);
    output_stored_.wait_for(lock, context_.stop_token, kConfirmationInterval,
                            [this] { return has_new_output_; });
    has_new_output_ = false;
    std::erase_if(latest_outputs_,
                  [&](const auto& batch) { return context_.FindBatch(batch.first)->IsFinished(); });
  }
  const bool has_stalled = std::chrono::steady_clock::now() > confirmation_time_ + kMaxUncheckedDelay;
  std::vector<std::pair<LoggedBatch, OutputRecord>> records;
  for (LoggedBatch& batch : context_.ListUnfinishedBatches()) {
    OutputRecord record{batch.record->batch_id, ListUnconfirmedOutputs(batch)};
    if (!record.outputs.empty()) records.emplace_back(std::move(batch), std::move(record));
  }
  const auto commit_record = [&](size_t index) {
    auto& [batch, record] = records[index];
    const auto follows_others_late = [&](const StoredOutput& output) {
      const int64_t time = batch.outcomes[output.query].confirmation_time;
      return time != 0 && std::time(nullptr) > time + kMaxUncheckedDelay.count();
    };
    if (has_stalled || std::ranges::any_of(record.outputs, follows_others_late))
      check_delayed_record_(batch, record);
    if (!record.outputs.empty()) context_.log.CommitRecord(record, kLogTimeout);
  };
  // A commit takes two round trips, and the sequencer groups concurrent ones.
  RunInParallel(records.size(), commit_record, kMaxConcurrentOutputs);
  confirmation_time_ = std::chrono::steady_clock::now();
}

std::vector<StoredOutput> OutputShares::ListUnconfirmedOutputs(const LoggedBatch& batch) {
  const std::scoped_lock lock(mutex_);
  const std::map<size_t, StoredOutput>& latest = latest_outputs_[batch.record->batch_id];
  std::vector<StoredOutput> outputs;
  for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kPending)) {
    const StoredOutput& confirmation = batch.outcomes[query].outputs[*party_];
    if (latest.contains(query)) {
      if (latest.at(query).attempt_id != confirmation.attempt_id) outputs.push_back(latest.at(query));
    } else if (NamesStoredAttempt(confirmation) &&
               !ReadStoredValue(MakeOutputKey(batch, query, confirmation.attempt_id))) {
      outputs.push_back({query, std::string(kLostAttemptPrefix) + context_.organization});
    }
  }
  return outputs;
}

size_t OutputShares::VerifyOutputs() {
  const std::vector<LoggedBatch> batches = context_.ListBatches([](const LoggedBatch&) { return true; });
  const std::vector<CommittedOutput> outputs = ListCommittedOutputs(batches);
  RunInParallel(
      outputs.size(), [&](size_t index) { LoadCommittedOutput(*outputs[index].batch, outputs[index].query); },
      kMaxConcurrentOutputs);
  RunInParallel(
      batches.size(),
      [&](size_t index) {
        if (!batches[index].is_purged) return;
        for (const size_t query : batches[index].ListQueries(QueryOutcome::Kind::kCommitted)) {
          try {
            RepairErrorShares(batches[index], query);
          } catch (const EnvironmentError& error) {
            if (!IsWaitingForShares(error)) throw;  // a purge is the remedy for that wait
          }
        }
      },
      kMaxConcurrentOutputs);
  return outputs.size();
}

void OutputShares::RepairOutputs() {
  if (const auto now = std::chrono::steady_clock::now(); now >= next_scrub_time_) {
    next_scrub_time_ = now + scrub_interval_;
    unchecked_batches_.RestoreNextBatch();
  }
  const std::vector<LoggedBatch> batches = unchecked_batches_.ListBatches();
  std::vector<CommittedOutput> outputs;  // purged ones too
  for (const LoggedBatch& batch : batches) {
    for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kCommitted))
      outputs.push_back({&batch, query});
  }
  replaced_party_.ProbeAvailability();
  deferred_outputs_.ProcessOutputs(std::move(outputs), std::bind_front(&OutputShares::RepairOutput, this));
  for (const LoggedBatch& batch : batches) {
    if (!batch.IsFinished() || deferred_outputs_.ContainsBatch(batch)) continue;
    RemoveUncommittedOutputs(batch);
    unchecked_batches_.RemoveBatch(batch);
  }
}

void OutputShares::RepairOutput(const LoggedBatch& batch, size_t query) {
  if (batch.is_purged) return RepairErrorShares(batch, query);
  bool is_unreadable = false;
  try {
    LoadCommittedOutput(batch, query, &is_unreadable);
  } catch (const EnvironmentError& error) {
    // The scrub repeats the repair, which may keep failing for this one file.
    if (!is_unreadable) throw;
    spdlog::warn("event=output_not_repaired batch={} query={} cause={:?}", batch.record->batch_id, query,
                 error.what());
  } catch (const UserError& error) {
    spdlog::error("event=output_lost batch={} query={} cause={:?}", batch.record->batch_id, query,
                  error.what());
  }
}

SharedOutput OutputShares::LoadCommittedOutput(const LoggedBatch& batch, size_t query, bool* is_unreadable) {
  const std::string key = MakeCommittedKey(batch, query);
  if (std::optional<SharedOutput> output = ReadOutput(key, is_unreadable)) return std::move(*output);
  SharedOutput output = RecoverShares(batch, query);
  store_.WriteBatchValue(batch, key, EncodeBody(output).payload.GetBytes());
  spdlog::info("event=output_repaired batch={} query={}", batch.record->batch_id, query);
  return output;
}

// The other parties come first, so that a single loss never waits for a worker.
SharedOutput OutputShares::RecoverShares(const LoggedBatch& batch, size_t query) {
  try {
    return FetchShares(batch, {batch.record->batch_id, query});
  } catch (const std::runtime_error&) {
    std::optional<std::string> bytes = replicas_.ReadOutputReplica(MakeCommittedKey(batch, query));
    if (!bytes) throw;
    return ParseOutput(std::move(*bytes));
  }
}

SharedOutput OutputShares::FetchShares(const LoggedBatch& batch, const OutputRequest& request) {
  const auto fetch_component = [&](int offset) {
    const std::string& party = context_.federation.computing_parties[(*party_ + offset) % 3];
    try {
      return CallMethod(context_.transport, context_.GetCoordinatorEndpoint(party), kRepairOutput, request,
                        {.stop_token = context_.stop_token});
    } catch (const UserError&) {
      if (!replaced_party_.CanSubstituteFor(party, batch)) throw;
    } catch (const EnvironmentError& error) {
      if (!IsWaitingForShares(error) || !replaced_party_.CanSubstituteFor(party, batch)) throw;
    }
    return replaced_party_.FetchRepairComponent(request);
  };
  const SharedOutput from_previous = fetch_component(2);
  const SharedOutput from_next = fetch_component(1);
  return {from_previous.columns, SerializeShares(RepairShares(from_previous.shares, from_next.shares))};
}

std::optional<SharedOutput> OutputShares::ReadErrorShares(const std::string& key) const {
  // The removal of the output may still be due.
  if (const std::optional<SharedOutput> output = ReadOutput(key, nullptr)) return ExtractErrorShares(*output);
  std::optional<std::string> bytes = error_classes_.ReadRestorableValue(key);
  if (!bytes) return std::nullopt;
  return ParseOutput(std::move(*bytes));
}

void OutputShares::RepairErrorShares(const LoggedBatch& purged_batch, size_t query) {
  const std::string key = MakeCommittedKey(purged_batch, query);
  if (ReadErrorShares(key)) return;
  std::optional<SharedOutput> shares;
  try {
    shares = FetchShares(purged_batch, {purged_batch.record->batch_id, query, /*is_error_class=*/true});
    error_classes_.WriteValue(key, EncodeBody(*shares).payload.GetBytes());
  } catch (const UserError&) {
    return;  // a purge by an earlier release kept none
  } catch (const EnvironmentError&) {
    if (!shares) throw;  // otherwise the scrub repeats the write
  }
}

std::optional<SharedOutput> OutputShares::ReadOutput(const std::string& key, bool* is_unreadable) const {
  std::optional<std::string> bytes = store_.ReadRestorableValue(key, is_unreadable);
  if (!bytes) return std::nullopt;
  return ParseOutput(std::move(*bytes));
}

std::vector<std::string> OutputShares::TakeUncheckedKeys(const LoggedBatch& batch) {
  const std::string prefix = fmt::format("{}-", batch.storage_key);
  std::vector<std::string> keys;
  const std::scoped_lock lock(mutex_);
  for (auto key = unchecked_keys_.lower_bound(prefix);
       key != unchecked_keys_.end() && key->starts_with(prefix);)
    keys.push_back(std::move(unchecked_keys_.extract(key++).value()));
  return keys;
}

void OutputShares::RemoveUncommittedOutputs(const LoggedBatch& batch) {
  std::set<std::string> committed_keys;
  for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kCommitted))
    committed_keys.insert(MakeCommittedKey(batch, query));
  for (const std::string& key : TakeUncheckedKeys(batch)) {
    if (!committed_keys.contains(key)) store_.RemoveValue(key);
  }
}

void OutputShares::RemovePurgedOutputs() {
  store_.RemovePurgedValues([&](const std::string& key) {
    try {
      if (const std::optional<SharedOutput> output = ReadOutput(key, nullptr))
        error_classes_.WriteValue(key, EncodeBody(ExtractErrorShares(*output)).payload.GetBytes());
    } catch (const EnvironmentError& error) {
      // A purge must be able to free a full disk.
      spdlog::warn("event=error_class_not_stored key={} cause={:?}", key, error.what());
    }
  });
}

Message OutputShares::ReleaseOutput(const std::string& requester, const OutputRequest& request) {
  const LoggedBatch batch = WaitForCommittedOutput(context_, request);
  if (requester != batch.record->recipient) throw UserError(requester + " is not the batch's recipient");
  return MakeSharesMessage(context_, marks_, batch, request.query, EgressClass::kOutputShares,
                           LoadCommittedOutput(batch, request.query));
}

Message OutputShares::ReleaseErrorClass(const std::string& requester, const OutputRequest& request) {
  const LoggedBatch batch = WaitForCommittedOutput(context_, request, /*allows_purged=*/true);
  if (requester != batch.record->recipient) throw UserError(requester + " is not the batch's recipient");
  if (context_.federation.replacement) RepairErrorShares(batch, request.query);
  const std::optional<SharedOutput> shares = ReadErrorShares(MakeCommittedKey(batch, request.query));
  if (!shares) throw UserError(context_.organization + " has lost its shares of the error class");
  return MakeSharesMessage(context_, marks_, batch, request.query, EgressClass::kOutputShares, *shares);
}

SharedOutput OutputShares::ReadRequestedShares(const std::string& requester, const LoggedBatch& batch,
                                               const OutputRequest& request) const {
  const std::optional<int> party = context_.FindParty(requester);
  if (!party || party == party_) throw UserError(requester + " is not another computing party");
  const std::string key = MakeCommittedKey(batch, request.query);
  bool is_unreadable = false;
  std::optional<SharedOutput> output =
      request.is_error_class ? ReadErrorShares(key) : ReadOutput(key, &is_unreadable);
  if (!output && !request.is_error_class) {
    if (std::optional<std::string> bytes = replicas_.ReadOutputReplica(key))
      return ParseOutput(std::move(*bytes));
  }
  if (is_unreadable) throw EnvironmentError(context_.organization + " cannot read its shares of the output");
  if (!output)
    throw UserError(fmt::format("both {} and {} {}", requester, context_.organization, kLostSharesSuffix));
  return std::move(*output);
}

Message OutputShares::ExtractRepairComponent(const std::string& requester, const OutputRequest& request) {
  const LoggedBatch batch =
      WaitForCommittedOutput(context_, request, /*allows_purged=*/request.is_error_class);
  // Only the successor's requests start a repair, so the calls form no cycle.
  if (context_.FindParty(requester) != party_ && replaced_party_.CanSubstituteFor(requester, batch))
    RepairOutput(batch, request.query);
  SharedOutput output = ReadRequestedShares(requester, batch, request);
  output.shares =
      ExtractRepairMessage(DeserializeShares(output.shares.bytes), *party_, *context_.FindParty(requester));
  return MakeSharesMessage(context_, marks_, batch, request.query, EgressClass::kShares, output);
}

Message OutputShares::ReleaseOverflowShares(const std::string& requester,
                                            const OutputRequest& request) const {
  const LoggedBatch batch = WaitForCommittedOutput(context_, request);
  return MakeSharesMessage(context_, marks_, batch, request.query, EgressClass::kShares,
                           ExtractOverflowShares(ReadRequestedShares(requester, batch, request)),
                           GetOverflowLabel);
}

void OutputShares::ConfirmOverflow(const std::string& requester, const OutputRequest& request) {
  const LoggedBatch batch = WaitForCommittedOutput(context_, request);
  if (requester != batch.record->recipient) throw UserError(requester + " is not the batch's recipient");
  const int next = (*party_ + 1) % 3;
  const int previous = (*party_ + 2) % 3;
  std::array<Shares, 3> shares;
  shares[*party_] =
      DeserializeShares(ExtractOverflowShares(LoadCommittedOutput(batch, request.query)).shares.bytes);
  const Endpoint endpoint = context_.GetCoordinatorEndpoint(context_.federation.computing_parties[next]);
  shares[next] = DeserializeShares(CallMethod(context_.transport, endpoint, kGetOverflowShares, request,
                                              {.stop_token = context_.stop_token})
                                       .shares.bytes);
  shares[previous] = RepairShares(ExtractRepairMessage(shares[next], next, previous),
                                  ExtractRepairMessage(shares[*party_], *party_, previous));
  const ClearColumn bit = OpenShares(shares);
  if (bit.row_count == 0 || (bit.limbs[0] & 1) == 0)
    throw UserError("the output reports no partition overflow");
  context_.log.CommitRecord(OverflowConfirmationRecord{request.batch_id, request.query}, kLogTimeout);
}

}  // namespace tercet
