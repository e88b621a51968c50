#include "server/coordinator/late_owners/owner_availability.h"

#include <algorithm>

#include "common/threads.h"
#include "server/api/request_validation.h"
#include "server/coordinator/snapshots/snapshot_replicas.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kProbeTimeout{3};
// Failures that are further apart belong to different outages.
constexpr std::chrono::seconds kMaxProbeGap{30};

// The request is versions of the receiver's snapshots. The response is whether running workers have them.
constexpr Method<std::set<uint64_t>, bool> kProbeAvailability{{.name = "owner.probe_availability",
                                                               .sender_roles = {Role::kCoordinator},
                                                               .request_class = EgressClass::kControl,
                                                               .response_class = EgressClass::kControl}};

// The request is an owner and its versions. The response is that of kProbeAvailability, and false without
// one.
constexpr Method<std::pair<std::string, std::set<uint64_t>>, bool> kRelayProbe{
    {.name = "owner.relay_probe",
     .sender_roles = {Role::kCoordinator},
     .request_class = EgressClass::kControl,
     .response_class = EgressClass::kControl}};

// std::nullopt without a response.
template <typename Request>
std::optional<bool> SendProbe(const CoordinatorContext& context, const std::string& organization,
                              const Method<Request, bool>& method, const Request& request,
                              std::chrono::seconds timeout) {
  try {
    return CallMethod(context.transport, context.GetCoordinatorEndpoint(organization), method, request,
                      {timeout, context.stop_token});
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// A batch needs only the links between an owner and the computing parties. An owner is therefore unavailable
// if it says so, or if two parties cannot reach it and none can. std::nullopt if too few parties respond.
std::optional<bool> ProbeOwner(const CoordinatorContext& context, const std::string& owner,
                               const std::set<uint64_t>& versions) {
  if (const auto is_available = SendProbe(context, owner, kProbeAvailability, versions, kProbeTimeout))
    return is_available;
  const auto& parties = context.federation.computing_parties;
  std::vector<std::optional<bool>> responses(parties.size());
  RunInParallel(parties.size(), [&](size_t index) {
    responses[index] =
        parties[index] == context.organization
            ? false
            : SendProbe(context, parties[index], kRelayProbe, {owner, versions}, 2 * kProbeTimeout);
  });
  if (std::ranges::count(responses, std::optional(true)) > 0) return true;
  return std::ranges::count(responses, std::optional(false)) >= 2 ? std::optional(false) : std::nullopt;
}

}  // namespace

void ServeAvailabilityProbes(const CoordinatorContext& context, const SnapshotReplicas& replicas,
                             std::function<void()> check_readiness) {
  if (!context.federation.late_owner_rule) return;
  ServeMethod(
      context.transport, kProbeAvailability,
      [&, check_readiness = std::move(check_readiness)](const std::set<uint64_t>& versions) {
        check_readiness();
        const ReplicaHealth health = replicas.GetHealth();
        return !context.ListLiveWorkers().empty() && context.log.ReadState([&](const LogState& state) {
          return std::ranges::none_of(health.replica_counts, [&](const auto& entry) {
            return entry.second == 0 &&
                   versions.contains(
                       state.FindSnapshotVersion(context.organization, entry.first).value_or(0));
          });
        });
      });
  ServeMethod(context.transport, kRelayProbe, [&](const std::pair<std::string, std::set<uint64_t>>& probe) {
    ValidateOrganizations(context.federation, {probe.first});
    return SendProbe(context, probe.first, kProbeAvailability, probe.second, kProbeTimeout).value_or(false);
  });
}

std::map<std::string, OutageTracker::Clock::duration> OutageTracker::ProbeOwners(
    const std::string& batch_id, const std::map<std::string, std::set<uint64_t>>& versions) {
  const std::vector<std::pair<std::string, std::set<uint64_t>>> probes(versions.begin(), versions.end());
  std::map<std::string, Clock::duration> durations;
  RunInParallel(probes.size(), [&](size_t index) {
    const auto& [owner, owner_versions] = probes[index];
    const std::optional<bool> is_available = ProbeOwner(context_, owner, owner_versions);
    const std::scoped_lock lock(mutex_);
    if (!is_available) durations[owner] = {};
    if (is_available.value_or(true)) {
      outages_.erase({batch_id, owner});
      return;
    }
    const Clock::time_point now = Clock::now();
    std::erase_if(outages_,
                  [&](const auto& entry) { return now - entry.second.last_failure_time > kMaxProbeGap; });
    Outage& outage = outages_.try_emplace({batch_id, owner}, Outage{now, now}).first->second;
    outage.last_failure_time = now;
    durations[owner] = now - outage.first_failure_time;
  });
  return durations;
}

}  // namespace tercet
