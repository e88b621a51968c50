#include "server/coordinator/audit/ledger_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "common/threads.h"
#include "server/api/node_report.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/failover/mirror_sender.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kPollInterval{2};
constexpr std::chrono::seconds kPollTimeout{2};
const std::string kKey = "version1";
// Exists from the creation of the coordinator's ledger until the log has shown whether it replaces another.
const std::string kNewLedgerKey = "new_ledger";

ComputingParties GetBatchParties(const Federation& federation, const BatchRecord& batch) {
  return federation.replacement && !batch.has_replaced_party
             ? federation.replacement->RevertIn(federation.computing_parties)
             : federation.computing_parties;
}

bool HasSentData(const CoordinatorContext& context) {
  const auto has_output = [&](const auto& entry) {
    const LoggedBatch& batch = entry.second;
    return IsParticipant(*batch.record, GetBatchParties(context.federation, *batch.record),
                         context.organization) &&
           !batch.ListQueries(QueryOutcome::Kind::kCommitted).empty();
  };
  return context.log.ReadState(
      [&](const LogState& state) { return std::ranges::any_of(state.GetBatches(), has_output); });
}

// The log index of the latest batch after `known_index` whose outputs needed this coordinator, although its
// ledger lacks the batch's start: the disk is older than the batch. 0 if there is none.
uint64_t FindForgottenBatch(const CoordinatorContext& context, uint64_t known_index) {
  const std::vector<LoggedBatch> batches = context.ListBatches([&](const LoggedBatch& batch) {
    return batch.format >= 3 && batch.log_index > known_index &&
           !batch.ListQueries(QueryOutcome::Kind::kCommitted).empty();
  });
  for (const LoggedBatch& batch : std::views::reverse(batches)) {
    if (context.transport.GetEgressLedger().HasBatchStart(batch.log_index)) continue;
    if (std::ranges::count(GetBatchParties(context.federation, *batch.record), context.organization) > 0)
      return batch.log_index;
    const auto reads_own_table = [&](size_t query) {
      return context.log.ReadState([&](const LogState& state) {
        return state.ListOwners(*batch.record, batch.record->queries[query]).contains(context.organization);
      });
    };
    if (std::ranges::none_of(batch.ListQueries(QueryOutcome::Kind::kCommitted), reads_own_table)) continue;
    // A plan can do without an owner whose rows cannot affect the answer.
    const auto plan = RecompileBatch(context, *batch.record);
    if (plan == nullptr || std::ranges::count(plan->layouts, context.organization, &RowLayout::owner) > 0)
      return batch.log_index;
  }
  return 0;
}

}  // namespace

LedgerRegistry::LedgerRegistry(const CoordinatorContext& context, LedgerMarks& marks,
                               const StorageWorkers& workers, const MirrorSender* mirror)
    : context_(context),
      marks_(marks),
      workers_(workers),
      mirror_(mirror),
      store_(context.state_directory / "ledger_registry", context.file_system) {
  try {
    if (context_.transport.GetEgressLedger().IsNew()) store_.WriteValue(kNewLedgerKey, "");
  } catch (const EnvironmentError& error) {
    spdlog::warn("event=ledger_registry_not_stored cause={:?}", error.what());
  }
}

bool LedgerRegistry::ObserveRepairs() {
  if (mirror_ == nullptr) return false;
  const bool has_compared_files = mirror_->HasComparedFiles();  // first, since the repairs precede it
  if (const uint64_t count = mirror_->GetLedgerRepairCount(); count != repair_count_) {
    context_.transport.GetEgressLedger().DropContent();
    repair_count_ = count;
  }
  return has_compared_files && std::exchange(awaits_mirror_, false);
}

LedgerRegistry::Content LedgerRegistry::LoadContent(uint64_t last_batch_index) {
  Content content;
  const std::optional<std::string> text = store_.ReadRestorableValue(kKey);
  if (text) content = nlohmann::json::parse(*text);
  // It may have listed losses, and workers that are down.
  const bool is_registry_corrupt = !text && std::ranges::count(store_.ListKeys(), kKey) > 0;
  loaded_content_ = is_registry_corrupt ? std::nullopt : std::optional(content);
  stored_content_.reset();
  EgressLedger& ledger = context_.transport.GetEgressLedger();
  const std::string& name = context_.transport.GetIdentity().GetPeer().name;
  const uint64_t corrupt_line_count = ledger.GetState("").corrupt_line_count;
  // Once the mirror has added the earlier lines, the batches' starts and marks show whether any are missing.
  const bool is_new = repair_count_ == 0 && (ledger.IsNew() || store_.ReadRestorableValue(kNewLedgerKey));
  if (std::exchange(content.corrupt_line_count, corrupt_line_count) < corrupt_line_count ||
      (is_registry_corrupt && last_batch_index > 0) || (is_new && HasSentData(context_)))
    content.losses[name] = last_batch_index;
  if (const uint64_t index =
          FindForgottenBatch(context_, content.losses.contains(name) ? content.losses.at(name) : 0))
    content.losses[name] = index;
  return content;
}

