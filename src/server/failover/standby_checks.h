// What an operator's commands check about an organization's standby coordinator and its witness.
#pragma once

#include <optional>
#include <string>

#include "net/node_config.h"
#include "server/api/worker_protocol.h"
#include "server/coordinator/policy/standby_files.h"
#include "server/failover/protocol.h"

namespace tercet {

class MirrorSender;
class PolicyService;

// To the passive coordinator. Fails if it could not start, or would not keep the request's replica_count.
inline constexpr Method<uint64_t, NodeDescription> kCheckStart{
    MakeFailoverMessageType("failover.check_start")};
// To the passive coordinator; as LoadStandbyFiles.
inline constexpr Method<std::set<std::string>, StandbyFiles> kLoadStandbyFiles{
    MakeFailoverMessageType("failover.load_files")};

// The line `standby` of `tercet doctor`, unless the organization has none. `mirror` is null without voters.
std::optional<Diagnosis> DiagnoseStandby(const NodeConfig& config, MirrorSender* mirror,
                                         const PolicyService& policy_service);

// Throws UserError unless the witness answers, which shows that the stopped worker `name` is another one.
void CheckWorkerIsNoWitness(const std::string& name, const MirrorSender& mirror);

}  // namespace tercet
