#include "server/coordinator/outputs/replaced_party.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "server/api/worker_protocol.h"
#include "server/coordinator/outputs/deferred_outputs.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kProbeTimeout{2};

}  // namespace

bool ReplacedParty::CanSubstituteFor(const std::string& organization, const LoggedBatch& batch) const {
  const std::optional<PartyReplacement>& replacement = context_.federation.replacement;
  if (!replacement || replacement->successor != organization) return false;
  uint64_t replacement_index = 0;
  context_.log.ReadStore(
      [&](const LogStore& store) { replacement_index = store.GetReplacementEntry().index; });
  return batch.log_index < replacement_index;
}

SharedOutput ReplacedParty::FetchRepairComponent(const OutputRequest& request) {
  // A vote on its departure is refused while an output waits, but replaced federation files need no vote.
  if (!IsMember())
    FailWaitingForShares(
        fmt::format("the replaced party {}, which must join the federation again", GetName()));
  try {
    if (!is_unavailable_) {
      return CallMethod(context_.transport, context_.GetCoordinatorEndpoint(GetName()), kRepairOutput,
                        request, {.stop_token = context_.stop_token});
    }
  } catch (const EnvironmentError& error) {
    if (!is_unavailable_.exchange(true))
      spdlog::warn("event=replaced_party_awaited party={} cause={:?}", GetName(), error.what());
  }
  FailWaitingForShares("the replaced party " + GetName());
}

void ReplacedParty::ProbeAvailability() {
  if (!is_unavailable_) return;
  try {
    CallMethod(context_.transport, context_.GetCoordinatorEndpoint(GetName()), kDescribeNode, "",
               {kProbeTimeout, context_.stop_token});
    is_unavailable_ = false;
  } catch (const std::runtime_error& error) {
    spdlog::debug("event=replaced_party_unavailable cause={:?}", error.what());
  }
}

}  // namespace tercet
