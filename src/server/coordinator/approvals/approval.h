// An owner's decisions about queries (I7).
#pragma once

#include <chrono>
#include <vector>

#include "server/coordinator/context.h"

namespace tercet {

class SnapshotReplicas;

// The order of a command that started `age` ago. Its client sends it with each attempt, so neither a retry
// nor the request of an interrupted client overrides a command that started later.
CommandOrder StartDecision(const CoordinatorContext& context, std::chrono::nanoseconds age);
// Likewise, from the stored state if the log is stalled.
CommandOrder StartRevocation(const CoordinatorContext& context, std::chrono::nanoseconds age);

// Compiles the queries, reports what each discloses, and logs one approval of those that need it. It
// covers each text and its NormalizeSql form.
std::vector<ApprovalReport> ApproveQueries(const CoordinatorContext& context, SnapshotReplicas& replicas,
                                           const ApprovalRequest& request);
// Also withdraws the approvals of texts that differ only in white space and comments. If the log is stalled,
// the record is deposited (log/deposits.h).
RevocationResult RevokeQueries(const CoordinatorContext& context, const RevocationRequest& request);

}  // namespace tercet
