#include "server/coordinator/outputs/answers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/threads.h"
#include "log/batch_names.h"
#include "log/reruns.h"
#include "mpc/shares.h"
#include "server/api/failure_copies.h"
#include "server/api/request_validation.h"
#include "server/coordinator/batches/admission.h"
#include "server/coordinator/outputs/release_protocol.h"

namespace tercet {

namespace {

constexpr uint64_t kLargeAnswerBytes = uint64_t{8} << 20;
// What one response can carry. Only an output that an earlier release committed can exceed kMaxAnswerBytes.
constexpr uint64_t kMaxStoredAnswerBytes = kMaxPayloadBytes - (uint64_t{1} << 20);

bool HasPartitionOverflow(const ClearColumn& output) {
  constexpr uint64_t kOverflowMask = uint64_t{1} << static_cast<int>(ErrorClass::kPartitionOverflow);
  for (size_t row = 0; row < output.row_count; ++row) {
    if ((output.limbs[row * output.GetLimbCount()] & kOverflowMask) != 0) return true;
  }
  return false;
}

std::string MakeKey(const LoggedBatch& batch, size_t query) {
  return fmt::format("{}-{}", batch.storage_key, query);
}

bool HasRerun(const CoordinatorContext& context, const std::string& batch_id, size_t query) {
  return context.log.ReadState([&](const LogState& state) {
    const LoggedBatch& batch = state.GetBatches().at(batch_id);
    return &GetLastAttempt(state, batch, query) != &batch;
  });
}

// It ran all queries again, and its outcome counts only for those that overflowed.
std::optional<LoggedBatch> FindFormat2Rerun(const CoordinatorContext& context, const LoggedBatch& batch) {
  std::optional<LoggedBatch> rerun =
      batch.rerun_ids.empty() ? std::nullopt : context.FindBatch(batch.rerun_ids[0]);
  return rerun && rerun->record->rerun_of.empty() ? rerun : std::nullopt;
}

void LogReceipt(const CoordinatorContext& context, const LoggedBatch& batch, size_t query) {
  if (!context.GetBatch(batch.record->batch_id).AwaitsReceipt(query) || context.log.HasLeft()) return;
  try {
    context.log.CommitRecord(ReceiptRecord{batch.record->batch_id, query}, kLogTimeout);
  } catch (const UserError& error) {
    spdlog::debug("event=receipt_not_logged cause={:?}", error.what());  // this organization has left
  }
}

// Precedes the rerun, so that its cancellation or failure takes effect on the approvals at once.
void RequestOverflowConfirmations(const CoordinatorContext& context, const LoggedBatch& batch,
                                  const std::set<size_t>& queries) {
  const ComputingParties& parties = context.federation.computing_parties;
  // The party asks its next one. Both choices thus use only links to the sequencer, which the rerun needs
  // anyway.
  const std::string& party = parties[context.organization == parties[0] ? 2 : 0];
  for (const size_t query : queries) {
    if (batch.outcomes[query].is_overflow_confirmed) continue;
    try {
      CallMethod(context.transport, context.GetCoordinatorEndpoint(party), kConfirmOverflow,
                 {batch.record->batch_id, query}, {.stop_token = context.stop_token});
    } catch (const UserError& error) {
      spdlog::warn("event=overflow_not_confirmed batch={} query={} cause={:?}", batch.record->batch_id, query,
                   error.what());
    }
  }
}

}  // namespace

Answers::Answers(const CoordinatorContext& context)
    : context_(context),
      unopened_batches_(context.log),
      store_(context, "answers"),
      failures_(context.state_directory / "failures", context.file_system),
      purged_outcomes_(context) {}

bool Answers::IsOpened(const LoggedBatch& batch, size_t query) const {
  return errors_.contains({batch.log_index, query});
}

void Answers::OpenCommittedOutputs() {
  std::vector<LoggedBatch> batches = unopened_batches_.ListBatches();
  std::erase_if(batches, [&](const LoggedBatch& batch) {
    if (batch.record->recipient == context_.organization && !batch.is_purged) return false;
    unopened_batches_.RemoveBatch(batch);
    return true;
  });
  const auto is_settled = [&](const LoggedBatch& batch, size_t query) {
    if (HasRerun(context_, batch.record->batch_id, query)) return true;
    const std::scoped_lock lock(mutex_);
    const auto overflowed = overflowed_queries_.find(batch.record->batch_id);
    return IsOpened(batch, query) ||
           (overflowed != overflowed_queries_.end() && overflowed->second.contains(query));
  };
  std::vector<CommittedOutput> outputs = ListCommittedOutputs(batches);
  std::erase_if(outputs,
                [&](const CommittedOutput& output) { return is_settled(*output.batch, output.query); });
  {
    const std::scoped_lock lock(mutex_);
    unopened_batch_ids_.clear();
    for (const CommittedOutput& output : outputs) unopened_batch_ids_.insert(output.batch->record->batch_id);
    for (const auto& [batch_id, queries] : overflowed_queries_) unopened_batch_ids_.insert(batch_id);
  }
  deferred_answers_.ProcessOutputs(std::move(outputs), std::bind_front(&Answers::StoreOutcome, this));
  RerunOverflowedQueries();
  RetryLostOutput();
  bool is_stalled = false;
  for (const LoggedBatch& batch : batches) {
    if (!std::ranges::all_of(batch.ListQueries(QueryOutcome::Kind::kCommitted),
                             [&](size_t query) { return is_settled(batch, query); })) {
      is_stalled = true;
    } else if (batch.IsFinished() && RepeatReceipts(batch.record->batch_id)) {
      unopened_batches_.RemoveBatch(batch);
    }
  }
  const std::scoped_lock lock(mutex_);
  if (!is_stalled && overflowed_queries_.empty()) stall_reason_.clear();
}

// A party that has also lost its roster reports the loss without the workers that have yet to return.
void Answers::RetryLostOutput() {
  constexpr std::chrono::seconds kRetryInterval{2};
  std::unique_lock lock(mutex_);
  if (lost_outputs_.empty() || std::chrono::steady_clock::now() < next_loss_retry_time_) return;
  next_loss_retry_time_ = std::chrono::steady_clock::now() + kRetryInterval;
  const auto [batch_id, query] = lost_outputs_.front();
  lost_outputs_.pop_front();
  lock.unlock();
  const LoggedBatch batch = context_.GetBatch(batch_id);
  if (batch.is_purged) return;
  try {
    StoreOutcome(batch, query);
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=loss_retry_failed batch={} query={} cause={:?}", batch_id, query, error.what());
  }
  // A failed attempt, such as after a disk error, leaves the earlier outcome.
  lock.lock();
  const auto outcome = errors_.find({batch.log_index, query});
  if (outcome != errors_.end() && outcome->second.value_or("").ends_with(kLostSharesSuffix) &&
      std::ranges::count(lost_outputs_, std::pair(batch_id, query)) == 0)
    lost_outputs_.emplace_back(batch_id, query);
}

bool Answers::RepeatReceipts(const std::string& batch_id) {
  const LoggedBatch batch = context_.GetBatch(batch_id);
  for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kCommitted)) {
    if (const std::scoped_lock lock(mutex_); !IsOpened(batch, query)) continue;
    LogReceipt(context_, batch, query);
  }
  return context_.log.ReadState(
      [&](const LogState& state) { return !state.GetUnreceivedBatchIds().contains(batch_id); });
}

