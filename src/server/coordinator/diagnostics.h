// `tercet audit` and `tercet doctor` at the coordinator.
#pragma once

#include <string>
#include <vector>

#include "server/coordinator/egress_attribution.h"
#include "server/coordinator/snapshot_replicas.h"

namespace tercet {

// Throws UserError if the stored log fails verification.
AuditReport AuditOrganization(const CoordinatorContext& context, EgressAttribution& attribution);
// Works while the coordinator is not ready.
std::vector<Diagnosis> DiagnoseOrganization(const CoordinatorContext& context,
                                            const SnapshotReplicas& replicas,
                                            const std::string& client_policy_hash);

}  // namespace tercet
