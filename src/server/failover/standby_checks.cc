#include "server/failover/standby_checks.h"

#include <fmt/format.h>

#include "server/coordinator/diagnostics.h"
#include "server/coordinator/policy/policy_service.h"
#include "server/failover/mirror_sender.h"

namespace tercet {
namespace {

void CheckPassiveNode(const Election& election, size_t replica_count, const PolicyService& policy_service) {
  const auto call_peer = [&](const auto& method, const auto& request) {
    return CallMethod(election.GetTransport(), election.GetVoterEndpoint(election.GetPeerIndex()), method,
                      request, {.timeout = election.GetLeaseDuration()});
  };
  std::optional<std::string> problem;
  try {
    const NodeDescription node = call_peer(kCheckStart, replica_count);
    // The hash of its file may differ, since it adopts the log's votes when it takes over.
    problem = FindNodeProblem(node, node.policy_hash, std::time(nullptr));
    if (!problem)
      policy_service.CheckPassiveFiles(call_peer(kLoadStandbyFiles, policy_service.ListOrganizations()));
  } catch (const std::runtime_error& error) {
    problem = error.what();
  }
  if (problem)
    throw EnvironmentError(fmt::format("{}: {}", kVoterNames.at(election.GetPeerIndex()), *problem));
}

}  // namespace

std::optional<Diagnosis> DiagnoseStandby(const NodeConfig& config, MirrorSender* mirror,
                                         const PolicyService& policy_service) {
  try {
    if (mirror != nullptr) {
      std::string detail = mirror->CheckTakeover();
      CheckPassiveNode(mirror->GetElection(), config.replica_count, policy_service);
      return Diagnosis{"standby", true, std::move(detail)};
    }
    if (LoadMemberFile(config.federation_file.parent_path(), config.organization).standby_address.empty())
      return std::nullopt;
    return Diagnosis{
        "standby", false,
        "the member file has a standby_address, but the coordinator runs without `voters`; repeat "
        "`tercet init`, and restart the nodes"};
  } catch (const std::runtime_error& error) {
    if (mirror == nullptr) return Diagnosis{"member file", false, error.what()};
    return Diagnosis{"standby", false, error.what()};
  }
}

void CheckWorkerIsNoWitness(const std::string& name, const MirrorSender& mirror) {
  const Election& election = mirror.GetElection();
  const Endpoint endpoint = election.GetVoterEndpoint(kWitnessIndex);
  try {
    CallMethod(election.GetTransport(), endpoint, kPollVoter, nullptr,
               {.timeout = election.GetLeaseDuration()});
  } catch (const EnvironmentError&) {
    throw UserError(fmt::format(
        "voters.witness at {} is unreachable, so {} may be the witness of the standby coordinator. If it is, "
        "set voters.witness in coordinator.toml and standby.toml to a free port of another worker, copy the "
        "table `voters` to that worker's file, and restart those three nodes. Otherwise start the witness",
        endpoint.address, name));
  }
}

}  // namespace tercet