void Answers::StoreOutcome(const LoggedBatch& batch, size_t query) {
  std::optional<std::string> error;
  bool has_disk_error = false;
  try {
    try {
      const std::optional<PackedAnswer> answer = LoadAnswer(batch, query, has_disk_error);
      if (!answer) return;
      error = answer->error;
      if (error) StoreFailure(MakeKey(batch, query), *error);
    } catch (const UserError& loss) {
      error = loss.what();
      const std::scoped_lock lock(mutex_);
      if (error->ends_with(kLostSharesSuffix)) lost_outputs_.emplace_back(batch.record->batch_id, query);
    }
    // Before the outcome shows, so that a prune that follows it finds the inputs unpinned.
    LogReceipt(context_, batch, query);
  } catch (const std::exception& failure) {
    const std::scoped_lock lock(mutex_);
    stall_reason_ = fmt::format("the release of {} ({})", batch.record->queries[query].name, failure.what());
    const bool lacks_memory = dynamic_cast<const std::bad_alloc*>(&failure) != nullptr;
    if (lacks_memory || IsWaitingForShares(failure)) deferred_keys_.insert(MakeKey(batch, query));
    if (has_disk_error && unstored_keys_.insert(MakeKey(batch, query)).second)
      spdlog::warn("event=answer_not_stored batch={} query={} cause={:?}", batch.record->batch_id, query,
                   failure.what());
    // One file that cannot be read or written, or one answer that does not fit into memory, must not keep the
    // coordinator from serving `purge` and other commands.
    if (has_disk_error || lacks_memory) return;
    throw;
  }
  const std::scoped_lock lock(mutex_);
  errors_[{batch.log_index, query}] = error;
  answer_stored_.notify_all();
}

