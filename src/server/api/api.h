// The values that users exchange with their organization's coordinator.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "compiler/compiler.h"
#include "local/ingest/csv/csv_format.h"
#include "log/records.h"

namespace tercet {

// "2026-12-31 23:59:00 UTC"
std::string FormatUnixTime(int64_t unix_time);

// Rows that the workers read from a database, an object store or a lakehouse table (docs/sources.md).
struct ExternalSource {
  std::string name;      // in the workers' sources_file; empty: none
  std::string location;  // a table or path within the source
  std::string version;   // of an Iceberg or Delta table; empty: the current one
};

struct AddSnapshotRequest {
  std::string table;
  std::vector<std::string> files;  // on the client's machine; uploaded to the workers
  // Glob patterns that each worker expands on its own machine, below its import directory.
  std::vector<std::string> worker_patterns;
  // How many workers must expand them. A coordinator cannot know of a worker that has never reached it.
  size_t worker_count = 0;
  CsvFormat csv_format;
  // These make the manifest say less than the data would (I2).
  uint64_t min_row_bound = 0;
  uint64_t min_key_bound = 0;
  uint64_t min_string_length = 0;
  bool hides_few_values = false;
  bool is_dry_run =
      false;               // validates, and returns the manifest with version 0; stores and publishes nothing
  bool is_append = false;  // keeps the rows of the latest snapshot
  // If not empty, keeps those rows, except the ones with these dates. By DATE column, in days since
  // 1970-01-01.
  std::map<size_t, std::set<int64_t>> replaced_dates;
  bool allows_shrinking = false;  // to less than half of the latest snapshot's rows
  bool allows_duplicate_files = false;
  std::string business_date;  // YYYY-MM-DD, or empty

  bool KeepsRows() const { return is_append || !replaced_dates.empty(); }
  bool hides_small_totals = false;
  bool covers_all_tables = false;  // with the other requests of its delivery
  bool allows_same_date = false;   // of an append and an earlier one
  ExternalSource source;           // instead of `files` and `worker_patterns`
};

struct SnapshotInfo {
  uint64_t version = 0;
  std::string table;
  std::string owner;
  Manifest manifest;
  int64_t unix_time = 0;
  bool is_pinned = false;  // by an unfinished batch, or by an approval of that version
  bool is_dropped = false;
  std::string business_date;
  bool is_usable = true;      // under the running policy
  bool is_current = false;    // batches read it by default
  uint64_t kept_version = 0;  // as in SnapshotRecord
};

struct AddedSnapshot {
  SnapshotInfo info;
  // Private to the owner. Zero if an earlier attempt of the same request added the snapshot.
  uint64_t file_count = 0;
  uint64_t row_count = 0;        // of the files
  uint64_t total_row_count = 0;  // of the snapshot
  std::vector<std::string> warnings;
};

struct ApprovalRequest {
  std::vector<QueryText> queries;
  std::string recipient;                             // empty: the federation's default recipient
  PinnedInputs pinned_inputs = PinnedInputs::kNone;  // approve only for their current versions
  bool is_dry_run = false;                           // report the disclosures and log nothing
  ApprovalTerms terms;
  CommandOrder order;  // set by Client
  std::map<std::string, std::string>
      file_texts;  // by query name: its text before views and macros were expanded
};

struct SizeBoundInfo {
  std::string description;  // of what is counted
  uint64_t bound = 0;
};

struct ApprovalReport {
  std::string name;
  std::string recipient;
  std::optional<std::string> refusal;  // why the query cannot run; it is then not approved
  bool is_required = false;            // this organization owns a table that the query reads
  std::vector<std::string> disclosures;
  SnapshotVersions inputs;  // who controls each input, and its current version; 0 if it has none
  std::string id;           // as in ApprovalInfo
  std::string sql;
  bool is_approved = false;        // by this request or an earlier one
  std::vector<std::string> terms;  // of this request, one phrase each
  QueryCost cost;
  std::vector<SizeBoundInfo> size_bounds;  // that this organization publishes for the query
};

// One of this organization's approvals, or a query that was refused for lack of it.
struct ApprovalInfo {
  std::string id;  // equal at all owners, and for texts that differ only in white space and comments
  std::string name;
  std::string recipient;
  std::string state;  // "approved", "expired", "outdated" (by a change of the policy) or "requested"
  int64_t unix_time = 0;
  std::vector<std::string> terms;
  std::string sql;                  // empty if the log does not have it
  std::set<std::string> query_ids;  // unabbreviated, with those that earlier releases gave to the query
  std::set<std::string> file_ids;   // as in ApprovedQuery

