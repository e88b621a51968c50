#include "server/coordinator/answers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "common/threads.h"
#include "mpc/shares.h"
#include "server/api/request_validation.h"
#include "server/coordinator/admission.h"
#include "server/coordinator/release_protocol.h"

namespace tercet {

namespace {

bool HasPartitionOverflow(const ClearColumn& output) {
  constexpr uint64_t kOverflowMask = uint64_t{1} << static_cast<int>(ErrorClass::kPartitionOverflow);
  for (size_t row = 0; row < output.row_count; ++row) {
    if ((output.limbs[row * output.GetLimbCount()] & kOverflowMask) != 0) return true;
  }
  return false;
}

}  // namespace

Answers::Answers(const CoordinatorContext& context)
    : context_(context),
      unopened_batches_(context.log),
      store_(context.state_directory / "answers", context.file_system) {}

bool Answers::IsOpened(const LoggedBatch& batch, size_t query) const {
  return errors_.contains({batch.log_index, query});
}

void Answers::OpenCommittedOutputs() {
  std::vector<LoggedBatch> batches = unopened_batches_.ListBatches();
  std::erase_if(batches, [&](const LoggedBatch& batch) {
    if (batch.record->recipient == context_.organization) return false;
    unopened_batches_.RemoveBatch(batch);
    return true;
  });
  std::vector<CommittedOutput> outputs = ListCommittedOutputs(batches);
  std::erase_if(outputs, [&](const CommittedOutput& output) {
    const std::scoped_lock lock(mutex_);
    return IsOpened(*output.batch, output.query);
  });
  const auto open_output = [&](size_t index) {
    const auto [batch, query] = outputs[index];
    std::optional<std::string> error;
    try {
      const std::optional<PackedAnswer> answer = LoadAnswer(*batch, query);
      if (!answer) return;
      error = answer->error;
    } catch (const UserError& loss) {
      error = loss.what();
    } catch (const std::exception& failure) {
      const std::scoped_lock lock(mutex_);
      stall_reason_ =
          fmt::format("the release of {} ({})", batch->record->queries[query].name, failure.what());
      throw;
    }
    const std::scoped_lock lock(mutex_);
    errors_[{batch->log_index, query}] = error;
    answer_stored_.notify_all();
  };
  RunInParallel(outputs.size(), open_output, kMaxConcurrentOutputs);
  const std::scoped_lock lock(mutex_);
  stall_reason_.clear();
  for (const LoggedBatch& batch : batches) {
    const auto is_opened = [&](size_t query) { return IsOpened(batch, query); };
    if (batch.IsFinished() &&
        std::ranges::all_of(batch.ListQueries(QueryOutcome::Kind::kCommitted), is_opened))
      unopened_batches_.RemoveBatch(batch);
  }
}

std::optional<PackedAnswer> Answers::LoadAnswer(const LoggedBatch& batch, size_t query) {
  const std::string key = fmt::format("{}-{}", batch.log_index, query);
  if (auto bytes = store_.ReadValue(key))
    return ConvertBody<PackedAnswer>(DecodeBody(Payload(std::move(*bytes))));
  std::optional<PackedAnswer> answer = OpenOutput(batch, query);
  if (!answer) return std::nullopt;
  store_.WriteValue(key, EncodeBody(*answer).payload.GetBytes());
  spdlog::info("event=answer_stored batch={} query={}", batch.record->batch_id, query);
  return answer;
}

std::optional<PackedAnswer> Answers::OpenOutput(const LoggedBatch& batch, size_t query) {
  std::array<Shares, 3> shares;
  std::vector<OutputColumn> columns;
  RunInParallel(shares.size(), [&](size_t party) {
    const std::string& name = context_.federation.computing_parties[party];
    try {
      SharedOutput output =
          CallMethod(context_.transport, context_.GetCoordinatorEndpoint(name), kReleaseOutput,
                     {batch.record->batch_id, query}, {kOutputTimeout, context_.stop_token});
      shares[party] = DeserializeShares(output.shares.bytes);
      if (party == 0) columns = std::move(output.columns);
    } catch (const EnvironmentError& error) {
      throw EnvironmentError(fmt::format("the coordinator of {}: {}", name, error.what()));
    }
  });
  const ClearColumn output = OpenShares(shares);
  const Answer opened = DecodeAnswer(columns, output);
  PackedAnswer answer{opened.error, opened.rows};
  if (!HasPartitionOverflow(output)) return answer;
  if (!context_.log.ReadState(
          [&](const LogState& state) { return state.IsHashSeedRetired(batch.record->hash_seed); })) {
    context_.log.CommitRecord(OverflowRecord{batch.record->batch_id}, kLogTimeout);
  }
  const std::optional<LoggedBatch> rerun = RerunBatch(context_, batch);
  if (!rerun) return answer;
  const QueryOutcome::Kind outcome = rerun->outcomes.at(query).kind;
  if (outcome == QueryOutcome::Kind::kPending) return std::nullopt;
  return outcome == QueryOutcome::Kind::kCommitted ? LoadAnswer(*rerun, query) : answer;
}

void Answers::FillStatus(const LoggedBatch& batch, size_t query, QueryStatus& status) const {
  const std::scoped_lock lock(mutex_);
  if (!IsOpened(batch, query)) {
    status.state = QueryState::kRunning;
    return;
  }
  status.error = errors_.at({batch.log_index, query});
  status.state = status.error ? QueryState::kFailed : QueryState::kReleased;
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

PackedRows Answers::FetchAnswer(const FetchRequest& request) {
  const LoggedBatch batch = context_.GetBatch(context_.ResolveBatchId(request.batch_id));
  ValidateFetchingOrganization(context_.organization, batch.record->recipient, request.batch_id);
  const size_t query = GetQueryIndex(*batch.record, request.query_name);
  if (batch.is_purged) throw UserError(fmt::format("the answers of batch {} were purged", request.batch_id));
  const QueryOutcome& outcome = batch.outcomes[query];
  const bool is_committed = outcome.kind == QueryOutcome::Kind::kCommitted;
  if (!is_committed && outcome.kind != QueryOutcome::Kind::kPending) {
    throw UserError(fmt::format("{} has no answer: {}", request.query_name, outcome.message));
  }
  std::optional<PackedAnswer> answer = is_committed ? LoadAnswer(batch, query) : std::nullopt;
  if (!answer) {
    throw UserError(
        fmt::format("{} is still running; see `tercet status {}`", request.query_name, request.batch_id));
  }
  if (answer->error) throw UserError(fmt::format("{} has no answer: {}", request.query_name, *answer->error));
  return std::move(answer->rows);
}

}  // namespace tercet