void Answers::StoreFailure(const std::string& key, const std::string& error) {
  try {
    if (!failures_.ReadRestorableValue(key)) failures_.WriteValue(key, error);
  } catch (const EnvironmentError& cause) {
    spdlog::warn("event=failure_not_stored key={} cause={:?}", key,
                 cause.what());  // the next start repeats it
  }
}

void Answers::PreparePurge(const LoggedBatch& original, bool includes_feedback) {
  if (original.is_purged || original.record->recipient != context_.organization) return;
  const std::string name = context_.GetBatchName(original);
  for (size_t query = 0; query < original.outcomes.size(); ++query) {
    const LoggedBatch batch =
        context_.log.ReadState([&](const LogState& state) { return GetLastAttempt(state, original, query); });
    if (!batch.IsFinished())
      throw UserError(fmt::format("batch {} is running; wait for it or cancel it", name));
    if (batch.outcomes[query].kind != QueryOutcome::Kind::kCommitted) continue;
    QueryStatus status;
    FillStatus(batch, query, status);
    if (const std::scoped_lock lock(mutex_);
        status.state == QueryState::kRunning && !deferred_keys_.contains(MakeKey(batch, query)))
      throw EnvironmentError(
          fmt::format("waiting for the answers of batch {0}; see `tercet status {0}`", name));
    // The log cannot apply this rule: it must not show that a report has failed on its data (I6).
    if (!includes_feedback && !batch.record->queries[query].feedback_recipients.empty() &&
        !failures_.ReadRestorableValue(MakeKey(batch, query)))
      throw UserError(DescribeKeptFeedback(name));
    if (status.error) StoreFailure(MakeKey(batch, query), *status.error);
  }
}

void Answers::ExchangeFailures() {
  if (!context_.log.ReadState(
          [&](const LogState& state) { return state.GetRecipients().contains(context_.organization); }))
    return;
  const QueryFailures failures = MergeFailures(failures_, {});
  const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  RunInParallel(workers.size(), [&](size_t index) {
    try {
      MergeFailures(failures_, context_.CallWorker(workers[index], kExchangeFailures, failures, kLogTimeout));
    } catch (const std::runtime_error& error) {
      spdlog::debug("event=failures_not_exchanged cause={:?}", error.what());  // the next call retries
    }
  });
}