  // Whether `prefix` is at least as long as `id`, and starts one of `query_ids`.
  bool HasId(const std::string& prefix) const;
};

struct RevocationRequest {
  std::vector<QueryText> queries;
  std::string recipient;
  std::vector<std::string> ids;                   // of further approvals
  std::map<std::string, std::string> file_texts;  // as in ApprovalRequest
  CommandOrder order;                             // set by Client
};

struct RevocationResult {
  std::vector<std::string> unapproved_names;  // and IDs that had neither an approval nor a request
  std::string stall_reason;                   // of the log, if the revocation was only deposited
  // By query name: the IDs of other texts that stay approved under a name of that query.
  std::map<std::string, std::set<std::string>> remaining_ids;
};

struct BatchRequest {
  std::string batch_id;
  std::vector<QueryText> queries;  // with distinct names
  std::string recipient;           // empty: the federation's default recipient
  SnapshotVersions versions;       // overrides; every other input is pinned at its latest version
  QueryArguments arguments;        // for the parameters of all queries
  std::string business_date;       // if set, every input must have been delivered for it
  std::set<std::string> absent_owners;
};

enum class QueryState { kRunning, kReleased, kRefused, kFailed, kCancelled };
// "running", "released", "refused", "failed" or "cancelled".
std::string FormatQueryState(QueryState state);

struct QueryStatus {
  std::string name;
  // At the recipient, kReleased means that the answer is stored there, and a secret error class gives
  // kFailed. Every other organization sees
  // the log's outcome.
  QueryState state = QueryState::kRunning;
  std::optional<std::string> error;
  uint64_t shared_rows = 0;
  uint64_t rounds = 0;  // measured; 0 until the outcome is committed
  QueryArguments arguments;
  std::set<std::string> absent_owners;        // the answer lacks their data
  std::set<std::string> stale_owners;         // it has their data of an earlier business date
  std::set<std::string> feedback_recipients;  // of a feedback report: each fetches its own part
};

struct BatchStatus {
  std::string batch_id;
  std::string recipient;
  uint64_t log_index = 0;  // of the acceptance
  SnapshotVersions versions;
  std::vector<QueryStatus> queries;
  uint64_t rounds = 0;  // the maximum over the queries
  uint64_t finished_task_count = 0;
  uint64_t task_count = 0;
  std::vector<std::string> waiting_for;     // one phrase for each node or organization that delays the batch
  double finished_fraction = 0;             // of the planned work
  std::optional<double> remaining_seconds;  // an estimate, once there is one
  std::string submitter;
  int64_t unix_time = 0;  // of the acceptance
  std::string business_date;
  // The business dates of the inputs that have one, by table, then owner.
  std::map<std::string, std::map<std::string, std::string>> input_dates;
  std::vector<std::string> warnings;  // what a reader of the answers must know
  bool is_purged = false;

  bool IsFinished() const;
  // An ID that means this batch whatever is submitted later (log/batch_names.h).
  std::string GetExactId() const;
};

// What one node sent to one organization under one rule.
struct EgressRow {
  std::string node;
  std::string batch_id;
  std::string egress_class;
  std::string label;
  std::string recipient;
  uint64_t message_count = 0;
  uint64_t byte_count = 0;           // without TLS overhead
  std::vector<std::string> queries;  // that needed the messages; they share the bytes
  std::string rule;                  // why the recipient may have them
};

// A node whose counts are missing from an audit.
struct MissingLedger {
  std::string node;
  bool is_lost = false;         // with the node's disk; otherwise the node is unreachable
  uint64_t last_log_index = 0;  // batches that were accepted later are not affected
};

// An answer to which this organization contributed data.
struct Release {
  std::string batch_id;
  uint64_t log_index = 0;
  int64_t unix_time = 0;
  std::string query;
  std::string recipient;
  std::string previous_batch_id;            // of the same query and recipient; empty for the first release
  std::vector<std::string> changed_inputs;  // since then
};

struct AuditReport {
  uint64_t entry_count = 0;  // of the verified log
  std::string last_hash;
  std::vector<EgressRow> egress;
  std::vector<std::string> unreachable_nodes;  // their ledgers are missing from `egress`
  std::vector<MissingLedger> missing_ledgers;  // of those nodes, and lost ones
  std::vector<Release> releases;
};

struct PolicyVote {
  std::string id;  // of a proposal; empty: for `document`
  PolicyDocument document;
  bool is_dry_run = false;
};

struct PolicyChangeInfo {
  std::string id;
  std::vector<std::string> differences;
  std::set<std::string> missing_voters;  // empty once it is adopted
};

struct PolicyStatus {
  PolicyDocument document;  // the running policy
  std::vector<PolicyChangeInfo> proposals;
  std::optional<std::string> delay;          // what an adopted change is waiting for
  std::vector<Organization> former_members;  // their revocations, and their CAs as retired ones
};

// The result of one check of `tercet doctor`.
struct Diagnosis {
  std::string subject;
  bool is_healthy = false;
  std::string detail;
};

// Diagnosis::detail for a certificate that expires at `unix_time`.
std::string DescribeExpiry(int64_t unix_time);

}  // namespace tercet