void LedgerRegistry::UpdateLedgers(bool asks_all) {
  const std::scoped_lock update_lock(update_mutex_);
  const std::pair<uint64_t, size_t> batches = context_.log.ReadState([](const LogState& state) {
    return std::pair(state.GetLastBatchIndex(), state.GetUnfinishedBatchIds().size());
  });
  const uint64_t last_batch_index = batches.first;
  if (const auto now = std::chrono::steady_clock::now();
      std::exchange(polled_batches_, batches) != batches || now >= next_poll_time_) {
    next_poll_time_ = now + kPollInterval;
    asks_all = true;
  }
  // Without an unstored loss there is nothing to withdraw, and a new ledger may since have sent data.
  if (ObserveRepairs() && has_unstored_loss_) is_loaded_ = false;
  Content content = is_loaded_ ? content_.value() : LoadContent(last_batch_index);
  if (const uint64_t lost_index = marks_.FindLostIndex()) {
    uint64_t& index = content.losses[context_.transport.GetIdentity().GetPeer().name];
    index = std::max(index, lost_index);
  }
  const std::vector<WorkerAddress> workers = context_.ListLiveWorkers();
  std::vector<LedgerState> states(workers.size());
  RunInParallel(workers.size(), [&](size_t index) {
    const auto known = content.workers.find(workers[index].name);
    if (!asks_all && known != content.workers.end()) return;
    try {
      states[index] = context_.CallWorker(workers[index], kGetLedgerState,
                                          known == content.workers.end() ? "" : known->second.last_batch_line,
                                          kPollTimeout);
    } catch (const EnvironmentError& error) {
      spdlog::debug("event=ledger_id_unavailable cause={:?}", error.what());
    }
  });
  for (size_t index = 0; index < workers.size(); ++index) {
    const std::string& name = workers[index].name;
    if (const LedgerState& state = states[index]; !state.id.empty()) {
      Ledger& ledger = content.workers[name];
      if ((!ledger.id.empty() && ledger.id != state.id) || !state.has_known_line ||
          state.corrupt_line_count > ledger.corrupt_line_count)
        content.losses[name] = last_batch_index;
      ledger = {state.id, last_batch_index, state.last_batch_line, state.corrupt_line_count};
    }
    if (content.workers.contains(name)) content.workers[name].last_log_index = last_batch_index;
  }
  {
    const std::scoped_lock lock(mutex_);
    content_ = content;
  }
  is_loaded_ = true;
  StoreContent(std::move(content));
}

void LedgerRegistry::StoreContent(Content content) {
  const std::string& name = context_.transport.GetIdentity().GetPeer().name;
  const auto get_own_loss = [&](const Content& source) {
    return source.losses.contains(name) ? std::optional(source.losses.at(name)) : std::nullopt;
  };
  has_unstored_loss_ =
      awaits_mirror_ && (!loaded_content_ || get_own_loss(content) != get_own_loss(*loaded_content_));
  // The next start finds the same damage, unless the mirror repairs it.
  if (has_unstored_loss_) {
    if (!loaded_content_) return;
    content.losses.erase(name);
    if (const std::optional<uint64_t> index = get_own_loss(*loaded_content_)) content.losses[name] = *index;
    content.corrupt_line_count = loaded_content_->corrupt_line_count;
  }
  if (content == stored_content_) return;
  try {
    store_.WriteValue(kKey, nlohmann::json(content).dump());
    if (!stored_content_ && !has_unstored_loss_) store_.RemoveValue(kNewLedgerKey);
    stored_content_ = content;
  } catch (const EnvironmentError& error) {
    spdlog::debug("event=ledger_registry_not_stored cause={:?}", error.what());  // the next update retries
  }
}

void LedgerRegistry::CheckLedgers() {
  marks_.FetchMarks();
  UpdateLedgers(/*asks_all=*/true);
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
  for (const auto& [name, index] : unreachable)
    missing.push_back({name, /*is_lost=*/workers_.IsRetired(name), index});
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
  std::erase_if(workers, [&](const WorkerStatus& worker) {
    return !worker.is_live && workers_.IsRetired(worker.name);
  });
  return workers;
}

}  // namespace tercet
