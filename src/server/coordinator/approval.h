// An owner's decisions about queries (I7).
#pragma once

#include <vector>

#include "server/coordinator/context.h"

namespace tercet {

// Compiles the queries, reports what each discloses, and logs one approval of those that need it.
std::vector<ApprovalReport> ApproveQueries(const CoordinatorContext& context, const ApprovalRequest& request);
// Returns the names of the queries that had no approval.
std::vector<std::string> RevokeQueries(const CoordinatorContext& context, const RevocationRequest& request);

}  // namespace tercet
