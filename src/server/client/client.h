// A user's connection to the coordinator of its own organization.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "server/answers/packed_rows.h"
#include "server/api/api.h"

namespace tercet {

inline constexpr const char* kNoSnapshotLoggedMessage =
    "no snapshot was logged, and repeating the command is safe";

struct CatalogContent;

// Thread-safe. Methods throw UserError if the coordinator refuses the request, and EnvironmentError if it
// stays unreachable or the log cannot commit within the timeout. Until then they retry: every request is
// idempotent.
class Client {
 public:
  // `config_path` is the configuration of a user identity.
  explicit Client(const std::filesystem::path& config_path,
                  std::chrono::milliseconds timeout = std::chrono::seconds(60));
  ~Client();

  // Returns once the coordinator has caught up with the log and `worker_count` workers have joined it.
  void WaitUntilReady(size_t worker_count);

  // Returns once the snapshot is stored on its replicas and its manifest is committed. The message of an
  // EnvironmentError says whether it may have been logged.
  AddedSnapshot AddSnapshot(const AddSnapshotRequest& request);
  // Adds the snapshots of all `requests`, whose tables must be distinct, or none of them. They never replace
  // those of a command that started after `start_time`. `finish_command` runs the caller's remaining steps.
  // Only if it returns does the coordinator get the receipts of appends from sources.
  std::vector<AddedSnapshot> AddSnapshots(
      const std::vector<AddSnapshotRequest>& requests,
      std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now(),
      const std::function<void(const std::vector<AddedSnapshot>&)>& finish_command = {});
  std::vector<SnapshotInfo> ListSnapshots(bool includes_dropped = false);
  void DropSnapshot(uint64_t version);
  // Deliveries, batches and `doctor` no longer wait for this stopped worker.
  void RetireWorker(const std::string& name);
  // Unlike a dropped snapshot, a pruned one still supersedes the earlier deliveries for its business date.
  void PruneSnapshot(uint64_t version);

  // The public metadata that a batch with these version overrides would be compiled against.
  Catalog GetCatalog(const SnapshotVersions& versions = {}, const std::vector<QueryText>& queries = {});
  CatalogContent GetCatalogContent(const SnapshotVersions& versions = {},
                                   const std::vector<QueryText>& queries = {});

  // Logs this organization's approval of each query that needs it and can run. A refused query is
  // reported, and does not affect the others. Throws UserError if a command that started after `start_time`
  // has decided on one of them.
  std::vector<ApprovalReport> Approve(
      const ApprovalRequest& request,
      std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now());
  // By query: the bounds that this organization would publish for it. Measures them, and logs nothing.
  std::vector<std::vector<SizeBoundInfo>> DescribeSizeBounds(const std::vector<QueryText>& queries);
  // Withdraws the approvals for batches that are accepted later.
  RevocationResult Revoke(RevocationRequest request, std::chrono::steady_clock::time_point start_time =
                                                         std::chrono::steady_clock::now());
  std::vector<ApprovalInfo> ListApprovals();
  // The names of the `queries` that an owner has approved for `recipient` without allowing detail.
  std::set<std::string> ListGuardedQueries(const std::vector<QueryText>& queries,
                                           const std::string& recipient);
  // The CREATE statements of the views and macros of `organization`, or of the default recipient, by name.
  // With `allows_stale`, it also returns while the log is stalled.
  std::map<std::string, std::string> ListDefinitions(const std::string& organization,
                                                     bool allows_stale = false);
  // Applies all CREATE and DROP statements of `sql` to this organization's views and macros, or none.
  void ChangeDefinitions(const std::string& sql);
  // The deliveries that `request` lacks for its business date, one phrase each.
  std::vector<std::string> ListMissingInputs(const BatchRequest& request);

  // Returns once the batch is durably accepted (I10). Refused queries have QueryState::kRefused, for good:
  // to run them, submit another batch.
  BatchStatus Submit(const BatchRequest& request);
  // If `query_names` is not empty, the states of the other queries may be stale.
  BatchStatus GetStatus(const std::string& batch_id, const std::vector<std::string>& query_names = {});
  std::vector<BatchStatus> ListBatches();
  // Parallel to BatchStatus::queries.
  std::vector<QueryText> ListQueryTexts(const std::string& batch_id);
  // Returns once every query has an outcome. Has no timeout, and outlasts restarts of the coordinator. Calls
  // `report_progress` at least every two seconds; an exception from it ends the wait.
  BatchStatus WaitForBatch(const std::string& batch_id,
                           const std::function<void(const BatchStatus&)>& report_progress = {});
  // Cancels the named queries, or all if `query_names` is empty. A query that has an outcome keeps it.
  BatchStatus Cancel(const std::string& batch_id, const std::vector<std::string>& query_names);
  // The answer of a released query. Only users of the recipient may fetch it.
  PackedRows Fetch(const std::string& batch_id, const std::string& query_name);
  // This organization's part of a released feedback report. The client must outlive the result, which fetches
  // each chunk on demand.
  ChunkedRows FetchFeedback(const std::string& batch_id, const std::string& query_name);

  // Verifies the coordinator's copy of the log, and collects the egress ledgers of the organization's nodes.
  AuditReport Audit();
  // Checks the organization's nodes, and its links to the other coordinators.
  std::vector<Diagnosis> Diagnose();

  // Deletes the answers and the output shares of finished batches, for good.
  void PurgeBatches(const std::vector<std::string>& batch_ids, bool includes_feedback);

  PolicyStatus GetPolicyStatus();
  PolicyChangeInfo VoteForPolicy(const PolicyVote& vote);
  void WithdrawPolicyVote();

  // That of the user's federation file, with the changes that were adopted before the first call, or before
  // FollowPolicyChange.
  const Federation& GetFederation() const;
  // Waits for an adopted policy that changes this organization's tables. Returns whether that has changed
  // GetFederation, so that a refused request is worth repeating.
  bool FollowPolicyChange();
  const std::string& GetOrganization() const;
  // As the function of request_validation.h, under the coordinator's policy.
  std::string ResolveRecipient(const std::string& recipient) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Reads one query per file, named after the file's stem.
std::vector<QueryText> ReadQueryFiles(const std::vector<std::filesystem::path>& paths);

}  // namespace tercet
