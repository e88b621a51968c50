#include "server/coordinator/ledger_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/threads.h"
#include "server/api/worker_protocol.h"

namespace tercet {
namespace {

constexpr std::chrono::minutes kPollInterval{1};
constexpr std::chrono::seconds kPollTimeout{2};
const std::string kKey = "version1";

bool HasSentData(const CoordinatorContext& context) {
  const auto has_output = [&](const auto& entry) {
    const LoggedBatch& batch = entry.second;
    return IsParticipant(*batch.record, context.federation.computing_parties, context.organization) &&
           !batch.ListQueries(QueryOutcome::Kind::kCommitted).empty();
  };
  return context.log.ReadState(
      [&](const LogState& state) { return std::ranges::any_of(state.GetBatches(), has_output); });
}

}  // namespace

LedgerRegistry::LedgerRegistry(const CoordinatorContext& context)
    : context_(context), store_(context.state_directory / "ledger_registry") {}

LedgerRegistry::Content LedgerRegistry::LoadContent(uint64_t last_batch_index) const {
  Content content;
  if (const auto text = store_.ReadValue(kKey)) content = nlohmann::json::parse(*text);
  if (context_.transport.GetEgressLedger().IsNew() && HasSentData(context_))
    content.losses[context_.transport.GetIdentity().GetPeer().name] = last_batch_index;
  return content;
}

void LedgerRegistry::UpdateLedgers(bool asks_all) {
  const std::scoped_lock update_lock(update_mutex_);
  if (const auto now = std::chrono::steady_clock::now(); now >= next_poll_time_) {
    next_poll_time_ = now + kPollInterval;
    asks_all = true;
  }
  const uint64_t last_batch_index =
      context_.log.ReadState([](const LogState& state) { return state.GetLastBatchIndex(); });
  Content content = content_ ? *content_ : LoadContent(last_batch_index);
  const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  std::vector<std::string> ids(workers.size());
  RunInParallel(workers.size(), [&](size_t index) {
    if (!asks_all && content.workers.contains(workers[index].name)) return;
    try {
      ids[index] = context_.CallWorker(workers[index], kGetLedgerId, nullptr, kPollTimeout);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=ledger_id_unavailable cause={:?}", error.what());
    }
  });
  for (size_t index = 0; index < workers.size(); ++index) {
    const std::string& name = workers[index].name;
    if (!ids[index].empty()) {
      const std::string previous_id = std::exchange(content.workers[name].id, ids[index]);
      if (!previous_id.empty() && previous_id != ids[index]) content.losses[name] = last_batch_index;
    }
    if (content.workers.contains(name)) content.workers[name].last_log_index = last_batch_index;
  }
  {
    const std::scoped_lock lock(mutex_);
    content_ = content;
  }
  if (content == stored_content_) return;
  try {
    store_.WriteValue(kKey, nlohmann::json(content).dump());
    stored_content_ = content;
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=ledger_registry_not_stored cause={:?}", error.what());  // the next update retries
  }
}

std::vector<MissingLedger> LedgerRegistry::ListMissingLedgers(
    const std::vector<std::string>& unreachable_workers) const {
  const std::scoped_lock lock(mutex_);
  const Content content = content_.value_or(Content{});
  std::map<std::string, uint64_t> unreachable;
  for (const auto& [name, ledger] : content.workers) unreachable[name] = ledger.last_log_index;
  for (const WorkerAddress& worker : context_.ListLiveWorkers()) unreachable.erase(worker.name);
  for (const std::string& name : unreachable_workers) unreachable.emplace(name, context_.log.GetIndex());
  std::vector<MissingLedger> missing;
  missing.reserve(unreachable.size() + content.losses.size());
  for (const auto& [name, index] : unreachable) missing.push_back({name, /*is_lost=*/false, index});
  for (const auto& [name, index] : content.losses) missing.push_back({name, /*is_lost=*/true, index});
  return missing;
}

std::vector<WorkerStatus> LedgerRegistry::ListKnownWorkers() const {
  std::vector<WorkerStatus> workers = context_.runtime.ListWorkers();
  const std::scoped_lock lock(mutex_);
  if (!content_) return workers;
  for (const auto& [name, ledger] : content_->workers) {
    if (std::ranges::count(workers, name, &WorkerStatus::name) == 0) workers.push_back({.name = name});
  }
  return workers;
}

}  // namespace tercet