void Answers::RestorePurgedFailures() {
  std::vector<LoggedBatch> batches = purged_outcomes_.ListUnknownBatches();
  std::vector<CommittedOutput> outputs;
  for (const LoggedBatch& batch : batches) {
    const std::scoped_lock lock(mutex_);
    // Also those with a stored failure: the requests must not depend on the outcome (I6).
    for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kCommitted)) {
      if (!IsOpened(batch, query)) outputs.push_back({&batch, query});
    }
  }
  deferred_failures_.ProcessOutputs(std::move(outputs), [&](const LoggedBatch& batch, size_t query) {
    const std::optional<std::string> error = OpenErrorClass(context_, batch, query);
    if (error) StoreFailure(MakeKey(batch, query), *error);
    const std::scoped_lock lock(mutex_);
    errors_.try_emplace({batch.log_index, query}, error);
  });
  std::erase_if(batches, [&](const LoggedBatch& batch) { return deferred_failures_.ContainsBatch(batch); });
  purged_outcomes_.AddKnownBatches(batches);
}

// A rerun may wait for other batches, which only a coordinator that is ready can cancel, so this throws
// nothing.
void Answers::RerunOverflowedQueries() {
  std::unique_lock lock(mutex_);
  const std::map<std::string, std::set<size_t>> overflowed_queries = overflowed_queries_;
  lock.unlock();
  for (const auto& [batch_id, all_queries] : overflowed_queries) {
    try {
      const LoggedBatch batch = context_.GetBatch(batch_id);
      std::set<size_t> queries;
      std::ranges::copy_if(all_queries, std::inserter(queries, queries.end()),
                           [&](size_t query) { return !HasRerun(context_, batch_id, query); });
      if (!queries.empty() && !batch.is_purged) {
        RequestOverflowConfirmations(context_, batch, queries);
        RerunQueries(context_, batch, queries);
      }
      const std::scoped_lock erase_lock(mutex_);
      for (const size_t query : all_queries) overflowed_queries_.at(batch_id).erase(query);
      if (overflowed_queries_.at(batch_id).empty()) overflowed_queries_.erase(batch_id);
    } catch (const std::exception& error) {
      const std::scoped_lock error_lock(mutex_);
      stall_reason_ = fmt::format("the rerun of batch {} ({})", batch_id, error.what());
    }
  }
}

std::optional<PackedAnswer> Answers::LoadAnswer(const LoggedBatch& batch, size_t query,
                                                bool& has_disk_error) {
  const std::string key = MakeKey(batch, query);
  std::unique_lock memory_lock(large_answer_mutex_, std::defer_lock);
  if (store_.IsLargerThan(key, kLargeAnswerBytes)) memory_lock.lock();
  std::optional<std::string> bytes = store_.ReadRestorableValue(key, &has_disk_error);
  if (!bytes && memory_lock.owns_lock()) memory_lock.unlock();
  if (bytes) {
    // A statement of its own frees the file's bytes before the rows are copied.
    const nlohmann::json body = DecodeBody(Payload(std::move(*bytes)));
    return ConvertBody<PackedAnswer>(body);
  }
  std::optional<PackedAnswer> answer = OpenOutput(batch, query, memory_lock);
  if (!answer) return std::nullopt;
  try {
    store_.WriteBatchValue(batch, key, EncodeBody(*answer).payload.GetBytes());
    spdlog::info("event=answer_stored batch={} query={}", batch.record->batch_id, query);
  } catch (const EnvironmentError& error) {
    // While the file can be neither read nor replaced, each fetch opens the shares.
    if (!std::exchange(has_disk_error, true)) throw;
    spdlog::warn("event=answer_not_replaced key={} cause={:?}", key, error.what());
  }
  return answer;
}

