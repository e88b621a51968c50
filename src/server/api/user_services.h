// A coordinator's handlers of users' requests, for its listeners other than the node port. They are the
// functions that serve the command line (user_protocol.h).
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "server/answers/packed_rows.h"
#include "server/api/api.h"
#include "server/api/bound_statement.h"
#include "server/api/released_report.h"

namespace tercet {

// Thread-safe. Each function throws UserError, or EnvironmentError if a retry may succeed.
struct UserServices {
  std::string organization;
  const Federation& federation;

  std::function<BatchStatus(const BatchRequest&)> submit_batch;
  // Waits a fraction of a second for the batch to finish if `is_long_poll`.
  std::function<BatchStatus(const std::string& batch_id, bool is_long_poll)> get_status;
  std::function<std::vector<BatchStatus>()> list_batches;
  std::function<BatchStatus(const std::string& batch_id)> cancel_batch;
  std::function<PackedRows(const std::string& batch_id, const std::string& query_name)> fetch_answer;
  std::function<std::vector<SnapshotInfo>()> list_snapshots;
  // See LoadRequestCatalog.
  std::function<Catalog(const BatchRequest&)> load_catalog;
  // See MatchApprovedQuery.
  std::function<BatchRequest(const BatchRequest&, const BoundStatement&)> match_approved_query;
  // See ListGuardedQueries.
  std::function<std::set<std::string>(const BatchRequest&)> list_guarded_queries;
  // See ListApprovedTemplates.
  std::function<std::vector<std::string>()> list_approved_templates;
  // See CheckPendingAcceptance.
  std::function<void(const std::vector<QueryText>&)> check_pending_acceptance;
  // See ReportIndex.
  std::function<std::vector<ReleasedReport>()> list_reports;
  // This organization's CREATE statements by name. With `allows_stale` it never waits for the log.
  std::function<std::map<std::string, std::string>(bool allows_stale)> list_definitions;
  // See ChangeDefinitions.
  std::function<void(const std::string& request_id, const std::string& sql)> change_definitions;
};

}  // namespace tercet
