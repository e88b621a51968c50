#include "server/coordinator/context.h"

#include <fmt/format.h>

#include <algorithm>

#include "log/batch_names.h"

namespace tercet {
namespace {

[[noreturn]] void FailMissingBatch(const std::string& batch_id) {
  throw UserError(fmt::format("there is no batch {}; `tercet status` lists the batches", batch_id));
}

}  // namespace

std::optional<int> CoordinatorContext::FindParty(const std::string& name) const {
  const auto party = std::ranges::find(federation.computing_parties, name);
  if (party == federation.computing_parties.end()) return std::nullopt;
  return static_cast<int>(party - federation.computing_parties.begin());
}

Endpoint CoordinatorContext::GetCoordinatorEndpoint(const std::string& name) const {
  return {name, federation.organizations.at(name).coordinator_address};
}

std::vector<WorkerAddress> CoordinatorContext::ListLiveWorkers() const {
  std::vector<WorkerAddress> workers;
  for (const WorkerStatus& worker : runtime.ListWorkers()) {
    if (worker.is_live) workers.push_back({worker.name, worker.address});
  }
  return workers;
}

std::string CoordinatorContext::ResolveBatchId(const std::string& batch_id) const {
  return log.ReadState([&](const LogState& state) {
    const LoggedBatch* batch = FindNamedBatch(state, organization, batch_id);
    return batch == nullptr ? batch_id : batch->record->batch_id;
  });
}

LoggedBatch CoordinatorContext::GetNamedBatch(const std::string& batch_id) const {
  if (!FindBatch(ResolveBatchId(batch_id))) log.CatchUp(kLogTimeout);
  if (auto batch = FindBatch(ResolveBatchId(batch_id))) return std::move(*batch);
  FailMissingBatch(batch_id);
}

std::string CoordinatorContext::GetBatchName(const LoggedBatch& batch) const {
  return log.ReadState(
      [&](const LogState& state) { return tercet::GetBatchName(state, organization, batch); });
}

std::optional<LoggedBatch> CoordinatorContext::FindBatch(const std::string& batch_id) const {
  return log.ReadState([&](const LogState& state) -> std::optional<LoggedBatch> {
    const auto batch = state.GetBatches().find(batch_id);
    if (batch == state.GetBatches().end()) return std::nullopt;
    return batch->second;
  });
}

LoggedBatch CoordinatorContext::GetBatch(const std::string& batch_id) const {
  if (auto batch = FindBatch(batch_id)) return std::move(*batch);
  log.CatchUp(kLogTimeout);
  if (auto batch = FindBatch(batch_id)) return std::move(*batch);
  FailMissingBatch(batch_id);
}

std::vector<LoggedBatch> CoordinatorContext::ListBatches(
    const std::function<bool(const LoggedBatch&)>& filter) const {
  std::vector<LoggedBatch> batches;
  log.ReadState([&](const LogState& state) {
    for (const auto& [batch_id, batch] : state.GetBatches()) {
      if (filter(batch)) batches.push_back(batch);
    }
  });
  std::ranges::sort(batches, {}, &LoggedBatch::log_index);
  return batches;
}

std::vector<LoggedBatch> CoordinatorContext::ListUnfinishedBatches() const {
  std::vector<LoggedBatch> batches;
  log.ReadState([&](const LogState& state) {
    for (const std::string& batch_id : state.GetUnfinishedBatchIds())
      batches.push_back(state.GetBatches().at(batch_id));
  });
  std::ranges::sort(batches, {}, &LoggedBatch::log_index);
  return batches;
}

std::vector<CommittedOutput> ListCommittedOutputs(const std::vector<LoggedBatch>& batches) {
  std::vector<CommittedOutput> outputs;
  for (const LoggedBatch& batch : batches) {
    if (batch.is_purged) continue;
    for (const size_t query : batch.ListQueries(QueryOutcome::Kind::kCommitted))
      outputs.push_back({&batch, query});
  }
  return outputs;
}

size_t GetQueryIndex(const BatchRecord& batch, const std::string& query_name) {
  const auto query = std::ranges::find(batch.queries, query_name, &BatchQuery::name);
  if (query == batch.queries.end()) {
    throw UserError(fmt::format("batch {} has no query named {}", batch.batch_id, query_name));
  }
  return query - batch.queries.begin();
}

}  // namespace tercet
