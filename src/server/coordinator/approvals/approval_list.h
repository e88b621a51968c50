// What users can look up about the approvals in the log.
#pragma once

#include <vector>

#include "server/api/bound_statement.h"
#include "server/coordinator/context.h"

namespace tercet {

// The prefix of `query_id` that users see.
std::string AbbreviateQueryId(const std::string& query_id);
// One phrase for each parameter, pinned input and term.
std::vector<std::string> DescribeTerms(const ApprovedQuery& query, const ApprovalTerms& terms);

// By query ID and recipient: the runs that were refused for lack of the approval of `owner` since it last
// decided on their query, in the log's order.
using RequestedRuns = std::map<std::pair<std::string, std::string>, std::vector<QueryRun>>;
RequestedRuns ListRequestedRuns(const LogState& state, const std::string& owner);

// This organization's approvals, then the queries that were refused for lack of one since it last decided on
// them.
std::vector<ApprovalInfo> ListApprovals(const CoordinatorContext& context);
// Likewise, without catching up with the log.
std::vector<ApprovalInfo> ListStoredApprovals(const CoordinatorContext& context);

// The texts of the templates that are approved for this organization: those of each owner, since each chooses
// its permitted values. Of `logged_template_id`, also those whose approval has ended.
std::vector<std::string> ListApprovedTemplates(const CoordinatorContext& context,
                                               const std::string& logged_template_id = "");

// The names of the queries of `request` that an owner has approved without allowing detail, so that they run
// with their guard. It does not catch up with the log.
std::set<std::string> ListGuardedQueries(const CoordinatorContext& context, const BatchRequest& request);

// Replaces each text of `request` by the one that the most owners have approved, among those that differ from
// it only in white space and comments. `arguments` include the default ones.
BatchRequest MatchApprovedLayouts(const CoordinatorContext& context, BatchRequest request,
                                  const QueryArguments& arguments);

// Rewrites the one query of `request`, `statement`, whose client may have altered white space and comments
// and written arguments as literals, into the approved text or template. Its recipient is this organization.
// Admission checks the approvals as for any other request.
BatchRequest MatchApprovedQuery(const CoordinatorContext& context, BatchRequest request,
                                const BoundStatement& statement);

}  // namespace tercet
