#include "server/coordinator/outputs/purged_outputs.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "common/threads.h"
#include "server/coordinator/outputs/release_protocol.h"

namespace tercet {

PurgeableStore::PurgeableStore(const CoordinatorContext& context, std::string_view directory_name)
    : ChecksummedStore(context.state_directory / directory_name, context.file_system), log_(context.log) {}

void PurgeableStore::WriteBatchValue(const LoggedBatch& batch, const std::string& key,
                                     std::string_view value) {
  WriteValue(key, value);
  if (log_.ReadState(
          [&](const LogState& state) { return state.GetPurgedKeys().contains(batch.storage_key); }))
    RemoveValue(key);
}

void PurgeableStore::RemovePurgedValues(const std::function<void(const std::string&)>& before_removal) {
  if (log_.ReadState([&](const LogState& state) { return state.GetPurgedKeys().size(); }) == purged_count_)
    return;
  const std::set<std::string> purged_keys =
      log_.ReadState([](const LogState& state) { return state.GetPurgedKeys(); });
  RemoveTemporaryFiles();
  bool is_complete = true;
  for (const std::string& key : ListKeys()) {
    // A storage key has at most one hyphen.
    const size_t offset = key.find('-');
    if (purged_keys.contains(key.substr(0, offset)) ||
        purged_keys.contains(key.substr(0, key.find('-', offset + 1)))) {
      // A read that hangs must not delay the other removals.
      if (IsKeyLocked(key)) {
        is_complete = false;
        continue;
      }
      if (before_removal) before_removal(key);
      RemoveValue(key);
    }
  }
  if (is_complete) purged_count_ = purged_keys.size();
}

void ServePurgeStates(const CoordinatorContext& context) {
  context.transport.RegisterHandler(kGetPurgeState.type, [&context](const Request& request) {
    const auto batch = context.FindBatch(ConvertBody<std::string>(DecodeBody(request.payload)));
    const bool is_known = batch && batch->record->recipient == request.peer.organization;
    const bool may_be_replaced = !context.federation.standby_party.empty() && !context.federation.replacement;
    return EncodeBody(is_known ? PurgeState{batch->storage_key, batch->is_purged, may_be_replaced}
                               : PurgeState{});
  });
}

bool ConfirmNotPurged(const CoordinatorContext& context, const LoggedBatch& batch) {
  constexpr std::chrono::seconds kResponseTimeout{2};
  const Federation& federation = context.federation;
  std::vector<std::string> parties(federation.computing_parties.begin(), federation.computing_parties.end());
  if (!federation.standby_party.empty() && !federation.replacement)
    parties.push_back(federation.standby_party);
  std::vector<PurgeState> states(parties.size());
  RunInParallel(states.size(), [&](size_t index) {
    const std::string& party = parties[index];
    try {
      if (party == context.organization) return;
      states[index] = CallMethod(context.transport, context.GetCoordinatorEndpoint(party), kGetPurgeState,
                                 batch.record->batch_id, {kResponseTimeout, context.stop_token});
    } catch (const std::runtime_error& error) {
      spdlog::debug("event=purge_state_unavailable party={} cause={:?}", party, error.what());
    }
  });
  if (std::ranges::any_of(states, &PurgeState::is_purged)) return false;
  std::erase_if(states, [&](const PurgeState& state) { return state.storage_key != batch.storage_key; });
  // Only present parties answer after a replacement.
  return states.size() >= 2 || (states.size() == 1 && (federation.replacement || !states[0].may_be_replaced));
}

}  // namespace tercet
