// An owner's decisions about queries (I7).
#pragma once

#include <vector>

#include "server/coordinator/context.h"

namespace tercet {

// Compiles the queries, reports what each discloses, and logs one approval of those that need it. It
// covers each text and its NormalizeSql form.
std::vector<ApprovalReport> ApproveQueries(const CoordinatorContext& context, const ApprovalRequest& request);
// Returns the names of the queries that had no approval.
std::vector<std::string> RevokeQueries(const CoordinatorContext& context, const RevocationRequest& request);

// What to submit, with this organization as the recipient, for a query whose white space and comments a
// client may have altered: the equivalent text that batch `batch_id` already has, or else the normalized
// text, unless more owners have approved the exact one. Admission checks the approvals as for any other text.
QueryText SelectApprovedText(const CoordinatorContext& context, const QueryText& query,
                             const std::string& batch_id);

}  // namespace tercet