std::optional<PackedAnswer> Answers::OpenOutput(const LoggedBatch& batch, size_t query,
                                                std::unique_lock<std::mutex>& memory_lock) {
  std::array<Shares, 3> shares;
  std::vector<OutputColumn> columns;
  RunInParallel(shares.size(), [&](size_t party) {
    const std::string& name = context_.federation.computing_parties[party];
    try {
      SharedOutput output =
          CallMethod(context_.transport, context_.GetCoordinatorEndpoint(name), kReleaseOutput,
                     {batch.record->batch_id, query}, {.stop_token = context_.stop_token});
      shares[party] = DeserializeShares(output.shares.bytes);
      if (party == 0) columns = std::move(output.columns);
    } catch (const EnvironmentError& error) {
      throw EnvironmentError(fmt::format("the coordinator of {}: {}", name, error.what()));
    }
  });
  const ClearColumn output = OpenShares(shares);
  // Every organization sees the time of the receipt, so it precedes all work that depends on the rows.
  if (!HasPartitionOverflow(output)) LogReceipt(context_, batch, query);
  PackedAnswer answer = PackAnswer(columns, output, kMaxStoredAnswerBytes, [&](uint64_t byte_count) {
    if (byte_count > kLargeAnswerBytes && !memory_lock.owns_lock()) memory_lock.lock();
  });
  if (!HasPartitionOverflow(output)) return answer;
  const bool has_left = context_.log.HasLeft();
  if (!has_left && !context_.log.ReadState([&](const LogState& state) {
        return state.IsHashSeedRetired(batch.record->hash_seed);
      })) {
    context_.log.CommitRecord(OverflowRecord{batch.record->batch_id}, kLogTimeout);
  }
  if (!batch.original_id.empty()) return answer;
  const std::optional<LoggedBatch> rerun = FindFormat2Rerun(context_, batch);
  // Without a rerun, the overflow was the outcome that an earlier release reported. A former member can log
  // none.
  if (!rerun && (batch.outcomes[query].commit_format < 3 || has_left)) return answer;
  if (!rerun) {
    const std::scoped_lock lock(mutex_);
    overflowed_queries_[batch.record->batch_id].insert(query);
    return std::nullopt;
  }
  const QueryOutcome::Kind outcome = rerun->outcomes.at(query).kind;
  if (outcome == QueryOutcome::Kind::kPending) return std::nullopt;
  bool has_disk_error = false;
  return outcome == QueryOutcome::Kind::kCommitted ? LoadAnswer(*rerun, query, has_disk_error) : answer;
}

void Answers::FillStatus(const LoggedBatch& batch, size_t query, QueryStatus& status) const {
  if (batch.is_purged) {
    status.error = failures_.ReadRestorableValue(MakeKey(batch, query));
  } else if (const std::scoped_lock lock(mutex_); IsOpened(batch, query)) {
    status.error = errors_.at({batch.log_index, query});
  } else {
    status.state = QueryState::kRunning;
    return;
  }
  status.state = status.error ? QueryState::kFailed : QueryState::kReleased;
}

bool Answers::LoadStoredOutcomes(const std::string& batch_id, const std::vector<std::string>& query_names) {
  const std::optional<LoggedBatch> original = context_.FindBatch(context_.ResolveBatchId(batch_id));
  if (!original || original->record->recipient != context_.organization || original->is_purged) return false;
  // This organization may have used the ID of another's batch in an entry that this disk lacks.
  if (batch_id == RemoveBatchQualifier(batch_id) && !original->IsNamedBy(context_.organization)) return false;
  for (size_t query = 0; query < original->outcomes.size(); ++query) {
    if (!query_names.empty() && std::ranges::count(query_names, original->record->queries[query].name) == 0)
      continue;
    const LoggedBatch batch = context_.log.ReadState(
        [&](const LogState& state) { return GetLastAttempt(state, *original, query); });
    if (batch.outcomes[query].kind == QueryOutcome::Kind::kPending) return false;
    if (batch.outcomes[query].kind != QueryOutcome::Kind::kCommitted) continue;
    if (const std::scoped_lock lock(mutex_); IsOpened(batch, query)) continue;
    std::optional<std::string> bytes = store_.ReadRestorableValue(MakeKey(batch, query));
    if (!bytes) return false;
    const auto answer = ConvertBody<PackedAnswer>(DecodeBody(Payload(std::move(*bytes))));
    if (answer.error) StoreFailure(MakeKey(batch, query), *answer.error);
    const std::scoped_lock lock(mutex_);
    errors_.try_emplace({batch.log_index, query}, answer.error);
  }
  // Only this coordinator can purge the batch from now on, so one confirmation lasts.
  if (const std::scoped_lock lock(mutex_); unpurged_keys_.contains(original->storage_key)) return true;
  if (!context_.log.IsReady() && !ConfirmNotPurged(context_, *original)) return false;
  const std::scoped_lock lock(mutex_);
  unpurged_keys_.insert(original->storage_key);
  return true;
}

