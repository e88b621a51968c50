// `tercet audit` and `tercet doctor` at the coordinator.
#pragma once

#include <string>
#include <vector>

#include "server/coordinator/egress_attribution.h"
#include "server/coordinator/output_shares.h"
#include "server/coordinator/snapshot_replicas.h"

namespace tercet {

// Throws UserError if the stored log fails verification.
AuditReport AuditOrganization(const CoordinatorContext& context, EgressAttribution& attribution);
// Works while the coordinator is not ready. Otherwise it also verifies and repairs everything that the
// organization stores, so that a healthy result makes it safe to lose another disk.
std::vector<Diagnosis> DiagnoseOrganization(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                            OutputShares& output_shares,
                                            const std::string& client_policy_hash);

}  // namespace tercet