std::vector<LoggedBatch> Answers::ListUnopenedBatches() const {
  std::unique_lock lock(mutex_);
  const std::set<std::string> batch_ids = unopened_batch_ids_;
  lock.unlock();
  std::vector<LoggedBatch> batches;
  for (const std::string& batch_id : batch_ids) {
    if (std::optional<LoggedBatch> batch = context_.FindBatch(batch_id)) batches.push_back(std::move(*batch));
  }
  return batches;
}

std::string Answers::GetStallReason() const {
  const std::scoped_lock lock(mutex_);
  return stall_reason_;
}

void Answers::WaitForAnswers(const LoggedBatch& batch, std::chrono::steady_clock::time_point deadline) const {
  const std::vector<size_t> queries = batch.ListQueries(QueryOutcome::Kind::kCommitted);
  std::unique_lock lock(mutex_);
  answer_stored_.wait_until(lock, context_.stop_token, deadline, [&] {
    return std::ranges::all_of(queries, [&](size_t query) { return IsOpened(batch, query); });
  });
}

std::optional<Diagnosis> Answers::DiagnoseAnswers() {
  const std::vector<LoggedBatch> batches = context_.ListBatches(
      [&](const LoggedBatch& batch) { return batch.record->recipient == context_.organization; });
  std::vector<CommittedOutput> outputs = ListCommittedOutputs(batches);
  std::erase_if(outputs, [&](const CommittedOutput& output) {
    QueryStatus status;
    FillStatus(*output.batch, output.query, status);
    return status.state != QueryState::kReleased;
  });
  if (outputs.empty()) return std::nullopt;
  for (const auto& [batch, query] : outputs) {
    try {
      if (store_.ReadRestorableValue(MakeKey(*batch, query))) continue;
      bool has_disk_error = false;
      LoadAnswer(*batch, query, has_disk_error);
      store_.ReadValue(MakeKey(*batch, query));  // throws if the file could not be replaced
    } catch (const std::runtime_error& error) {
      if (context_.GetBatch(batch->record->batch_id).is_purged) continue;
      return Diagnosis{"answers", false,
                       fmt::format("{} of batch {}: {}", batch->record->queries[query].name,
                                   context_.GetBatchName(*batch), error.what())};
    }
  }
  return Diagnosis{"answers", true, fmt::format("verified {} answers", outputs.size())};
}

PackedRows Answers::FetchAnswer(const FetchRequest& request) {
  const LoggedBatch original = context_.GetNamedBatch(request.batch_id);
  const std::string name = context_.GetBatchName(original);
  ValidateFetchingOrganization(context_.organization, original.record->recipient, name);
  const size_t query = GetQueryIndex(*original.record, request.query_name);
  const LoggedBatch batch =
      context_.log.ReadState([&](const LogState& state) { return GetLastAttempt(state, original, query); });
  if (batch.is_purged) throw UserError(fmt::format("the answers of batch {} were purged", name));
  const QueryOutcome& outcome = batch.outcomes[query];
  const bool is_committed = outcome.kind == QueryOutcome::Kind::kCommitted;
  if (!is_committed && outcome.kind != QueryOutcome::Kind::kPending) {
    throw UserError(fmt::format("{} has no answer: {}", request.query_name, outcome.message));
  }
  bool has_disk_error = false;
  std::optional<PackedAnswer> answer = is_committed ? LoadAnswer(batch, query, has_disk_error) : std::nullopt;
  if (!answer) {
    throw UserError(fmt::format("{} is still running; see `tercet status {}`", request.query_name, name));
  }
  if (answer->error) throw UserError(fmt::format("{} has no answer: {}", request.query_name, *answer->error));
  return std::move(answer->rows);
}

}  // namespace tercet
